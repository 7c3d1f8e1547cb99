package disclosure

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

func encodeGobValue(t *testing.T, value any) []byte {
	var stream bytes.Buffer
	require.NoError(t, gob.NewEncoder(&stream).Encode(value))
	return stream.Bytes()
}

// newRandomStoredVersion returns a value with each kind of field, and recordCount elements in its long slices.
func newRandomStoredVersion(recordCount int) *storedVersion {
	random := rand.New(rand.NewPCG(1, 2))
	stored := &storedVersion{
		DefinitionDigest: "digest", Policy: Policy{Floor: 3, NoiseVariance: -1}, CurrentCodes: map[string]string{"A": "B", "": ""}, ChangedTerms: []string{"", "term"},
		WithdrawnSignatures: map[uint64]fingerprint{1: make(fingerprint, 2)}, Table: &cohort.Table{Lineages: [][]uint16{nil, {1, 300}}, HasDeferredPartners: true},
	}
	for range recordCount {
		value := random.Uint64() >> random.IntN(65)
		stored.Exceptions.Hashes, stored.Tallies.Records = append(stored.Exceptions.Hashes, value), append(stored.Tallies.Records, byte(value))
		stored.Table.EndpointRows[1] = append(stored.Table.EndpointRows[1], cohort.Row{Fingerprint: value, Patient: uint32(value >> 8), Generation: uint16(value % 2)})
	}
	return stored
}

// It is not parallel, because it measures the allocations of the process.
func TestDecodingInPartsAllocatesLittleMoreThanItsResult(t *testing.T) {
	const recordCount = 1 << 19
	expected, actual := newRandomStoredVersion(recordCount), &storedVersion{}
	stream := bytes.NewReader(encodeGobValue(t, expected))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Value(decodeInParts(stream, actual, nil))
	runtime.ReadMemStats(&after)
	if !reflect.DeepEqual(actual, expected) {
		t.Error("the decoded value differs from the encoded one")
	}
	// The buffers of the parts are garbage at once, and sum to the size of the stream.
	resultBytes := recordCount * (8 + 1 + uint64(reflect.TypeFor[cohort.Row]().Size()))
	if allocated, limit := after.TotalAlloc-before.TotalAlloc, resultBytes*5/4+uint64(stream.Size()); allocated > limit {
		t.Errorf("decoding allocated %d bytes, expected at most %d", allocated, limit)
	}
}

func TestDecodingInPartsSkipsTheFieldsOfAnotherRelease(t *testing.T) {
	t.Parallel()
	type laterVersion struct {
		Added           map[string][]struct{ Counts [2]int }
		Numbers         []uint64
		AddedBytes      []byte
		NoiseGeneration uint16
	}
	later := laterVersion{map[string][]struct{ Counts [2]int }{"key": {{[2]int{-1, 500}}}}, []uint64{7}, make([]byte, 3*gobPartBytes), 9}
	var stored storedVersion
	require.Value(decodeInParts(bytes.NewReader(encodeGobValue(t, later)), &stored, nil))
	if expected := (storedVersion{Numbers: []uint64{7}, NoiseGeneration: 9}); !reflect.DeepEqual(stored, expected) {
		t.Errorf("decoded %+v, expected %+v", stored, expected)
	}
}

func TestDecodingInPartsRefusesATruncatedStreamAndSurvivesADamagedValue(t *testing.T) {
	t.Parallel()
	stream := encodeGobValue(t, newRandomStoredVersion(5))
	for length := len(stream) - 200; length < len(stream); length++ {
		if _, err := decodeInParts(bytes.NewReader(stream[:length]), &storedVersion{}, nil); err == nil {
			t.Errorf("%d of %d bytes gave no error", length, len(stream))
		}
		damaged := bytes.Clone(stream)
		damaged[length] ^= 0xFA
		_, _ = decodeInParts(bytes.NewReader(damaged), &storedVersion{}, nil) // It must not panic, and can be another valid value.
	}
}
