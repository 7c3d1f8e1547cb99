package cdshooks

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
)

// maxOptionalEntryCount bounds the matches of one optional search, each of which can be an unknown term to search for.
const maxOptionalEntryCount = 2000

// pageSizeParameter replaces a server's default page size, which can be 20 resources.
var pageSizeParameter = "&_count=" + strconv.Itoa(maxOptionalEntryCount)

// search is one prefetch query. The services never call the FHIR server.
type search struct {
	key, template string
	isRequired    bool
	// isMedication is true for a search of order-select alone.
	isMedication bool
}

// searches covers every resource that a card depends on. A chart also identifies tests by their names, which no list of codes can select.
// So otherObservations has no filter, and observations keeps the coded results available if that exceeds a page.
var searches = []search{
	{key: "conditions", template: "Condition?patient={{context.patientId}}" + pageSizeParameter, isRequired: true},
	{key: "observations", template: observationSearch + "&code=" + strings.Join(mcode.ListObservationCodes(), ",") + pageSizeParameter, isRequired: true},
	{key: "otherObservations", template: observationSearch + "&_sort=-date" + pageSizeParameter},
	newMedicationSearch("medicationAdministrations", "MedicationAdministration"),
	newMedicationSearch("medicationRequests", "MedicationRequest"),
	newMedicationSearch("medicationStatements", "MedicationStatement"),
}

const observationSearch = "Observation?patient={{context.patientId}}&_include=Observation:specimen"

func newMedicationSearch(key, resourceType string) search {
	return search{key: key, template: resourceType + "?patient={{context.patientId}}&_include=" + resourceType + ":medication" + pageSizeParameter, isMedication: true}
}

func listSearches(hook string) []search {
	return slices.DeleteFunc(slices.Clone(searches), func(item search) bool { return item.isMedication && hook != orderSelectHook })
}

// buildTemplates returns the prefetch of the discovery document.
func buildTemplates(hook string) map[string]string {
	templates := map[string]string{}
	for _, item := range listSearches(hook) {
		templates[item.key] = item.template
	}
	return templates
}

// patientRecord is what the prefetch says about the patient in context.
type patientRecord struct {
	*mcode.Chart
	// conditions holds the qualifiers that can exclude a drug.
	conditions []string
	// unreadItems describes the records that can bar a therapy of any cancer, and are not understood.
	unreadItems []string
	// searchGaps describes the optional searches whose results are absent or partial.
	searchGaps []string
}

func (r *hookRequest) readRecord(terms *mapping.Mapping) (*patientRecord, error) {
	collector, record := mcode.NewCollector(terms), &patientRecord{Chart: &mcode.Chart{}}
	var conditionSources []json.RawMessage
	for _, item := range listSearches(r.Hook) {
		document, isPresent := r.Prefetch[item.key]
		isAdded := false
		switch {
		case string(document) == "null": // The client searched and found nothing.
		case item.isRequired:
			err := addPrefetch(collector, document, isPresent)
			if incomplete, ok := errors.AsType[*mcode.IncompleteError](err); ok {
				return nil, newStatusError(http.StatusPreconditionFailed, "prefetch.%s %s; expected the complete result of %s", item.key, incomplete.Problem, item.template)
			}
			if err != nil {
				return nil, newStatusError(http.StatusBadRequest, "prefetch.%s: %v", item.key, err)
			}
			isAdded = true
		case !isPresent:
			record.searchGaps = append(record.searchGaps, item.key+" (not supplied)")
		default:
			isAdded = record.addOptionalResult(collector, item, document, terms)
		}
		if isAdded && !item.isMedication {
			conditionSources = append(conditionSources, document)
		}
	}
	record.addServerWarnings(collector.ListServerWarnings())
	export, err := collector.TakeExport()
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "prefetch: %v", err)
	}
	patientID := strings.TrimPrefix(r.Context.PatientID, "Patient/")
	patientID = cmp.Or(export.MergedIDs[patientID], patientID)
	charts := slices.Collect(export.Charts)
	if len(export.OrphanKeys) > 0 || slices.ContainsFunc(export.OtherSubjectIDs, func(id string) bool { return id != patientID }) ||
		slices.ContainsFunc(charts, func(chart *mcode.Chart) bool { return chart.PatientID != patientID }) {
		return nil, newStatusError(http.StatusPreconditionFailed, "prefetch holds a resource whose subject is not context.patientId")
	}
	if len(charts) > 0 {
		conditions, unreadItems := mcode.ReadPatientConditions(conditionSources...)
		record.Chart, record.conditions, record.unreadItems = charts[0], conditions, append(record.unreadItems, unreadItems...)
		record.Notes = append(record.Notes, collector.ListAbsentSpecimenNotes(record.Chart)...)
	}
	return record, nil
}

// addServerWarnings warns in the summary only of an omission, because some servers add a general warning to every search.
func (p *patientRecord) addServerWarnings(warnings []mcode.ServerWarning) {
	for _, warning := range warnings {
		if description := fmt.Sprintf("the server's warning %q ([warnings] in the mapping file can resolve it)", warning.Item.Key); warning.StatesOmission {
			p.unreadItems = append(p.unreadItems, description)
		} else if !slices.Contains(p.searchGaps, description) {
			p.searchGaps = append(p.searchGaps, description)
		}
	}
}

// addOptionalResult records why document is not used, or only in part. The newest page of observations is usable by itself.
// A page of medications is not: the doses that it lacks decide which drugs continue.
func (p *patientRecord) addOptionalResult(collector *mcode.Collector, item search, document json.RawMessage, terms *mapping.Mapping) (isAdded bool) {
	err := checkOptionalResult(document, terms)
	if incomplete, ok := errors.AsType[*mcode.IncompleteError](err); ok && !item.isMedication {
		p.searchGaps = append(p.searchGaps, item.key+" ("+incomplete.Problem+")")
		if err = nil; !isBundle(document) {
			return false
		}
	}
	if err == nil {
		err = collector.AddDocument(document)
	}
	if err != nil {
		p.unreadItems = append(p.unreadItems, fmt.Sprintf("prefetch.%s (%v)", item.key, err))
	}
	return err == nil
}

// checkOptionalResult decodes document with a collector of its own, so that an invalid one adds nothing to the chart.
func checkOptionalResult(document json.RawMessage, terms *mapping.Mapping) error {
	var bundle struct {
		Entry []struct{ Resource struct{ ResourceType string } }
	}
	_ = json.Unmarshal(document, &bundle) // addPrefetch reports an invalid document.
	counts := map[string]int{}
	for _, entry := range bundle.Entry {
		if counts[entry.Resource.ResourceType]++; counts[entry.Resource.ResourceType] > maxOptionalEntryCount {
			return fmt.Errorf("the count of resources of one type exceeds the limit of %d", maxOptionalEntryCount)
		}
	}
	return addPrefetch(mcode.NewCollector(terms), document, true)
}

func isBundle(document json.RawMessage) bool {
	var bundle struct{ ResourceType string }
	return json.Unmarshal(document, &bundle) == nil && bundle.ResourceType == "Bundle"
}

// addPrefetch returns an *mcode.IncompleteError unless document is a complete search result.
func addPrefetch(collector *mcode.Collector, document json.RawMessage, isPresent bool) error {
	switch {
	case !isPresent:
		return &mcode.IncompleteError{Problem: "is missing"}
	case !isBundle(document):
		return &mcode.IncompleteError{Problem: "is not a Bundle"}
	}
	if err := collector.AddDocument(document); err != nil {
		return err
	}
	return collector.CheckComplete(nil)
}
