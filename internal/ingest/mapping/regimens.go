package mapping

import (
	"slices"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
)

var (
	// noTreatmentPattern matches a whole text that states that no drug was given.
	noTreatmentPattern = lazyregexp.New(`(?i)^\s*(none|no (further )?(treatment|therapy|chemo(therapy)?)|untreated|observation|(active )?surveillance|watch(ful waiting| and wait)|` +
		`follow[- ]?up|f/u|bsc|(best )?supportive care|hospice)( only)?\.?\s*$`)
	// These match the first and a later phase of one planned treatment.
	firstPhasePattern = lazyregexp.New(`(?i)induction|sequential|neo-?adjuvant|pre-?operative`)
	laterPhasePattern = lazyregexp.New(`(?i)maintenance|consolidation|sequential|adjuvant|operative`)
)

// resolveRegimen returns the anticancer drugs of a text that is no key of m.Drugs.
func (m *Mapping) resolveRegimen(text string) (drugs []timeline.Drug, isResolved bool) {
	if noTreatmentPattern.MatchString(text) || statesOtherPurpose(text) {
		return nil, true
	}
	if therapy, err := m.Definition.NormalizeTherapy(text); err == nil && (therapy == text || !drug.HasDividedName(text)) {
		return []timeline.Drug{newNamedDrug(therapy)}, true
	}
	mentions := drug.ResolveRegimen(text, m.listLocalDrugKeys)
	if mentions == nil {
		if name, isCertain := drug.RemoveSynonyms(text); isCertain {
			mentions = drug.ResolveRegimen(name, m.listLocalDrugKeys)
		}
	}
	for _, mention := range mentions {
		for _, given := range m.listMentionedDrugs(mention) {
			if !slices.Contains(drugs, given) {
				drugs = append(drugs, given)
			}
		}
	}
	return drugs, mentions != nil
}

// findLocalDrugs returns the drugs of name if it is a key of m.Drugs, a network therapy or an import name.
func (m *Mapping) findLocalDrugs(name string) (drugs []timeline.Drug, isDefined bool) {
	if value, isMapped := Lookup(m.Drugs, NewTerm(name)); isMapped && value != noDrug {
		return listMappedDrugs(NewTerm(name), value), true
	}
	if therapy := m.Definition.FindGivenTherapy(name); therapy != "" {
		return []timeline.Drug{newNamedDrug(therapy)}, true
	}
	if listed := drug.FindImportName(name); listed != "" {
		entries, _ := drug.ParseRegimen(listed)
		return m.listMentionedDrugs(drug.Mention{Drugs: entries}), true
	}
	return nil, false
}

// listLocalDrugKeys is findLocalDrugs as a drug.LocalNames.
func (m *Mapping) listLocalDrugKeys(name string) (keys []string, isDefined bool) {
	drugs, isDefined := m.findLocalDrugs(name)
	for _, given := range drugs {
		keys = append(keys, given.Key)
	}
	return keys, isDefined
}

// listMentionedDrugs returns the anticancer drugs of mention.
func (m *Mapping) listMentionedDrugs(mention drug.Mention) (drugs []timeline.Drug) {
	if mention.LocalName != "" {
		drugs, _ = m.findLocalDrugs(mention.LocalName)
		return drugs
	}
	for _, entry := range mention.Drugs {
		// An entry for the generic name covers its brands and forms.
		if value, isMapped := Lookup(m.Drugs, NewTerm(entry.Name)); isMapped {
			drugs = append(drugs, listMappedDrugs(NewTerm(entry.Name), value)...)
		} else if !entry.IsSupportive() {
			drugs = append(drugs, newNamedDrug(entry.Name))
		}
	}
	return drugs
}

// NamesSeveralLines reports whether text, such as "FOLFOX then FOLFIRI", has a later phase with a new drug that is not planned.
func (m *Mapping) NamesSeveralLines(text string) bool {
	phases := drug.SplitPhases(text)
	if _, isMapped := m.Drugs[foldTerm(text)]; len(phases) == 1 || isMapped {
		return false
	}
	var earlier []timeline.Drug
	for index, phase := range phases {
		drugs, _ := m.resolveRegimen(phase)
		added := slices.DeleteFunc(drugs, func(given timeline.Drug) bool { return given.Class == "" || slices.Contains(earlier, given) })
		isLabelled := index > 0 && firstPhasePattern.MatchString(phases[index-1]) || laterPhasePattern.MatchString(phase)
		if len(earlier) > 0 && !isLabelled && !timeline.IsPlannedPhase(earlier, added) {
			return true
		}
		earlier = append(earlier, added...)
	}
	return false
}
