package relay

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSiteWithARefusedPartOrNoReplyHasABoundForEachPart(t *testing.T) {
	f := newFixture(t)
	f.parts = []wire.Part{{ProfileKey: []byte("LUAD|||")}, {ProfileKey: []byte("IDC|||")}}
	unreadable := coverage.NewCatalog(nil)
	f.SetCatalogs(map[coverage.Key]*coverage.Catalog{
		{SiteName: "heard"}: unreadable, {SiteName: "refusing"}: unreadable, {SiteName: "offline"}: unreadable,
	})
	for name, state := range map[string]evidence.State{"heard": evidence.Abstained, "refusing": evidence.Refused} {
		second := evidence.AppendReply(make([]byte, len(evidence.Token{})), &evidence.Reply{State: state})
		f.attachBatchSite(name).answer = func(uint64) (wire.ReplyCode, []byte) {
			return wire.CodeChanged, wire.JoinParts([][]byte{newMessage(0), second})
		}
	}
	for mode, expected := range map[wire.GatherMode][]int{wire.ModeFirstRound: {1, 2}, wire.ModeBounds: {0, 1, 2}} {
		sent := f.sendGather(wire.SlotSingleUse, mode, "heard", "refusing", "offline")
		f.advanceTime(gatherTime)
		var positions []int
		items := sent.responses[0].Items
		require.NoError(t, wire.VisitItems(items, 3, func(position int, kind wire.ItemKind, data []byte) {
			if bounds := make([]int32, 2); kind == wire.ItemBound && wire.ParseBounds(data, bounds) {
				require.Equal(t, bounds[1], evidence.UnknownBound)
				positions = append(positions, position)
			} else if kind == wire.ItemReply {
				require.NoError(t, wire.SplitParts(data, make([][]byte, 2)))
			}
		}))
		if !slices.Equal(positions, expected) {
			t.Errorf("mode %d has the bounds of the sites %v, expected %v", mode, positions, expected)
		}
	}
}
