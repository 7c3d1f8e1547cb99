package entry

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// gatherRecorder keeps the payload of the last gather.
type gatherRecorder struct {
	discardingSender
	payload []byte
}

func (r *gatherRecorder) Send(kind transport.Kind, parts ...[]byte) error {
	if kind == wire.KindGather {
		r.payload = slices.Concat(parts...)
	}
	return nil
}

func TestHeartbeatsThatAPartitionDelayedLeaveTheSitesTheirTime(t *testing.T) {
	const now = time.Minute
	m, sender := NewMachine(Settings{}, nil), &gatherRecorder{}
	relay := m.AddRelay(Peer{}, sender)
	require.NoError(t, m.Receive(relay, wire.KindPresence, wire.Marshal(wire.Presence{Sites: []string{"site"}}), now))
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 5 * time.Second} {
		m.SetLiveness(relay, transport.Liveness{RoundTrip: roundTrip}, now)
	}
	q := &Query{Query: backend.Query{Definition: definitions.NewSet(definition.DefaultDefinition()).Active, Timeout: 3 * time.Second}, Notify: func() {}}
	require.NoError(t, m.Admit(q, now))
	m.Start(q, &roster.Roster{Sites: []*roster.Site{{Name: "site"}}}, now)
	if remaining := require.Value(wire.ParseGather(sender.payload)).Remaining; remaining < gather.MinSiteTimeout {
		t.Errorf("the relay has %v, expected at least %v", remaining, gather.MinSiteTimeout)
	}
}
