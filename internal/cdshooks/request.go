package cdshooks

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
)

// maxRequestSize is the size limit of a request body, in bytes.
const maxRequestSize = 16 << 20

// maxSelectionCount bounds the orders of one call, each of which can be an unknown drug to search for.
const maxSelectionCount = 1000

// prefetchTemplates holds the data that both services require. They never call the FHIR server.
var prefetchTemplates = map[string]string{
	"conditions":   "Condition?patient={{context.patientId}}",
	"observations": "Observation?patient={{context.patientId}}&code=" + strings.Join(slices.Concat(mcode.ListObservationCodes(), mcode.ListPatientTestCodes()), ","),
}

// medicationTemplates holds the optional data of order-select, from which it reads the prior drugs.
var medicationTemplates = map[string]string{
	"medicationRequests":        "MedicationRequest?patient={{context.patientId}}&_include=MedicationRequest:medication",
	"medicationAdministrations": "MedicationAdministration?patient={{context.patientId}}&_include=MedicationAdministration:medication",
}

// hookRequest is the body of a service call. It omits the fields that cannot affect a card, such as hookInstance and fhirAuthorization.
type hookRequest struct {
	Hook    string `json:"hook"`
	Context struct {
		PatientID string `json:"patientId"`
	} `json:"context"`
	Prefetch map[string]json.RawMessage `json:"prefetch"`
	// order is empty unless the hook is order-select.
	order orderContext
}

type orderContext struct {
	UserID      string          `json:"userId"`
	Selections  []string        `json:"selections"`
	DraftOrders json.RawMessage `json:"draftOrders"`
}

// statusError is an error with the HTTP status that reports it.
type statusError struct {
	status int
	detail string
}

func (e *statusError) Error() string { return e.detail }

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status, fmt.Sprintf(format, arguments...)}
}

func decodeRequest(writer http.ResponseWriter, request *http.Request, hook string) (*hookRequest, error) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestSize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newStatusError(http.StatusRequestEntityTooLarge, "request size exceeds the limit of %d MiB", maxRequestSize>>20)
	}
	call := &hookRequest{}
	if err == nil {
		err = json.Unmarshal(body, call)
	}
	if err == nil && hook == orderSelectHook {
		err = json.Unmarshal(body, &struct{ Context *orderContext }{&call.order})
	}
	switch {
	case err != nil:
		return nil, newStatusError(http.StatusBadRequest, "the body is not a CDS Hooks request: %v", err)
	case call.Hook != hook:
		return nil, newStatusError(http.StatusBadRequest, "hook is %.64q, expected %q", call.Hook, hook)
	case call.Context.PatientID == "":
		return nil, newStatusError(http.StatusBadRequest, "context.patientId is required")
	}
	return call, nil
}

// readChart returns the chart of the patient in context, from the prefetched data.
func (r *hookRequest) readChart(terms *mapping.Mapping) (*mcode.Chart, error) {
	collector := mcode.NewCollector(terms)
	for _, key := range []string{"conditions", "observations"} {
		document, isPresent := r.Prefetch[key]
		if string(document) == "null" { // The client searched and found nothing.
			continue
		}
		err := addPrefetch(collector, document, isPresent)
		if incomplete, ok := errors.AsType[*mcode.IncompleteError](err); ok {
			return nil, newStatusError(http.StatusPreconditionFailed, "prefetch.%s %s; expected the complete result of %s", key, incomplete.Problem, prefetchTemplates[key])
		}
		if err != nil {
			return nil, newStatusError(http.StatusBadRequest, "prefetch.%s: %v", key, err)
		}
	}
	medicationNotes := r.addMedications(collector, terms)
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
	if len(charts) == 0 {
		return &mcode.Chart{}, nil
	}
	conditions, conditionNotes := mcode.ReadPatientConditions(r.Prefetch["conditions"], r.Prefetch["observations"])
	charts[0].PatientConditions, charts[0].Notes = conditions, slices.Concat(charts[0].Notes, medicationNotes, conditionNotes)
	return charts[0], nil
}

// addMedications adds the optional prefetch of order-select. It returns a note for each result that is invalid or incomplete, and uses the rest.
func (r *hookRequest) addMedications(collector *mcode.Collector, terms *mapping.Mapping) (notes []mcode.Note) {
	for _, key := range slices.Sorted(maps.Keys(medicationTemplates)) {
		document, isPresent := r.Prefetch[key]
		if r.Hook != orderSelectHook || !isPresent || string(document) == "null" {
			continue
		}
		err := checkMedications(document, terms)
		if err == nil {
			err = collector.AddDocument(document)
		}
		if err != nil {
			notes = append(notes, mcode.Note{Key: "prefetch." + key, Reason: "no prior therapy is read from it: " + err.Error()})
		}
	}
	return notes
}

// maxMedicationCount bounds the entries of one medication prefetch, each of which can be an unknown drug to search for.
const maxMedicationCount = 2000

// checkMedications decodes document with a collector of its own, so that an invalid one adds nothing to the chart.
func checkMedications(document json.RawMessage, terms *mapping.Mapping) error {
	var bundle struct{ Entry []json.RawMessage }
	if json.Unmarshal(document, &bundle) == nil && len(bundle.Entry) > maxMedicationCount {
		return fmt.Errorf("the entry count exceeds the limit of %d", maxMedicationCount)
	}
	return addPrefetch(mcode.NewCollector(terms), document, true)
}

// addPrefetch returns an *mcode.IncompleteError unless document is a complete search result.
func addPrefetch(collector *mcode.Collector, document json.RawMessage, isPresent bool) error {
	var bundle struct{ ResourceType string }
	switch {
	case !isPresent:
		return &mcode.IncompleteError{Problem: "is missing"}
	case json.Unmarshal(document, &bundle) != nil || bundle.ResourceType != "Bundle":
		return &mcode.IncompleteError{Problem: "is not a Bundle"}
	}
	if err := collector.AddDocument(document); err != nil {
		return err
	}
	return collector.CheckComplete(nil)
}

// listSelectedDrugs returns the anticancer drugs of the selected draft orders.
// Without any, it returns a *review.Item if an order only looks like one.
func (r *hookRequest) listSelectedDrugs(terms *mapping.Mapping) ([]string, error) {
	if r.order.DraftOrders == nil || r.order.Selections == nil {
		return nil, newStatusError(http.StatusBadRequest, "context.selections and context.draftOrders are required")
	}
	if len(r.order.Selections) > maxSelectionCount {
		return nil, newStatusError(http.StatusBadRequest, "the item count of context.selections exceeds the limit of %d", maxSelectionCount)
	}
	collector := mcode.NewOrderCollector(terms)
	if err := collector.AddDocument(r.order.DraftOrders); err != nil {
		return nil, newStatusError(http.StatusBadRequest, "context.draftOrders: %v", err)
	}
	var drugs []string
	var missing error
	for _, selection := range r.order.Selections {
		if product := collector.FindOrderedMedication(selection); product != nil && len(product.Missing) == len(product.Drugs) {
			missing = product.Missing[0]
		} else if product != nil {
			for _, given := range product.Drugs {
				drugs = append(drugs, given.Name)
			}
		}
	}
	if len(drugs) > 0 {
		return drugs, nil
	}
	return nil, missing
}
