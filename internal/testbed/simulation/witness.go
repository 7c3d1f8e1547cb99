package simulation

import (
	"time"

	"tolvera.example/oncopool/internal/store/liveness"
)

// probeServer is the service of a coordinator's connection to a store node.
type probeServer func() (isUnattached bool)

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
	s.witness.RecordConnection(opened.peer.Name)
}

func (s *storeProcess) sendProbe(name string) (roundTrip time.Duration) {
	for _, probed := range s.conns {
		if probed.peer.Name == name {
			roundTrip = probed.RoundTrip()
			sendCall(probed, func(server *conn, respond func(bool)) { respond(server.service.(probeServer)()) },
				func(isUnattached bool) { s.witness.RecordResponse(name, isUnattached) })
		}
	}
	return roundTrip
}
