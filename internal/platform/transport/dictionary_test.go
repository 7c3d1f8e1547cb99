package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDictionaryRestoresEveryMessageAndShortensRepeatedParts(t *testing.T) {
	var sender, receiver dictionary
	random := rand.New(rand.NewPCG(1, 2))
	// There are more distinct parts than slots, so slots are reused.
	ranks := rand.NewZipf(random, 1.1, 1, 4*dictionarySlotCount)
	var sentByteCount, messageByteCount int
	for index := range 50_000 {
		rank := ranks.Uint64()
		parts := [][]byte{fmt.Append(nil, index), bytes.Repeat(fmt.Append(nil, rank, " "), 1+int(rank*37%120)), nil}
		frame := sender.appendFrame([]byte("queued"), 7, parts)[len("queued"):]
		kind, payload, err := receiver.expand(frame[headerBytes:])
		if err != nil || kind != 7 || !bytes.Equal(payload, slices.Concat(parts...)) || !bytes.HasPrefix(frame, appendHeader(nil, kindReferences, len(frame)-headerBytes)) {
			t.Fatalf("message %d arrived as %q of kind %d, with the error %v", index, payload, kind, err)
		}
		sentByteCount, messageByteCount = sentByteCount+len(frame), messageByteCount+len(payload)
	}
	if 2*sentByteCount > messageByteCount {
		t.Errorf("%d bytes of messages took %d", messageByteCount, sentByteCount)
	}
}

func TestDictionaryRefusesMalformedFrames(t *testing.T) {
	for name, frame := range map[string][]byte{
		"empty":          nil,
		"nested":         {byte(kindReferences)},
		"undefined slot": {1, 5<<tagBitCount + tagReference},
		"truncated":      {1, 5<<tagBitCount | tagLiteral, 0},
		"unknown tag":    {1, 3},
	} {
		if _, _, err := new(dictionary).expand(frame); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
