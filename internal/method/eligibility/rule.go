package eligibility

import (
	"slices"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// rule is an entry of rules.toml, or one that a line of a therapies file implies. An empty condition always holds.
type rule struct {
	Drugs       []string `toml:"drugs"`
	ExceptDrugs []string `toml:"except_drugs"`
	After       []string `toml:"after"`
	Partners    []string `toml:"partners"`
	OnlyWith    []string `toml:"only_with"`

	CancerTypes      []string   `toml:"cancer_types"`
	ExceptStages     []string   `toml:"except_stages"`
	Qualifiers       []string   `toml:"qualifiers"`
	ExceptQualifiers []string   `toml:"except_qualifiers"`
	Findings         findingSet `toml:"findings"`
	ExceptFindings   findingSet `toml:"except_findings"`
	Beside           findingSet `toml:"beside"`
	Unless           findingSet `toml:"unless"`
	// IsPretreated is nil, or the required result of patient.isPretreated.
	IsPretreated *bool `toml:"is_pretreated"`
	// EarliestLine is 0, or the line from which a patient is within an indication.
	EarliestLine int `toml:"earliest_line"`

	WaivedPrerequisites findingSet `toml:"waived_prerequisites"`
	IncludesWiderTypes  bool       `toml:"includes_wider_types"`
	IsPreferred         bool       `toml:"is_preferred"`
	IsFirstChoice       bool       `toml:"is_first_choice"`
	IsLaterStandard     bool       `toml:"is_later_standard"`
	IsUsualVariant      bool       `toml:"is_usual_variant"`
	IsAboutPatient      bool       `toml:"is_about_patient"`
	IsAddOn             bool       `toml:"is_add_on"`
	IsAlone             bool       `toml:"is_alone"`
	IsMaintenance       bool       `toml:"is_maintenance"`
	IsForLaterLines     bool       `toml:"is_for_later_lines"`
	LacksHistory        bool       `toml:"lacks_history"`
	NeedsHistory        bool       `toml:"needs_history"`
	NeedsMajority       bool       `toml:"needs_majority"`
	NeedsOwnRow         bool       `toml:"needs_own_row"`
	IsPresumed          bool       `toml:"is_presumed"`
	IsUnlisted          bool       `toml:"is_unlisted"`
	UnlessTargeted      bool       `toml:"unless_targeted"`
	UnlessMatched       bool       `toml:"unless_matched"`

	// MatchedAs is the criterion of a variant group, or empty if its findings are not matched.
	MatchedAs ruleFinding `toml:"matched_as"`

	// Tumors describes, in a note, the tumors that the rule is about.
	Tumors string `toml:"tumors"`
	// Cause is the clause of an objection, or the predicate of a caution.
	Cause string `toml:"cause"`
	// Condition is empty, or the result that an indication asks for instead of barring its rows.
	Condition string   `toml:"condition"`
	Sources   []string `toml:"sources"`

	// isFromNetwork is set for a rule of a therapies file, in which a gene alone also means further copies and a stain.
	isFromNetwork bool
}

func (r *rule) listFindingSets() []*findingSet {
	return []*findingSet{&r.Findings, &r.ExceptFindings, &r.Beside, &r.Unless, &r.WaivedPrerequisites}
}

// namesDrug reports whether names has d or its class.
func namesDrug(names []string, d drug.Drug) bool {
	return slices.Contains(names, d.Name) || slices.Contains(names, d.Class)
}

func (r *rule) coversDrug(d drug.Drug) bool {
	return namesDrug(r.Drugs, d) && !namesDrug(r.ExceptDrugs, d)
}

// holdsInTherapy reports whether the drugs of t meet r.Partners, r.OnlyWith and r.IsAlone.
func (r *rule) holdsInTherapy(t *Therapy) bool {
	if len(r.Partners)+len(r.OnlyWith) == 0 && !r.IsAlone {
		return true
	}
	drugs := t.listDrugs()
	hasAny := func(names []string) bool {
		return slices.ContainsFunc(drugs, func(d drug.Drug) bool { return namesDrug(names, d) })
	}
	isOtherDrug := func(d drug.Drug) bool { return !r.coversDrug(d) }
	switch {
	case hasAny(r.Partners):
	case len(r.OnlyWith) > 0 && !hasAny(r.OnlyWith):
	case r.IsAlone && (t.regimen == nil || slices.ContainsFunc(drugs, isOtherDrug)): // any other row also counts combinations
	default:
		return true
	}
	return false
}

// containsType reports whether the tumor of p is certainly of one of r.CancerTypes.
func (r *rule) containsType(p *patient) bool {
	return len(r.CancerTypes) == 0 || slices.ContainsFunc(p.lineage, func(code string) bool { return slices.Contains(r.CancerTypes, code) })
}

// hasSubtypeOf reports whether the cancer type of p is an ancestor of one of r.CancerTypes.
func (r *rule) hasSubtypeOf(p *patient) bool {
	return len(p.lineage) > 0 && slices.ContainsFunc(r.CancerTypes, func(code string) bool {
		return slices.Contains(vocabulary.BuiltinVocabulary().Lineage(code), p.lineage[0])
	})
}

// meetsConditions reports whether p meets every condition of r other than its cancer types and Findings.
func (r *rule) meetsConditions(p *patient) bool {
	isStatedOrMatched := func(qualifier string) bool {
		return p.hasQualifier(qualifier) || p.ECOG != "" && qualifier == profile.DimensionECOG.FormatQualifier(p.ECOG)
	}
	hasFinding := func(set findingSet) bool {
		return slices.ContainsFunc(p.findings, func(b profile.Biomarker) bool { return r.isInSet(b, set) })
	}
	switch {
	case slices.Contains(r.ExceptStages, p.getOwnValue(profile.DimensionStage)):
	case len(r.Qualifiers) > 0 && (len(p.Qualifiers) == 0 || !slices.ContainsFunc(r.Qualifiers, p.hasQualifier)):
	case r.IsPretreated != nil && *r.IsPretreated != p.isPretreated():
	case slices.ContainsFunc(r.ExceptQualifiers, isStatedOrMatched):
	case len(r.Beside) > 0 && !hasFinding(r.Beside):
	case len(r.Unless) > 0 && hasFinding(r.Unless):
	default:
		return true
	}
	return false
}

// appliesTo reports whether p meets the conditions of r, and can have one of its cancer types.
func (r *rule) appliesTo(p *patient) bool {
	return r.meetsConditions(p) && (r.containsType(p) || r.hasSubtypeOf(p))
}

// isUnmetBy reports whether the required result r applies to p, which has none of its findings, and no prior drug that implies one.
func (r *rule) isUnmetBy(p *patient) bool {
	impliesResult := func(prior drug.Drug) bool { return namesPrior(r.After, prior) }
	return r.appliesTo(p) && !slices.ContainsFunc(p.findings, r.namesFinding) && !slices.ContainsFunc(p.failedDrugs, impliesResult)
}

// isInSet reports whether b, or a member of its gene family, is one of set.
func (r *rule) isInSet(b profile.Biomarker, set findingSet) bool {
	if len(set) == 0 { // as in most rules, which then need no lookup of the family
		return false
	}
	genes := listMemberGenes(b.Gene)
	return slices.ContainsFunc(set, func(listed ruleFinding) bool {
		return slices.Contains(genes, listed.Gene) && r.impliesFinding(profile.Biomarker{Gene: listed.Gene, Variant: b.Variant}, listed.Biomarker)
	})
}

// impliesFinding requires that b and listed have one gene.
func (r *rule) impliesFinding(b, listed profile.Biomarker) bool {
	switch {
	case listed.Variant != "":
		return b.Implies(listed)
	case r.isFromNetwork:
		return b.IsAlteration()
	}
	return b.Variant != "amp" && b.Variant != "gain" && b.Implies(listed)
}

// namesFinding reports whether b is certainly one of r.Findings.
func (r *rule) namesFinding(b profile.Biomarker) bool {
	return r.isInSet(b, r.Findings) && !r.isInSet(b, r.ExceptFindings)
}

// canNameFinding reports whether b can be one of r.Findings in a tumor that also has others.
// KRAS:G12 can be KRAS:G12C, although not beside KRAS:nong12c, and RAS can be so, although not beside KRAS:wildtype.
func (r *rule) canNameFinding(b profile.Biomarker, others []profile.Biomarker) bool {
	if len(r.Findings) == 0 {
		return false
	}
	genes := listMemberGenes(b.Gene)
	return slices.ContainsFunc(r.Findings, func(listed ruleFinding) bool {
		if !slices.Contains(genes, listed.Gene) || listed.Gene != b.Gene && isStatedNormal(others, listed.Gene) {
			return false
		}
		member := profile.Biomarker{Gene: listed.Gene, Variant: b.Variant}
		includesListed := b.IsAlteration() && listed.Implies(member) && !slices.ContainsFunc(others, listed.IsDeniedBy)
		return (includesListed || r.impliesFinding(member, listed.Biomarker)) && !r.isInSet(member, r.ExceptFindings)
	})
}

// findPossibleVariant returns the first of r.Findings that the wider finding b can be, in a tumor that also has others. A mutation is no copy number or stain.
func (r *rule) findPossibleVariant(b profile.Biomarker, others []profile.Biomarker) (ruleFinding, bool) {
	return findFirst(r.Findings, func(listed ruleFinding) bool {
		if listed.Gene != b.Gene || !b.IsAlteration() || slices.Contains([]string{"amp", "gain", "positive"}, listed.Variant) {
			return false
		}
		return listed.Implies(b) && !b.Implies(listed.Biomarker) && !slices.ContainsFunc(others, listed.IsDeniedBy)
	})
}

// isStatedNormal reports whether findings have a normal result of gene. Low PD-L1 expression is still expression.
func isStatedNormal(findings []profile.Biomarker, gene string) bool {
	return slices.ContainsFunc(findings, func(b profile.Biomarker) bool {
		return b.Gene == gene && !b.IsAlteration() && b != profile.Biomarker{Gene: "CD274", Variant: "low"}
	})
}
