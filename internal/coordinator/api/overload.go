package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/platform/transport"
)

// See journal/sustained-overload.md.
const (
	// maxSocketDelay is the time after which the Go client hedges a query without an acknowledgement.
	maxSocketDelay = 100 * time.Millisecond
	// minBacklogDuration is for how long most queries must have been delayed when one arrives. Those of a burst or a pause arrive earlier.
	minBacklogDuration = 200 * time.Millisecond
	// minSustainedDuration exceeds that of a burst and its first retries.
	minSustainedDuration = 1500 * time.Millisecond
)

var errBacklog = fmt.Errorf("%w: most queries wait over %v for this coordinator to read them", backend.ErrOverloaded, maxSocketDelay)

// encodedRefusal is the response to every query that is refused for cause.
type encodedRefusal struct {
	cause       string
	isSustained bool
	status      int
	header      http.Header
	body        []byte
}

// checkCapacity returns the error with which to refuse a query that has waited socketDelay to be read, or nil.
// The backend cannot see a standing queue in the sockets: the clients of those queries hedge and cancel them, and so return their credit.
func (s *server) checkCapacity(socketDelay time.Duration) (isSustained bool, err error) {
	now := time.Now()
	isBacklog := s.delayedQueries.recordQuery(socketDelay > maxSocketDelay, now)-socketDelay >= minBacklogDuration
	if err = errBacklog; !isBacklog {
		err = s.Backend.CheckCapacity()
	}
	return s.excessQueries.recordQuery(errors.Is(err, backend.ErrOverloaded), now) >= minSustainedDuration || isBacklog, err
}

func (s *server) encodeRefusal(cause error, isSustained bool) *encodedRefusal {
	response, overload := s.convertError(cause), "1"
	if isSustained { // A retry within the same call would only take processor time from the answers.
		response.RetryAfter, overload = client.MaxTimeout+unavailableRetryDelay, client.OverloadSustained
	}
	refusal := &encodedRefusal{cause: cause.Error(), isSustained: isSustained, status: response.Status, header: response.GetHeaders()}
	refusal.header.Set("Content-Type", problemContentType)
	if errors.Is(cause, backend.ErrOverloaded) {
		refusal.header.Set(client.OverloadHeader, overload)
	}
	refusal.body, _ = json.Marshal(response) // a problem has only strings and numbers
	return refusal
}

// refuseExcessQuery responds to a query that the backend would refuse, before routing, authentication and parsing.
func (s *server) refuseExcessQuery(w http.ResponseWriter, request *http.Request) (isRefused bool) {
	if request.Method != http.MethodPost || !slices.Contains(s.queryPaths, request.URL.Path) {
		return false
	}
	socketDelay, _ := transport.GetIdleTime(getConn(request))
	isSustained, err := s.checkCapacity(socketDelay)
	if err == nil {
		return false
	}
	refusal := s.lastRefusal.Load()
	if refusal == nil || refusal.cause != err.Error() || refusal.isSustained != isSustained {
		refusal = s.encodeRefusal(err, isSustained)
		s.lastRefusal.Store(refusal)
	}
	// With "Expect: 100-continue", an unread body would close the connection, and each retry would cost a TLS handshake.
	_, _ = io.CopyN(io.Discard, request.Body, maxBodyBytes)
	maps.Copy(w.Header(), refusal.header)
	w.WriteHeader(refusal.status)
	_, _ = w.Write(refusal.body) // fails only if the client is gone
	return true
}
