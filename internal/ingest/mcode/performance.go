package mcode

import (
	"encoding/json"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/notation"
)

var (
	// ecogCodes holds the LOINC codes of the ECOG score and of its interpretation, and the SNOMED CT code of the scale.
	ecogCodes = []string{"89247-1", "89262-0", "423740007"}
	// ecogAnswerCodes holds the LOINC answer of each score.
	ecogAnswerCodes = []string{"LA9622-7", "LA9623-5", "LA9624-3", "LA9625-0", "LA9626-8"}
)

func (c *Collector) readECOG(item *resource) content {
	term := item.getECOGTerm()
	ecog, unresolved := c.mapping.ResolveECOG(term)
	scores := term.Names
	if score, isMapped := c.mapping.LookupEntry(mapping.ECOG, term); isMapped {
		scores = []string{score}
	}
	isPoor := func(score string) bool { return notation.ListECOGQualifiers(score) != nil }
	read := content{kind: kindPerformance, ecog: ecog, hasPoorECOG: slices.ContainsFunc(scores, isPoor)}
	if unresolved != nil {
		read.addReviewItem(mapping.ECOG, term)
	}
	return read
}

func (r *resource) getECOGTerm() mapping.Term {
	var quantity struct {
		Comparator string
		Value      json.Number
	}
	switch {
	case len(r.ValueInteger) > 0:
		return mapping.NewTerm(string(r.ValueInteger))
	case json.Unmarshal(r.ValueQuantity, &quantity) == nil:
		return mapping.NewTerm(quantity.Comparator + quantity.Value.String())
	}
	term := r.getValue().toTerm()
	for score, code := range ecogAnswerCodes {
		if r.ValueCodeableConcept.hasCode(code) {
			return mapping.NewTerm(strconv.Itoa(score))
		}
	}
	return term
}

func (b *chartBuilder) addPerformanceStatus(origin Origin, read *content) {
	b.addUnresolvedTerms(origin.Key, read.reviewItems, true)
	b.PerformanceStatuses = append(b.PerformanceStatuses, timeline.PerformanceStatus{Date: toRange(origin.Date), ECOG: read.ecog, IsPoor: read.hasPoorECOG})
}
