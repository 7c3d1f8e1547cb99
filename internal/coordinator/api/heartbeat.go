package api

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
)

// A heartbeat is an interim response. It lets a client tell a slow query, for which a hedge
// would only add load, from a coordinator that is paused or cut off. See journal/client-failover.md.

// acceptsHeartbeats also requires the Expect header, which a proxy removes if it forwards no interim response.
// The HTTP/2 server always removes it.
func acceptsHeartbeats(request *http.Request) bool {
	return request.Header.Get(client.HeartbeatHeader) != "" && (request.ProtoMajor == 2 || strings.EqualFold(request.Header.Get("Expect"), "100-continue"))
}

func (s *server) sendHeartbeat(w http.ResponseWriter) {
	state := client.HeartbeatReady
	if s.IsOverloaded != nil && s.IsOverloaded() {
		state = client.HeartbeatOverloaded
	}
	w.Header().Set(client.HeartbeatHeader, state)
	// On a canceled HTTP/2 stream, WriteHeader returns while the server still reads the header map. It copies
	// that map only to remove a Content-Length, which no version of HTTP sends in an interim response.
	w.Header().Set("Content-Length", "0")
	w.WriteHeader(http.StatusContinue)
	w.Header().Del("Content-Length")
	w.Header().Del(client.HeartbeatHeader)
}

// startHeartbeats sends one after each client.HeartbeatInterval while the store responds. Nothing else may use w until stop has returned.
func (s *server) startHeartbeats(w http.ResponseWriter) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // nil after stop
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(client.HeartbeatInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		timer.Reset(client.HeartbeatInterval)
		if s.isStoreResponding() {
			s.sendHeartbeat(w)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

func (s *server) isStoreResponding() bool {
	nodes, respondingCount := s.Store.GetNodeStatus(), 0
	for _, node := range nodes {
		if node.IsReachable && !node.IsSilent {
			respondingCount++
		}
	}
	return 2*respondingCount > len(nodes)
}
