package wire

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

func encodeGather(gather *Gather) []byte {
	payload := AppendGatherPrefix(nil, gather.Remaining, AppendRequest(nil, &gather.Request))
	for _, target := range gather.Targets {
		payload = AppendTarget(payload, target)
	}
	return payload
}

var sampleGather = Gather{
	Remaining: 1900 * time.Millisecond,
	Request:   Request{ID: 300, QueryHash: QueryHash{9}, Requester: []byte("h/a"), IsUnlimited: true, ProfileKey: []byte("LUAD")},
	Targets:   []Target{{Index: 0, Incarnation: 2, Name: []byte("a")}, {Index: 399, Incarnation: 1, Name: []byte("b")}},
}

func TestGatherRoundTrip(t *testing.T) {
	var parsed Gather
	payload := encodeGather(&sampleGather)
	if err := ParseGather(payload, &parsed); err != nil || !reflect.DeepEqual(parsed, sampleGather) {
		t.Fatalf("parsed %+v, error %v", parsed, err)
	}
	if err := ParseGather(payload[:len(payload)-1], &parsed); err == nil {
		t.Fatal("parsed a truncated gather")
	}
}

func FuzzParseGather(f *testing.F) {
	f.Add(encodeGather(&sampleGather))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var parsed, again Gather
		if ParseGather(payload, &parsed) != nil {
			return
		}
		if err := ParseGather(encodeGather(&parsed), &again); err != nil || !reflect.DeepEqual(parsed, again) {
			t.Fatalf("re-encoded %+v as %+v, error %v", parsed, again, err)
		}
	})
}

func FuzzReplies(f *testing.F) {
	f.Add(uint64(7), uint64(399), []byte("reply"), []byte{0x80})
	f.Fuzz(func(t *testing.T, requestID, index uint64, reply, trailing []byte) {
		payload := AppendSiteReply(AppendRepliesPrefix(nil, requestID, time.Millisecond), index, reply)
		replies, err := ParseReplies(append(payload, trailing...))
		if err != nil || replies.RequestID != requestID || replies.ReplyLatency != time.Millisecond {
			t.Fatalf("parsed %+v, error %v", replies, err)
		}
		visitCount := 0
		_ = VisitSiteReplies(replies.Items, func(visitedIndex uint64, visitedReply []byte) {
			if visitCount++; visitCount == 1 && (visitedIndex != index || !bytes.Equal(visitedReply, reply)) {
				t.Fatalf("first item is %d %x", visitedIndex, visitedReply)
			}
		})
		if visitCount == 0 {
			t.Fatal("visited no item")
		}
	})
}
