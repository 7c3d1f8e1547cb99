package omop

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
	"tolvera.example/oncopool/internal/site/cohort"
)

// diagnosis is a primary cancer, as one record states it.
type diagnosis struct {
	// cancerType is an OncoTree code, mapping.Ignore, or "" if item is required.
	cancerType string
	item       *review.Item
	// term is the code or the name that was resolved.
	term mapping.Term
	// code is zero for a concept without an ICD code. A record of only the morphology has no site.
	code icd.Code
	// isMinor is set for a common skin carcinoma or an unspecified site, which is no second cancer.
	isMinor bool
}

var (
	icdVocabularyPattern = lazyregexp.New(`^(ICD10|CIM10|KCD7)`)
	cancerCodePattern    = lazyregexp.New(`^(C|D4[56]|D47\.?3|\d{4}/3-C)`)
	minorCodePattern     = lazyregexp.New(`^(C44|C7[6B]|C80|C97|80[5-9]\d/3-C44)`)
	hematologicPattern   = lazyregexp.New(`^(C8[1-9]|C9[0-6]|D)|\+(959|9[6-9])`)
	// mixedCategoryPattern matches a category with different diseases, as C92 has C92.0 and C92.1.
	mixedCategoryPattern = lazyregexp.New(`^C(8[348]|9[0-6])`)
)

// parseSourceCode returns the ICD-10 concept that the text of an unmapped condition is, or nil.
func (r *record) parseSourceCode() *concept {
	code, isCode := icd.Parse(r.sourceText)
	if !isCode || code.Site == "" || r.table != tableCondition {
		return nil
	}
	return &concept{vocabulary: "ICD10", code: r.sourceText, firstCategory: code.Site[:3], lastCategory: code.Site[:3]}
}

// isOtherDisease reports whether the record is a condition that ICD-10 places outside the neoplasms,
// the ill-defined causes of death, and the encounters for or histories of a treatment.
func (r *record) isOtherDisease() bool {
	return r.table == tableCondition && slices.ContainsFunc([]*concept{r.standard, r.source}, func(c *concept) bool {
		return c.hasCategories("A00", "B99") || c.hasCategories("D50", "R94") || c.hasCategories("S00", "Y99")
	})
}

// applyDiagnosisRule reports whether stated is a primary cancer. Its most exact coding decides.
func (r *Reader) applyDiagnosisRule(stated *record, result *fact) bool {
	concepts := []*concept{stated.standard, stated.source, cmp.Or(stated.parseSourceCode(), &concept{})}
	for _, isExact := range []func(*concept) bool{
		func(c *concept) bool { return c.vocabulary == "ICDO3" },
		func(c *concept) bool { return icdVocabularyPattern.MatchString(c.vocabulary) },
	} {
		if index := slices.IndexFunc(concepts, isExact); index >= 0 {
			spread, _ := concepts[index].getSpread()
			if spread == "" && cancerCodePattern.MatchString(strings.ToUpper(concepts[index].code)) {
				result.diagnosis = r.resolveCode(concepts[index].code)
			}
			return result.diagnosis != nil
		}
	}
	result.diagnosis = r.resolveName(stated)
	return result.diagnosis != nil
}

func (r *Reader) resolveCode(text string) *diagnosis {
	resolved := r.terms.ResolveICDCells(text, "")
	code, _ := icd.Parse(text) // ResolveICDCells reports another text.
	return &diagnosis{resolved.CancerType, resolved.Item, mapping.NewTerm(text), code,
		minorCodePattern.MatchString(text)}
}

// resolveName returns the diagnosis of a concept without an ICD code, or nil if nothing shows that it is a cancer.
func (r *Reader) resolveName(stated *record) *diagnosis {
	named := stated.standard
	if named.isAbsent() {
		named = stated.source
	}
	term := mapping.NewTerm(cmp.Or(named.name, stated.sourceText))
	if named.code != "" {
		term.Codes = []string{named.code}
	}
	_, isMapped := mapping.Lookup(r.terms.Diagnoses, term)
	isCancer := named.hasTrait("malignant") || named.hasCategories("C00", "C99") || named.hasCategories("D45", "D46")
	if spread, _ := named.getSpread(); !isMapped && (!isCancer || spread != "") {
		return nil
	}
	var byCategory diagnosis
	if named.firstCategory == named.lastCategory && named.firstCategory != "" {
		byCategory = *r.resolveCode(named.firstCategory)
	}
	parsed, err := r.terms.ParseDiagnosis(term)
	if err != nil && byCategory.cancerType != "" {
		return &byCategory
	}
	return &diagnosis{parsed.CancerType, toItem(err), term, byCategory.code, byCategory.isMinor}
}

// newMorphology returns the diagnosis of a record that states only an ICD-O-3 morphology, or nil.
func newMorphology(text string) *diagnosis {
	if code, isCode := icd.Parse(text); isCode && code.Morphology != "" && cmp.Or(code.Behavior, "3") == "3" {
		return &diagnosis{code: icd.Code{Morphology: code.Morphology}}
	}
	return nil
}

func (d *diagnosis) isMorphologyOnly() bool { return d.term.Names == nil }

func (d *diagnosis) isHematologic() bool { return hematologicPattern.MatchString(d.code.String()) }

// sharedSites maps a category to the one that codes the same cancer at other visits.
var sharedSites = map[string]string{"C19": "C18", "C20": "C18", "C43": "C44", "C4A": "C44", "C57": "C56"}

// getSite returns a key that is equal for the codes of one cancer, or "".
func (d *diagnosis) getSite() string {
	length := len("C34")
	if mixedCategoryPattern.MatchString(d.code.Site) {
		length++
	}
	site := d.code.Site[:min(length, len(d.code.Site))]
	return cmp.Or(sharedSites[site], site)
}

// isSameCancer reports whether other can be the cancer of d, which is at least as specific.
func (d *diagnosis) isSameCancer(other *diagnosis, terms *vocabulary.Vocabulary) bool {
	switch {
	case slices.Contains(terms.Lineage(d.cancerType), other.cancerType),
		slices.Contains(terms.Lineage(other.cancerType), d.cancerType):
		return true
	case other.code.Morphology != "" || d.isHematologic() != other.isHematologic():
		return d.code == other.code
	}
	return d.isHematologic() && d.code.Morphology != "" || d.getSite() != "" && d.getSite() == other.getSite()
}

// selectDiagnosis returns the patient's cancer, or nil. isSingle is false for several, of which a drug can treat any.
// recordCounts holds the number of records of each of diagnoses.
func (r *Reader) selectDiagnosis(diagnoses []*diagnosis, recordCounts map[*diagnosis]int) (
	_ *diagnosis, isSingle bool,
) {
	var morphologies []string
	for _, listed := range diagnoses {
		if listed.isMorphologyOnly() && !slices.Contains(morphologies, listed.code.Morphology) {
			morphologies = append(morphologies, listed.code.Morphology)
		}
	}
	diagnoses = slices.DeleteFunc(diagnoses, (*diagnosis).isMorphologyOnly)
	isMinor := func(d *diagnosis) bool { return d.isMinor || d.cancerType == mapping.Ignore }
	if slices.ContainsFunc(diagnoses, func(d *diagnosis) bool { return !isMinor(d) }) {
		diagnoses = slices.DeleteFunc(diagnoses, isMinor)
	}
	if len(diagnoses) == 0 {
		return nil, true
	}
	terms := r.terms.Definition.Vocabulary
	slices.SortStableFunc(diagnoses, func(a, b *diagnosis) int {
		return cmp.Or(len(b.code.Morphology)-len(a.code.Morphology),
			min(len(b.cancerType), 1)-min(len(a.cancerType), 1), recordCounts[b]-recordCounts[a])
	})
	selected := diagnoses[0]
	for _, other := range diagnoses[1:] {
		if !selected.isSameCancer(other, terms) {
			// An unresolved name can be the same cancer, so its item decides.
			if other.cancerType == "" && other.getSite() == "" {
				return other, true
			}
			return selected, false
		}
		if other.cancerType != selected.cancerType &&
			slices.Contains(terms.Lineage(other.cancerType), selected.cancerType) {
			selected = other
		}
	}
	if len(morphologies) == 1 && selected.code.Morphology == "" && len(terms.Lineage(selected.cancerType)) == 1 {
		refined := r.resolveCode(icd.Code{Site: selected.code.Site, Morphology: morphologies[0]}.String())
		if refined.cancerType != "" {
			selected = refined
		}
	}
	r.terms.RecordText(cohort.ReadingDiagnosis, selected.term, "")
	return selected, true
}
