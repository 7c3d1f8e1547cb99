package mcode

import (
	"fmt"
	"regexp"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// LOINC codes of a genomic variant observation, of its components and of its result.
const (
	variantCode         = "69548-6"
	geneCode            = "48018-6"
	proteinChangeCode   = "48005-3"
	discreteVariantCode = "81252-9"
	changeTypeCode      = "48019-4"
	presentCode         = "LA9633-4"
)

// markersByCode maps the LOINC code of a tumor marker test to its marker.
var markersByCode = map[string]string{
	"85337-4": "ER", "16112-5": "ER", "40556-3": "ER",
	"85339-0": "PR", "16113-3": "PR", "40557-1": "PR",
	"48676-1": "ERBB2", "85319-2": "ERBB2", "85318-4": "ERBB2", "18474-7": "ERBB2",
	"81695-9": "MSI", "94076-7": "TMB",
}

// resultsByCode maps the LOINC, SNOMED CT and HL7 codes of a test result to its variant.
var resultsByCode = map[string]string{
	"LA6576-8": "positive", "10828004": "positive", "POS": "positive",
	"LA6577-6": "negative", "260385009": "negative", "NEG": "negative",
	"LA26203-2": "high", "H": "high", "L": "low",
}

// classesByCode maps a Sequence Ontology code to a variant class. A copy number
// gain (SO:0001742) is absent, because it need not be an amplification.
var classesByCode = map[string]string{
	"SO:0001743": "loss", "SO:0001893": "loss",
	"SO:0001880": "amp", "SO:0001889": "amp",
	"SO:0001565": "fusion", "SO:0001886": "fusion",
	"SO:0001587": "truncating", "SO:0001589": "truncating",
}

// proteinChangePattern finds the protein change in HGVS text such as
// "NP_004324.2:p.(Val600Glu)" or "NM_004333.6(BRAF):c.1799T>A (p.Val600Glu)".
var proteinChangePattern = regexp.MustCompile(`\bp\.\(?([^\s()]+)`)

type finding struct {
	Origin
	biomarker profile.Biomarker
	// isMarkerResult is true for a test whose next result replaces this one.
	isMarkerResult bool
}

func (c *Collector) parseMarkerTest(item *resource) (biomarkers []profile.Biomarker, note string) {
	index := slices.IndexFunc(item.Code.Coding, func(code coding) bool { return markersByCode[code.Code] != "" })
	if index < 0 {
		return nil, "the tumor marker test is not ER, PR, HER2, MSI or TMB"
	}
	marker := markersByCode[item.Code.Coding[index].Code]
	for _, value := range slices.Concat([]concept{item.getValue()}, item.Interpretation) {
		var results []string
		for _, code := range value.Coding {
			results = append(results, resultsByCode[code.Code])
		}
		for _, result := range slices.Concat(results, value.toTerm().Names) {
			biomarker, err := c.mapping.Definition.Vocabulary.NormalizeBiomarker(marker, result)
			// For HER2, "high" and "low" are flags of a reference range, not a receptor status.
			isStatus := marker != "ERBB2" || biomarker.Variant == "positive" || biomarker.Variant == "negative"
			if err == nil && biomarker.Variant != "" && isStatus {
				return []profile.Biomarker{biomarker}, ""
			}
		}
	}
	return nil, fmt.Sprintf("the %s test has no definite result category", marker)
}

func (c *Collector) parseVariant(item *resource) (biomarkers []profile.Biomarker, note string) {
	if !item.ValueCodeableConcept.hasCode(presentCode) {
		return nil, "the variant is not reported as present"
	}
	vocabulary := c.mapping.Definition.Vocabulary
	genes := item.listComponents(geneCode)
	if len(genes) == 0 {
		return nil, "the variant names no gene"
	}
	variants, isSynonymous := listVariantSpellings(item, len(genes))
	if isSynonymous {
		return nil, "the variant is synonymous"
	}
	for _, gene := range genes {
		biomarker := findGene(vocabulary, gene)
		if biomarker.Gene == "" {
			note = "a gene has no valid symbol in its display or text"
			continue
		}
		for _, variant := range variants {
			if specific, err := vocabulary.NormalizeBiomarker(biomarker.Gene, variant); err == nil {
				biomarker = specific
				break
			}
		}
		if biomarker.Variant == "" {
			note = "no protein change or variant class is readable; kept as an unspecified alteration of the gene"
		}
		biomarkers = append(biomarkers, biomarker)
	}
	return biomarkers, note
}

func findGene(vocabulary *profile.Vocabulary, gene concept) profile.Biomarker {
	for _, name := range gene.toTerm().Names {
		if biomarker, err := vocabulary.NormalizeBiomarker(name, ""); err == nil {
			return biomarker
		}
	}
	return profile.Biomarker{}
}

// listVariantSpellings returns the descriptions of a variant, most specific first.
func listVariantSpellings(item *resource, geneCount int) (variants []string, isSynonymous bool) {
	for _, value := range item.listComponents(proteinChangeCode, discreteVariantCode) {
		term := value.toTerm()
		for _, text := range slices.Concat(term.Codes, term.Names) {
			if match := proteinChangePattern.FindStringSubmatch(text); match != nil && geneCount == 1 {
				variants = append(variants, match[1])
				isSynonymous = isSynonymous || match[1][len(match[1])-1] == '='
			}
		}
	}
	for _, value := range item.listComponents(changeTypeCode, "molecular-consequence") {
		isSynonymous = isSynonymous || value.hasCode("SO:0001819")
		for _, code := range value.Coding {
			if class := classesByCode[code.Code]; class != "" {
				variants = append(variants, class)
			}
		}
		if value.hasCode("SO:0001742") {
			geneCount = 0 // two genes in one copy number gain are not a fusion
		}
	}
	if geneCount == 2 { // mCODE represents a fusion as one variant of two genes
		variants = append(variants, "fusion")
	}
	return variants, isSynonymous
}

// ListBiomarkers returns the sorted findings of cancer that are undated or dated
// on or before date. Of several results of one marker test it returns the last.
func (c *Chart) ListBiomarkers(cancer *Cancer, date string) []profile.Biomarker {
	var biomarkers []profile.Biomarker
	lastResults := map[string]finding{}
	for _, item := range c.findings {
		switch previous, exists := lastResults[item.biomarker.Gene]; {
		case item.Date > date || !item.AppliesTo(cancer):
		case !item.isMarkerResult:
			biomarkers = append(biomarkers, item.biomarker)
		// On one date a positive result wins: either of two HER2 assays establishes the status.
		case !exists || item.Date > previous.Date || (item.Date == previous.Date && item.biomarker.IsAlteration()):
			lastResults[item.biomarker.Gene] = item
		}
	}
	for _, item := range lastResults {
		biomarkers = append(biomarkers, item.biomarker)
	}
	slices.SortFunc(biomarkers, profile.CompareBiomarkers)
	return slices.Compact(biomarkers)
}
