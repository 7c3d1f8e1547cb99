package mcode

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// maxCancerCount is the limit on the distinct primary cancers of one chart.
	maxCancerCount = 32
	// maxDiagnosisCount is the limit on the distinct diagnoses of a chart's cancer Conditions. Each unknown one is searched for suggestions.
	maxDiagnosisCount = 1000
	// marginDayCount is how long before its diagnosis, or after its abatement or last visit, a fact can belong to a cancer.
	marginDayCount = 365
	// maxDurationDayCount is the assumed duration of an inactive cancer without an abatement date.
	maxDurationDayCount = 5 * 365
)

// Cancer is one primary cancer, which any number of Conditions record.
type Cancer struct {
	Diagnosis mapping.Term
	// Type is an OncoTree code or mapping.Ignore. It is empty if Err says why the diagnosis has no translation.
	Type string
	Err  error
	// IsActive is false for a cancer that is resolved, inactive or in remission, or whose only records are old visits.
	IsActive bool
	// IsVisitOnly is true if only the diagnoses of encounters record the cancer.
	IsVisitOnly bool

	// Names holds the distinct names of all its Conditions.
	Names []string

	condition conditionState
	// impliedFindings are those that the name of the diagnosis states, as in "triple-negative breast cancer".
	impliedFindings []impliedFinding
	lineage         []string
	// key is that of the first Condition.
	key         string
	stageGroups []stageGroup
	// onsetDate is stated by a Condition that is not a visit. firstDate and lastDate span every Condition's date.
	onsetDate, firstDate, lastDate, abatementDate string
}

type impliedFinding struct {
	biomarker profile.Biomarker
	date      string
}

func getEarlierDate(first, second string) string {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

func (b *chartBuilder) newCancer(item *record, morphologies []icd.Code) *Cancer {
	read, stated := item.content.Value(), item.dates.Value()
	if site := read.condition.siteWithoutMorphology; site != "" {
		read.term.coded = b.refineCodedType(item.key, read.term.coded, site, morphologies)
	}
	if names := read.unresolvedNames.listItems(); len(names) > 0 && len(slices.DeleteFunc(names, b.isDiagnosisName)) == 0 {
		read.condition.isUnclear, read.condition.isDenied, read.nameItem = false, false, ""
	}
	onsetDate, recordedDate := b.cleanDate(stated.start), b.cleanDate(stated.recorded)
	cancer := &Cancer{
		Diagnosis: read.term.toTerm(), IsActive: !read.condition.isInactive, IsVisitOnly: read.condition.isVisit, condition: read.condition,
		firstDate: cmp.Or(onsetDate, recordedDate), lastDate: max(onsetDate, recordedDate), abatementDate: b.cleanDate(stated.end),
	}
	if !cancer.IsVisitOnly {
		cancer.onsetDate = onsetDate
	}
	resolved := b.resolveDiagnosis(read.term)
	b.mapping.RecordText(cohort.ReadingDiagnosis, cancer.Diagnosis, "")
	cancer.key, cancer.Type, cancer.Err = item.key, resolved.CancerType, resolved.err
	cancer.lineage = b.mapping.Definition.Vocabulary.Lineage(cancer.Type)
	isLoss := read.condition.isUnclear || read.condition.isDenied
	if items := b.listPossibleSubtypes(cancer); len(items) > 0 && !isLoss { // Their entries resolve nameItem too.
		b.addUnresolvedNames(item.key, items)
	} else if cancer.Err == nil || read.condition.isUnclear { // Otherwise Err reports the same term.
		b.addUnresolvedTerms(item.key, read.nameItem, isLoss)
	}
	b.addUnresolvedTerms(item.key, read.reviewItems, read.stage == "")
	group := stageGroup{Origin: Origin{Key: item.key, Date: cancer.firstDate}, stage: cmp.Or(read.stage, resolved.Stage), recordedDate: cancer.lastDate}
	if read.note != "" || areKnownToDiffer(read.stage, resolved.Stage) {
		group.stage, b.Notes = "", append(b.Notes, Note{Key: item.key, Reason: cmp.Or(read.note, reasonContradictoryStages)})
		cancer.stageGroups = []stageGroup{group}
	} else if group.stage != "" {
		cancer.stageGroups = []stageGroup{group}
	}
	for _, biomarker := range resolved.Findings {
		cancer.impliedFindings = append(cancer.impliedFindings, impliedFinding{biomarker, cancer.firstDate})
	}
	cancer.Names = cancer.Diagnosis.Names
	return cancer
}

// listPossibleSubtypes returns an item for each untranslated name of a cancer whose type is a whole organ, which no query for a histology matches.
func (b *chartBuilder) listPossibleSubtypes(cancer *Cancer) []*review.Item {
	if len(cancer.lineage) != 1 {
		return nil
	}
	return listUnresolvedNames(b.mapping.Diagnoses, cancer.Diagnosis, func(name mapping.Term) *review.Item {
		item, isUnresolved := errors.AsType[*review.Item](b.resolveDiagnosis(newStoredTerm(name)).err)
		if !isUnresolved {
			return nil
		}
		return &review.Item{Table: item.Table, Key: item.Key, Hint: "an OncoTree code; without one, it counts as " + cancer.Type}
	})
}

// hasRelatedDiagnosis reports whether the diagnoses of two cancers can describe one tumor.
func (c *Cancer) hasRelatedDiagnosis(other *Cancer) bool {
	hasSameSite := c.condition.siteCode != "" && c.condition.siteCode == other.condition.siteCode
	switch {
	case other.condition.siteCode == unspecifiedSiteCode && (other.IsVisitOnly || other.Err != nil):
		return true
	case len(c.lineage) == 0 || len(other.lineage) == 0:
		return newStoredTerm(c.Diagnosis) == newStoredTerm(other.Diagnosis) || hasSameSite && (other.IsVisitOnly || other.condition.isSpread)
	case other.IsVisitOnly && !c.IsVisitOnly: // A billing code names the organ, not the histology.
		return hasSameSite || c.lineage[len(c.lineage)-1] == other.lineage[len(other.lineage)-1]
	case hasSameSite && len(other.lineage) == 1 && (other.IsVisitOnly || other.condition.isSpread):
		return true
	}
	return slices.Contains(c.lineage, other.Type) || slices.Contains(other.lineage, c.Type)
}

// isSameTumor is false for cancers on opposite sides, and for a cancer that began after the other had ended.
func (c *Cancer) isSameTumor(other *Cancer) bool {
	if areKnownToDiffer(c.condition.side, other.condition.side) {
		return false
	}
	return c.hasRelatedDiagnosis(other) && (other.IsVisitOnly || c.getEndDate() >= other.firstDate && other.getEndDate() >= c.firstDate)
}

// getEndDate returns the last date on which a fact without a reference can belong to the cancer.
func (c *Cancer) getEndDate() string {
	switch {
	case c.IsVisitOnly:
		return cmp.Or(addDays(c.lastDate, marginDayCount), latestDate)
	case c.IsActive:
		return latestDate
	}
	return cmp.Or(addDays(c.abatementDate, marginDayCount), addDays(c.firstDate, maxDurationDayCount), latestDate)
}

// merge adds another Condition of the tumor. The problem list decides whether it is active.
func (c *Cancer) merge(other *Cancer) {
	if c.IsVisitOnly == other.IsVisitOnly {
		c.IsActive, c.abatementDate = c.IsActive || other.IsActive, max(c.abatementDate, other.abatementDate)
		c.condition.side = cmp.Or(c.condition.side, other.condition.side)
	}
	c.impliedFindings, c.stageGroups = append(c.impliedFindings, other.impliedFindings...), append(c.stageGroups, other.stageGroups...)
	if c.onsetDate != "" {
		c.onsetDate = getEarlierDate(c.onsetDate, other.firstDate)
	}
	c.firstDate, c.lastDate = getEarlierDate(c.firstDate, other.firstDate), max(c.lastDate, other.lastDate)
	c.Names = appendDistinct(c.Names, other.Names...)
	c.condition.isDenied = c.condition.isDenied && other.condition.isDenied
	c.condition.siteCode, c.condition.subsite = cmp.Or(c.condition.siteCode, other.condition.siteCode), cmp.Or(c.condition.subsite, other.condition.subsite)
}

// ListSiteNames returns a diagnosis for the part of a colon cancer, which its code or bodySite can state beyond Names.
func (c *Cancer) ListSiteNames() []string {
	if c.condition.subsite != "" && slices.Contains(c.lineage, "BOWEL") {
		return []string{c.condition.subsite + " colon cancer"}
	}
	return nil
}

// addCancers groups Conditions into tumors. The problem list and then the most specific diagnosis name each tumor.
func (b *chartBuilder) addCancers(conditions []*Cancer) {
	if slices.ContainsFunc(conditions, func(cancer *Cancer) bool { return cancer.condition.isProblem }) {
		for _, cancer := range conditions {
			cancer.IsVisitOnly = cancer.IsVisitOnly || cancer.condition.mayBeVisit
		}
	}
	getPrecedence := func(cancer *Cancer) int {
		if cancer.IsVisitOnly {
			return len(cancer.lineage)
		}
		return len(cancer.lineage) + 100
	}
	slices.SortStableFunc(conditions, func(first, second *Cancer) int { return getPrecedence(second) - getPrecedence(first) })
	// merge changes the first Condition of each tumor.
	originals := make([]Cancer, len(conditions))
	for index, next := range conditions {
		originals[index] = *next
		matches := filterCancers(b.Cancers, func(cancer *Cancer) bool { return cancer.isSameTumor(next) })
		switch {
		case len(matches) == 1:
			matches[0].merge(next)
		case len(matches) == 0 && len(b.Cancers) == maxCancerCount:
			b.Exclusion = "the count of primary cancers exceeds the limit of 32"
			return
		case len(matches) == 0:
			matches, b.Cancers = []*Cancer{next}, append(b.Cancers, next)
		}
		b.cancersByKey[next.key] = matches
	}
	for index := range originals {
		b.addSpread(&originals[index])
	}
	for _, cancer := range b.Cancers {
		if cancer.Err == nil && cancer.condition.isDenied {
			cancer.Err = errors.New("the Condition has the code of a cancer, but its name can deny it; [conditions] in a mapping file can resolve that")
		}
		cancer.IsActive = cancer.IsActive && (!cancer.IsVisitOnly || !toRange(cancer.getEndDate()).IsBefore(b.latestDay))
	}
}

// addSpread records the metastasis or relapse that one Condition of a primary cancer states.
func (b *chartBuilder) addSpread(condition *Cancer) {
	state, cancers := condition.condition, b.cancersByKey[condition.key]
	if !state.isSpread && !state.hasRelapseStatus && len(cancers) == 1 {
		return
	}
	if len(cancers) > 1 { // The stage of a Condition that fits several cancers is not used, but stage IV still outdates theirs.
		state.isDistant = state.isDistant || slices.ContainsFunc(condition.stageGroups, func(group stageGroup) bool { return group.stage == metastaticStage })
		if !state.isSpread && !state.hasRelapseStatus && !state.isDistant {
			return
		}
	}
	date := cmp.Or(condition.firstDate, unknownDate)
	// The first Condition of a tumor keeps its onset when it is updated, so only its record can date a relapse.
	if !state.isDistant && condition.firstDate == cancers[0].firstDate {
		switch {
		case condition.lastDate > addDays(condition.firstDate, stagingDayCount):
			date = condition.lastDate
		case state.isRelapse: // The Condition was recorded for the relapse.
		case state.hasRelapseStatus:
			date = latestDate
		default:
			return
		}
	}
	// A name without a site or a translation, such as "metastatic cancer", can describe any cancer of the chart.
	if state.isSpread && condition.Err != nil && state.siteCode == "" {
		cancers = b.Cancers
	}
	b.spreads = append(b.spreads, spread{key: condition.key, date: date, spreadState: state.spreadState, cancers: cancers})
}

func filterCancers(cancers []*Cancer, isKept func(*Cancer) bool) []*Cancer {
	return slices.DeleteFunc(slices.Clone(cancers), func(cancer *Cancer) bool { return !isKept(cancer) })
}

// selectCancers returns the cancers that a fact of date can belong to. named holds those that it refers to, if any.
func (b *chartBuilder) selectCancers(named []*Cancer, date string) []*Cancer {
	candidates, latestOnset := named, cmp.Or(addDays(date, marginDayCount), latestDate)
	if len(named) == 0 {
		candidates = filterCancers(b.Cancers, func(cancer *Cancer) bool {
			// January 1 is also the default of a missing date, so it must not precede the cancer's first record either.
			return cancer.onsetDate <= latestOnset && (cancer.firstDate <= latestOnset || !strings.HasSuffix(date, "-01-01"))
		})
		// Basal cell carcinoma is common on problem lists, and is almost never sequenced or treated with drugs.
		if others := filterCancers(candidates, func(cancer *Cancer) bool { return cancer.Type != "BCC" }); len(others) > 0 {
			candidates = others
		}
	}
	if len(candidates) > 1 {
		if current := filterCancers(candidates, func(cancer *Cancer) bool { return cancer.firstDate <= latestOnset && date <= cancer.getEndDate() }); len(current) > 0 {
			return current
		}
	}
	return candidates
}

// resolveTargets reads the focus or the reasons of a resource. It returns the cancers that they name,
// whether any of them concerns cancer, and otherwise why the resource is not about a cancer of the chart.
func (b *chartBuilder) resolveTargets(item *record, read *content) (named []*Cancer, isRelated bool, exclusion string) {
	isNamed := map[*Cancer]bool{}
	for _, target := range item.references.Value().focus.listItems() {
		key := b.resolveReference(target)
		for _, cancer := range b.cancersByKey[key] {
			isNamed[cancer] = true
		}
		switch other, isPresent := b.otherConditions[key]; {
		case other.isCancerRelated:
			isRelated = true
		case read.kind == kindDose && other.statesNoDisease:
		case read.kind == kindDose && other.nameItem != "":
			exclusion = cmp.Or(exclusion, reasonUnknownCondition)
		case isPresent:
			exclusion = reasonOtherCondition
		case read.kind == kindDose && strings.HasPrefix(key, "Condition/"):
			exclusion = reasonAbsentCondition
		}
	}
	if len(isNamed) > 0 {
		return filterCancers(b.Cancers, func(cancer *Cancer) bool { return isNamed[cancer] }), true, ""
	}
	if read.reason != (storedTerm{}) {
		return b.resolveReasonCode(read, isRelated)
	}
	if isRelated {
		exclusion = ""
	}
	return nil, isRelated, exclusion
}

const (
	reasonAbsentCondition  = "the reason is a Condition that the export lacks"
	reasonUnknownCondition = "the reason is a Condition that is not known to be another disease"
)

func (b *chartBuilder) resolveReasonCode(read *content, hasRelatedReference bool) (named []*Cancer, isRelated bool, exclusion string) {
	resolved := b.resolveDiagnosis(read.reason)
	// A reasonCode is a billing code, like the diagnosis of a visit.
	reason := &Cancer{Diagnosis: read.reason.toTerm(), Type: resolved.CancerType, Err: resolved.err, IsVisitOnly: true, condition: read.condition}
	reason.lineage = b.mapping.Definition.Vocabulary.Lineage(reason.Type)
	named = filterCancers(b.Cancers, func(cancer *Cancer) bool { return cancer.hasRelatedDiagnosis(reason) })
	// Without a translation and a site on both sides, two diagnoses are not known to differ.
	isComparable := func(cancer *Cancer) bool {
		return len(cancer.lineage) > 0 && len(reason.lineage) > 0 || cancer.condition.siteCode != "" && reason.condition.siteCode != ""
	}
	switch {
	case len(named) > 0:
	case len(filterCancers(b.Cancers, isComparable)) == len(b.Cancers):
		return nil, false, "the reason is a cancer for which the patient has no confirmed Condition"
	case !read.hasCancerReason && !hasRelatedReference && len(reason.lineage) == 0:
		return nil, false, reasonOtherCondition
	}
	return named, true, ""
}
