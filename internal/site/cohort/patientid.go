package cohort

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Aliases maps the pseudonym of each further id of a patient to the one that Table.Pseudonyms has for the patient.
type Aliases map[uint64]uint64

// Resolve returns the pseudonym of the patient whose id has the given pseudonym.
func (a Aliases) Resolve(pseudonym uint64) uint64 {
	for {
		target, isAlias := a[pseudonym]
		if !isAlias {
			return pseudonym
		}
		pseudonym = target
	}
}

// NormalizeID returns the runs of letters and of digits in a patient id, separated by spaces, without letter case and leading zeros.
func NormalizeID(patientID string) string {
	normalized, tokenStart := make([]byte, 0, 64), 0
	wasDigit, wasLetter := false, false
	for _, r := range patientID {
		isDigit, isLetter := '0' <= r && r <= '9', unicode.IsLetter(r)
		if isDigit && !wasDigit || isLetter && !wasLetter {
			normalized = append(normalized, ' ')
			tokenStart = len(normalized)
		} else if isDigit && string(normalized[tokenStart:]) == "0" {
			normalized = normalized[:tokenStart]
		}
		wasDigit, wasLetter = isDigit, isLetter
		if isDigit || isLetter {
			normalized = utf8.AppendRune(normalized, unicode.ToLower(r))
		}
	}
	return strings.TrimPrefix(string(normalized), " ")
}

// ListIDsWithoutAffix returns a result of NormalizeID without its first run and without its last one, if it has several.
func ListIDsWithoutAffix(normalizedID string) []string {
	_, suffix, hasAffix := strings.Cut(normalizedID, " ")
	if !hasAffix {
		return nil
	}
	return []string{suffix, normalizedID[:strings.LastIndexByte(normalizedID, ' ')]}
}
