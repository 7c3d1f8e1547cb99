package mcode

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/notation"
)

// This file adds the statedFacts of a record to its chart, whatever the type of the resource.

var (
	deathMeanings   = []mapping.Meaning{mapping.MeaningDeath, mapping.MeaningDead}
	settingMeanings = []mapping.Meaning{mapping.MeaningAdjuvant, mapping.MeaningNeoadjuvant, mapping.MeaningPalliative}
)

// addStatedFacts adds all facts of item but the morphologies and the treatments, which depend on the other records.
func (b *chartBuilder) addStatedFacts(item *record, read *content) {
	for fact := range read.facts.iterateFacts {
		stated := item.dates.Value()
		switch {
		case fact.Date != "":
			stated = dates{start: fact.Date}
		case fact.isCauseOfDeath:
			stated = dates{recorded: stated.recorded}
		case read.kind == kindDose || item.hasType("Procedure"): // What a treatment led to follows its start.
			stated = dates{start: stated.end}
			if slices.Contains(deathMeanings, fact.Meaning) {
				stated = dates{}
			}
		}
		derived := content{statusRank: read.statusRank}
		switch meaning := fact.Meaning; {
		case slices.Contains(deathMeanings, meaning):
			b.addStatedDeath(fact, stated)
		case meaning == mapping.MeaningMetastasis, meaning == mapping.MeaningNodal, meaning == mapping.MeaningRelapse:
			derived.kind = kindSpread
			derived.condition.spreadState = conditionsByKeyword[string(meaning)].spreadState
		case meaning.GetOutcome() != "":
			derived.kind = kindAssessment
			derived.term = newStoredTerm(mapping.NewTerm(meaning.GetOutcome()))
		case meaning == mapping.MeaningResponse:
			derived.kind = kindAssessment
			derived.term = fact.Value
		case meaning == mapping.MeaningStage:
			derived.kind = kindStageGroup
			derived.stage, _ = b.parseStageValue(&derived, fact.Value.toConcept(), notation.NormalizeStage)
		}
		if derived.kind != kindNone && len(b.Cancers) > 0 {
			b.addContent(item, &derived, stated)
		}
	}
}

// toConcept returns a concept with the codes and names of t.
func (t storedTerm) toConcept() (converted concept) {
	for _, code := range t.codes.listItems() {
		converted.Coding = append(converted.Coding, coding{Code: code})
	}
	for _, name := range t.names.listItems() {
		converted.Coding = append(converted.Coding, coding{Display: name})
	}
	return converted
}

// addStatedDeath records a death. A date of the Patient or of an Encounter outweighs that of fact.
func (b *chartBuilder) addStatedDeath(fact statedFact, stated dates) {
	b.IsDeceased = true
	date := toRange(b.cleanDate(stated.start))
	if !date.IsKnown {
		date = toRange(b.cleanDate(stated.recorded))
		fact.Meaning = mapping.MeaningDead
	}
	if fact.Meaning == mapping.MeaningDeath || fact.Date != "" {
		b.statedDeath = timeline.SelectEarlier(b.statedDeath, date)
	} else {
		b.latestDeath = timeline.SelectEarlier(b.latestDeath, date)
	}
}

// selectDeath sets b.Death from the stated deaths, unless it is known.
func (b *chartBuilder) selectDeath() {
	if b.Death = cmp.Or(b.Death, b.statedDeath); !b.Death.IsKnown && b.latestDeath.IsKnown {
		b.Death = b.latestDeath
		b.Death.First = min(b.Death.First, b.birth.First) // The last contact narrows the range.
		reason := "the export has no date of the death, so it is read as any day from the last contact to its record"
		b.Notes = append(b.Notes, Note{Key: "Patient/" + b.PatientID, Reason: reason})
	}
}

// listStatedMorphologies returns the malignant morphologies of records by the key of their focus, or else by "".
func (b *chartBuilder) listStatedMorphologies(records []*record) (morphologies map[string][]icd.Code) {
	for _, item := range records {
		read := item.content.Value()
		for fact := range read.facts.iterateFacts {
			if fact.Meaning != mapping.MeaningMorphology {
				continue
			}
			term := fact.Value.toTerm()
			codes := parseMorphologies(append(term.Codes, term.Names...))
			if len(codes) == 0 {
				b.Notes = append(b.Notes, Note{Key: item.key, Reason: "the morphology is no ICD-O-3 code"})
			}
			key := ""
			if targets := item.references.Value().focus.listItems(); len(targets) > 0 {
				key = b.resolveReference(targets[0])
			} else if read.kind == kindCancer {
				key = item.key
			}
			if morphologies == nil {
				morphologies = map[string][]icd.Code{}
			}
			morphologies[key] = appendDistinct(morphologies[key], codes[:min(len(codes), maxICDCodeCount)]...)
		}
	}
	return morphologies
}

// countCancerRecords returns the number of distinct diagnoses among the primary cancers of records.
func countCancerRecords(records []*record) int {
	diagnoses := map[storedTerm]bool{}
	for _, item := range records {
		if read := item.content.Value(); read.kind == kindCancer {
			diagnoses[read.term] = true
		}
	}
	return len(diagnoses)
}

// refineCodedType returns coded, the type of a Condition at site, with what the morphologies of other records add.
// Morphologies that contradict each other add nothing.
func (b *chartBuilder) refineCodedType(key string, coded codedType, site string, morphologies []icd.Code) codedType {
	refined := coded
	terms := b.mapping.Definition.Vocabulary
	for _, code := range morphologies {
		code.Site = site
		next := b.translateICDCode(code)
		if !next.isCertain {
			continue
		}
		isConsistent := true
		if refined.isCertain {
			next.cancerType, isConsistent = icd.RefineType(terms, refined.cancerType, next.cancerType)
		}
		if !isConsistent {
			b.Notes = append(b.Notes, Note{Key: key, Reason: "the morphologies contradict each other, and are not used"})
			return coded
		}
		refined = next
	}
	return refined
}
