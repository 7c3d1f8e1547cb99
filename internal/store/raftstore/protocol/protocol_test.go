package protocol

import (
	"reflect"
	"testing"

	"tolvera.example/oncopool/internal/store/kv"
)

func checkRoundTrip[Message any](t *testing.T, data []byte, parse func([]byte) (Message, error), encode func(Message) []byte) {
	parsed, err := parse(data)
	if err != nil {
		return
	}
	if again, err := parse(encode(parsed)); err != nil || !reflect.DeepEqual(again, parsed) {
		t.Fatalf("%+v became %+v with error %v", parsed, again, err)
	}
}

func FuzzParsers(f *testing.F) {
	f.Add((&Put{Key: "key", Body: []byte("body"), Chunks: []Chunk{{IsOmitted: true}, {Hash: Hash{1}}, {Data: []byte("data")}}}).Append(nil))
	f.Add((&Swap{ID: [16]byte{1}, Key: "key", ExpectedVersion: 300, Data: []byte("data")}).Append(nil))
	f.Add(AppendValue(nil, kv.Value{Body: []byte("body"), Chunks: [][]byte{{}, []byte("data")}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, ParsePut, func(put Put) []byte { return put.Append(nil) })
		checkRoundTrip(t, data, ParseSwap, func(swap Swap) []byte { return swap.Append(nil) })
		checkRoundTrip(t, data, ParseValue, func(value kv.Value) []byte { return AppendValue(nil, value) })
	})
}
