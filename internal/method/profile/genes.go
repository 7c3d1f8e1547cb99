package profile

import (
	"strings"
)

// MarkerVariants lists the valid results of each marker that is not a gene. The first is the abnormal one.
var MarkerVariants = map[string][]string{
	"MSI":   {"high", "low", "stable"},
	"TMB":   {"high", "intermediate", "low"},
	"MMR":   {"deficient", "proficient"},
	"HRD":   {"positive", "negative"},
	"ER":    {"positive", "negative"},
	"PR":    {"positive", "negative"},
	"P16":   {"positive", "negative"},
	"HPV":   {"positive", "negative"},
	"EBV":   {"positive", "negative"},
	"1P19Q": {"codeleted", "negative"},
	"CRPC":  {"positive", "negative"}, // castration resistance at the start of the course

	HormoneReceptor: {"positive", "negative"},
}

// HormoneReceptor is the family of ER and PR. Its usual abbreviation, HR, is the symbol of an unrelated gene.
const HormoneReceptor = "HORMONE-RECEPTOR"

// ReceptorGenes maps a hormone receptor to its gene. They are separate markers,
// because an ER-positive tumor does not have an ESR1 alteration.
var ReceptorGenes = map[string]string{"ER": "ESR1", "PR": "PGR"}

// geneFamily is a name for several genes. An alteration is in any member, and a normal result is of all tested members.
type geneFamily struct {
	Members     []string
	TestedCount int      // the leading members that a normal result covers
	Variants    []string // the criteria that exist for the family
}

// GeneFamilies is keyed by the name of a family, such as RAS.
var GeneFamilies = map[string]geneFamily{
	"RAS":  {[]string{"KRAS", "NRAS", "HRAS"}, 2, []string{""}},
	"BRCA": {[]string{"BRCA1", "BRCA2"}, 2, []string{""}},
	"IDH":  {[]string{"IDH1", "IDH2"}, 2, []string{""}},
	"NTRK": {[]string{"NTRK1", "NTRK2", "NTRK3"}, 3, []string{"", "fusion"}},
	"FGFR": {[]string{"FGFR1", "FGFR2", "FGFR3", "FGFR4"}, 3, []string{"", "fusion", "mutation", "amp"}},
	"H3":   {[]string{"H3-3A", "H3-3B", "H3C2", "H3C3", "H3C14"}, 1, []string{"", "K28M", "K28", "G35", "G35R", "G35V"}},

	HormoneReceptor: {[]string{"ER", "PR"}, 2, []string{"", "positive"}},
}

// FamilyByGene maps each member of a family to its name.
var FamilyByGene = func() map[string]string {
	families := map[string]string{}
	for name, family := range GeneFamilies {
		for _, member := range family.Members {
			families[member] = name
		}
	}
	return families
}()

// The sets of genes for which reports give a word a particular meaning.
var (
	// SequencedGenes are "positive" when they are mutated.
	SequencedGenes = NewWordSet(`AKT1 BRAF BRCA BRCA1 BRCA2 CALR EGFR ESR1 FGFR FGFR2 FGFR3 FLT3 H3 HRAS IDH IDH1 IDH2 JAK2 KRAS MPL NPM1 NRAS PALB2 PIK3CA POLE RAS RET`)
	// RearrangedGenes are "positive" when they are fused, also by immunohistochemistry.
	RearrangedGenes = NewWordSet("ALK NRG1 NTRK NTRK1 NTRK2 NTRK3 ROS1")
	// MutationClassGenes are mostly amplified or fused, so "mutation" is a class of its own. Elsewhere it means any alteration.
	MutationClassGenes = NewWordSet("ALK ERBB2 FGFR FGFR1 FGFR2 FGFR3 FGFR4 MET NTRK NTRK1 NTRK2 NTRK3 RET ROS1")
	// LossStainedGenes are stained to find their loss, so a negative stain is the alteration.
	LossStainedGenes = NewWordSet("ARID1A ATM ATRX BAP1 CDH1 FH MLH1 MSH2 MSH6 MTAP PMS2 PTEN RB1 SDHB SMAD4 SMARCA4 SMARCB1 STK11")
)

// IsGenotyped reports whether a result for gene is normally that of its DNA, so that negative and wildtype mean the same.
func IsGenotyped(gene string) bool { return SequencedGenes[gene] || RearrangedGenes[gene] }

// NewWordSet returns the set of the space-separated words.
func NewWordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// FusionSeparator joins the partners of a gene fusion, as HGNC recommends: EML4::ALK.
const FusionSeparator = "::"

// IsSingleGene reports whether symbol is neither a marker nor a family.
func IsSingleGene(symbol string) bool {
	return MarkerVariants[symbol] == nil && GeneFamilies[symbol].Members == nil
}
