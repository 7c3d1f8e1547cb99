package entry

import (
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
)

// The first request can reach a site through several relays, so its reply can arrive again after the second request.
func TestLateCopyOfAnOutdatedPacketDoesNotAnswerTheSecondRequest(t *testing.T) {
	t.Parallel()
	packet := evidence.Packet{EvidenceVersion: 1, PatientCount: 3, Responders: []int32{3}, NonResponders: []int32{0}, UnsentBound: 9}
	outdated := evidence.AppendReply(nil, &evidence.Reply{State: evidence.Included, Packet: packet})
	b, sent := &inbox{sites: []siteInbox{{firstRequestIndex: 2}}}, &request{plan: &plan{siteIndexes: []int{0}}}
	for requestIndex, expectedCount := range []int{0, 0, 1} {
		b.addItem(sent, requestIndex, 0, wire.ItemReply, outdated)
		if b.repliedCount != expectedCount {
			t.Errorf("after the reply to request %d, repliedCount is %d, expected %d", requestIndex, b.repliedCount, expectedCount)
		}
	}
}
