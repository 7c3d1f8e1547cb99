package wire

import "tolvera.example/oncopool/internal/platform/varint"

// SplitRequestBody divides a valid body into the part that is new for each query, the part that repeats for a
// requester, and the part that repeats for a profile. A connection sends a repeated part as a reference.
func SplitRequestBody(body []byte) (query, requester, profile []byte) {
	query, rest := body[:len(QueryHash{})], body[len(QueryHash{}):]
	reader := varint.NewReader(rest[len(DefinitionID{}):])
	reader.ReadUint()
	reader.ReadBytes()
	return query, rest[:len(rest)-reader.Len()], reader.ReadRest()
}
