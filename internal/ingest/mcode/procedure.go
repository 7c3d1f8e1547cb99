package mcode

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// This file reads the records that describe a systemic therapy without being a medication, which are mostly Procedures.
// Such a record gives its setting to its medications. If it has none, it is a treatment itself.

func (c *Collector) accountForProcedure(a *account, item *resource) {
	stated := &codedStatement{source: item.ResourceType, code: item.Code, categories: item.Category}
	if c.resolveStatement(stated).meaning == mapping.MeaningHarmless || item.hasProfile("mcode-radiotherapy") ||
		item.hasProfile("mcode-cancer-related-surgical-procedure") {
		return
	}
	if slices.Contains(settingMeanings, c.addStatement(a, stated).meaning) {
		a.facts = append(a.facts, statedFact{Meaning: mapping.MeaningTreatment})
	}
	c.addExtensions(a, item.ResourceType, "", item.Extension)
	for _, outcome := range decodeList[concept](item.Outcome) {
		if a.hasMeaning(mapping.MeaningTreatment) && !outcome.isEmpty() {
			c.addStatement(a, &codedStatement{source: item.ResourceType, code: concept{Text: "outcome"}, value: outcome})
		}
	}
}

// readTherapy adds to read what a, the account of item, says about a treatment and its setting.
func (c *Collector) readTherapy(read *content, item *resource, a *account) {
	read.isTherapy = read.kind != kindDose && a.hasMeaning(mapping.MeaningTreatment)
	if item.ResourceType == "Procedure" && (read.isTherapy || len(item.ReasonCode)+len(item.Extension) > 0) {
		c.readReasons(read, item)
		if !read.isTherapy && !read.dose.IsAdjuvant && !read.dose.IsAdvanced {
			*read = content{} // The reason of a biopsy or a port says nothing about a medication.
		}
	}
	if used := decodeList[concept](item.UsedCode); read.isTherapy && len(used) > 0 {
		var names []string
		for _, product := range used {
			names = append(names, cmp.Or(product.toDrugTerm().Names...))
		}
		read.term = newStoredTerm(mapping.NewTerm(strings.Join(names, "+")))
	}
	dose := &read.dose
	switch {
	case a.hasMeaning(mapping.MeaningNeoadjuvant):
		dose.setSetting(mapping.MeaningNeoadjuvant)
	case a.hasMeaning(mapping.MeaningAdjuvant):
		dose.setSetting(mapping.MeaningAdjuvant)
	case a.hasMeaning(mapping.MeaningPalliative) && !dose.IsAdjuvant:
		dose.setSetting(mapping.MeaningPalliative)
	case a.settingItem != nil && !dose.hasSetting() && (read.kind == kindDose || item.ResourceType == "Procedure"):
		dose.HasUnresolvedReason = true
		read.addItem(a.settingItem)
		a.unread = slices.DeleteFunc(a.unread, func(item *review.Item) bool { return item == a.settingItem })
	}
}

func (d *DoseState) setSetting(setting mapping.Meaning) {
	d.IsAdjuvant = setting == mapping.MeaningAdjuvant
	d.IsAdvanced = !d.IsAdjuvant
	d.IsNeoadjuvant = setting == mapping.MeaningNeoadjuvant
}

func (d *DoseState) hasSetting() bool { return d.IsAdjuvant || d.IsAdvanced }

// inheritSetting gives d the setting of other, unless it states its own.
func (d *DoseState) inheritSetting(other *DoseState) {
	if !d.hasSetting() {
		d.IsAdjuvant = other.IsAdjuvant
		d.IsAdvanced = other.IsAdvanced
		d.IsNeoadjuvant = other.IsNeoadjuvant
	}
}

// findParentReference returns the first partOf of a medication.
func (r *resource) findParentReference() string {
	if len(r.PartOf) == 0 || !strings.HasPrefix(r.ResourceType, "Medication") {
		return ""
	}
	return cmp.Or(decodeList[reference](r.PartOf)...).Reference
}

// addProcedureKeys records that the export has a Procedure. A hash is enough for the many that no chart uses.
func (c *Collector) addProcedureKeys(keys ...string) {
	for _, key := range keys {
		if key != "" {
			c.procedureHashes = append(c.procedureHashes, xxhash.Sum64String(key))
		}
	}
}

// absentParentKey is the key of [reasons] for a medication whose Procedure is absent.
const absentParentKey = "partOf a Procedure that the export lacks"

// inheritFromParent gives read, the content of item, the setting of the record that item is partOf.
// It returns the key of that record if it is a therapy.
func (b *chartBuilder) inheritFromParent(item *record, read *content) (therapyKey string) {
	for range maxOrderDepth {
		target := item.references.Value().getParent()
		if target == "" {
			break
		}
		key := b.resolveReference(target)
		if item = b.findRecord(key); item == nil {
			b.checkAbsentParent(key, read)
			break
		}
		parent := item.content.Value()
		if !read.dose.hasSetting() && parent.dose.HasUnresolvedReason {
			read.dose.HasUnresolvedReason = true
			read.reviewItems += parent.reviewItems
		}
		read.dose.inheritSetting(&parent.dose)
		if parent.isTherapy {
			read.isCancerRelated = true
			return key
		}
	}
	return ""
}

// checkAbsentParent leaves the setting in read unresolved if an export lacks the Procedure with key.
func (b *chartBuilder) checkAbsentParent(key string, read *content) {
	_, isPresent := slices.BinarySearch(b.procedureHashes, xxhash.Sum64String(key))
	canBeProcedure := strings.HasPrefix(key, "Procedure/") || strings.HasPrefix(key, "urn:")
	if b.UnreadCodes == nil || isPresent || !canBeProcedure || read.dose.hasSetting() {
		return
	}
	term := mapping.NewTerm(absentParentKey)
	switch keyword, isMapped := b.mapping.LookupEntry(mapping.Reasons, term); {
	case slices.Contains(settingMeanings, mapping.Meaning(keyword)):
		read.dose.setSetting(mapping.Meaning(keyword))
	case !isMapped:
		read.dose.HasUnresolvedReason = true
		item := mapping.Reasons.NewItem(term)
		item.Hint = "export the Procedures, which can state an adjuvant intent; or cancer, if none does"
		read.addItem(item)
	}
}

// unnamedTherapy is the product of a therapy whose drugs the export does not name.
var unnamedTherapy = &Medication{
	Name: "a therapy without a named drug", Drugs: []timeline.Drug{{Key: "(unnamed)", Name: mapping.Other}},
}

// IsUnnamed reports whether the export names no drug of the treatment.
func (m *Medication) IsUnnamed() bool { return m == unnamedTherapy }

// maxTherapyCount is the limit on the therapies and stated settings of one chart. Each is compared with every dose.
const maxTherapyCount = 5000

// statesSetting reports whether c, the content of item, gives a setting to the doses of its date.
// That of a Procedure can be the setting of a surgery or a radiotherapy.
func (c *content) statesSetting(item *record) bool {
	return c.dose.hasSetting() && c.kind != kindDose && !c.isVoidDose && !item.hasType("Procedure")
}

// addTherapies applies each record that states a therapy or a setting to the doses that start with it, and adds a
// dose for a therapy that no medication records.
func (b *chartBuilder) addTherapies() {
	medicationCount := len(b.Doses)
	for _, item := range b.sortedRecords {
		read := item.content.Value()
		if !read.isTherapy && !read.statesSetting(item) {
			continue
		}
		therapy := Dose{Origin: Origin{Key: item.key}, DoseState: read.dose, IsForCancer: true, therapyKey: item.key}
		therapy.Kind = Stated
		stated := item.dates.Value()
		if !item.hasType("Procedure") {
			stated = dates{start: cmp.Or(stated.start, stated.recorded)}
		}
		b.setPeriod(&therapy, stated)
		isRecorded := slices.Contains(b.recordedTherapyKeys, item.key) ||
			therapy.Start.IsKnown && slices.Contains(b.excludedStarts, therapy.Start)
		for index := range b.Doses[:medicationCount] {
			if dose := &b.Doses[index]; dose.therapyKey == "" && dose.startsWith(&therapy) {
				isRecorded = true
				if !dose.hasSetting() && therapy.HasUnresolvedReason {
					dose.HasUnresolvedReason = true
					b.addUnresolvedTerms(item.key, read.reviewItems, true)
				}
				dose.inheritSetting(&therapy.DoseState)
			}
		}
		if read.isTherapy && !isRecorded && len(b.Cancers) > 0 {
			b.addUnrecordedTherapy(item, &read, therapy, b.Doses[:medicationCount])
		}
	}
}

// startsWith reports whether d starts during therapy, or within the window of a regimen around its start.
func (d *Dose) startsWith(therapy *Dose) bool {
	return d.Start.IsKnown && therapy.Start.IsKnown && !timeline.IsAfterRegimenWindow(d.Start, therapy.Start) &&
		(!timeline.IsAfterRegimenWindow(therapy.Start, d.Start) || d.Start.IsAtOrBefore(therapy.End))
}

// addUnrecordedTherapy adds therapy, with which none of medications starts, unless it is a cycle of one of them.
func (b *chartBuilder) addUnrecordedTherapy(item *record, read *content, therapy Dose, medications []Dose) {
	for index := range medications {
		switch earlier := &medications[index]; {
		case earlier.therapyKey != "" && earlier.Kind == Stated, therapy.Start.IsBefore(earlier.Start):
		case therapy.Start.IsAtOrBefore(earlier.End):
			return
		case earlier.Start.AddDays(maxSupplyDayCount).IsBefore(therapy.Start):
		case earlier.Kind == Administered || !earlier.End.IsKnown:
			therapy.MayContinue = true
		}
	}
	therapy.Medication = unnamedTherapy
	if term := read.term.toTerm(); cmp.Or(term.Names...) != "" {
		if product := b.resolveMedication(term); len(product.Missing) > 0 {
			for _, missing := range product.Missing {
				optional := *missing
				optional.IsRequired = false
				b.addUnresolvedNames(item.key, []*review.Item{&optional})
			}
		} else if len(product.Drugs) > 0 {
			therapy.Medication = product
			therapy.MayContinue = false
		}
	}
	named, _, exclusion := b.resolveTargets(item, read)
	therapy.Cancers = b.selectCancers(named, therapy.Date)
	if len(therapy.Cancers) == 0 {
		exclusion = cmp.Or(exclusion, reasonBeforeDiagnosis)
	}
	if exclusion != "" {
		note := Note{Key: item.key, Reason: exclusion}
		b.ExcludedDoses = append(b.ExcludedDoses, ExcludedDose{Note: note, Medication: therapy.Medication})
		return
	}
	b.addUnresolvedTerms(item.key, read.reviewItems, therapy.HasUnresolvedReason)
	b.Doses = append(b.Doses, therapy)
}
