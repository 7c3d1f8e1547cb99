package wire

import (
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// JoinParts returns a site's reply or an ItemReply from its parts. Each of several parts
// has its length before it. A single part has none, and the result then aliases it.
func JoinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part) + binary.MaxVarintLen16
	}
	joined := make([]byte, 0, byteCount)
	for _, part := range parts {
		joined = varint.AppendBytes(joined, part)
	}
	return joined
}

// SplitParts is the inverse of JoinParts. The length of parts is that of the request's, and its elements alias data.
func SplitParts(data []byte, parts [][]byte) error {
	if len(parts) == 1 {
		parts[0] = data
		return nil
	}
	reader := varint.NewReader(data)
	for index := range parts {
		parts[index] = reader.ReadBytes()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("a reply of %d bytes does not have %d parts: %w", len(data), len(parts), err)
	}
	return nil
}

// ParseBounds reads an ItemBound or ItemCoarseBound into bounds, which has an element for each part of the request.
// It returns false and changes nothing if data has fewer bounds.
func ParseBounds(data []byte, bounds []int32) bool {
	var parsed [profile.MaxStratumCount]int32
	reader := varint.NewReader(data)
	for index := range bounds {
		parsed[index] = int32(min(reader.ReadUint(), evidence.UnknownBound))
	}
	if skipUnknownFields(&reader) != nil {
		return false
	}
	copy(bounds, parsed[:])
	return true
}

const tokenBytes = len(evidence.Token{})

// Tokens is an evidence.TokenPair for each part of a request. Two sites each give the tokens of all parts.
type Tokens struct {
	encoded        [2]string
	firstSiteIndex int
}

// Add copies the ItemToken of a site, unless t is complete or has that site's.
func (t *Tokens) Add(siteIndex int, data []byte) {
	switch {
	case t.encoded[0] == "":
		t.encoded[0] = string(data)
		t.firstSiteIndex = siteIndex
	case t.encoded[1] == "" && siteIndex != t.firstSiteIndex:
		t.encoded[1] = string(data)
	}
}

// IsComplete reports whether t has the tokens of two sites.
func (t *Tokens) IsComplete() bool { return t.encoded[1] != "" }

// GetPair returns the tokens of the part at partIndex.
func (t *Tokens) GetPair(partIndex int) (pair evidence.TokenPair) {
	for index, encoded := range t.encoded {
		if len(encoded) >= (partIndex+1)*tokenBytes {
			var token evidence.Token
			copy(token[:], encoded[partIndex*tokenBytes:])
			pair.Add(index, token)
		}
	}
	return pair
}

// RelayedReply is a site's reply in the form in which a relay passes it on.
type RelayedReply struct {
	// Tokens is the data of an ItemToken. It is empty unless every part has a token.
	Tokens []byte
	// Item is the data of an ItemReply.
	Item []byte
	// NeedsBound is set unless every part is a packet or an abstention.
	NeedsBound bool
}

// Parse reuses the capacity of r, and does not alias message. It truncates a part above evidence.MaxReplyBytes, and
// gives a message without partCount parts an empty Item, so that both fail validation at the entry.
func (r *RelayedReply) Parse(message []byte, partCount int) {
	*r = RelayedReply{Tokens: r.Tokens[:0], Item: r.Item[:0]}
	var parts [profile.MaxStratumCount][]byte
	if SplitParts(message, parts[:partCount]) != nil {
		r.NeedsBound = true
		return
	}
	for _, part := range parts[:partCount] {
		token, reply := SplitToken(part[:min(len(part), evidence.MaxReplyBytes)])
		if token != (evidence.Token{}) {
			r.Tokens = append(r.Tokens, token[:]...)
		}
		if partCount > 1 {
			r.Item = varint.AppendCount(r.Item, len(reply))
		}
		r.Item = append(r.Item, reply...)
		if len(reply) == 0 || evidence.PeekState(reply) != evidence.Included && evidence.PeekState(reply) != evidence.Abstained {
			r.NeedsBound = true
		}
	}
	if len(r.Tokens) < partCount*tokenBytes {
		r.Tokens = r.Tokens[:0]
	}
}
