package cdshooks

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
)

// maxRequestSize is the size limit of a request body, in bytes.
const maxRequestSize = 16 << 20

// maxSelectionCount bounds the orders of one call, each of which can be an unknown drug to search for.
const maxSelectionCount = 1000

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

// selection holds the draft orders of anticancer drugs. It is empty for patient-view.
type selection []mcode.DraftOrder

// readSelection reads the draft orders of anticancer drugs, if one of them is selected. Otherwise it returns a *review.Item if an order only looks like one.
func (r *hookRequest) readSelection(terms *mapping.Mapping) (selected selection, err error) {
	if r.order.DraftOrders == nil || r.order.Selections == nil {
		return selected, newStatusError(http.StatusBadRequest, "context.selections and context.draftOrders are required")
	}
	if len(r.order.Selections) > maxSelectionCount {
		return selected, newStatusError(http.StatusBadRequest, "the item count of context.selections exceeds the limit of %d", maxSelectionCount)
	}
	collector := mcode.NewOrderCollector(terms)
	if err := collector.AddDocument(r.order.DraftOrders); err != nil {
		return selected, newStatusError(http.StatusBadRequest, "context.draftOrders: %v", err)
	}
	if collector.CountOrders() > maxSelectionCount {
		return nil, newStatusError(http.StatusBadRequest, "the count of medication orders in context.draftOrders exceeds the limit of %d", maxSelectionCount)
	}
	orders := collector.ListDraftOrders(r.order.DraftOrders, r.order.Selections)
	for _, order := range orders {
		if order.IsSelected && len(order.Product.Missing) < len(order.Product.Drugs) {
			return orders, nil // context.selections has only the newly selected orders, so the regimen is that of all drafts.
		} else if order.IsSelected {
			err = order.Product.Missing[0]
		}
	}
	return nil, err
}

// listTerms returns the drugs and the settings, such as "adjuvant", of the orders for cancer. A selected drug counts whatever its reason is.
func (s selection) listTerms(chart *mcode.Chart, cancer *mcode.Cancer) (drugs, settings []string) {
	for _, order := range s {
		canTreat := chart.CanTreat(order, cancer)
		if canTreat && order.Setting != "" {
			settings = append(settings, order.Setting)
		}
		if canTreat || order.IsSelected {
			for _, given := range order.Product.Drugs {
				drugs = append(drugs, given.Name)
			}
		}
	}
	return drugs, settings
}
