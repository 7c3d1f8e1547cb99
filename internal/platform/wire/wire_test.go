package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/withholding"
)

var (
	sampleRequest = Request{ID: 300, QueryHash: QueryHash{9}, Definition: DefinitionID{4}, Requester: []byte("h/a"), IsUnlimited: true, Parts: []Part{{ProfileKey: []byte("LUAD")}}}
	sampleGather  = Gather{
		QueryID: 7, RequestIndex: 59, Slot: SlotSecondPath, Mode: ModeBounds, Remaining: 1900 * time.Millisecond, Body: AppendRequestBody(nil, &sampleRequest),
		Tokens: Tokens{encoded: [2]string{"first token", "other token"}, firstSiteIndex: -1}, NetworkQueueingDelay: 2500 * time.Microsecond,
	}
	sampleResponse = Response{
		QueryID: 7, RequestIndex: 59, ScatterID: 1 << 40, HasSpareCredit: true, RoundInterval: 10 * time.Millisecond, Elapsed: time.Second,
		Items: AppendItem(nil, 3, ItemReply, []byte("reply")), QueueingDelay: 7 * time.Millisecond,
	}
)

// checkCodec requires that payload parses as expected, also with a later release's field, and that no prefix of it parses.
// The exceptions are earlierMessages, each of which lacks one more byte at the end.
func checkCodec[Message any](t *testing.T, payload []byte, parse func([]byte) (Message, error), expected Message, earlierMessages ...Message) {
	t.Helper()
	for _, input := range [][]byte{payload, append(bytes.Clone(payload), 0, 0xff, 1)} {
		if parsed, err := parse(input); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("parsed %+v with the error %v, expected %+v", parsed, err, expected)
		}
	}
	for _, earlier := range earlierMessages {
		payload = payload[:len(payload)-1]
		if parsed, err := parse(payload); err != nil || !reflect.DeepEqual(parsed, earlier) {
			t.Errorf("parsed %+v with the error %v, expected %+v", parsed, err, earlier)
		}
	}
	for length := range payload {
		if _, err := parse(payload[:length]); err == nil {
			t.Errorf("parsed %d of the %d bytes of a %T", length, len(payload), expected)
		}
	}
}

func TestMessagesSkipUnknownFieldsAndRefuseTruncation(t *testing.T) {
	checkCodec(t, AppendRequest(nil, &sampleRequest), ParseRequest, sampleRequest)
	demanding := sampleRequest
	demanding.Parts = slices.Clone(sampleRequest.Parts)
	demanding.Parts[0].Demand = withholding.Demand{IsCommon: true, IsRepeated: true, Floor: 9, MaxTotalBound: 5000, MaxCoarseBound: 16}
	checkCodec(t, AppendRequest(nil, &demanding), ParseRequest, demanding)
	earlierGather, earlierResponse := sampleGather, sampleResponse
	earlierGather.NetworkQueueingDelay, earlierResponse.QueueingDelay = 0, 0
	checkCodec(t, AppendGather(nil, &sampleGather), ParseGather, sampleGather, earlierGather)
	checkCodec(t, AppendResponse(nil, &sampleResponse), ParseResponse, sampleResponse, earlierResponse)
	checkCodec(t, append(AppendReplyPrefix(nil, 300, 5), "reply"...), func(payload []byte) ([]any, error) {
		id, reply, err := SplitReply(payload)
		return []any{id, string(reply)}, err
	}, []any{uint64(300), "reply"})
}

func FuzzParseGather(f *testing.F) {
	f.Add(AppendGather(nil, &sampleGather))
	f.Fuzz(func(t *testing.T, payload []byte) {
		parsed, err := ParseGather(payload)
		if err != nil {
			return
		}
		if !parsed.Tokens.IsComplete() {
			parsed.Tokens = Tokens{}
		}
		if again, err := ParseGather(AppendGather(nil, &parsed)); err != nil || !reflect.DeepEqual(parsed, again) {
			t.Fatalf("re-encoded %+v as %+v, error %v", parsed, again, err)
		}
	})
}

func FuzzVisitItems(f *testing.F) {
	f.Add(uint8(3), []byte("reply"), []byte{0x80})
	f.Add(uint8(13), []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, position uint8, reply, trailing []byte) {
		const targetCount = 13
		visitCount := 0
		err := VisitItems(append(AppendItem(nil, int(position), ItemReply, reply), trailing...), targetCount, func(visited int, _ ItemKind, data []byte) {
			if visitCount++; visited >= targetCount || visitCount == 1 && (visited != int(position) || !bytes.Equal(data, reply)) {
				t.Fatalf("item %d is %d %x", visitCount, visited, data)
			}
		})
		if isRequested := position < targetCount; isRequested != (visitCount > 0) || !isRequested && err == nil {
			t.Fatalf("position %d gave %d items and the error %v", position, visitCount, err)
		}
	})
}
