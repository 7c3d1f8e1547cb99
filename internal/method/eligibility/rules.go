package eligibility

import (
	_ "embed"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// RulesVersion identifies the three rule files and their evaluation.
// The packets document records it beside the assessments.
const RulesVersion = "15"

// FormatRulesVersion returns RulesVersion, followed by "+" and the FilesDigest of therapies if they have one.
func FormatRulesVersion(therapies []Therapy) string {
	if len(therapies) == 0 || therapies[0].FilesDigest == "" {
		return RulesVersion
	}
	return RulesVersion + "+" + therapies[0].FilesDigest
}

var (
	//go:embed rules.toml
	drugRulesText string
	//go:embed indications.toml
	indicationsText string
	//go:embed strata.toml
	strataText string
)

func getRulesText() string { return drugRulesText + indicationsText + strataText }

// ruleFile is the content of the three files. docs/clinical-rules.md describes its keys.
type ruleFile struct {
	UnrelatedClasses []string            `toml:"unrelated_classes"`
	Precursors       []string            `toml:"precursors"`
	OpenedSources    map[string]string   `toml:"opened_sources"`
	RecalledSources  map[string]string   `toml:"recalled_sources"`
	Groups           map[string][]string `toml:"groups"`
	Facts            map[string][]string `toml:"facts"`
	Hotspots         findingSet          `toml:"hotspots"`
	Subclasses       []*subclass         `toml:"subclass"`

	Uses               []*rule `toml:"use"`
	Failures           []*rule `toml:"failure"`
	Cautions           []*rule `toml:"caution"`
	ImpliedFindings    []*rule `toml:"implied_finding"`
	NegativePredictors []*rule `toml:"negative_predictor"`
	RequiredResults    []*rule `toml:"required_result"`
	Objections         []*rule `toml:"objection"`
	Subtypes           []*rule `toml:"subtype"`
	Equivalents        []*rule `toml:"equivalent"`
	Resistances        []*rule `toml:"resistance"`
	Orders             []*rule `toml:"order"`
	Retreatments       []*rule `toml:"retreatment"`
	Backbones          []*rule `toml:"backbone"`
	Combinations       []*rule `toml:"combination"`
	Indications        []*rule `toml:"indication"`
	ParentTypes        []*rule `toml:"parent_type"`
	DiseaseStates      []*rule `toml:"disease_state"`
	VariantGroups      []*rule `toml:"variant_group"`

	// pretreatedTerms holds the qualifiers of the fact is_pretreated, and those of Failures.
	pretreatedTerms []string
	// resistanceTerms holds the qualifiers of the fact names_resistance.
	resistanceTerms []string
}

// loadRules returns the built-in rules, with each group replaced by its members. The caller must not modify them.
var loadRules = sync.OnceValue(func() *ruleFile {
	file := &ruleFile{}
	if err := toml.NewDecoder(strings.NewReader(getRulesText())).DisallowUnknownFields().Decode(file); err != nil {
		panic(fmt.Sprintf("rules.toml: %v", err))
	}
	maps.Copy(file.Groups, file.Facts)
	for _, r := range file.listRules() {
		for _, names := range [...]*[]string{&r.Drugs, &r.ExceptDrugs, &r.After, &r.Partners, &r.OnlyWith, &r.CancerTypes, &r.Qualifiers, &r.ExceptQualifiers} {
			*names = file.expandGroups(*names...)
		}
		for _, findings := range r.listFindingSets() {
			*findings = file.expandFindings(*findings)
		}
	}
	for _, s := range file.Subclasses {
		s.Drugs, s.compiled = file.expandGroups(s.Drugs...), regexp.MustCompile(`\b(?:`+s.Pattern+`)`)
		s.class = drug.FindListedDrugs(s.Drugs[0])[0].Class
	}
	file.Hotspots, file.pretreatedTerms = file.expandFindings(file.Hotspots), file.expandGroups("is_pretreated")
	file.resistanceTerms = file.expandGroups("names_resistance")
	for _, r := range file.Failures {
		file.pretreatedTerms = append(file.pretreatedTerms, r.Qualifiers...)
	}
	return file
})

// DependsOnQualifier reports whether qualifier can change an assessment for a cancer type with the OncoTree codes of lineage.
func DependsOnQualifier(lineage []string, qualifier string) bool {
	isReadByCode := slices.Contains(loadRules().pretreatedTerms, qualifier) || slices.Contains(loadRules().resistanceTerms, qualifier)
	return isReadByCode || hasRuleIn(lineage, func(r *rule) bool {
		return slices.Contains(r.Qualifiers, qualifier) || slices.Contains(r.ExceptQualifiers, qualifier)
	})
}

// DependsOnFinding is DependsOnQualifier for a canonical finding.
func DependsOnFinding(lineage []string, finding profile.Biomarker) bool {
	return hasRuleIn(lineage, func(r *rule) bool {
		return r.namesFinding(finding) || r.isInSet(finding, r.Beside) || r.isInSet(finding, r.Unless)
	})
}

// hasRuleIn reports whether isMatch holds for a rule of any cancer type, or of one in lineage.
func hasRuleIn(lineage []string, isMatch func(*rule) bool) bool {
	isInLineage := func(code string) bool { return slices.Contains(lineage, code) }
	return slices.ContainsFunc(append(loadRules().listDrugRules(), loadRules().Indications...), func(r *rule) bool {
		return (len(r.CancerTypes) == 0 || slices.ContainsFunc(r.CancerTypes, isInLineage)) && isMatch(r)
	})
}

func (f *ruleFile) listRules() []*rule {
	return slices.Concat(f.listDrugRules(), f.Indications, f.ParentTypes, f.DiseaseStates, f.VariantGroups)
}

// listDrugRules returns the rules of rules.toml, the only ones on which a canonical profile can depend.
func (f *ruleFile) listDrugRules() []*rule {
	return slices.Concat(f.Uses, f.ImpliedFindings, f.NegativePredictors, f.RequiredResults, f.Objections, f.Subtypes, f.Equivalents,
		f.Resistances, f.Orders, f.Retreatments, f.Backbones, f.Combinations, f.Failures, f.Cautions)
}

func (f *ruleFile) expandGroups(names ...string) (expanded []string) {
	for _, name := range names {
		if members, isGroup := f.Groups[name]; isGroup {
			expanded = append(expanded, f.expandGroups(members...)...)
		} else {
			expanded = append(expanded, name)
		}
	}
	return expanded
}

func (f *ruleFile) expandFindings(findings findingSet) findingSet {
	var biomarkers []profile.Biomarker
	for _, finding := range findings {
		for _, text := range f.expandGroups(finding.String()) {
			biomarkers = append(biomarkers, profile.SplitBiomarker(text))
		}
	}
	return newFindingSet(biomarkers)
}

// ruleFinding is a finding that a rule names.
type ruleFinding struct{ profile.Biomarker }

// UnmarshalText reads the canonical form.
func (f *ruleFinding) UnmarshalText(text []byte) error {
	f.Biomarker = profile.SplitBiomarker(string(text))
	return nil
}

// findingSet holds alternatives. After newFindingSet, none is of a gene family.
type findingSet []ruleFinding

func newFindingSet(biomarkers []profile.Biomarker) (set findingSet) {
	for _, b := range biomarkers {
		for _, gene := range listMemberGenes(b.Gene) {
			set = append(set, ruleFinding{profile.Biomarker{Gene: gene, Variant: b.Variant}})
		}
	}
	return set
}

// appendGenes appends the genes of s that genes lacks.
func (s findingSet) appendGenes(genes []string) []string {
	for _, finding := range s {
		if !slices.Contains(genes, finding.Gene) {
			genes = append(genes, finding.Gene)
		}
	}
	return genes
}

// listMemberGenes returns the members of a gene family, and any other name alone.
func listMemberGenes(name string) []string {
	if family, isFamily := profile.GeneFamilies[name]; isFamily {
		return family.Members
	}
	return []string{name}
}

// overlapsGene reports whether a and b are equal, or a family and its member.
func overlapsGene(a, b string) bool {
	return a == b || profile.FamilyByGene[a] == b || profile.FamilyByGene[b] == a
}

func overlapsAnyGene(b profile.Biomarker, genes []string) bool {
	return slices.ContainsFunc(genes, func(gene string) bool { return overlapsGene(b.Gene, gene) })
}
