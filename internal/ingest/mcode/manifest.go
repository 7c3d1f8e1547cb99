package mcode

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// ManifestFileName is the usual name of a Manifest in an export's directory.
const ManifestFileName = "manifest.json"

// Manifest is one page of the completion response of a bulk export, in any version of the specification.
type Manifest struct {
	TransactionTime     string         `json:"transactionTime"`
	Request             string         `json:"request"`
	RequiresAccessToken bool           `json:"requiresAccessToken"`
	Output              []ManifestFile `json:"output"`
	Deleted             []ManifestFile `json:"deleted,omitempty"`
	Error               []ManifestFile `json:"error,omitempty"`
	// Outcome is the name of Error from version 4.
	Outcome []ManifestFile                   `json:"outcome,omitempty"`
	Link    []struct{ Relation, URL string } `json:"link,omitempty"`
}

// ManifestFile is an entry of a Manifest.
type ManifestFile struct {
	Type  string `json:"type"`
	URL   string `json:"url"`
	Count *int   `json:"count,omitempty"`
}

// ListFiles returns the error and output files.
func (m *Manifest) ListFiles() []ManifestFile { return slices.Concat(m.Error, m.Outcome, m.Output) }

// FindNextURL returns the link to the next page.
func (m *Manifest) FindNextURL() (nextURL string, hasNext bool) {
	for _, link := range m.Link {
		if link.Relation == "next" {
			return link.URL, true
		}
	}
	return "", false
}

func (m *Manifest) isLastPage() bool {
	_, hasNext := m.FindNextURL()
	return !hasNext
}

func (f ManifestFile) isRead() bool {
	return f.Type == "" || f.Type == "OperationOutcome" || isReadType(f.Type)
}

// findLocalName returns the key of f in files, or else the name at the server.
func (f ManifestFile) findLocalName(files map[string]ResourceCounts) (name string, isPresent bool) {
	location, _, _ := strings.Cut(f.URL, "?")
	name = path.Base(location)
	for _, suffix := range []string{"", ".ndjson", ".gz", ".ndjson.gz"} {
		if files[name+suffix] != nil {
			return name + suffix, true
		}
	}
	return name, false
}

func parseQuery(requestURL string) url.Values {
	_, query, _ := strings.Cut(requestURL, "?")
	values, _ := url.ParseQuery(query) // It returns the valid parameters.
	return values
}

// CheckExportRequest returns an *IncompleteError if the kick-off request at requestURL selects only a part of each chart.
func CheckExportRequest(requestURL string) error {
	switch query := parseQuery(requestURL); {
	case query.Has("_since"):
		return &IncompleteError{"was requested with _since, so it holds only the resources that have changed"}
	case query.Has("_until"), strings.Contains(strings.Join(query["_typeFilter"], ","), "_lastUpdated"):
		return &IncompleteError{"was requested with _until or a _typeFilter on _lastUpdated, so it lacks the resources that changed at other times"}
	case omitsTreatments(strings.Join(query["_typeFilter"], ",")):
		return &IncompleteError{"was requested with a _typeFilter that omits the later or the finished medications, so it lacks next treatments"}
	case query.Has("_elements"):
		return &IncompleteError{"was requested with _elements, so its resources can lack a death or a status"}
	}
	return nil
}

// nextFilterPattern matches the start of a further query in a _typeFilter. Other commas separate the values of a parameter.
var nextFilterPattern = lazyregexp.New(`,\s*([A-Z]\w+\?)`)

// upperBoundPattern matches the value of a date parameter that excludes later days.
var upperBoundPattern = lazyregexp.New(`^(?:lt|le|eb)\d{4}`)

// omitsTreatments reports whether the queries of typeFilter for some medication resource all have an upper bound on a date, or a status other than completed.
func omitsTreatments(typeFilter string) bool {
	isPartialByType := map[string]bool{}
	for filter := range strings.SplitSeq(nextFilterPattern.ReplaceAllString(typeFilter, "\n$1"), "\n") {
		resourceType, _, _ := strings.Cut(filter, "?")
		parameters := parseQuery(filter)
		isPartial := parameters.Has("status") && !strings.Contains(parameters.Get("status"), "completed")
		for _, values := range parameters {
			isPartial = isPartial || slices.ContainsFunc(values, upperBoundPattern.MatchString)
		}
		if wasPartial, isListed := isPartialByType[resourceType]; strings.HasPrefix(resourceType, "Medication") && resourceType != "Medication" && (wasPartial || !isListed) {
			isPartialByType[resourceType] = isPartial
		}
	}
	return slices.Contains(slices.Collect(maps.Values(isPartialByType)), true)
}

// ResourceCounts holds the number of resources by type, with every copy. The key "" counts other documents, or in an expectation resources of any type.
type ResourceCounts map[string]int

func (c ResourceCounts) sumCounts() (sum int) {
	for _, count := range c {
		sum += count
	}
	return sum
}

// findShortfall describes the first type of which c has fewer resources than expected, or returns "".
func (c ResourceCounts) findShortfall(expected ResourceCounts) string {
	const format = "%d %s resources, and its manifest lists at least %d"
	for _, resourceType := range slices.Sorted(maps.Keys(expected)) {
		if resourceType != "" && c[resourceType] < expected[resourceType] {
			return fmt.Sprintf(format, c[resourceType], resourceType, expected[resourceType])
		}
	}
	if totalCount := c.sumCounts() - c[""]; totalCount < expected.sumCounts() {
		return fmt.Sprintf(format, totalCount, "total", expected.sumCounts())
	}
	return ""
}

// CountFileResources adds the resources since its last call to the entry of files for name.
func (c *Collector) CountFileResources(files map[string]ResourceCounts, name string) {
	if files[name] == nil {
		files[name] = ResourceCounts{}
	}
	for resourceType, count := range c.inventory.resourceCounts {
		if addedCount := count - c.inventory.attributedCounts[resourceType]; addedCount > 0 {
			files[name][resourceType] += addedCount
		}
	}
	c.inventory.attributedCounts = maps.Clone(c.inventory.resourceCounts)
}

// checkManifest refuses a partial request. For files without a count it compares the names, if the client has kept any.
func (i *inventory) checkManifest(listed *Manifest, files map[string]ResourceCounts) error {
	if err := CheckExportRequest(listed.Request); err != nil {
		return err
	}
	if len(listed.Deleted) > 0 {
		return &IncompleteError{"has a manifest that lists deleted resources, so it holds only the changes to an earlier export"}
	}
	if !slices.ContainsFunc(i.manifests, (*Manifest).isLastPage) {
		return &IncompleteError{"has further pages, which the next link of its manifest names"}
	}
	absentName, hasOriginalName := "", false
	for _, file := range listed.ListFiles() {
		if name, isPresent := file.findLocalName(files); isPresent {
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

// listReadFiles returns each file of the manifests that a chart can depend on. A file without a count gets the count 1.
func (i *inventory) listReadFiles() (files []ManifestFile) {
	isListed := map[string]bool{}
	for _, listed := range i.manifests {
		for _, file := range listed.ListFiles() {
			if file.isRead() && !isListed[file.URL] {
				isListed[file.URL], file.Count = file.URL != "", cmp.Or(file.Count, new(1))
				files = append(files, file)
			}
		}
	}
	return files
}

// checkCounts compares the resources of each type with the manifests, because clients rename the files that they download.
func (i *inventory) checkCounts() error {
	expected := ResourceCounts{}
	for _, file := range i.listReadFiles() {
		expected[file.Type] += *file.Count
	}
	if shortfall := i.resourceCounts.findShortfall(expected); shortfall != "" {
		return &IncompleteError{"has " + shortfall}
	}
	return nil
}

// checkFiles compares each file with its own entry, if every file has kept its name.
func (i *inventory) checkFiles(files map[string]ResourceCounts) error {
	expectedByName := map[string]ResourceCounts{}
	for _, file := range i.listReadFiles() {
		name, isPresent := file.findLocalName(files)
		if !isPresent {
			return nil
		}
		if expectedByName[name] == nil {
			expectedByName[name] = ResourceCounts{}
		}
		expectedByName[name][file.Type] += *file.Count
	}
	for _, name := range slices.Sorted(maps.Keys(expectedByName)) {
		if shortfall := files[name].findShortfall(expectedByName[name]); shortfall != "" {
			return &IncompleteError{fmt.Sprintf("has the file %.128q with %s", name, shortfall)}
		}
	}
	return nil
}

// ListAbsentTypes returns the types that a chart uses and of which no resource was added, if a manifest's request has
// a _type: those that it names, and those that it omits.
func (c *Collector) ListAbsentTypes() (requestedTypes, omittedTypes []string) {
	var namedTypes []string
	for _, listed := range c.inventory.manifests {
		for _, value := range parseQuery(listed.Request)["_type"] {
			namedTypes = append(namedTypes, strings.Fields(strings.ReplaceAll(value, ",", " "))...)
		}
	}
	for _, resourceType := range append([]string{"Encounter"}, usedResourceTypes...) {
		switch {
		case len(namedTypes) == 0 || resourceType == "Bundle" || c.inventory.resourceCounts[resourceType] > 0:
		case slices.Contains(namedTypes, resourceType):
			requestedTypes = append(requestedTypes, resourceType)
		default:
			omittedTypes = append(omittedTypes, resourceType)
		}
	}
	return requestedTypes, omittedTypes
}
