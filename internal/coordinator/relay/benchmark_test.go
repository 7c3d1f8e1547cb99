package relay

import (
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

type discardingSender struct{}

func (discardingSender) Send(transport.Kind, ...[]byte) error { return nil }
func (discardingSender) SetPacing(transport.Pacing)           {}
func (discardingSender) Close(error)                          {}

// BenchmarkRound measures a round of 60 ms at 6,000 queries a second, and reports the cost of a query at 400 sites.
func BenchmarkRound(b *testing.B) {
	const siteCount, entryCount, gatherCount = 13, 60, 360
	m, now := NewMachine(Settings{Definitions: definitionSet, MinRoundInterval: roundInterval}), time.Second
	var plan wire.Plan
	var streams []*Stream
	var messages [][]byte
	for index := range siteCount {
		plan.Targets = append(plan.Targets, wire.Target{Name: fmt.Sprint(index)})
		streams = append(streams, require.Value(m.Attach(fmt.Sprint(index), 1, discardingSender{}, now)))
		message := make([]byte, 100)
		message[0], message[len(evidence.Token{})] = byte(1+index%2), byte(evidence.Included)
		messages = append(messages, message)
	}
	for range entryCount {
		require.NoError(b, m.ReceiveFromEntry(m.AddEntry(discardingSender{}), wire.KindPlan, wire.Marshal(plan), now))
	}
	gather := wire.AppendGather(nil, &wire.Gather{Remaining: gatherTime, Body: wire.AppendRequestBody(nil, &wire.Request{ProfileKey: make([]byte, 50)})})
	var reply []byte
	b.ReportAllocs()
	for b.Loop() {
		for index := range gatherCount {
			_ = m.ReceiveFromEntry(m.entries[index*entryCount/gatherCount], wire.KindGather, gather, now)
		}
		m.Tick(now)
		now += wire.MaxRoundInterval
		for index, stream := range streams {
			for stream.acknowledgedID < stream.lastRequestID {
				reply = append(wire.AppendReplyPrefix(reply[:0], stream.acknowledgedID+1, len(messages[index])), messages[index]...)
				if err := m.ReceiveFromSite(stream, wire.KindReply, reply, now); err != nil {
					b.Fatal(err)
				}
			}
		}
	}
	if m.RequestCount < uint64(b.N)*siteCount*gatherCount/3 {
		b.Fatalf("only %d requests were sent in %d rounds", m.RequestCount, b.N)
	}
	b.ReportMetric(400*float64(b.Elapsed().Nanoseconds())/float64(m.RequestCount), "ns/query")
}
