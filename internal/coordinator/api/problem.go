package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/profile"
)

const (
	problemContentType    = "application/problem+json"
	maxFieldProblemCount  = 10
	unavailableRetryDelay = time.Second
)

// huma has these settings only as package variables.
func init() {
	huma.NewError = newValidationProblem
	huma.DefaultArrayNullable = false
	huma.ValidateStrictCasing = true // otherwise "TIMEOUT_MS" after "timeout_ms" is decoded but not validated
}

// problem adds what huma needs of an error to client.Problem.
type problem struct{ client.Problem }

func newProblem(status int, format string, arguments ...any) *problem {
	return &problem{client.Problem{Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, arguments...)}}
}

func (p *problem) GetStatus() int            { return p.Status }
func (p *problem) ContentType(string) string { return problemContentType }

func (p *problem) GetHeaders() http.Header {
	headers := http.Header{}
	if p.RetryAfter > 0 {
		headers.Set("Retry-After", strconv.Itoa(int((p.RetryAfter+time.Second-1)/time.Second)))
	}
	if p.Status == http.StatusUnauthorized {
		headers.Set("WWW-Authenticate", "Bearer")
	}
	return headers
}

func (p *problem) write(w http.ResponseWriter) {
	for name, values := range p.GetHeaders() {
		w.Header()[name] = values
	}
	w.Header().Set("Content-Type", problemContentType)
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // fails only if the client is gone
}

func newIncompleteBodyProblem() *problem {
	return newProblem(http.StatusBadRequest, "body: it is incomplete, or did not arrive within 5 s")
}

// newValidationProblem converts huma's own errors. It does not echo the request's values.
func newValidationProblem(status int, message string, causes ...error) huma.StatusError {
	if status == http.StatusRequestTimeout || message == "cannot read request body" {
		// huma reports a late body as 408, and a truncated one as 500.
		return newIncompleteBodyProblem()
	}
	result := newProblem(status, "%s", message)
	var details []string
	for _, cause := range causes[:min(len(causes), maxFieldProblemCount)] {
		if detail, ok := errors.AsType[*huma.ErrorDetail](cause); ok {
			_, field, isNested := strings.Cut(detail.Location, ".") // removes "body.", "path." or "query."
			if !isNested {
				field = detail.Location
			}
			result.Errors = append(result.Errors, client.FieldProblem{Field: field, Message: detail.Message})
			details = append(details, field+": "+detail.Message)
		}
	}
	if len(details) > 0 {
		result.Detail = strings.Join(details, "; ")
	}
	return result
}

// markUnavailable makes err a 503 unless convertError has a more specific status for it.
func markUnavailable(err error) error { return &unavailableError{err} }

type unavailableError struct{ error }

func (e *unavailableError) Unwrap() []error { return []error{e.error, backend.ErrUnavailable} }

func (s *server) convertError(err error) *problem {
	if result, ok := errors.AsType[*problem](err); ok {
		return result
	}
	if invalid, ok := errors.AsType[*profile.FieldError](err); ok {
		result := newProblem(http.StatusUnprocessableEntity, "profile.%v", invalid)
		result.Errors = []client.FieldProblem{{Field: "profile." + invalid.Field, Message: invalid.Message, Suggestions: invalid.Suggestions}}
		return result
	}
	if exceeded, ok := errors.AsType[*quota.ExceededError](err); ok {
		result := newProblem(http.StatusTooManyRequests, "%v", exceeded)
		result.RetryAfter = exceeded.RetryAfter
		return result
	}
	switch {
	case errors.Is(err, auth.ErrInvalidToken):
		return newProblem(http.StatusUnauthorized, "Authorization: %v", err)
	case errors.Is(err, auth.ErrNoAccess):
		return newProblem(http.StatusForbidden, "%v", err)
	case errors.Is(err, backend.ErrUnavailable):
		result := newProblem(http.StatusServiceUnavailable, "%v; retry, with the same query_id if there is one", err)
		result.RetryAfter = unavailableRetryDelay
		return result
	case errors.Is(err, backend.ErrNotFound):
		return newProblem(http.StatusNotFound, "query_id: %v", err)
	}
	s.Logger.Error("request failed", "error", err)
	return newProblem(http.StatusInternalServerError, "internal error; the log of coordinator %s has the cause", s.Name)
}
