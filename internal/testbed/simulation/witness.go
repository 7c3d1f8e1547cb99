package simulation

import (
	"time"

	"tolvera.example/oncopool/internal/store/liveness"
)

// AskWitnesses implements liveness.Asker.
func (c *storeClient) AskWitnesses(names []string, onReport func(liveness.Report)) {
	for index, node := range c.links {
		if !node.isOpen() {
			continue
		}
		sendCall(node.conn, func(server *conn, respond func(liveness.Report)) {
			s := server.service.(*storeProcess)
			respond(liveness.Report{NodeIndex: index, NodeCount: len(c.links), SilentNames: s.witness.ListSilent(names, s.now, s.sendProbe)})
		}, onReport)
	}
}

func (s *storeProcess) acceptConn(opened *conn) {
	opened.service = s
	s.witness.RecordResponse(opened.peer.Name)
}

func (s *storeProcess) sendProbe(name string) (roundTrip time.Duration) {
	for _, probed := range s.conns {
		if probed.peer.Name == name {
			roundTrip = probed.RoundTrip()
			sendCall(probed, func(_ *conn, respond func(string)) { respond(name) }, s.witness.RecordResponse)
		}
	}
	return roundTrip
}
