// Package mcode reads FHIR R4 resources that follow the mCODE profiles into one
// chart per patient. The importer and the CDS Hooks service share it.
package mcode

import (
	"iter"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// Collector accumulates resources in any order, and keeps only those that a chart uses.
type Collector struct {
	mapping *mapping.Mapping
	// records is indexed by "Type/id", so a resource that is exported twice counts once.
	records map[string]*record
	// orderedRecords holds the same records in order of allocation, which is the fastest to scan.
	orderedRecords []*record
	keysByURL      map[string]string // a bundle entry's fullUrl to its key
}

// NewCollector returns an empty collector that translates terms with m.
func NewCollector(m *mapping.Mapping) *Collector {
	return &Collector{mapping: m, records: map[string]*record{}, keysByURL: map[string]string{}}
}

// AddDocument adds the JSON of one resource or of a Bundle.
func (c *Collector) AddDocument(document []byte) error {
	_, err := c.AddDocuments([][]byte{document})
	return err
}

// decodeChunkSize is the number of documents that a worker takes at once.
const decodeChunkSize = 32

// AddDocuments decodes documents on every processor and adds them in order.
// It retains no document. With an error it returns the index of the first invalid document.
func (c *Collector) AddDocuments(documents [][]byte) (invalidIndex int, err error) {
	entries, errs := make([][]entry, len(documents)), make([]error, len(documents))
	isDecoded := make([]sync.WaitGroup, (len(documents)+decodeChunkSize-1)/decodeChunkSize)
	chunks := make(chan int, len(isDecoded))
	for chunk := range isDecoded {
		isDecoded[chunk].Add(1)
		chunks <- chunk
	}
	close(chunks)
	var workers sync.WaitGroup
	defer workers.Wait()
	for range min(runtime.GOMAXPROCS(0), len(isDecoded)) {
		workers.Go(func() {
			for chunk := range chunks {
				for index := chunk * decodeChunkSize; index < min((chunk+1)*decodeChunkSize, len(documents)); index++ {
					entries[index], errs[index] = c.decodeDocument(documents[index], "", 0)
				}
				isDecoded[chunk].Done()
				runtime.Gosched() // lets the caller add the chunk
			}
		})
	}
	for index := range documents {
		if isDecoded[index/decodeChunkSize].Wait(); errs[index] != nil {
			return index, errs[index]
		}
		for _, item := range entries[index] {
			c.addRecord(item.record, item.fullURL)
		}
	}
	return 0, nil
}

func (c *Collector) addRecord(added *record, fullURL string) {
	if strings.IndexByte(added.key, '/') == len(added.key)-1 {
		added.key += "#" + strconv.Itoa(len(c.records))
	}
	if fullURL != "" {
		c.keysByURL[fullURL] = added.key
	}
	if previous := c.records[added.key]; previous == nil {
		c.records[added.key], c.orderedRecords = added, append(c.orderedRecords, added)
	} else if added.updateTime >= previous.updateTime {
		*previous = *added
	}
}

// resolveReference returns the "Type/id" key of a relative, absolute or versioned reference.
func (c *Collector) resolveReference(target string) string {
	if key, isKnown := c.keysByURL[target]; isKnown {
		return key
	}
	url, _, _ := strings.Cut(target, "/_history/")
	lastSlash := max(strings.LastIndexByte(url, '/'), 0)
	return url[strings.LastIndexByte(url[:lastSlash], '/')+1:]
}

// TakeCharts returns the charts in order of patient id, and the sorted keys of the resources
// whose subject is not a patient. It builds each chart when the iteration reaches it, and
// releases the records as it goes, so the collector cannot be used again.
func (c *Collector) TakeCharts() (charts iter.Seq[*Chart], orphanKeys []string) {
	recordsByID, allRecords := map[string][]*record{}, c.orderedRecords
	c.records, c.orderedRecords = map[string]*record{}, nil
	for _, item := range allRecords {
		if item.hasType("Medication") {
			c.records[item.key] = item
			continue
		}
		patientKey := item.key
		if !item.hasType("Patient") {
			patientKey = c.resolveReference(item.references.Value().subject)
		}
		if id, isPatient := strings.CutPrefix(patientKey, "Patient/"); !isPatient || id == "" || id[0] == '#' {
			orphanKeys = append(orphanKeys, item.key)
		} else {
			recordsByID[id] = append(recordsByID[id], item)
		}
	}
	slices.Sort(orphanKeys)
	return func(yield func(*Chart) bool) {
		for _, id := range slices.Sorted(maps.Keys(recordsByID)) {
			chart, records := &Chart{PatientID: id}, recordsByID[id]
			delete(recordsByID, id)
			// The sort order puts each Condition before the resources that refer to it.
			slices.SortFunc(records, func(a, b *record) int { return strings.Compare(a.key, b.key) })
			for _, item := range records {
				c.addToChart(chart, item)
			}
			if !yield(chart) {
				return
			}
		}
	}, orphanKeys
}
