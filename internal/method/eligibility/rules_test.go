package eligibility

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// A misspelled name would disable its rule without an error.
func TestRulesUseOnlyCanonicalNames(t *testing.T) {
	file, builtin := loadRules(), vocabulary.BuiltinVocabulary()
	drugNames, qualifiers := slices.Clone(file.UnrelatedClasses), slices.Clone(file.pretreatedTerms)
	for _, r := range file.listRules() {
		drugNames, qualifiers = slices.Concat(drugNames, r.Drugs, r.ExceptDrugs, r.After, r.Partners, r.OnlyWith), slices.Concat(qualifiers, r.Qualifiers, r.ExceptQualifiers)
		for _, code := range r.CancerTypes {
			if builtin.Lineage(code) == nil {
				t.Errorf("unknown cancer type %s", code)
			}
		}
		for _, findings := range r.listFindingSets() {
			for _, finding := range *findings {
				if canonical, err := notation.NormalizeBiomarker(builtin, finding.Gene, finding.Variant); canonical != finding.Biomarker {
					t.Errorf("finding %s has the canonical form %s, error %v", finding, canonical, err)
				}
			}
		}
	}
	for _, s := range file.Subclasses {
		drugNames = append(drugNames, s.Drugs...)
		if name, class := FindSubclass(s.Name); s.Pattern != "" && (name != s.Name || class != s.class) {
			t.Errorf("subclass %q is read as %q of %q", s.Name, name, class)
		}
	}
	for _, name := range drugNames {
		if drugs := drug.FindListedDrugs(name); (len(drugs) != 1 || drugs[0].Name != name) && getSubclass(name) == nil {
			t.Errorf("%q is no generic name or class, and means %v", name, drugs)
		}
	}
	for _, hotspot := range file.Hotspots {
		if canonical, err := notation.NormalizeBiomarker(builtin, hotspot.Gene, hotspot.Variant); canonical != hotspot.Biomarker {
			t.Errorf("hotspot %s has the canonical form %s, error %v", hotspot, canonical, err)
		}
	}
	if _, err := notation.ListQualifiers(builtin, profile.Profile{Qualifiers: qualifiers}, profile.Profile{}); err != nil {
		t.Error(err)
	}
}

func TestEveryRuleCitesAListedSource(t *testing.T) {
	file, isCited := loadRules(), map[string]bool{}
	for _, r := range file.listRules() {
		if len(r.Sources) == 0 {
			t.Errorf("%+v has no source", r)
		}
		for _, source := range r.Sources {
			isCited[source] = true
		}
	}
	listed := slices.AppendSeq(slices.Collect(maps.Keys(file.OpenedSources)), maps.Keys(file.RecalledSources))
	slices.Sort(listed)
	if cited := slices.Sorted(maps.Keys(isCited)); !slices.Equal(cited, listed) {
		t.Errorf("cited sources are %q, and listed ones %q", cited, listed)
	}
}

func TestMembersOfEachClassFitAMemberSet(t *testing.T) {
	for _, d := range drug.ListDrugs() {
		if count := len(getBuiltinComponent(drug.Drug{Name: d.Class, Class: d.Class}).members); count > 64 {
			t.Fatalf("the rules name %d drugs of %s", count, d.Class)
		}
	}
}

func TestChangedRulesHaveANewVersion(t *testing.T) {
	digestsByVersion := map[string]string{"1": "4aabf3fe9ec5ff4c", "2": "7558dc15a2738e32", "3": "41794d435ec401c7", "4": "30a274b3b218adeb", "5": "0cf48c1441765507", "6": "f27c1dd71383761f", "7": "b79dfb9a54a8270a", "8": "0139e2fad77f822d", "9": "38efd90715ee53ff", "10": "91d9e513e8a86e84", "11": "76023491b7c304a9", "12": "df7512c3ffc4e5b6", "13": "aeadfb02281b2c25", "14": "4386951a43d7b386",
		"15": "cdf6d53fa4a1870c",
	}
	if digest := fmt.Sprintf("%.8x", sha256.Sum256([]byte(getRulesText()))); digest != digestsByVersion[RulesVersion] {
		t.Errorf("rules.toml has the digest %s: raise RulesVersion, and add both to digestsByVersion", digest)
	}
}

// A rule is of no use to a clinician who gives its qualifier in the other field.
func TestQualifiersOfRulesAreReadAmongTheFindings(t *testing.T) {
	// Another field or the wording of a finding gives these, and the subsites and the others are words of a name.
	exempt := []string{
		"stage iv", "ecog 2+", "ecog 3+", "fourth or later line", "cps under 10", "absence of t790m", "low positive", "weak positive", "weakly positive", "weak", "faint",
		"right", "proximal", "cecum", "ascending", "hepatic flexure", "transverse", "left", "splenic flexure", "descending", "sigmoid", "rectosigmoid",
		"tps under 50", "her2 ihc 0", "ultralow", "high grade", "grade 3", "grade 3/3", "poorly differentiated",
		"widespread", "early", "nonmuscle invasive", "pediatric", "childhood", "double-hit", "triple-hit",
	}
	qualifiers := slices.Clone(loadRules().pretreatedTerms)
	for _, r := range loadRules().listRules() {
		qualifiers = slices.Concat(qualifiers, r.Qualifiers, r.ExceptQualifiers)
	}
	for _, qualifier := range qualifiers {
		if terms := notation.ListPatientTerms(qualifier); !slices.Contains(exempt, qualifier) && !slices.Equal(terms, []string{qualifier}) {
			t.Errorf("%q among the findings gives %q", qualifier, terms)
		}
	}
}
