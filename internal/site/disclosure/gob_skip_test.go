package disclosure

import (
	"bytes"
	"encoding/gob"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSecondGobValueCanUseTheTypesOfTheSkippedOne(t *testing.T) {
	type element struct{ Name string }
	type firstValue struct {
		Elements []element
		Padding  []byte
	}
	expected := []element{{"second"}}
	for _, paddingSize := range []int{0, 120, 300, 70_000} {
		var stream bytes.Buffer
		encoder := gob.NewEncoder(&stream)
		require.NoError(t, encoder.Encode(firstValue{[]element{{"first"}}, make([]byte, paddingSize)}))
		firstSize := stream.Len()
		require.NoError(t, encoder.Encode(expected))
		for _, size := range []int{0, 1, firstSize / 2, firstSize - 1} {
			if _, err := newDecoderAfterFirstValue(bytes.NewReader(stream.Bytes()[:size])); err == nil {
				t.Errorf("%d of the first value's %d bytes were accepted", size, firstSize)
			}
		}
		var actual []element
		require.NoError(t, require.Value(newDecoderAfterFirstValue(&stream)).Decode(&actual))
		if !slices.Equal(actual, expected) {
			t.Errorf("after %d bytes of padding got %v, expected %v", paddingSize, actual, expected)
		}
	}
}
