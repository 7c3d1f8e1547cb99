package profile

import (
	"fmt"
	"slices"
	"strings"
)

// Indication holds the clinical rules of a therapy. They decide what an answer
// may suggest and never which cases match, so they are not part of the digest.
type Indication struct {
	CancerTypes    []string    // the tumors that it treats; empty means any
	StandardIn     []string    // the tumors in which it is used without an altered target
	Variants       []Biomarker // for each gene named here, the only variants that it targets
	ExceptVariants []Biomarker // variants that it does not target
	Resistance     []Biomarker // findings that confer resistance to some or all of its drugs
}

// defaultIndications applies, by name, to a therapy that states no rule of its own.
var defaultIndications = map[string]Indication{
	"egfr_inhibitor": {
		StandardIn:     []string{"COADREAD", "HNSC"},
		ExceptVariants: splitBiomarkers("EGFR:exon20ins EGFR:amp EGFR:gain EGFR:viii EGFR:expression EGFR:truncating EGFR:loss"),
		Resistance: splitBiomarkers(`EGFR:T790M EGFR:D761Y EGFR:C797S EGFR:C797G EGFR:L718Q EGFR:L718V EGFR:G724S EGFR:L792H EGFR:G796S EGFR:S492R EGFR:G465R
			MET:amp ERBB2:amp KRAS NRAS RAS BRAF:V600E`),
	},
	"alk_inhibitor": {
		ExceptVariants: splitBiomarkers("ALK:amp ALK:gain ALK:truncating ALK:loss"),
		Resistance:     splitBiomarkers("ALK:G1202R ALK:G1202del ALK:L1196M ALK:I1171 ALK:G1269A ALK:C1156Y ALK:F1174 ALK:V1180L ALK:D1203N ALK:L1152R ALK:S1206Y ALK:E1210K"),
	},
	"braf_mek_inhibitor": {
		Variants:   splitBiomarkers("BRAF:V600 BRAF:V600E"),
		Resistance: splitBiomarkers("NRAS KRAS RAS MAP2K1 MAP2K2 BRAF:amp"),
	},
	"her2_therapy": {
		ExceptVariants: splitBiomarkers("ERBB2:truncating ERBB2:loss"),
		Resistance:     splitBiomarkers("ERBB2:L755S ERBB2:T798I ERBB2:T798M"),
	},
	"parp_inhibitor": {
		StandardIn:     []string{"OVT", "HGSFT", "PSEC"},
		ExceptVariants: splitBiomarkers("BRCA1:amp BRCA1:gain BRCA2:amp BRCA2:gain"),
		Resistance:     splitBiomarkers("BRCA1:reversion BRCA2:reversion"),
	},
	"kras_inhibitor": {
		Variants:   splitBiomarkers("KRAS:G12C"),
		Resistance: splitBiomarkers("KRAS:Y96 KRAS:H95 KRAS:R68S KRAS:amp"),
	},
	"endocrine": {
		CancerTypes: []string{"BREAST", "PROSTATE", "UTERUS", "OVARY", "PSEC", "SDCA"},
		Resistance:  splitBiomarkers("ESR1:D538G ESR1:Y537 ESR1:L536 ESR1:E380Q ESR1:S463P ESR1:fusion AR:v7 AR:amp AR:L702H AR:T878A AR:F877L"),
	},
}

// splitBiomarkers splits space-separated canonical biomarkers.
func splitBiomarkers(text string) (biomarkers []Biomarker) {
	for item := range strings.FieldsSeq(text) {
		biomarkers = append(biomarkers, SplitBiomarker(item))
	}
	return biomarkers
}

func (t Therapy) getIndication() Indication {
	if t.Indication != nil {
		return *t.Indication
	}
	return defaultIndications[t.GetOriginalName()]
}

// excludesVariant reports whether the alteration b is certainly not targeted. KRAS:G12 can be G12C, so it is not excluded.
func (i Indication) excludesVariant(b Biomarker) bool {
	if b == (Biomarker{"EGFR", "A763_Y764insFQEA"}) && len(i.Variants) == 0 { // unlike its class, this exon 20 insertion is sensitizing
		return slices.Contains(i.ExceptVariants, b)
	}
	isRestricted := slices.ContainsFunc(i.Variants, func(variant Biomarker) bool { return variant.Gene == b.Gene })
	canBeListed := slices.ContainsFunc(i.Variants, func(variant Biomarker) bool { return b.Matches(variant) || variant.Matches(b) })
	isUnmappedExon := strings.HasPrefix(b.Variant, "exon") && isDigit(b.Variant[len(b.Variant)-1]) && !b.IsRegion()
	return (isRestricted && !canBeListed && !isUnmappedExon) || b.matchesAny(i.ExceptVariants)
}

// addRule adds one item of a therapies file's "key=item,item".
func (i *Indication) addRule(key, item string) error {
	if codes := map[string]*[]string{"cancer_types": &i.CancerTypes, "standard_in": &i.StandardIn}[key]; codes != nil {
		code, err := BuiltinVocabulary().NormalizeCancerType(item)
		*codes = append(*codes, code)
		return err
	}
	biomarkers := map[string]*[]Biomarker{"variants": &i.Variants, "except": &i.ExceptVariants, "resistance": &i.Resistance}[key]
	if biomarkers == nil {
		return fmt.Errorf("unknown rule %s; expected requires, cancer_types, standard_in, variants, except or resistance", quoteTerm(key))
	}
	input := SplitBiomarker(item)
	biomarker, err := BuiltinVocabulary().NormalizeBiomarker(input.Gene, input.Variant)
	*biomarkers = append(*biomarkers, biomarker)
	return err
}
