// Package mcode reads FHIR R4 resources that follow the mCODE profiles into one
// chart per patient. The importer and the CDS Hooks service share it.
package mcode

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/mapping"
)

// Collector accumulates resources in any order, and keeps only those that a chart uses.
type Collector struct {
	mapping *mapping.Mapping
	// resources is indexed by "Type/id", so a resource that is exported twice counts once.
	resources map[string]*resource
	keysByURL map[string]string // a bundle entry's fullUrl to its key
}

// NewCollector returns an empty collector that translates terms with m.
func NewCollector(m *mapping.Mapping) *Collector {
	return &Collector{mapping: m, resources: map[string]*resource{}, keysByURL: map[string]string{}}
}

// AddDocument adds the JSON of one resource or of a Bundle.
func (c *Collector) AddDocument(document []byte) error {
	_, err := c.AddDocuments([][]byte{document})
	return err
}

// AddDocuments decodes documents on every processor and adds them in order.
// With an error it returns the index of the first invalid document.
func (c *Collector) AddDocuments(documents [][]byte) (invalidIndex int, err error) {
	entries, errs := make([][]entry, len(documents)), make([]error, len(documents))
	workerCount := min(runtime.GOMAXPROCS(0), len(documents))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(documents); index += workerCount {
				entries[index], errs[index] = decodeDocument(documents[index], "", 0)
			}
		})
	}
	workers.Wait()
	for index, err := range errs {
		if err != nil {
			return index, err
		}
		for _, item := range entries[index] {
			c.addResource(item.resource, item.fullURL)
		}
	}
	return 0, nil
}

func (c *Collector) addResource(parsed *resource, fullURL string) {
	key := parsed.ResourceType + "/" + cmp.Or(parsed.ID, fullURL, fmt.Sprint("#", len(c.resources)))
	if fullURL != "" {
		c.keysByURL[fullURL] = key
	}
	if previous := c.resources[key]; previous == nil || !parsed.getUpdateTime().Before(previous.getUpdateTime()) {
		c.resources[key] = parsed
	}
}

func (r *resource) getUpdateTime() time.Time {
	updateTime, _ := time.Parse(time.RFC3339, r.Meta.LastUpdated) // the zero time if it is absent
	return updateTime
}

// resolveReference returns the "Type/id" key of a relative, absolute or versioned reference.
func (c *Collector) resolveReference(target reference) string {
	if key, isKnown := c.keysByURL[target.Reference]; isKnown {
		return key
	}
	url, _, _ := strings.Cut(target.Reference, "/_history/")
	segments := strings.Split(url, "/")
	return strings.Join(segments[max(len(segments)-2, 0):], "/")
}

// ListCharts returns the charts in order of patient id, and the keys of the
// resources whose subject is not a patient.
func (c *Collector) ListCharts() (charts []*Chart, orphanKeys []string) {
	chartsByID := map[string]*Chart{}
	// The sort order puts each Condition before the resources that refer to it.
	for _, key := range slices.Sorted(maps.Keys(c.resources)) {
		item, patientKey := c.resources[key], key
		if item.ResourceType == "Medication" {
			continue
		}
		if item.ResourceType != "Patient" {
			patientKey = c.resolveReference(item.Subject)
		}
		id, isPatient := strings.CutPrefix(patientKey, "Patient/")
		if !isPatient || id == "" || id[0] == '#' {
			orphanKeys = append(orphanKeys, key)
			continue
		}
		if chartsByID[id] == nil {
			chartsByID[id] = &Chart{PatientID: id}
		}
		c.addToChart(chartsByID[id], key, item)
	}
	charts = slices.SortedFunc(maps.Values(chartsByID), func(a, b *Chart) int { return strings.Compare(a.PatientID, b.PatientID) })
	return charts, orphanKeys
}
