package cdshooks

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// maxTumorCount bounds the cards and the queries of one call.
const maxTumorCount = 4

// tumor is one active primary cancer of a chart.
type tumor struct {
	// profile is all that may leave the hospital. It is unset if err is not nil.
	profile profile.Profile
	// unsentBiomarkers holds the findings that no network therapy depends on.
	unsentBiomarkers []profile.Biomarker
	unsentQualifiers []string
	// unreadItems describes the records that profile lacks although they can bar a therapy. A card's summary warns of them.
	unreadItems []string
	// omittedDrugs names the other medications that are no prior therapy, each with the reason.
	omittedDrugs []string
	searchGaps   []string
	// notes names the resources that were not used as written, each with the reason.
	notes []string
	// reviewReason, if set, says why profile may be wrong. Such a profile is not submitted.
	reviewReason string
	err          error
}

// listTumors returns the active cancers of chart. settings holds the endpoint and the therapy level.
func listTumors(chart *patientRecord, terms *mapping.Mapping, settings profile.Profile, selected selection) []tumor {
	if chart.Exclusion != "" {
		return []tumor{{err: errors.New(chart.Exclusion)}}
	}
	cancers := slices.DeleteFunc(slices.Clone(chart.Cancers), func(cancer *mcode.Cancer) bool { return !cancer.IsActive || cancer.Type == mapping.Ignore })
	if len(cancers) > maxTumorCount {
		return []tumor{{err: errors.New("the chart has too many active primary cancers")}}
	}
	hasProblemList := slices.ContainsFunc(cancers, func(cancer *mcode.Cancer) bool { return !cancer.IsVisitOnly })
	var tumors []tumor
	for _, cancer := range cancers {
		next := tumor{err: cancer.Err}
		if cancer.Err == nil {
			next = readTumor(chart, cancer, terms, settings, selected)
		}
		if cancer.IsVisitOnly && hasProblemList {
			next.reviewReason = "Only the diagnosis of a visit records this cancer, and the problem list has another."
		}
		// Cancers on both sides can have one profile, and then one card unless only one needs a review.
		index := slices.IndexFunc(tumors, func(other tumor) bool {
			return next.err == nil && other.err == nil && other.profile.Equal(next.profile) && other.reviewReason == next.reviewReason
		})
		if index < 0 {
			tumors = append(tumors, next)
			continue
		}
		merged := &tumors[index]
		merged.notes, merged.unreadItems = mergeDistinct(merged.notes, next.notes), mergeDistinct(merged.unreadItems, next.unreadItems)
		merged.omittedDrugs = mergeDistinct(merged.omittedDrugs, next.omittedDrugs)
		merged.unsentBiomarkers = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(merged.unsentBiomarkers, next.unsentBiomarkers)), profile.CompareBiomarkers))
	}
	return tumors
}

// mergeDistinct returns the sorted union of lists.
func mergeDistinct(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// platinumSensitivityTerm is a qualifier that excuses an earlier platinum. A problem list often keeps it after it has ceased to hold.
const platinumSensitivityTerm = "platinum sensitive"

func readTumor(record *patientRecord, cancer *mcode.Cancer, terms *mapping.Mapping, settings profile.Profile, selected selection) tumor {
	chart := record.Chart
	results := chart.ListFindings(cancer)
	findings, _ := timeline.SelectFindings(results, mcode.Now)
	base := profile.Profile{CancerType: cancer.Type, Stage: chart.GetStage(cancer, mcode.Now), TherapyLevel: settings.TherapyLevel}
	var unsentQualifiers []string
	lineage := terms.Definition.Vocabulary.Lineage(cancer.Type)
	metastases, possibleMetastases := chart.ListMetastasisTerms(cancer)
	selectedDrugs, selectedSettings := selected.listTerms(chart, cancer)
	resultTerms := slices.DeleteFunc(chart.ListResultQualifiers(cancer), func(term string) bool { return !eligibility.DependsOnQualifier(lineage, term) })
	stated := slices.DeleteFunc(slices.Concat(record.conditions, resultTerms, selectedSettings, metastases), func(term string) bool {
		return term == mcode.CastrationResistanceTerm && !slices.Contains(lineage, "PROSTATE")
	})
	base.Qualifiers, unsentQualifiers = listQualifiers(terms.Definition, slices.Concat(cancer.Names, cancer.ListSiteNames()), stated, base)
	today := timeline.NewCalendarDay(time.Now())
	history := readHistory(chart, cancer, terms, selectedDrugs, today)
	base.PriorTherapies = history.priorDrugs
	if index := slices.Index(base.Qualifiers, platinumSensitivityTerm); index >= 0 && history.hasFailedPlatinum {
		base.Qualifiers = slices.Delete(base.Qualifiers, index, index+1)
		history.unreadItems = append(history.unreadItems, platinumSensitivityTerm+" (the diagnosis says so, but a platinum has failed)")
	}
	for _, term := range possibleMetastases {
		if !slices.Contains(base.Qualifiers, term) && eligibility.DependsOnQualifier(lineage, term) {
			history.unreadItems = append(history.unreadItems, term+" (the record can deny them, or concern another cancer)")
		}
	}
	if timeline.HasPoorECOG(chart.PerformanceStatuses, today) {
		base.Qualifiers = append(base.Qualifiers, notation.PoorECOGTerm)
	} else if timeline.HasUnclearECOG(chart.PerformanceStatuses, today) {
		history.unreadItems = append(history.unreadItems, "the latest ECOG (it is not understood, or those of one day disagree)")
	}
	if base.IsRegimenLevel() {
		base.ECOG = timeline.SelectECOG(chart.PerformanceStatuses, today)
	}
	read := newTumor(terms.Definition, base, findings)
	read.profile.Endpoint, read.unsentQualifiers = settings.Endpoint, unsentQualifiers
	read.unreadItems, read.omittedDrugs, read.searchGaps = mergeDistinct(record.unreadItems, history.unreadItems), mergeDistinct(history.omittedDrugs), record.searchGaps
	read.reviewReason = history.reviewReason
	read.checkWithdrawnResults(terms.Definition, results, findings)
	read.addNotes(terms.Definition, chart, cancer, results, findings)
	read.notes = append(describeUnresolvedTerms(chart), read.notes...)
	if chart.HasUnclearStage(cancer, mcode.Now) {
		read.reviewReason = "The chart has a stage below IV, and a record that does not clearly state or deny a metastasis or a relapse."
	} else if base.Stage != "" && base.Stage != "IV" && chart.HasRelapseStatus(cancer) {
		read.reviewReason = "The chart has a stage below IV, and a later disease status that names a metastasis or a relapse."
	}
	return read
}

// listQualifiers returns the vocabulary terms, such as "brain metastases", for what the names of a diagnosis state beyond base, and patientConditions.
// Sex, side and subsite help to identify a patient, so sent has only the sites of metastases and the terms that can change the answer.
func listQualifiers(definition *definition.Definition, names, patientConditions []string, base profile.Profile) (sent, unsent []string) {
	qualifiers := slices.Clone(patientConditions)
	for _, name := range names {
		if _, err := notation.ParseDiagnosis(definition.Vocabulary, name); err == nil {
			terms, _ := notation.ListQualifiers(definition.Vocabulary, profile.Profile{CancerType: name}, base) // NormalizeReport checks the terms again.
			qualifiers = append(qualifiers, terms...)
		}
	}
	slices.Sort(qualifiers)
	for _, qualifier := range slices.Compact(qualifiers) {
		if strings.HasSuffix(qualifier, "metastases") || eligibility.DependsOnQualifier(definition.Vocabulary.Lineage(base.CancerType), qualifier) {
			sent = append(sent, qualifier)
		} else {
			unsent = append(unsent, qualifier)
		}
	}
	return sent, unsent
}

// describeUnresolvedTerms names each distinct term with the table of the mapping file that can resolve it.
func describeUnresolvedTerms(chart *mcode.Chart) (descriptions []string) {
	for _, term := range chart.UnresolvedTerms {
		descriptions = append(descriptions, fmt.Sprintf("%.200q (not understood; [%s] in the mapping file can resolve it)", term.Item.Key, term.Item.Table))
	}
	slices.Sort(descriptions)
	return slices.Compact(descriptions)
}

// checkWithdrawnResults requires a review if a marker that a therapy depends on has had a result, but none holds.
func (t *tumor) checkWithdrawnResults(definition *definition.Definition, results []timeline.Finding, findings []profile.Biomarker) {
	hasFinding := map[string]bool{}
	for _, finding := range findings {
		hasFinding[finding.Gene] = true
	}
	for _, result := range results {
		if gene := result.Biomarker.Gene; gene != "" && !hasFinding[gene] && classifyFinding(definition, result.Biomarker) != useNone {
			t.reviewReason = fmt.Sprintf("The chart's results for %s contradict each other, or the last one has no readable category.", gene)
		}
	}
}

// sampleDayCount is the period in which two results are taken to describe one sample.
const sampleDayCount = 30

// addNotes lists the results that the profile lacks. An unread result that can select a therapy requires a review, because the
// answer for the remaining profile would name another therapy. A conclusive alteration of its gene in the same or a later sample outweighs it.
func (t *tumor) addNotes(definition *definition.Definition, chart *mcode.Chart, cancer *mcode.Cancer, results []timeline.Finding, findings []profile.Biomarker) {
	alterationDates := map[string]timeline.Date{}
	for _, result := range results {
		if _, isHeld := slices.BinarySearchFunc(findings, result.Biomarker, profile.CompareBiomarkers); isHeld && isConclusive(definition, result.Biomarker) {
			alterationDates[result.Biomarker.Gene] = timeline.SelectLater(alterationDates[result.Biomarker.Gene], result.Sampled)
		}
	}
	canSelectTherapy := func(gene string) bool {
		return hasDependentTherapy(definition, gene) || definition.HasAlternativeTarget(gene) || definition.IsDriver(profile.Biomarker{Gene: gene})
	}
	for _, note := range chart.Notes {
		if len(note.Cancers) > 0 && !slices.Contains(note.Cancers, cancer) {
			continue
		}
		description := fmt.Sprintf("%.80s (%s)", cmp.Or(note.TestName, note.Key), note.Reason)
		t.notes = append(t.notes, description)
		isDecisive := func(gene string) bool {
			date, isAltered := alterationDates[gene]
			return gene == mcode.AnyGene || (!isAltered || date.AddDays(sampleDayCount).IsBefore(note.Date)) && canSelectTherapy(gene)
		}
		if slices.ContainsFunc(note.UnreadGenes, isDecisive) || note.ConflictGene != "" && canSelectTherapy(note.ConflictGene) {
			t.reviewReason = "A result that can change the answer could not be used: " + description + "."
		}
	}
	slices.Sort(t.notes)
	t.notes = slices.Compact(t.notes)
}

// isConclusive reports whether finding is an alteration beside which an unread result of its gene is unlikely to select another therapy.
// An unspecified alteration is not, and nor is an incidental one of a driver gene, such as a gain.
func isConclusive(definition *definition.Definition, finding profile.Biomarker) bool {
	return finding.IsAlteration() && finding.Variant != "" && (definition.IsDriver(finding) || !definition.IsDriver(profile.Biomarker{Gene: finding.Gene}))
}

// Uses of a finding. The first two are in order of priority for the matched positions.
const (
	useDriver     = iota // an alteration that selects a treatment
	usePredictive        // another met prerequisite, a result that defines a subtype, or a high mutational burden
	useContext           // any other result that a therapy depends on
	useNone
)

func classifyFinding(definition *definition.Definition, finding profile.Biomarker) int {
	meetsPrerequisite := func(therapy eligibility.Therapy) bool {
		return slices.ContainsFunc(therapy.Prerequisites, finding.Matches)
	}
	switch {
	case definition.IsDriver(finding):
		return useDriver
	case slices.ContainsFunc(definition.Therapies, meetsPrerequisite), finding.Gene == "TMB" && finding.IsAlteration():
		return usePredictive
	case hasDependentTherapy(definition, finding.Gene):
		return useContext
	}
	return useNone
}

func hasDependentTherapy(definition *definition.Definition, gene string) bool {
	return slices.ContainsFunc(definition.Therapies, func(therapy eligibility.Therapy) bool {
		return slices.Contains(therapy.TargetGenes, gene) || slices.ContainsFunc(therapy.Prerequisites, func(b profile.Biomarker) bool { return b.Gene == gene })
	})
}

// newTumor keeps only the findings that can change an answer, because a complete
// list of variants identifies a patient.
func newTumor(definition *definition.Definition, base profile.Profile, findings []profile.Biomarker) tumor {
	var findingsByUse [useNone + 1][]profile.Biomarker
	relevances := eligibility.RateFindings(base.CancerType, findings, definition.Therapies)
	for index, finding := range findings {
		use := classifyFinding(definition, finding)
		if relevances[index].IsSubtype {
			use = min(use, usePredictive)
		} else if use == useNone && eligibility.DependsOnFinding(definition.Vocabulary.Lineage(base.CancerType), finding) {
			use = useContext
		}
		findingsByUse[use] = append(findingsByUse[use], finding)
	}
	base.Biomarkers, base.Context = slices.Concat(findingsByUse[useDriver], findingsByUse[usePredictive]), findingsByUse[useContext]
	parser := input.Parser{Definition: definition, IsCatalogGene: func(string) bool { return true }, RefinesProfiles: base.IsRegimenLevel()}
	canonical, err := parser.NormalizeConsultation(base)
	return tumor{profile: canonical, unsentBiomarkers: findingsByUse[useNone], err: err}
}
