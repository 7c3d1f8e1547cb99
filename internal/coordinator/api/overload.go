package api

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/platform/transport"
)

// encodedRefusal is the response to every query that is refused for cause.
type encodedRefusal struct {
	cause  string
	status int
	header http.Header
	body   []byte
}

// refuseExcessQuery responds to a query that the backend would refuse, before routing, authentication and parsing.
func (s *server) refuseExcessQuery(w http.ResponseWriter, request *http.Request) (isRefused bool) {
	if request.Method != http.MethodPost || !slices.Contains(s.queryPaths, request.URL.Path) {
		return false
	}
	err := s.Backend.CheckCapacity()
	if delay, isClosed := transport.GetIdleTime(getConn(request)); s.backlog.recordQuery(delay, time.Now()) || isClosed && s.IsOverloaded != nil && s.IsOverloaded() {
		err = errBacklog
	}
	if err == nil {
		return false
	}
	refusal := s.lastRefusal.Load()
	if refusal == nil || refusal.cause != err.Error() {
		response := s.convertError(err)
		refusal = &encodedRefusal{cause: err.Error(), status: response.Status, header: response.GetHeaders()}
		refusal.header.Set("Content-Type", problemContentType)
		if errors.Is(err, backend.ErrOverloaded) {
			refusal.header.Set(client.OverloadHeader, "1")
		}
		refusal.body, _ = json.Marshal(response) // a problem has only strings and numbers
		s.lastRefusal.Store(refusal)
	}
	// With "Expect: 100-continue", an unread body would close the connection, and each retry would cost a TLS handshake.
	_, _ = io.CopyN(io.Discard, request.Body, maxBodyBytes)
	maps.Copy(w.Header(), refusal.header)
	w.WriteHeader(refusal.status)
	_, _ = w.Write(refusal.body) // fails only if the client is gone
	return true
}
