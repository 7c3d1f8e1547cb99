package answer

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
)

// Encode returns the stored form of r, which must come from NewRecord.
func (r *Record) Encode() (body []byte, chunks [][]byte) {
	return r.EncodeWithBases(func(uint64) []byte { return nil })
}

// ListChunkFamilies returns the families for which EncodeWithBases calls getBase. strata is empty for a query.
func ListChunkFamilies(queried profile.Profile, strata []profile.Stratum, siteCount int) []uint64 {
	if len(strata) > 0 {
		return document.ListChunkFamilies(strata, siteCount)
	}
	return frozen.ListChunkFamilies(hashProfile(queried), siteCount)
}

func hashProfile(queried profile.Profile) uint64 { return xxhash.Sum64String(queried.Key()) }

// EncodeWithBases is Encode that reuses the stored chunks that getBase returns, where they are similar.
func (r *Record) EncodeWithBases(getBase func(family uint64) []byte) (body []byte, chunks [][]byte) {
	if query, isFrozen := r.documents.(*frozen.Record); isFrozen {
		return query.Encode(r.answerJSON, hashProfile(r.Inputs.Profile), getBase)
	}
	return r.documents.(*document.Record).Encode(r.answerJSON, getBase)
}

// DecodeRecord is the inverse of Record.Encode, for every method version. It does not
// recompute the decision, and fails unless the answer is the one that was first returned.
func DecodeRecord(body []byte, chunks [][]byte) (*Record, error) {
	decode := decodeFrozenRecord
	if len(body) > 0 && body[0] == document.StoredFormat {
		decode = decodeConsultation
	}
	record, err := decode(body, chunks)
	if err != nil {
		return nil, fmt.Errorf("decode stored answer: %w", err)
	}
	return record, nil
}

func decodeFrozenRecord(body []byte, chunks [][]byte) (*Record, error) {
	decoded, answerJSON, err := frozen.Read(body, chunks)
	if err != nil {
		return nil, err
	}
	return newDecodedRecord(decoded, answerJSON), nil
}
