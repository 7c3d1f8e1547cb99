// Package cdshooks is a CDS Hooks 2.0 service that runs inside a hospital. It
// derives a tumor profile from prefetched mCODE data, and only that profile
// leaves the hospital.
package cdshooks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/jwks"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
)

const (
	discoveryPath = "/cds-services"

	patientViewHook = "patient-view"
	orderSelectHook = "order-select"
)

// Options is the argument of NewHandler.
type Options struct {
	// BaseURL is the URL under which the CDS client reaches this service. It is the prefix of each JWT's aud.
	BaseURL string
	// WebURL is the coordinator that cards link to.
	WebURL string
	// Issuer and KeySet identify the one trusted CDS client.
	Issuer string
	KeySet oidc.KeySet
	// GetMapping is called once for each request.
	GetMapping func() *mapping.Mapping
	// Endpoint is the outcome that the answers count. If it is empty, the coordinator applies the network's default.
	Endpoint client.Endpoint
	// TherapyLevel is canonical. At regimen level, the chart's ECOG is sent too.
	TherapyLevel string
	Client       *client.Client
	Logger       *slog.Logger
}

// descriptor is one service of the discovery document.
type descriptor struct {
	ID                string            `json:"id"`
	Hook              string            `json:"hook"`
	Title             string            `json:"title"`
	Description       string            `json:"description"`
	Prefetch          map[string]string `json:"prefetch"`
	UsageRequirements string            `json:"usageRequirements"`
}

const usageRequirements = "The prefetch queries conditions and observations must each be satisfied on one page. The others are optional. The service does not call the FHIR server."

var descriptors = []descriptor{
	{"oncopool-profile", patientViewHook, "Tumor profile for pooled outcomes",
		"Shows the patient's tumor profile with a link for asking the network. Sends nothing.", buildTemplates(patientViewHook), usageRequirements},
	{"oncopool-outcomes", orderSelectHook, "Pooled treatment outcomes",
		"When an anticancer drug is selected, sends the tumor profile to the network and shows the observed response rates.", buildTemplates(orderSelectHook), usageRequirements},
}

type service struct {
	Options
	authenticator *authenticator
}

// NewHandler returns the handler of the discovery endpoint and of both services.
func NewHandler(options Options) (http.Handler, error) {
	for name, url := range map[string]*string{"base URL": &options.BaseURL, "web URL": &options.WebURL} {
		*url = strings.TrimRight(*url, "/")
		if err := client.CheckURL(*url); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	if options.Issuer == "" {
		return nil, errors.New("the CDS client's issuer is empty")
	}
	s := &service{options, newAuthenticator(options.Issuer, options.KeySet, time.Now)}
	mux := http.NewServeMux()
	s.addEndpoint(mux, http.MethodGet, discoveryPath, func(http.ResponseWriter, *http.Request) (any, error) {
		return map[string]any{"services": descriptors}, nil
	})
	for _, item := range descriptors {
		s.addEndpoint(mux, http.MethodPost, discoveryPath+"/"+item.ID, func(writer http.ResponseWriter, request *http.Request) (any, error) {
			cards, err := s.listCards(writer, request, item.Hook)
			return map[string]any{"cards": append([]card{}, cards...)}, err
		})
	}
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { writer.Write([]byte("ok\n")) })
	return mux, nil
}

// addEndpoint serves the result of handle as JSON to the authenticated client.
func (s *service) addEndpoint(mux *http.ServeMux, method, path string, handle func(http.ResponseWriter, *http.Request) (any, error)) {
	mux.HandleFunc(method+" "+path, func(writer http.ResponseWriter, request *http.Request) {
		var document any
		status, contentType := http.StatusOK, "application/json"
		err := s.authenticator.verifyRequest(request, s.BaseURL+path)
		switch {
		case errors.Is(err, errTooManyTokens):
			status = http.StatusTooManyRequests
		case errors.Is(err, jwks.ErrUnavailable):
			status = http.StatusServiceUnavailable
		case err != nil:
			status = http.StatusUnauthorized
			writer.Header().Set("WWW-Authenticate", "Bearer")
		default:
			if document, err = handle(writer, request); err != nil {
				status = http.StatusInternalServerError
			}
			if failure, ok := errors.AsType[*statusError](err); ok {
				status = failure.status
			}
		}
		if err != nil {
			document, contentType = client.Problem{Title: http.StatusText(status), Status: status, Detail: err.Error()}, "application/problem+json"
			s.Logger.Warn("request refused", "path", path, "status", status, "cause", err)
		}
		writer.Header().Set("Content-Type", contentType)
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.WriteHeader(status)
		_ = json.NewEncoder(writer).Encode(document) // it fails only if the client is gone
	})
}

func (s *service) listCards(writer http.ResponseWriter, request *http.Request, hook string) ([]card, error) {
	call, err := decodeRequest(writer, request, hook)
	if err != nil {
		return nil, err
	}
	terms := s.GetMapping()
	var selected selection
	var unknownDrug *review.Item
	if hook == orderSelectHook {
		selected, err = call.readSelection(terms)
		unknownDrug, _ = errors.AsType[*review.Item](err)
		if len(selected) == 0 && unknownDrug == nil {
			return nil, err
		}
	}
	record, err := call.readRecord(terms)
	if err != nil {
		return nil, err
	}
	tumors := listTumors(record, terms, client.Profile{Endpoint: s.Endpoint, TherapyLevel: s.TherapyLevel}, selected)
	if unknownDrug != nil && len(tumors) > 0 {
		return []card{newUnreadableCard("The selected drug is not known, so the network was not asked", unknownDrug)}, nil
	}
	cards := make([]card, len(tumors))
	var queries sync.WaitGroup
	for index, subject := range tumors {
		switch {
		case subject.err != nil:
			cards[index] = newUnreadableCard("No tumor profile could be built from this chart", subject.err)
		case subject.reviewReason != "":
			cards[index] = newReviewCard(s.WebURL, subject)
		case hook == patientViewHook:
			cards[index] = newProfileCard(s.WebURL, subject)
		default:
			queries.Go(func() { cards[index] = s.submitQuery(client.WithUser(request.Context(), call.order.UserID), subject) })
		}
	}
	queries.Wait()
	return cards, nil
}

func (s *service) submitQuery(ctx context.Context, subject tumor) card {
	result, err := s.fetchAnswer(ctx, subject.profile)
	if err != nil {
		s.Logger.Warn("query failed", "cause", err)
		return newFailureCard(s.WebURL, subject, err)
	}
	if subject.profile.IsRegimenLevel() {
		subject.profile = result.answer.Profile
	}
	return newAnswerCard(s.WebURL, subject, result)
}
