package wire

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
)

func TestRequestOfOnePartKeepsTheEncodingOfNetworkVersion5(t *testing.T) {
	request := sampleRequest.Clone()
	request.Parts[0].Demand = withholding.Demand{
		Sections: evidence.SectionEarlier, IsCommon: true, Floor: 9, MaxTotalBound: 5, MaxCoarseBound: 16,
	}
	const expected = "ac02" + "09000000000000000000000000000000" + "0400000000000000" + "13" + "03682f61" + "044c554144090510"
	if encoded := hex.EncodeToString(AppendRequest(nil, &request)); encoded != expected {
		t.Errorf("got %s, expected %s", encoded, expected)
	}
}

func TestRequestWithPartsIsRestoredAndValidated(t *testing.T) {
	request := sampleRequest.Clone()
	request.Parts = append(request.Parts,
		Part{ProfileKey: []byte("IDC"), Demand: withholding.Demand{IsCommon: true, IsRepeated: true, Floor: 3}},
		Part{ProfileKey: []byte("COAD"), FallbackFor: 0b11, Demand: withholding.Demand{NeedsLifeTable: true}},
		Part{ProfileKey: []byte("SKCM"), Demand: withholding.Demand{OmitsSections: true}})
	if parsed, err := ParseRequest(AppendRequest(nil, &request)); err != nil || !reflect.DeepEqual(parsed, request) {
		t.Errorf("parsed %+v with the error %v, expected %+v", parsed, err, request)
	}
	request.Parts[2].FallbackFor = 0b100
	if _, err := ParseRequest(AppendRequest(nil, &request)); err == nil {
		t.Error("accepted a part that is its own fallback")
	}
	request.Parts = slices.Repeat(sampleRequest.Parts, profile.MaxStratumCount+1)
	if _, err := ParseRequest(AppendRequest(nil, &request)); err == nil {
		t.Errorf("accepted %d parts", len(request.Parts))
	}
}

func TestRelayedReplySeparatesTokensFromParts(t *testing.T) {
	replies := [][]byte{
		evidence.AppendReply(nil, &evidence.Reply{State: evidence.Abstained}),
		evidence.AppendReply(nil, &evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted}),
	}
	partTokens := []evidence.Token{{1}, {2}}
	message := JoinParts([][]byte{append(partTokens[0][:], replies[0]...), append(partTokens[1][:], replies[1]...)})
	var relayed RelayedReply
	relayed.Parse(message, 2)
	parts := make([][]byte, 2)
	if err := SplitParts(relayed.Item, parts); err != nil || !reflect.DeepEqual(parts, replies) || !relayed.NeedsBound {
		t.Errorf("got the parts %x, NeedsBound %v and the error %v, expected %x", parts, relayed.NeedsBound, err, replies)
	}
	var tokens Tokens
	for _, siteIndex := range []int{4, 4} {
		tokens.Add(siteIndex, relayed.Tokens)
	}
	if tokens.IsComplete() {
		t.Error("one site completed the tokens")
	}
	tokens.Add(5, relayed.Tokens)
	if pair := tokens.GetPair(1); !pair.IsComplete() || pair.Tokens[0] != partTokens[1] {
		t.Errorf("got the pair %v for part 1, expected %v twice", pair, partTokens[1])
	}

	relayed.Parse(JoinParts([][]byte{append(partTokens[0][:], replies[0]...), make([]byte, tokenBytes+2)}), 2)
	if len(relayed.Tokens) != 0 {
		t.Errorf("got the tokens %x from a reply that lacks one", relayed.Tokens)
	}
	relayed.Parse(message, 3)
	if SplitParts(relayed.Item, make([][]byte, 3)) == nil || !relayed.NeedsBound {
		t.Error("a reply with too few parts is valid")
	}
	relayed.Parse(append(partTokens[0][:], replies[0]...), 1)
	if !bytes.Equal(relayed.Item, replies[0]) || relayed.NeedsBound {
		t.Errorf("got %+v for a single part, expected the item %x", relayed, replies[0])
	}
}

func TestParseBoundsNeedsEveryPart(t *testing.T) {
	bounds := []int32{7, 7}
	if ParseBounds([]byte{3}, bounds) || !slices.Equal(bounds, []int32{7, 7}) {
		t.Errorf("one bound for two parts gave %v", bounds)
	}
	if !ParseBounds([]byte{3, 0}, bounds) || !slices.Equal(bounds, []int32{3, 0}) {
		t.Errorf("got %v, expected [3 0]", bounds)
	}
}
