package mcode

import (
	"cmp"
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
	selfURL, nextURL     string
	hasNext, hasPrevious bool
	// isLater is set if selfURL states a position after the first page.
	isLater           bool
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
	Request                string
	Output, Error, Deleted []manifestFile
	Link                   []struct{ Relation string }
}

type manifestFile struct {
	Type, URL string
	Count     *int
}

func (f manifestFile) isRead() bool {
	return f.Type == "" || f.Type == "OperationOutcome" || isReadType(f.Type)
}

func (m *manifest) hasNextPage() bool {
	return slices.ContainsFunc(m.Link, func(link struct{ Relation string }) bool { return link.Relation == "next" })
}

// inventory compares what the documents announce with what they hold.
type inventory struct {
	resourceCounts map[string]int // by type, with every copy
	selfURLs       map[string]bool
	partialPages   []*searchPage
	lastPages      map[searchPage]bool
	// openPageCount is the number of pages with a next link, less that of the pages with a previous link that are not known to be complete.
	openPageCount int
	manifests     []*manifest
	// pages holds every page that has a link.
	pages []*searchPage
}

func (i *inventory) addEntry(item entry) {
	i.resourceCounts[item.resourceType]++
	if item.manifest != nil {
		i.manifests = append(i.manifests, item.manifest)
	}
	if page := item.page; page != nil {
		if page.hasPrevious && i.selfURLs[page.selfURL] && i.lastPages[*page] {
			return // a copy of the last page
		}
		if page.selfURL != "" || page.hasNext {
			i.pages = append(i.pages, page)
		}
		i.lastPages[*page] = !page.hasNext
		i.selfURLs[page.selfURL] = page.selfURL != ""
		if page.hasNext {
			i.openPageCount++
		}
		if page.hasPrevious && (page.total == 0 || page.matchCount < page.total) {
			i.openPageCount--
		}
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
		matchCounts[page.total] += page.matchCount
		if !page.hasNext {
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
	if i.openPageCount < 0 || lacksFirstPage(i.pages) {
		return &IncompleteError{"has earlier pages, by the previous link or the self link of a Bundle"}
	}
	return nil
}

// checkManifest refuses a partial request. For files without a count it compares the names, if the client has kept any.
func (i *inventory) checkManifest(listed *manifest, fileNames map[string]bool) error {
	if request, err := url.Parse(listed.Request); err == nil && request.Query().Has("_since") {
		return &IncompleteError{"was requested with _since, so it holds only the resources that have changed"}
	} else if err == nil && request.Query().Has("_elements") {
		return &IncompleteError{"was requested with _elements, so its resources can lack a death or a status"}
	} else if len(listed.Deleted) > 0 {
		return &IncompleteError{"has a manifest that lists deleted resources, so it holds only the changes to an earlier export"}
	}
	if listed.hasNextPage() && !slices.ContainsFunc(i.manifests, func(other *manifest) bool { return !other.hasNextPage() }) {
		return &IncompleteError{"has further pages, which the next link of its manifest names"}
	}
	absentName, hasOriginalName := "", false
	for _, file := range slices.Concat(listed.Output, listed.Error) {
		location, _, _ := strings.Cut(file.URL, "?")
		name := path.Base(location)
		if isPresent := fileNames[name] || fileNames[name+".ndjson"]; isPresent {
			hasOriginalName = true
		} else if file.Count == nil && file.isRead() {
			absentName = name
		}
	}
	if hasOriginalName && absentName != "" {
		return &IncompleteError{fmt.Sprintf("lacks the file %.128q, which its manifest lists", absentName)}
	}
	return nil
}

// checkCounts compares the resources of each type with the manifests, because clients rename the files that they download.
func (i *inventory) checkCounts() error {
	expectedCounts, actualCounts := i.countListedResources(), maps.Clone(i.resourceCounts)
	// A file without a type can hold any resource.
	expectedCounts[anyType], actualCounts[anyType] = sumCounts(expectedCounts), sumCounts(actualCounts)-actualCounts[""]
	delete(expectedCounts, "")
	for _, resourceType := range slices.Sorted(maps.Keys(expectedCounts)) {
		if actual, expected := actualCounts[resourceType], expectedCounts[resourceType]; actual < expected {
			return &IncompleteError{fmt.Sprintf("has %d %s resources, and its manifest lists at least %d", actual, resourceType, expected)}
		}
	}
	return nil
}

// anyType names the total in an error. It sorts after every resource type.
const anyType = "total"

// countListedResources returns the least number of resources per type that the pages of a manifest list. A file without a count has at least one.
func (i *inventory) countListedResources() map[string]int {
	counts, isCounted := map[string]int{}, map[string]bool{}
	for _, listed := range i.manifests {
		for _, file := range slices.Concat(listed.Output, listed.Error) {
			if file.isRead() && !isCounted[file.URL] {
				isCounted[file.URL] = file.URL != ""
				counts[file.Type] += *cmp.Or(file.Count, new(1))
			}
		}
	}
	return counts
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// CheckComplete returns an *IncompleteError if a Bundle or a manifest announces
// resources that were not added. fileNames holds the base names of the export's files.
func (c *Collector) CheckComplete(fileNames map[string]bool) error {
	for _, listed := range c.inventory.manifests {
		if err := c.inventory.checkManifest(listed, fileNames); err != nil {
			return err
		}
	}
	return cmp.Or(c.inventory.checkCounts(), c.inventory.checkPages())
}

// ListUnreadTypes returns the added resource types that can hold a treatment or a finding, but that no chart uses.
func (c *Collector) ListUnreadTypes() []string {
	return slices.DeleteFunc([]string{"CarePlan", "DiagnosticReport", "DocumentReference", "MedicationDispense", "MedicationOrder", "MolecularSequence", "Procedure"},
		func(resourceType string) bool { return c.inventory.resourceCounts[resourceType] == 0 })
}
