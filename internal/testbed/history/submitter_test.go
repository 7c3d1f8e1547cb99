package history

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
)

// refusingTransport responds with its status and a Retry-After of 1 s.
type refusingTransport int

func (status refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	response.Header().Set("Retry-After", "1")
	response.WriteHeader(int(status))
	return response.Result(), nil
}

func TestPlainSubmitterRetries(t *testing.T) {
	for _, test := range []struct {
		status            int
		ignoresRetryAfter bool
		expected          time.Duration
	}{{503, false, 2 * time.Second}, {503, true, 2 * plainRetryDelay}, {409, false, 0}} {
		synctest.Test(t, func(t *testing.T) {
			submitter := PlainSubmitter{HTTPClient: &http.Client{Transport: refusingTransport(test.status)}, IgnoresRetryAfter: test.ignoresRetryAfter}
			start := time.Now()
			_, err := submitter.Submit(t.Context(), client.Query{})
			if problem, isProblem := errors.AsType[*client.Problem](err); !isProblem || problem.Status != test.status || time.Since(start) != test.expected {
				t.Errorf("%+v: Submit returned %v after %v", test, err, time.Since(start))
			}
		})
	}
}
