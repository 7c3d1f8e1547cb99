package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// OverloadHeader marks the refusal of a query for which the coordinator had no capacity.
	OverloadHeader = "Oncopool-Overload"
	// OverloadSustained is its value once the coordinator has refused or delayed most queries for 5 s.
	OverloadSustained = "sustained"
)

// Problem is an RFC 9457 error response. Find it with errors.As.
type Problem struct { //nolint:errname // the RFC's term, and the name of its OpenAPI schema
	Title  string         `json:"title"`
	Status int            `json:"status"`
	Detail string         `json:"detail" doc:"The whole cause, including each field and its suggestions."`
	Errors []FieldProblem `json:"errors,omitempty"`
	// RetryAfter is the value of the Retry-After header.
	RetryAfter time.Duration `json:"-"`
	// isOverload is set if the response has OverloadHeader, and isSustained if that is OverloadSustained.
	isOverload, isSustained bool
}

// FieldProblem is one invalid field of a request.
type FieldProblem struct {
	Field       string   `json:"field" example:"profile.biomarkers[0].gene"`
	Message     string   `json:"message"`
	Suggestions []string `json:"suggestions,omitempty"`
}

// Error returns the cause and the HTTP status.
func (p *Problem) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status)
}

// parseProblem reads an error response. A proxy's response need not be a problem document.
func parseProblem(response *http.Response, body []byte) *Problem {
	problem := &Problem{}
	if json.Unmarshal(body, problem) != nil || problem.Detail == "" {
		problem = &Problem{Title: http.StatusText(response.StatusCode)}
		problem.Detail = strconv.Quote(strings.TrimSpace(string(body[:min(len(body), 200)])))
	}
	overload := response.Header.Get(OverloadHeader)
	problem.Status, problem.isOverload, problem.isSustained = response.StatusCode, overload != "", overload == OverloadSustained
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	return problem
}
