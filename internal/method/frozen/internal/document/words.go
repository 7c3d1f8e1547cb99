package document

import (
	"slices"

	"tolvera.example/oncopool/internal/platform/varint"
)

// storedWords holds the frequent values of a stored decision. Records refer to its indexes, so it must not change.
var storedWords = [...]string{
	"", "suggestion", "insufficient_evidence", "clear", "close", "none", "no_clear_benefit", "too_few_sites", "too_few_patients",
	"eligible", "targeted", "off_target", "other_cancer", "other_variant", "failed", "prerequisite_not_met", "negative_predictor", "partner_not_ranked",
}

// AppendWords appends therapy names or enumerated values. From method version 4 on, each is 1 plus its
// index in storedWords followed by q.Therapies, or else 0 and its text. Earlier versions store the text alone.
func (q *Query) AppendWords(buffer []byte, words ...string) []byte {
	if !q.hasVersion4Layout() {
		return AppendTexts(buffer, words...)
	}
	for _, word := range words {
		if index := slices.Index(storedWords[:], word); index >= 0 {
			buffer = varint.AppendCount(buffer, 1+index)
		} else if therapy := slices.Index(q.Therapies, word); therapy >= 0 {
			buffer = varint.AppendCount(buffer, 1+len(storedWords)+therapy)
		} else {
			buffer = AppendTexts(append(buffer, 0), word)
		}
	}
	return buffer
}

// ReadWord reads one word of AppendWords. It returns "" for an index out of range, which the record's checksum then rejects.
func (q *Query) ReadWord(reader *varint.Reader) string {
	if !q.hasVersion4Layout() {
		return ReadText(reader)
	}
	const wordCount = uint64(len(storedWords))
	switch code := reader.ReadUint(); {
	case code == 0:
		return ReadText(reader)
	case code <= wordCount:
		return storedWords[code-1]
	case code-wordCount <= uint64(len(q.Therapies)):
		return q.Therapies[code-wordCount-1]
	}
	return ""
}
