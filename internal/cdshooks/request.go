package cdshooks

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
)

// maxRequestSize is the size limit of a request body, in bytes.
const maxRequestSize = 16 << 20

// prefetchTemplates holds the data that both services require. They never call the FHIR server.
var prefetchTemplates = map[string]string{
	"conditions":   "Condition?patient={{context.patientId}}",
	"observations": "Observation?patient={{context.patientId}}&code=" + strings.Join(mcode.ListObservationCodes(), ","),
}

// incompleteIssueCodes are the FHIR issue types with which a server warns that it has omitted results.
var incompleteIssueCodes = []string{"incomplete", "suppressed", "timeout", "too-costly"}

// hookRequest is the body of a service call. It omits fhirAuthorization, which is never used.
type hookRequest struct {
	Hook         string `json:"hook"`
	HookInstance string `json:"hookInstance"`
	Context      struct {
		PatientID   string          `json:"patientId"`
		Selections  []string        `json:"selections"`
		DraftOrders json.RawMessage `json:"draftOrders"`
	} `json:"context"`
	Prefetch map[string]json.RawMessage `json:"prefetch"`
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
	switch {
	case err != nil:
		return nil, newStatusError(http.StatusBadRequest, "the body is not a CDS Hooks request: %v", err)
	case call.Hook != hook:
		return nil, newStatusError(http.StatusBadRequest, "hook is %.64q, expected %q", call.Hook, hook)
	case call.HookInstance == "":
		return nil, newStatusError(http.StatusBadRequest, "hookInstance is required")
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
		if problem := checkPrefetch(document, isPresent); problem != "" {
			return nil, newStatusError(http.StatusPreconditionFailed, "prefetch.%s %s; expected the complete result of %s", key, problem, prefetchTemplates[key])
		}
		if err := collector.AddDocument(document); err != nil {
			return nil, newStatusError(http.StatusBadRequest, "prefetch.%s: %v", key, err)
		}
	}
	patientID := strings.TrimPrefix(r.Context.PatientID, "Patient/")
	chartSequence, orphanKeys := collector.TakeCharts()
	charts := slices.Collect(chartSequence)
	if len(orphanKeys) > 0 || slices.ContainsFunc(charts, func(chart *mcode.Chart) bool { return chart.PatientID != patientID }) {
		return nil, newStatusError(http.StatusPreconditionFailed, "prefetch holds a resource whose subject is not context.patientId")
	}
	if len(charts) == 0 {
		return &mcode.Chart{}, nil
	}
	return charts[0], nil
}

// checkPrefetch says why document is not a complete search result, or returns "".
func checkPrefetch(document json.RawMessage, isPresent bool) string {
	type link struct{ Relation string }
	type issue struct{ Severity, Code string }
	type entry struct {
		Resource struct{ Issue []issue } // only an OperationOutcome has issues
	}
	isIncomplete := func(item entry) bool {
		return slices.ContainsFunc(item.Resource.Issue, func(found issue) bool {
			return found.Severity == "fatal" || found.Severity == "error" || slices.Contains(incompleteIssueCodes, found.Code)
		})
	}
	var bundle struct {
		ResourceType string
		Link         []link
		Total        int
		Entry        []entry
	}
	switch {
	case !isPresent:
		return "is missing"
	case json.Unmarshal(document, &bundle) != nil || bundle.ResourceType != "Bundle":
		return "is not a Bundle"
	case slices.Contains(bundle.Link, link{"next"}):
		return "has further pages" // An unseen page may hold the decisive variant.
	case bundle.Total > len(bundle.Entry):
		return fmt.Sprintf("has %d of %d results", len(bundle.Entry), bundle.Total)
	case slices.ContainsFunc(bundle.Entry, isIncomplete):
		return "has an OperationOutcome that reports a failed or partial search"
	}
	return ""
}

// hasCancerDrugSelected reports whether the clinician has selected a draft order of an anticancer drug.
func (r *hookRequest) hasCancerDrugSelected(terms *mapping.Mapping) (bool, error) {
	if r.Context.DraftOrders == nil || r.Context.Selections == nil {
		return false, newStatusError(http.StatusBadRequest, "context.selections and context.draftOrders are required")
	}
	collector := mcode.NewCollector(terms)
	if err := collector.AddDocument(r.Context.DraftOrders); err != nil {
		return false, newStatusError(http.StatusBadRequest, "context.draftOrders: %v", err)
	}
	return slices.ContainsFunc(r.Context.Selections, func(selection string) bool {
		drug, isFound := collector.GetOrderedDrug(selection)
		therapy, err := terms.ResolveDrug(drug)
		return isFound && err == nil && therapy != mapping.Ignore
	}), nil
}
