package definition

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// RelaxationNames lists the steps of ListRelaxations in order. The steps that keep every finding
// are ordered by the mean change in rates that each caused in real data; see journal/tumor-board.md.
var RelaxationNames = [...]string{
	RelaxationNoPassenger, relaxationOnlyECOG, "any_ecog", RelaxationNoTestResult, "parent_type", "variant_class", "any_history",
	relaxationOneFinding, relaxationOtherFinding, relaxationOtherTest, "no_finding", "any_line", "any_stage",
}

const (
	// RelaxationNoPassenger names the step that leaves only findings unmatched that decide no therapy.
	RelaxationNoPassenger = "no_passenger"
	// RelaxationNoTestResult names the step that leaves the results unmatched that records often omit.
	RelaxationNoTestResult = "no_test_result"
	// relaxationOnlyECOG gives up findings for a poor performance status. The later steps give up the status instead.
	relaxationOnlyECOG = "only_ecog"
	// relaxationOtherTest matches other patients instead of more, so the later steps do not build on it.
	relaxationOtherTest  = "other_test"
	relaxationOneFinding = "one_finding"
	// relaxationOtherFinding matches the finding that relaxationOneFinding has dropped. The later steps do not build on it either.
	relaxationOtherFinding = "other_finding"
)

// Relaxation is one step of automatic broadening.
type Relaxation struct {
	Name           string          `json:"name" enum:"no_passenger,only_ecog,any_ecog,no_test_result,parent_type,variant_class,any_history,one_finding,other_finding,other_test,no_finding,any_line,any_stage"`
	Changes        []string        `json:"changes" doc:"Every difference from the exact profile, in words."`
	Profile        profile.Profile `json:"profile"`
	CancerTypeName string          `json:"cancer_type_name,omitempty"`
}

// IsRescheduled reports whether the releases before method 5 took r later, or not at all. Their saved consultations can lack it.
func (r Relaxation) IsRescheduled() bool {
	return r.Name == relaxationOneFinding || r.Name == relaxationOtherFinding
}

// ListRelaxations returns the mostly cumulative steps that may be taken from the canonical profile p without the
// clinician's choice. Unlike ListBroaderProfiles, they never reach a whole organ or gene, and keep matching a finding that selects a standard of care.
func (d *Definition) ListRelaxations(p profile.Profile) []Relaxation {
	steps, rater := []Relaxation{}, d.withRowsOf(p)
	// addStep applies relax to base, and returns the new step, or base if it changes nothing.
	addStep := func(name string, base Relaxation, relax func(*profile.Profile) []string) Relaxation {
		candidate := base.Profile
		changes := relax(&candidate)
		if len(changes) == 0 {
			return base
		}
		canonical, isBroader := d.normalizeBroader(candidate, base.Profile)
		if !isBroader {
			return base
		}
		steps = append(steps, Relaxation{name, slices.Concat(base.Changes, changes), canonical, d.Vocabulary.GetCancerTypeName(canonical.CancerType)})
		return steps[len(steps)-1]
	}
	current := addStep(RelaxationNoPassenger, Relaxation{Profile: p}, rater.relaxPassengers)
	addStep(relaxationOnlyECOG, current, rater.relaxFindingsForECOG)
	current = addStep("any_ecog", current, d.relaxDimension(profile.DimensionECOG))
	current = addStep(RelaxationNoTestResult, current, rater.relaxTestResults)
	current = addStep("parent_type", current, d.relaxCancerType)
	both := addStep("variant_class", current, relaxVariants)
	// The history decides more than a finding that selects no therapy.
	if both.Profile.After != "" && rater.hasSelectingSecondFinding(both.Profile) {
		both = addStep("any_history", both, d.relaxDimension(profile.DimensionAfter))
	}
	current = addStep(relaxationOneFinding, both, rater.relaxSecondFinding)
	keepsBoth := current.Name == both.Name
	if current = addStep("any_history", current, d.relaxDimension(profile.DimensionAfter)); keepsBoth {
		both = current
	}
	addStep(relaxationOtherFinding, both, rater.relaxKeptFinding(current.Profile))
	addStep(relaxationOtherTest, current, matchEquivalents)
	current = addStep("no_finding", current, rater.relaxLastFinding)
	current = addStep("any_line", current, d.relaxDimension(profile.DimensionLine))
	addStep("any_stage", current, d.relaxDimension(profile.DimensionStage))
	// Either finding alone gives figures, but rarely a suggestion, so these steps come last.
	if keepsBoth {
		names := [...]string{relaxationOneFinding, relaxationOtherFinding}
		for index, dropped := range rater.listDroppableFindings(both.Profile) {
			addStep(names[index], both, func(c *profile.Profile) []string { return []string{moveToContext(c, dropped)} })
		}
	}
	return steps
}

func (d *Definition) hasSelectingSecondFinding(p profile.Profile) bool {
	cancerType := p.GetPatientCancerType()
	return len(p.Biomarkers) > 1 && d.rateFinding(cancerType, d.sortFindings(cancerType, p.Biomarkers)[1]).IsSelecting
}

// relaxKeptFinding returns the function that matches only the finding that relaxSecondFinding has dropped from relaxed.
// It changes nothing unless the next step would match no finding at all, and the dropped one can decide a therapy.
func (d *Definition) relaxKeptFinding(relaxed profile.Profile) func(*profile.Profile) []string {
	return func(p *profile.Profile) []string {
		if len(p.Biomarkers) < profile.MaxBiomarkerCount || len(relaxed.Biomarkers) != 1 {
			return nil
		}
		cancerType, kept, candidate := p.GetPatientCancerType(), relaxed.Biomarkers[0], *p
		change := moveToContext(&candidate, kept)
		if len(candidate.Biomarkers) != 1 || !isDispensableAlone(kept, d.rateFinding(cancerType, kept)) || !d.IsDriver(candidate.Biomarkers[0]) {
			return nil
		}
		*p = candidate
		return []string{change}
	}
}

// listDroppableFindings returns those of two decisive biomarkers of p that may move to the context, the less decisive one first.
// A finding with a first choice is dropped only for another such finding, so that no other therapy is suggested in place of that choice.
func (d *Definition) listDroppableFindings(p profile.Profile) []profile.Biomarker {
	if len(p.Biomarkers) < profile.MaxBiomarkerCount {
		return nil
	}
	cancerType := p.GetPatientCancerType()
	sorted := d.sortFindings(cancerType, p.Biomarkers)
	switch first, second := d.rateFinding(cancerType, sorted[0]), d.rateFinding(cancerType, sorted[1]); {
	case first.IsFirstChoice == second.IsFirstChoice:
		return []profile.Biomarker{sorted[1], sorted[0]}
	case first.IsFirstChoice:
		return sorted[1:]
	}
	return sorted[:1]
}

// isWholeReport reports whether p has several findings. A single one is what the clinician asks about, and stays matched unless it is a passenger or a test result.
func isWholeReport(p profile.Profile) bool { return len(eligibility.ListDecisiveFindings(p)) > 1 }

// relaxPassengers moves to the context each alteration that is no driver and that no clinical rule names.
func (d *Definition) relaxPassengers(p *profile.Profile) []string {
	if !isWholeReport(*p) && p.CancerType == "" {
		return nil
	}
	return d.unmatchFindings(p, func(b profile.Biomarker, relevance eligibility.Relevance) bool {
		isMinor := b.IsAlteration() && d.RankFinding(b) >= rankFrequentGene && profile.MarkerVariants[b.Gene] == nil
		return isMinor && relevance == eligibility.Relevance{}
	})
}

// relaxFindingsForECOG moves the findings that decide less than a poor performance status to the context.
func (d *Definition) relaxFindingsForECOG(p *profile.Profile) []string {
	if p.ECOG != profile.ECOGHigh || p.CancerType == "" {
		return nil
	}
	return d.unmatchFindings(p, func(b profile.Biomarker, relevance eligibility.Relevance) bool {
		return isDispensableAlone(b, relevance) && !relevance.IsRequiredResult
	})
}

// relaxTestResults moves to the context the normal results and predictive markers that select no therapy. Many records
// omit such results, and a wider cancer type then finds no more patients. A normal result that a therapy requires is first tried alone.
func (d *Definition) relaxTestResults(p *profile.Profile) []string {
	isReport, hasTwoCriteria := isWholeReport(*p), len(p.Biomarkers) > 1
	return d.unmatchFindings(p, func(b profile.Biomarker, relevance eligibility.Relevance) bool {
		switch {
		case relevance.IsSelecting, relevance.IsSubtype:
			return false
		case b.IsAlteration():
			return isReport && profile.PredictiveMarkers[b.Gene]
		}
		return !relevance.IsRequiredResult || !hasTwoCriteria
	})
}

// relaxSecondFinding moves the less decisive of two biomarkers to the context, unless its standard of care can then not be ranked.
// A subtype is less decisive only than a finding that selects a therapy for this patient.
func (d *Definition) relaxSecondFinding(p *profile.Profile) []string {
	if len(p.Biomarkers) < profile.MaxBiomarkerCount {
		return nil
	}
	cancerType, relaxed := p.GetPatientCancerType(), *p
	sorted := d.sortFindings(cancerType, p.Biomarkers)
	second := d.rateFinding(cancerType, sorted[1])
	selectsOtherDrugOfClass := sorted[0].Gene == sorted[1].Gene && second.IsPreferred
	if selectsOtherDrugOfClass || second.IsFirstChoice && !eligibility.AreEquivalent(sorted[0], sorted[1]) {
		return nil
	}
	change := moveToContext(&relaxed, sorted[1])
	var hasTargeted bool
	for _, assessment := range eligibility.AssessDrugs(relaxed, d.Therapies) {
		if !assessment.Standing.IsRankable() && profile.SplitBiomarker(assessment.RequiredFor).Matches(sorted[1]) {
			return nil
		}
		hasTargeted = hasTargeted || assessment.Standing == eligibility.StandingTargeted
	}
	if losesSubtype := second.IsSubtype && !d.rateFinding(cancerType, sorted[0]).IsSubtype; losesSubtype && !hasTargeted {
		return d.unmatchFindings(p, func(b profile.Biomarker, _ eligibility.Relevance) bool { return b == sorted[0] })
	}
	*p = relaxed
	return []string{change}
}

// matchEquivalents replaces each biomarker by the result of another test for it.
func matchEquivalents(p *profile.Profile) (changes []string) {
	for _, b := range p.Biomarkers {
		if equivalent, isFound := eligibility.FindEquivalent(b); isFound {
			moveToContext(p, b)
			p.Biomarkers, changes = append(p.Biomarkers, equivalent), append(changes, fmt.Sprintf("%s instead of %s", equivalent, b))
		}
	}
	return changes
}

// relaxLastFinding moves the only biomarker to the context, unless it selects a therapy or defines a subtype. In a target gene,
// a protein change that no standard of care names and that few patients have is more often a passenger than a driver.
func (d *Definition) relaxLastFinding(p *profile.Profile) []string {
	if len(p.Biomarkers) != 1 {
		return nil
	}
	if isTestResult := p.CancerType != "" && profile.PredictiveMarkers[p.Biomarkers[0].Gene]; !isTestResult && !isWholeReport(*p) {
		return nil
	}
	return d.unmatchFindings(p, isDispensableAlone)
}

func isDispensableAlone(b profile.Biomarker, relevance eligibility.Relevance) bool {
	isDecisive := relevance.IsPreferred || relevance.IsSelecting && !profile.IsSequenceChange(b)
	return !isDecisive && !relevance.IsSubtype
}

// unmatchFindings moves the biomarkers that are dispensable to the context. If only findings of
// the patient's subtype or none remain, those in the context take the free slots.
func (d *Definition) unmatchFindings(p *profile.Profile, isDispensable func(profile.Biomarker, eligibility.Relevance) bool) (changes []string) {
	cancerType, hasOtherCriterion := p.GetPatientCancerType(), false
	for _, b := range p.Biomarkers {
		if relevance := d.rateFinding(cancerType, b); isDispensable(b, relevance) {
			changes = append(changes, moveToContext(p, b))
		} else if !relevance.IsSubtype {
			hasOtherCriterion = true
		}
	}
	if len(changes) == 0 || hasOtherCriterion {
		return changes
	}
	for index, relevance := range eligibility.RateFindings(cancerType, p.Context, d.Therapies) {
		if relevance.IsSubtype && len(p.Biomarkers) < profile.MaxBiomarkerCount {
			// Normalization removes a matched finding from the context.
			p.Biomarkers, changes = append(p.Biomarkers, p.Context[index]), append(changes, p.Context[index].String()+" matched")
		}
	}
	return changes
}

// moveToContext returns the change in words.
func moveToContext(p *profile.Profile, b profile.Biomarker) string {
	p.Biomarkers = slices.DeleteFunc(slices.Clone(p.Biomarkers), func(other profile.Biomarker) bool { return other == b })
	p.Context = append(slices.Clone(p.Context), b)
	return describeUnmatched(b)
}

func describeUnmatched(b profile.Biomarker) string { return b.String() + " not matched" }

// organWideTypes are below an organ in OncoTree, and still hold all of its cancers.
var organWideTypes = profile.NewWordSet(`LNM MNM`)

func (d *Definition) relaxCancerType(p *profile.Profile) []string {
	lineage := d.Vocabulary.Lineage(p.CancerType) // its last element is the organ
	if len(lineage) < 3 || organWideTypes[lineage[1]] || eligibility.IsPrecursor(lineage[1]) || eligibility.IsDistinctSubtype(p.CancerType) {
		return nil
	}
	widenCancerType(p, lineage[1])
	return []string{d.Vocabulary.GetCancerTypeName(lineage[1]) + " instead of " + d.Vocabulary.GetCancerTypeName(lineage[0])}
}

// relaxVariants replaces each variant by its narrowest class. The variant moves to the context, so that its warnings remain.
func relaxVariants(p *profile.Profile) (changes []string) {
	p.Biomarkers, p.Context = slices.Clone(p.Biomarkers), slices.Clone(p.Context)
	for index, biomarker := range p.Biomarkers {
		classes := profile.FindClasses(biomarker)
		if _, isMarker := profile.MarkerVariants[biomarker.Gene]; isMarker || !biomarker.IsAlteration() || len(classes) == 0 {
			continue
		}
		if class := (profile.Biomarker{Gene: biomarker.Gene, Variant: classes[0]}); !class.IsRegion() {
			p.Biomarkers[index], p.Context = class, append(p.Context, biomarker)
			changes = append(changes, fmt.Sprintf("any %s %s instead of %s", class.Gene, class.Variant, biomarker.Variant))
		}
	}
	return changes
}

// ListChanges is Relaxation.Changes for a step that was taken under another definition. It gives cancer types as codes.
func ListChanges(exact, broader profile.Profile) (changes []string) {
	if broader.CancerType != exact.CancerType {
		changes = append(changes, broader.CancerType+" instead of "+exact.CancerType)
	}
	for _, biomarker := range broader.Biomarkers {
		if !slices.Contains(exact.Biomarkers, biomarker) {
			changes = append(changes, fmt.Sprintf("any %s %s", biomarker.Gene, biomarker.Variant))
		}
	}
	for _, biomarker := range exact.Biomarkers {
		if !biomarker.MatchesAny(broader.Biomarkers) {
			changes = append(changes, describeUnmatched(biomarker))
		}
	}
	for _, dimension := range listCriteria() {
		if exact.GetValue(dimension) != "" && broader.GetValue(dimension) == "" {
			changes = append(changes, profile.Dimensions[dimension].Unrestricted)
		}
	}
	return changes
}
