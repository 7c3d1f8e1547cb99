package mcode

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"
)

// IncompleteError reports that the documents themselves say that resources are missing.
// A missing resource can be the decisive variant or the progression, so no chart is safe.
type IncompleteError struct {
	// Problem is a predicate, such as "has further pages".
	Problem string
}

func (e *IncompleteError) Error() string { return "the export is incomplete: it " + e.Problem }

// incompleteIssueCodes are the FHIR issue types with which a server warns that it has omitted results.
var incompleteIssueCodes = []string{"incomplete", "suppressed", "timeout", "too-costly", "throttled", "transient", "exception", "forbidden"}

func checkOperationOutcome(document []byte) error {
	var outcome struct {
		Issue []struct{ Severity, Code string }
	}
	if err := json.Unmarshal(document, &outcome); err != nil {
		return describeJSONError(document, err)
	}
	for _, issue := range outcome.Issue {
		if issue.Severity == "fatal" || issue.Severity == "error" || slices.Contains(incompleteIssueCodes, issue.Code) {
			return &IncompleteError{fmt.Sprintf("has an OperationOutcome that reports a failed or partial search (severity %.16q, code %.32q)", issue.Severity, issue.Code)}
		}
	}
	return nil
}

// searchPage is what a Bundle states about the search that it belongs to.
type searchPage struct {
	selfURL, nextURL  string
	hasNext           bool
	total, matchCount int
}

// countEntry counts an entry as Bundle.total does, which excludes included resources and outcomes.
func (p *searchPage) countEntry(resourceType, searchMode string) {
	if resourceType != "OperationOutcome" && (searchMode == "" || searchMode == "match") {
		p.matchCount++
	}
}

// manifest is the completion response of a bulk export.
type manifest struct {
	Request       string
	Output, Error []manifestFile
}

type manifestFile struct {
	Type, URL string
	Count     *int
}

// inventory compares what the documents announce with what they hold.
type inventory struct {
	resourceCounts map[string]int // by type, with every copy
	selfURLs       map[string]bool
	partialPages   []*searchPage
	manifests      []*manifest
}

func (i *inventory) addEntry(item entry) {
	i.resourceCounts[item.resourceType]++
	if item.manifest != nil {
		i.manifests = append(i.manifests, item.manifest)
	}
	if page := item.page; page != nil {
		i.selfURLs[page.selfURL] = page.selfURL != ""
		if page.hasNext || page.matchCount < page.total {
			i.partialPages = append(i.partialPages, page)
		}
	}
}

// checkPages accepts a paged search if all its pages are present. Pages do not name their
// search, so those with one total are counted together: each last page stands for one search.
func (i *inventory) checkPages() error {
	matchCounts, searchCounts := map[int]int{}, map[int]int{} // by total
	for _, page := range i.partialPages {
		if matchCounts[page.total] += page.matchCount; !page.hasNext {
			searchCounts[page.total]++
		}
	}
	for _, page := range i.partialPages {
		surplus := matchCounts[page.total] - searchCounts[page.total]*page.total
		switch {
		case page.hasNext && !i.selfURLs[page.nextURL] && (surplus != 0 || searchCounts[page.total] == 0):
			return &IncompleteError{"has further pages, which the next link of a Bundle names"}
		case surplus < 0:
			return &IncompleteError{fmt.Sprintf("has %d of %d results, by the total of a Bundle", matchCounts[page.total], searchCounts[page.total]*page.total)}
		}
	}
	return nil
}

// checkManifest compares resource counts, because clients rename the files that they
// download. For files without a count it compares the names, if the client has kept any.
func (i *inventory) checkManifest(listed *manifest, fileNames map[string]bool) error {
	if request, err := url.Parse(listed.Request); err == nil && request.Query().Has("_since") {
		return &IncompleteError{"was requested with _since, so it holds only the resources that have changed"}
	}
	expectedCounts, absentName, hasOriginalName := map[string]int{}, "", false
	for _, file := range slices.Concat(listed.Output, listed.Error) {
		if !slices.Contains(usedResourceTypes, file.Type) && file.Type != "OperationOutcome" {
			continue
		}
		if file.Count != nil {
			expectedCounts[file.Type] += *file.Count
			continue
		}
		expectedCounts[file.Type] = max(expectedCounts[file.Type], 1)
		location, _, _ := strings.Cut(file.URL, "?")
		if fileNames[path.Base(location)] {
			hasOriginalName = true
		} else {
			absentName = path.Base(location)
		}
	}
	for _, resourceType := range slices.Sorted(maps.Keys(expectedCounts)) {
		if actual, expected := i.resourceCounts[resourceType], expectedCounts[resourceType]; actual < expected {
			return &IncompleteError{fmt.Sprintf("has %d %s resources, and its manifest lists at least %d", actual, resourceType, expected)}
		}
	}
	if hasOriginalName && absentName != "" {
		return &IncompleteError{fmt.Sprintf("lacks the file %.128q, which its manifest lists", absentName)}
	}
	return nil
}

// CheckComplete returns an *IncompleteError if a Bundle or a manifest announces
// resources that were not added. fileNames holds the base names of the export's files.
func (c *Collector) CheckComplete(fileNames map[string]bool) error {
	for _, listed := range c.inventory.manifests {
		if err := c.inventory.checkManifest(listed, fileNames); err != nil {
			return err
		}
	}
	return c.inventory.checkPages()
}

// ListUnreadTypes returns the added resource types that can hold a treatment or a finding, but that no chart uses.
func (c *Collector) ListUnreadTypes() []string {
	return slices.DeleteFunc([]string{"CarePlan", "DiagnosticReport", "DocumentReference", "MedicationDispense", "MedicationOrder", "MolecularSequence", "Procedure"},
		func(resourceType string) bool { return c.inventory.resourceCounts[resourceType] == 0 })
}
