// Package mcode reads FHIR R4 resources that follow the mCODE profiles into one
// chart per patient. The importer and the CDS Hooks service share it.
//
// A term counts only if it is a key of the mapping, or if lexicon.txt and the profile grammar account for each of its words.
// Any other is an UnresolvedTerm of the chart, and its value is unknown. account.go covers the remaining records.
//
// Conditions of related types are one cancer, unless they are on opposite sides or one began over a year after the other
// ended. The diagnosis of a visit joins the problem list's cancer of the same organ. A fact without focus, reasonReference
// or reasonCode belongs to a cancer if its date fits only that one, within a year of the onset and the end.
package mcode

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// Collector accumulates resources in any order, and keeps only those that a chart uses.
type Collector struct {
	// UnreadCodes, if set, receives the review items of [codes]. Only the collector of a whole export has it.
	UnreadCodes *review.List

	mapping *mapping.Mapping
	// latestDay is the last day that is not in the future.
	latestDay timeline.Date
	// readsOnlyProducts is set for draft orders, of which only the drug matters.
	readsOnlyProducts     bool
	medications, mixtures map[storedTerm]*Medication
	diagnoses             cache[storedTerm, diagnosisTranslation]
	tests                 cache[storedTerm, testName]
	tokenLists            cache[fieldText, tokenList]
	statements            cache[[2]string, statement]
	resolutions           cache[string, resolution]
	// records is indexed by "Type/id", so a resource that is exported twice counts once.
	records        recordSet
	patients       map[string]*patient // by id
	keysByURL      map[string]string   // a bundle entry's fullUrl to its key
	contactDates   map[string]string   // each unresolved subject to the last day on which it was seen, or ""
	hospitalDeaths map[string]*string  // the result of readHospitalDeath, by unresolved subject
	// unreadRecords holds the latest possible death of each unresolved subject.
	unreadRecords map[string]UnreadRecord
	// procedureHashes identifies every Procedure by its key and its fullUrl. TakeExport sorts it.
	procedureHashes []uint64
	// copies holds the pairs of records with one key whose references differ. They can be compared only once all references resolve.
	copies         [][2]record
	inventory      inventory
	serverWarnings []ServerWarning
	// deathCounts holds the number of patients for each date of death, once TakeExport has run.
	deathCounts map[string]int
	// entryBuffer has room for one entry per document of a call of AddDocuments.
	entryBuffer []entry
	// hasResource and hasOtherDocument describe the current file.
	hasResource, hasOtherDocument bool
}

// NewCollector returns an empty collector that translates terms with m.
func NewCollector(m *mapping.Mapping) *Collector {
	return &Collector{
		mapping: m, latestDay: m.Dates.GetLatestDay(timeline.NewCalendarDay(time.Now())),
		medications: map[storedTerm]*Medication{}, mixtures: map[storedTerm]*Medication{},
		patients: map[string]*patient{}, keysByURL: map[string]string{}, contactDates: map[string]string{},
		unreadRecords: map[string]UnreadRecord{}, hospitalDeaths: map[string]*string{},
		inventory: inventory{resourceCounts: map[string]int{}, selfURLs: map[string]bool{}, lastPages: map[searchPage]bool{}},
	}
}

// NewOrderCollector returns a collector for FindOrderedMedication, which reads nothing but the drug of each order.
func NewOrderCollector(m *mapping.Mapping) *Collector {
	c := NewCollector(m)
	c.readsOnlyProducts = true
	return c
}

// AddDocument adds the JSON of one resource or of a Bundle.
func (c *Collector) AddDocument(document []byte) error {
	_, err := c.AddDocuments([][]byte{document})
	if isFHIR := c.EndFile(); !isFHIR {
		return errNotAResource
	}
	return err
}

// EndFile reports whether the documents since its last call were FHIR resources or a manifest.
// A file with no resource, such as a client's log, adds nothing. A file that mixes both kinds is invalid.
func (c *Collector) EndFile() (isFHIR bool) {
	isFHIR, c.hasResource, c.hasOtherDocument = !c.hasOtherDocument, false, false
	return isFHIR
}

// decodeChunkSize is the number of documents that a worker takes at once.
const decodeChunkSize = 32

// AddDocuments decodes documents on every processor and adds them in order.
// It retains no document. With an error it returns the index of the first invalid document.
func (c *Collector) AddDocuments(documents [][]byte) (invalidIndex int, err error) {
	entries, errs := make([][]entry, len(documents)), make([]error, len(documents))
	c.entryBuffer = slices.Grow(c.entryBuffer, len(documents))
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
					entries[index], errs[index] = c.appendEntries(c.entryBuffer[index:index:index+1], documents[index], bundleContext{})
				}
				isDecoded[chunk].Done()
				runtime.Gosched() // lets the caller add the chunk
			}
		})
	}
	for index := range documents {
		isDecoded[index/decodeChunkSize].Wait()
		if errs[index] != nil {
			return index, errs[index]
		}
		for _, item := range entries[index] {
			if err := c.addEntry(item); err != nil {
				return index, err
			}
		}
	}
	return 0, nil
}

func (c *Collector) addEntry(item entry) error {
	isOther := item.resourceType == "" && item.manifest == nil
	c.hasResource, c.hasOtherDocument = c.hasResource || item.resourceType != "", c.hasOtherDocument || isOther
	if c.hasResource && c.hasOtherDocument {
		return errNotAResource
	}
	c.inventory.addEntry(item)
	c.serverWarnings = append(c.serverWarnings, item.warnings...)
	if item.contactDate > c.contactDates[item.contactSubject] && !c.isPlaceholder(item.contactDate, timeline.Date{}) {
		c.contactDates[item.contactSubject] = item.contactDate
	} else if _, isKnown := c.contactDates[item.contactSubject]; !isKnown && item.contactSubject != "" {
		c.contactDates[item.contactSubject] = ""
	}
	if item.hospitalDeath != nil {
		c.hospitalDeaths[item.contactSubject] = item.hospitalDeath
	}
	c.addUnreadItems(&item)
	if item.procedureKey != "" {
		c.addProcedureKeys(item.procedureKey, item.fullURL)
	}
	var key string
	var err error
	switch {
	case item.patient != nil:
		key, err = "Patient/"+item.patient.id, c.addPatient(item.patient)
	case item.record != nil:
		err = c.addRecord(item.record)
		key = item.record.key
	}
	if key != "" && item.fullURL != "" {
		c.keysByURL[item.fullURL] = key
	}
	return err
}

// newCollisionError does not quote the id, which can identify a patient.
func newCollisionError(resourceType string) error {
	return fmt.Errorf("two different %s resources have the same id, and are not versions of one resource; "+
		"an id is unique only within one server, so give each server's ids a prefix", resourceType)
}

// addRecord keeps the newest copy of a resource.
func (c *Collector) addRecord(added *record) error {
	if strings.IndexByte(added.key, '/') == len(added.key)-1 {
		added.key += "#" + strconv.Itoa(len(c.records.records))
	}
	previous := c.records.findRecord(added.key)
	if previous == nil {
		c.records.addRecord(added)
		return nil
	}
	order := added.version.compare(previous.version)
	if order == 0 && (added.content != previous.content || added.dates != previous.dates) {
		return newCollisionError(added.getType())
	}
	if added.references != previous.references {
		c.copies = append(c.copies, [2]record{*previous, *added})
	}
	if order > 0 {
		*previous = *added
	}
	return nil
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

// checkReferences finds the collisions of ids that only references reveal.
func (c *Collector) checkReferences(findPatientID func(subject string) string) error {
	for _, pair := range c.copies {
		first, second := pair[0].references.Value(), pair[1].references.Value()
		if findPatientID(first.subject) != findPatientID(second.subject) ||
			pair[0].version.compare(pair[1].version) == 0 && c.resolveReference(first.medication) != c.resolveReference(second.medication) {
			return newCollisionError(pair[0].getType())
		}
	}
	baseURLsByID := map[string]string{}
	for _, item := range c.records.records {
		if baseURL, id, isAbsolute := strings.Cut(item.references.Value().subject, "/Patient/"); isAbsolute {
			if areKnownToDiffer(baseURL, baseURLsByID[id]) {
				return newCollisionError("Patient")
			}
			baseURLsByID[id] = baseURL
		}
	}
	return nil
}

// Export is the content of a Collector.
type Export struct {
	// Charts is in order of patient id. It builds each chart when the iteration reaches it, and can be iterated once.
	Charts iter.Seq[*Chart]
	// OrphanKeys lists, sorted, the resources whose subject is not a patient.
	OrphanKeys []string
	// OtherSubjectIDs has the patients that only unused resources name. The id is "" for a subject that is no patient.
	OtherSubjectIDs []string
	// MergedIDs maps each other id of a person with several Patient resources to the id of the chart.
	MergedIDs map[string]string
}

// TakeExport resolves the references. It releases the records as the charts are built, so the collector cannot be used again.
func (c *Collector) TakeExport() (*Export, error) {
	export := &Export{MergedIDs: c.findMergedIDs()}
	findPatientID := func(subject string) string {
		if id, isPatient := strings.CutPrefix(c.resolveReference(subject), "Patient/"); isPatient {
			return cmp.Or(export.MergedIDs[id], id)
		}
		return ""
	}
	if err := c.checkReferences(findPatientID); err != nil {
		return nil, err
	}
	sources := map[string]*chartSource{} // by patient id
	getSource := func(id string) *chartSource {
		if sources[id] == nil {
			sources[id] = &chartSource{}
		}
		return sources[id]
	}
	for _, id := range slices.Sorted(maps.Keys(c.patients)) {
		if source := getSource(cmp.Or(export.MergedIDs[id], id)); source.patient == nil {
			source.patient = c.patients[id]
		} else {
			source.patient.addFacts(c.patients[id])
		}
	}
	allRecords := c.records.records
	c.deathCounts = map[string]int{}
	for _, person := range c.patients {
		c.deathCounts[person.deathDate]++
	}
	c.records = recordSet{}
	c.patients = nil
	for _, item := range allRecords {
		if item.hasType("Medication") || item.hasType("Specimen") {
			c.records.addRecord(item)
		} else if id := findPatientID(item.references.Value().subject); id == "" {
			export.OrphanKeys = append(export.OrphanKeys, item.key)
		} else {
			source := getSource(id)
			source.records = append(source.records, item)
		}
	}
	for subject, date := range c.contactDates {
		if source := sources[findPatientID(subject)]; source != nil {
			source.contactDate = max(source.contactDate, date)
			source.latestUnread = source.latestUnread.selectLater(c.unreadRecords[subject])
			source.hospitalDeath = cmp.Or(source.hospitalDeath, c.hospitalDeaths[subject])
		} else if subject != "" {
			export.OtherSubjectIDs = append(export.OtherSubjectIDs, findPatientID(subject))
		}
	}
	slices.Sort(export.OrphanKeys)
	slices.Sort(c.procedureHashes)
	export.Charts = func(yield func(*Chart) bool) {
		for _, id := range slices.Sorted(maps.Keys(sources)) {
			chart := c.buildChart(id, sources[id])
			delete(sources, id)
			if !yield(chart) {
				return
			}
		}
	}
	return export, nil
}
