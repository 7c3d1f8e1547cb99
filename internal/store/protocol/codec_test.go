package protocol

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

var (
	sampleVector = Vector{1, 2, 3, 4}
	sampleValue  = Value{Body: []byte("body"), Hashes: []Hash{{1}, {2}, {3}}, Chunks: [][]byte{[]byte("sent"), nil, {}}}
	sampleBallot = Ballot{Epoch: sampleVector.Epoch(), Round: 1 << 40, ProposerID: 1<<63 - 1}
)

func newSampleRequest() *Request {
	return &Request{
		Operation: OperationAccept, Vector: sampleVector, Key: NewKey(SpaceValue, "id"), Ballot: sampleBallot, IsValueRequested: true,
		Value: sampleValue, Position: Position{7, 8}, Directory: []DirectoryEntry{{"directory/a", 2, []byte("data")}},
	}
}

func newSampleReply() *Reply {
	return &Reply{
		Status: StatusStaleVector, Vector: sampleVector, Promised: sampleBallot, Header: Header{Ballot: sampleBallot, IsChosen: true},
		Value: &sampleValue, Directory: []DirectoryEntry{{"directory/a", 2, []byte("data")}}, Position: Position{7, 8}, IsTruncated: true,
		Membership: &Membership{Version: 2, Members: []string{"a", "d", "c"}, Retired: []string{"b"}},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	if request, err := ParseRequest(AppendRequest(nil, newSampleRequest())); err != nil || !reflect.DeepEqual(request, newSampleRequest()) {
		t.Errorf("got request %+v with error %v", request, err)
	}
	if reply, err := ParseReply(AppendReply(nil, newSampleReply())); err != nil || !reflect.DeepEqual(reply, newSampleReply()) {
		t.Errorf("got reply %+v with error %v", reply, err)
	}
}

// Headers, log entries and values are on disk, so a change to these bytes needs a new storage format.
func TestStoredEncodingIsStable(t *testing.T) {
	ballot := Ballot{Epoch: 1, Round: 2, ProposerID: 300}
	encoded := fmt.Sprintf("%x %x %x", AppendHeader(nil, Header{Ballot: ballot, IsVote: true}), AppendEntry(nil, Entry{NewKey(SpaceValue, "a"), ballot}),
		AppendValue(nil, &Value{Body: []byte("b"), Hashes: []Hash{HashChunk([]byte("abc"))}}))
	if expected := "0102ac0201 0276610102ac02 016201ba7816bf8f01cfea414140de5dae222300"; encoded != expected {
		t.Errorf("got %s, expected %s", encoded, expected)
	}
}

func TestInvalidRequestIsRefused(t *testing.T) {
	for expectedError, change := range map[string]func(*Request){
		"store of 4 nodes":     func(r *Request) { r.Vector = NewVector(4) },
		"unknown operation 9":  func(r *Request) { r.Operation = 9 },
		`key ""`:               func(r *Request) { r.Key = "" },
		`key "cx"`:             func(r *Request) { r.Key = NewKey(SpaceChunk, "x") },
		"ballot has epoch 11":  func(r *Request) { r.Ballot.Epoch++ },
		"key of 513 bytes":     func(r *Request) { r.Key = NewKey(SpaceValue, strings.Repeat("k", MaxKeyBytes+1)) },
		"value of 16777221 by": func(r *Request) { r.Value.Body = make([]byte, MaxValueBytes+1) },
	} {
		request := newSampleRequest()
		change(request)
		if _, err := ParseRequest(AppendRequest(nil, request)); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("got error %v, expected %q", err, expectedError)
		}
	}
}

func TestRequestNeedsACommonVersion(t *testing.T) {
	for versions, isAccepted := range map[[2]byte]bool{
		{Version + 1, Version}: true, {Version + 1, Version + 1}: false, {MinVersion, MinVersion - 1}: true, {MinVersion - 1, MinVersion - 1}: false,
	} {
		data := AppendRequest(nil, newSampleRequest())
		copy(data, versions[:])
		if _, err := ParseRequest(data); (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), "protocol version") {
			t.Errorf("versions %d down to %d: got error %v", versions[0], versions[1], err)
		}
	}
}

func TestUnknownExtensionFieldsAreSkipped(t *testing.T) {
	const extensions = "\x01\x03new\x09\x00"
	if request, err := ParseRequest(append(AppendRequest(nil, newSampleRequest()), extensions...)); err != nil || !reflect.DeepEqual(request, newSampleRequest()) {
		t.Errorf("got request %+v with error %v", request, err)
	}
	if reply, err := ParseReply(append(AppendReply(nil, newSampleReply()), extensions...)); err != nil || !reflect.DeepEqual(reply, newSampleReply()) {
		t.Errorf("got reply %+v with error %v", reply, err)
	}
	if _, err := ParseReply(append(AppendReply(nil, newSampleReply()), extensions[:3]...)); err == nil {
		t.Error("a truncated extension field was accepted")
	}
}

func TestTruncatedMessageIsRefused(t *testing.T) {
	request, reply := AppendRequest(nil, newSampleRequest()), AppendReply(nil, newSampleReply())
	for length := range request {
		if _, err := ParseRequest(request[:length]); err == nil {
			t.Errorf("the first %d bytes of a request were accepted", length)
		}
	}
	for length := range reply {
		if _, err := ParseReply(reply[:length]); err == nil {
			t.Errorf("the first %d bytes of a reply were accepted", length)
		}
	}
}

// FuzzParse checks that no input panics, and that whatever parses survives another round trip.
func FuzzParse(f *testing.F) {
	f.Add(AppendRequest(nil, newSampleRequest()))
	f.Add(AppendReply(nil, newSampleReply()))
	f.Add(AppendEntry(nil, Entry{"vkey", sampleBallot}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := ParseRequest(data); err == nil {
			if again, err := ParseRequest(AppendRequest(nil, request)); err != nil || !reflect.DeepEqual(request, again) {
				t.Errorf("request %+v became %+v with error %v", request, again, err)
			}
		}
		if reply, err := ParseReply(data); err == nil {
			if again, err := ParseReply(AppendReply(nil, reply)); err != nil || !bytes.Equal(AppendReply(nil, reply), AppendReply(nil, again)) {
				t.Errorf("reply %+v became %+v with error %v", reply, again, err)
			}
		}
		entries, _ := ParseEntries(data)
		for _, entry := range entries {
			if entry.Key == "" {
				t.Error("an entry has an empty key")
			}
		}
	})
}
