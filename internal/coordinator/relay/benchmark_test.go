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

// BenchmarkRound measures rounds of 60 ms at 6,000 queries a second, and reports the cost of a query at 400 sites.
// The relays take turns, so that each finds its memory evicted from the processor's caches.
func BenchmarkRound(b *testing.B) {
	b.Run("single requests", func(b *testing.B) { benchmarkRound(b, false, wire.CodeChanged) })
	b.Run("changed", func(b *testing.B) { benchmarkRound(b, true, wire.CodeChanged) })
	b.Run("unchanged", func(b *testing.B) { benchmarkRound(b, true, wire.CodeUnchanged) })
}

// benchmarkRound gives code to every reply of a batch after the first round.
func benchmarkRound(b *testing.B, acceptsBatches bool, code wire.ReplyCode) {
	const relayCount, siteCount, entryCount, gatherCount = 120, 13, 60, 360
	var plan wire.Plan
	for index := range siteCount {
		plan.Targets = append(plan.Targets, wire.Target{Name: fmt.Sprint(index)})
	}
	machines, now := make([]*Machine, relayCount), time.Second
	for index := range machines {
		m := NewMachine(Settings{Definitions: definitionSet, MinRoundInterval: roundInterval})
		for _, target := range plan.Targets {
			request := &wire.AttachRequest{Incarnation: 1, AcceptsBatches: acceptsBatches}
			require.Value(m.Attach(target.Name, request, discardingSender{}, now))
		}
		for range entryCount {
			require.NoError(b, m.ReceiveFromEntry(m.AddEntry(discardingSender{}), wire.KindPlan, wire.Marshal(plan), now))
		}
		machines[index] = m
	}
	var gathers [gatherCount][]byte
	for index := range gathers {
		request := wire.Request{Parts: []wire.Part{{ProfileKey: fmt.Appendf(nil, "%50d", index)}}}
		body := wire.AppendRequestBody(nil, &request)
		gathers[index] = wire.AppendGather(nil, &wire.Gather{Remaining: gatherTime, Body: body})
	}
	var encoder wire.BatchReplyEncoder
	message, reply := make([]byte, 100), []byte(nil)
	message[0], message[len(evidence.Token{})] = 1, byte(evidence.Included)
	runRound := func() (replyCount int) {
		for _, m := range machines {
			for index := range gatherCount {
				_ = m.ReceiveFromEntry(m.entries[index*entryCount/gatherCount], wire.KindGather, gathers[index], now)
			}
			m.Tick(now)
		}
		now += wire.MaxRoundInterval
		for _, m := range machines {
			for _, target := range plan.Targets {
				stream := m.sites[target.Name].stream
				if count := int(stream.lastRequestID - stream.acknowledgedID); acceptsBatches && count > 0 {
					encoder.Start(stream.acknowledgedID+1, count)
					for index := range uint64(count) {
						if stream.getRequest(stream.acknowledgedID + 1 + index).isDefinition {
							encoder.Add(wire.CodeChanged, message)
						} else {
							encoder.Add(code, message)
						}
					}
					require.NoError(b, m.ReceiveFromSite(stream, wire.KindBatchReply, encoder.Payload, now))
					replyCount += count
				}
				for ; stream.acknowledgedID < stream.lastRequestID; replyCount++ {
					reply = append(wire.AppendReplyPrefix(reply[:0], stream.acknowledgedID+1, len(message)), message...)
					if err := m.ReceiveFromSite(stream, wire.KindReply, reply, now); err != nil {
						b.Fatal(err)
					}
				}
			}
		}
		return replyCount
	}
	for range 15 { // The credit and the buffers grow.
		runRound()
	}
	b.ReportAllocs()
	replyCount := 0
	for b.Loop() {
		replyCount += runRound()
	}
	b.ReportMetric(400*float64(b.Elapsed().Nanoseconds())/float64(replyCount), "ns/query")
}
