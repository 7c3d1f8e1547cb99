package eligibility

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// The packets document records the results of this file, so a change to a rule
// or a message does not affect saved answers or their verification.

// Codes of a Warning.
const (
	WarningTargetInContext         = "target_gene_in_context"
	WarningTargetUnconfirmed       = "target_unconfirmed"
	WarningResistanceVariant       = "resistance_variant"
	WarningBroaderMatch            = "broader_match"
	WarningAmbiguousCode           = "ambiguous_code"
	WarningNoTargetedTherapy       = "no_targeted_therapy"
	WarningUnlistedStandard        = "unlisted_standard"
	WarningCaution                 = "caution"
	WarningPrerequisiteNotMet      = "prerequisite_not_met"
	WarningPrerequisiteUnconfirmed = "prerequisite_unconfirmed"
)

// FindWarnings returns the warnings, in a fixed order, for the canonical profile p
// and the names of the therapies in its answer's ranking.
func FindWarnings(p profile.Profile, therapies []Therapy, rankedNames []string) (warnings []profile.Warning) {
	subject := newPatient(p, therapies)
	// A marker such as MSI or PD-L1 predicts the response to a therapy without being its target.
	untargeted := slices.DeleteFunc(slices.Clone(p.Biomarkers), func(b profile.Biomarker) bool {
		return !b.IsAlteration() || profile.MarkerVariants[b.Gene] != nil || b.Gene == "CD274"
	})
	unselecting := slices.Clone(subject.findings)
	for index := range therapies {
		therapy := &therapies[index]
		isRanked := slices.Contains(rankedNames, therapy.Name)
		addWarning := func(code, gene, format string, arguments ...any) {
			// Many rows of a regimen list share a drug or a target, so the first unranked one stands for all.
			isSimilar := func(other profile.Warning) bool { return other.Code == code && other.Gene == gene }
			if therapy.regimen != nil && !isRanked && slices.ContainsFunc(warnings, isSimilar) {
				return
			}
			warning := profile.Warning{Code: code, Therapy: therapy.Name, Gene: gene, Message: fmt.Sprintf(format, arguments...)}
			if !slices.Contains(warnings, warning) {
				warnings = append(warnings, warning)
			}
		}
		components := therapy.evaluateComponents(subject)
		for index := range components {
			e := &components[index]
			e.reportUnmatchedTargets(addWarning, isRanked)
			e.reportResistance(addWarning, therapies)
			e.reportPrerequisites(addWarning, isRanked)
			untargeted = slices.DeleteFunc(untargeted, e.isRelatedTo)
			if e.isSelected() {
				unselecting = slices.DeleteFunc(unselecting, e.isSelectedBy)
			}
		}
	}
	warnings = append(warnings, subject.listUnlistedStandards(unselecting)...)
	if len(rankedNames) > 0 {
		warnings = append(warnings, subject.listUnrankedStandards(therapies, rankedNames, "the ranking includes none")...)
	}
	untargeted = slices.DeleteFunc(untargeted, func(b profile.Biomarker) bool {
		isMinorWithoutRanking := len(rankedNames) == 0 && !profile.IsDriverGene(b.Gene) && !IsTargetGene(therapies, b.Gene)
		return isAboutPatient(b) || isMinorWithoutRanking || slices.ContainsFunc(subject.findings, func(other profile.Biomarker) bool {
			return other.Gene == b.Gene && !slices.Contains(unselecting, other)
		})
	})
	for _, b := range slices.CompactFunc(untargeted, func(a, b profile.Biomarker) bool { return a.Gene == b.Gene }) {
		message := fmt.Sprintf("None of the compared therapies targets %s. A targeted drug or trial may exist outside this comparison.", b.Gene)
		if name := subject.findRegimenFor(b); name != "" {
			message = fmt.Sprintf("None of the drug classes in this answer targets %s. A comparison of regimens includes %s.", b.Gene, name)
		}
		warnings = append(warnings, profile.Warning{Code: WarningNoTargetedTherapy, Gene: b.Gene, Message: message})
	}
	if code := p.GetPatientCancerType(); notation.IsAmbiguousCode(code) && slices.Contains(subject.lineage, code) {
		warnings = append(warnings, profile.Warning{Code: WarningAmbiguousCode, Message: fmt.Sprintf(
			"%s is read as OncoTree's %s. If another cancer is meant, write its name.", code, vocabulary.BuiltinVocabulary().GetCancerTypeName(code))})
	}
	for _, finding := range p.Context {
		if criterion := profile.FindMatchableCriterion(finding); slices.Contains(p.Biomarkers, criterion) {
			warnings = append(warnings, profile.Warning{Code: WarningBroaderMatch, Gene: finding.Gene, Message: fmt.Sprintf(
				"Cases cannot be matched on %s, so they were matched on %s.", finding, criterion)})
		}
	}
	return warnings
}

func isAboutPatient(b profile.Biomarker) bool {
	return slices.ContainsFunc(loadRules().NegativePredictors, func(r *rule) bool { return r.IsAboutPatient && r.namesFinding(b) })
}

// listUnlistedStandards returns a warning for each of findings, which select no therapy of the network, that has an untried standard of care.
func (p *patient) listUnlistedStandards(findings []profile.Biomarker) (warnings []profile.Warning) {
	for _, finding := range findings {
		if !p.hasUntriedStandard(finding) {
			continue
		}
		message := fmt.Sprintf("%s has %s that this network does not compare.", finding, p.describeStandard(finding))
		if name := p.findRegimenFor(finding); name != "" {
			message = fmt.Sprintf("%s has %s, such as %s, that only a comparison of regimens includes.", finding, p.describeStandard(finding), name)
		}
		warnings = append(warnings, profile.Warning{Code: WarningUnlistedStandard, Gene: finding.Gene, Message: message})
	}
	return warnings
}

// FindEscalationWarnings returns a warning for each standard of care of the canonical profile p that is none of shownNames,
// the therapies with figures in an answer that suggests nothing.
func FindEscalationWarnings(p profile.Profile, therapies []Therapy, shownNames []string) []profile.Warning {
	return newPatient(p, therapies).listUnrankedStandards(therapies, shownNames, "this answer has no figures for one")
}

// listUnrankedStandards returns a warning that ends with absence for each finding with an untried standard of care, if none of rankedNames is for it.
// A finding in the context counts too, because broadening matches a variant by its class.
func (p *patient) listUnrankedStandards(therapies []Therapy, rankedNames []string, absence string) (warnings []profile.Warning) {
	for _, finding := range p.findings {
		if name, message := p.describeUnrankedStandard(finding, therapies, rankedNames, absence); message != "" {
			warnings = append(warnings, profile.Warning{Code: WarningUnlistedStandard, Therapy: name, Gene: finding.Gene, Message: message})
		}
	}
	return warnings
}

// describeUnrankedStandard returns no message if one of rankedNames is for finding. Otherwise the message names allowedName, a standard
// therapy for finding that the rules allow, or else one that is not ranked because it is maintenance.
func (p *patient) describeUnrankedStandard(finding profile.Biomarker, therapies []Therapy, rankedNames []string, absence string) (allowedName, message string) {
	canBeStandard := func(use *rule) bool { return p.isUntriedStandard(use) && use.canNameFinding(finding, p.findings) }
	if !slices.ContainsFunc(loadRules().Uses, canBeStandard) {
		return "", ""
	}
	var maintenanceName string
	for index := range therapies {
		name, components := therapies[index].Name, therapies[index].evaluateComponents(p)
		selected, isSelected := findFirst(components, func(e evaluation) bool { return e.isSelectedBy(finding) })
		switch {
		case !isSelected:
		case slices.Contains(rankedNames, name):
			return "", ""
		case assessRegimen(components).Standing == StandingTargeted:
			allowedName = cmp.Or(allowedName, name)
		case selected.isMaintenance():
			maintenanceName = cmp.Or(maintenanceName, name)
		}
	}
	switch {
	case allowedName != "" && p.hasUntriedStandard(finding):
		return allowedName, fmt.Sprintf("%s has %s, such as %s, and %s.", finding, p.describeStandard(finding), allowedName, absence)
	case allowedName == "" && maintenanceName != "":
		return "", fmt.Sprintf("With %s, %s can follow a response as maintenance, which this answer does not compare.", finding, maintenanceName)
	}
	return "", ""
}

// findRegimenFor returns the first listed regimen that the rules allow for finding, if the rows of p are classes. Otherwise it returns "".
func (p *patient) findRegimenFor(finding profile.Biomarker) string {
	if p.IsRegimenLevel() || len(p.therapies) == 0 || p.therapies[0].RegimenLists == nil {
		return ""
	}
	hasUse := func(c component) bool {
		return slices.ContainsFunc(c.uses, func(use boundRule) bool { return use.namesFinding(finding) })
	}
	row, _ := findFirst(p.therapies[0].RegimenLists.ListRegimens(p.CancerType), func(row Therapy) bool {
		return slices.ContainsFunc(row.listComponents(), hasUse) && assessRegimen(row.evaluateComponents(p)).Standing == StandingTargeted
	})
	return row.Name
}

// isUntriedStandard reports whether use is a standard of care in the cancer type of p, and has not failed.
func (p *patient) isUntriedStandard(use *rule) bool {
	isStandard := use.IsPreferred || use.IsLaterStandard && use.meetsConditions(p)
	return isStandard && use.containsType(p) && !slices.ContainsFunc(p.failedDrugs, use.coversDrug)
}

// hasUntriedStandard reports whether finding selects a standard of care that has not failed for p.
func (p *patient) hasUntriedStandard(finding profile.Biomarker) bool {
	return slices.ContainsFunc(loadRules().Uses, func(use *rule) bool { return p.isUntriedStandard(use) && use.namesFinding(finding) })
}

// describeStandard requires hasUntriedStandard for finding.
func (p *patient) describeStandard(finding profile.Biomarker) string {
	isForFirstLine := func(use *rule) bool {
		return !use.IsForLaterLines && p.isUntriedStandard(use) && use.namesFinding(finding)
	}
	if p.isPretreated() || slices.ContainsFunc(loadRules().Uses, isForFirstLine) {
		return "a standard therapy"
	}
	return "a standard therapy for later lines"
}

// FindLeaderWarnings returns a warning for each of leaderNames, the therapies ranked or
// tied first, that has target genes of which the canonical profile p alters none.
func FindLeaderWarnings(p profile.Profile, therapies []Therapy, leaderNames []string) (warnings []profile.Warning) {
	subject := newPatient(p, therapies)
	hasTarget := func(e evaluation) bool { return slices.ContainsFunc(subject.findings, e.isRelatedTo) }
	for index := range therapies {
		therapy := &therapies[index]
		if len(therapy.TargetGenes) > 0 && slices.Contains(leaderNames, therapy.Name) && !slices.ContainsFunc(therapy.evaluateComponents(subject), hasTarget) {
			warnings = append(warnings, profile.Warning{Code: WarningTargetUnconfirmed, Therapy: therapy.Name, Message: fmt.Sprintf(
				"%s targets %s, and the profile states no such alteration. Its patients may have been selected by another finding.",
				therapy.Name, strings.Join(therapy.TargetGenes, " or "))})
		}
	}
	return warnings
}

// isRelatedTo reports whether b alters a target gene, or is another finding for which the component is given.
func (e *evaluation) isRelatedTo(b profile.Biomarker) bool {
	return b.IsAlteration() && overlapsAnyGene(b, e.targetGenes) || e.isSelectedBy(b)
}

// FormatMatchAdvice returns the sentence of a warning or a note that advises matching finding, which is a gene or a biomarker of the context.
func FormatMatchAdvice(finding string) string {
	return "Query again with " + finding + " as a matched biomarker."
}

type warningSink func(code, gene, format string, arguments ...any)

func (e *evaluation) reportUnmatchedTargets(addWarning warningSink, isRanked bool) {
	name, p := e.therapy.Name, e.patient
	for _, gene := range e.therapy.TargetGenes {
		isAltered := func(b profile.Biomarker) bool { return b.IsAlteration() && overlapsGene(b.Gene, gene) }
		isForOtherVariant := !e.isSelected() && (e.isSlot || e.withoutRow == 0 && !e.isStandard()) // such as sotorasib beside KRAS:G12D
		if !isForOtherVariant && slices.ContainsFunc(p.Context, isAltered) && !slices.ContainsFunc(p.Biomarkers, isAltered) {
			addWarning(WarningTargetInContext, gene,
				"%s targets %s, which is only in the context, so this answer does not reflect it. %s", name, gene, FormatMatchAdvice(gene))
		}
	}
	isTargetAlteration := e.target.IsAlteration() && overlapsAnyGene(e.target, e.therapy.TargetGenes)
	hasOtherTarget := e.isSelected() && !isTargetAlteration && !slices.ContainsFunc(p.Biomarkers, e.isRelatedTo)
	if len(e.targetGenes) == 0 || !hasOtherTarget && !e.isImplied {
		return
	}
	switch assessment := e.assessComponent(); {
	case hasOtherTarget && assessment.Standing != StandingFailed:
		addWarning(WarningTargetInContext, e.target.Gene,
			"%s is given for %s, which is only in the context, so this answer does not reflect it. %s", name, e.target, FormatMatchAdvice(e.target.String()))
	case assessment.IsTargetPresumed && !isRanked:
		gene := assessment.UnstatedFinding
		addWarning(WarningTargetUnconfirmed, gene, "%s targets %s, which is usually altered in this cancer type. "+
			"Its courses with a recorded alteration are not counted. Query again with the %s result as a matched biomarker.", name, gene, gene)
	}
}

// reportResistance also reports the codon of a listed substitution, such as EGFR:C797. It is silent on a component that nothing indicates.
func (e *evaluation) reportResistance(addWarning warningSink, therapies []Therapy) {
	if !e.isStandard() && !slices.ContainsFunc(e.patient.findings, e.isRelatedTo) {
		return
	}
	for _, finding := range e.patient.findings {
		causesResistance := func(r boundRule) bool {
			isListed := r.namesFinding(finding) || r.canNameFinding(finding, nil) && profile.IsCodon(finding)
			return isListed && r.appliesTo(e.patient) && r.holdsInTherapy(e.therapy)
		}
		if resistance, isFound := findFirst(e.resistances, causesResistance); isFound {
			drugs := "some or all " + e.therapy.Name + " drugs"
			if e.isSlot {
				drugs = e.getName()
			}
			addWarning(WarningResistanceVariant, finding.Gene, "%s is a known cause of resistance to %s%s.",
				finding, drugs, e.describeExemption(resistance, finding, therapies))
		}
	}
}

// describeExemption returns "", or a clause that names those of therapies in which a partner of resistance targets finding, and so overcomes it.
func (e *evaluation) describeExemption(resistance boundRule, finding profile.Biomarker, therapies []Therapy) string {
	overcomesResistance := func(partner evaluation) bool {
		return slices.ContainsFunc(partner.members, func(d drug.Drug) bool { return namesDrug(resistance.Partners, d) }) && partner.isSelectedBy(finding)
	}
	isMember := func(d drug.Drug) bool { return slices.Contains(e.members, d) }
	var names []string
	for index := range therapies {
		therapy := &therapies[index]
		canCombine := therapy.hasPartner(resistance) && (!e.isSlot || slices.ContainsFunc(therapy.listDrugs(), isMember))
		if canCombine && slices.ContainsFunc(therapy.evaluateComponents(e.patient), overcomesResistance) {
			names = append(names, therapy.Name)
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case e.isSlot:
		return ", except in " + joinAlternatives(names)
	}
	return ", except together with " + joinAlternatives(names)
}

func (e *evaluation) reportPrerequisites(addWarning warningSink, isRanked bool) {
	switch t := e.therapy; {
	case e.isRuledOut():
		addWarning(WarningPrerequisiteNotMet, "", "%s is not ranked: it requires %s, which the profile contradicts.", t.Name, t.joinPrerequisites())
	case !isRanked:
	default:
		if finding := e.findUnconfirmedFinding(e.getIndicatedMembers()); finding != "" {
			addWarning(WarningPrerequisiteUnconfirmed, "", "%s needs %s, which the profile does not state. Add the result as a finding.", t.Name, finding)
		}
	}
}
