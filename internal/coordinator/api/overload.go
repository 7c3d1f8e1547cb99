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
	// maxBacklogGap is below the Retry-After that separates the retries of one burst.
	maxBacklogGap = 750 * time.Millisecond
	// minSustainedDuration exceeds the overload that follows a burst, a cold start or a short pause, with all its retries.
	minSustainedDuration = 5 * time.Second
	// maxExcessGap exceeds the time for which a saturated coordinator reads no query.
	maxExcessGap = client.MaxTimeout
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
// That queue is refused only within client.MaxTimeout of a sustained overload, because a transient queue drains before its calls time out.
func (s *server) checkCapacity(socketDelay time.Duration) (isSustained bool, err error) {
	now, isDelayed, sustainedAt := time.Now(), socketDelay > maxSocketDelay, s.sustainedAt.Load()
	isBacklog := s.delayedQueries.recordQuery(isDelayed, maxBacklogGap, now)-socketDelay >= minBacklogDuration
	isSustained = isBacklog && sustainedAt != nil && now.Sub(*sustainedAt) < client.MaxTimeout
	if err = errBacklog; !isSustained {
		err = s.Backend.CheckCapacity()
	}
	excessDuration := s.excessQueries.recordQuery(isDelayed || errors.Is(err, backend.ErrOverloaded), maxExcessGap, now)
	if isSustained = isSustained || excessDuration >= minSustainedDuration; isSustained {
		s.sustainedAt.Store(new(now))
	}
	return isSustained && errors.Is(err, backend.ErrOverloaded), err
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
