package mapping

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
)

var hormoneDependentTissues = []string{"BREAST", "UTERUS", "OVARY", "PERITONEUM", "PROSTATE"}

// treatedTissues lists the drugs that have a common supportive or unrelated use, with the OncoTree tissues whose
// cancers they treat. The other uses are cachexia, contraception, osteoporosis, ovarian protection and acne. It is model-labelled.
var treatedTissues = map[string][]string{
	"megestrol":           hormoneDependentTissues,
	"medroxyprogesterone": hormoneDependentTissues,
	"raloxifene":          {"BREAST"},
	"goserelin":           append([]string{"HEAD_NECK"}, hormoneDependentTissues...),
	"leuprolide":          append([]string{"HEAD_NECK"}, hormoneDependentTissues...),
	"triptorelin":         append([]string{"HEAD_NECK"}, hormoneDependentTissues...),
	"isotretinoin":        {"PNS", "BRAIN", "SKIN", "LYMPH", "MYELOID"},
}

// methotrexateTissues are those whose cancers it treats as a single agent. It is model-labelled.
var methotrexateTissues = []string{"LYMPH", "MYELOID", "BONE", "BRAIN", "HEAD_NECK", "UTERUS", "SOFT_TISSUE"}

var (
	// neuroendocrinePattern matches the names of the cancer types, or of their ancestors, that a somatostatin analog treats.
	neuroendocrinePattern = lazyregexp.New(`(?i)neuroendocrine|carcinoid|merkel|pheochromocytoma|paraganglioma|pituitary|thym|meningi|medullary thyroid`)
	// appetiteProductPattern matches megestrol as a suspension, or in a dose of at least 400 mg. Its tablets treat cancer at up to 320 mg.
	appetiteProductPattern = lazyregexp.New(`(?i)\b(megestrol|megace)\b[^+,;a-z]*((acetate|oral)\b[^+,;a-z]*)*(susp|es\b|mg ?/ ?\d* ?ml|\b[4-9]\d\d ?mg)`)
	// otherPurposePattern matches one drug with a purpose that is not the cancer. Its groups are the drug, the preposition and the purpose.
	otherPurposePattern = lazyregexp.New(`(?i)^([^+,;(]+?)[\s,(-]+((?:for|as)\s+(?:an?\s+)?)?` +
		`((?:poor )?appetite(?: stimula\w+)?|cachexia|anorexia|weight (?:loss|gain)|hot fl[au]shes|(?:rheumatoid )?arthritis|psoriasis|contraception|osteoporosis|acne)\)?\s*$`)
)

// statesOtherPurpose reports whether name is one drug that was not given for a cancer, as in "megestrol for appetite".
func statesOtherPurpose(name string) bool {
	groups := otherPurposePattern.FindStringSubmatch(name)
	if groups == nil {
		return false
	}
	entries, unknownNames := drug.ParseRegimen(groups[1])
	if len(entries) != 1 || len(unknownNames) > 0 {
		return false
	}
	// Without a preposition, as in "osimertinib (acne)", the word can be a side effect.
	usualPurpose := usualPurposePatterns[entries[0].Name]
	return groups[2] != "" || usualPurpose != nil && usualPurpose.MatchString(groups[3])
}

var usualPurposePatterns = map[string]*lazyregexp.Regexp{
	"megestrol":    lazyregexp.New(`(?i)appetite|cachexia|anorexia|weight loss`),
	"methotrexate": lazyregexp.New(`(?i)arthritis|psoriasis`),
}

// findTissue returns the OncoTree tissue of cancerType. It returns "" if that is unknown, or if [drugs] names given and so makes it a treatment.
func (m *Mapping) findTissue(given timeline.Drug, cancerType string) string {
	lineage := m.Definition.Vocabulary.Lineage(cancerType)
	if _, isMapped := Lookup(m.Drugs, NewTerm(given.Key)); isMapped || len(lineage) == 0 {
		return ""
	}
	return lineage[len(lineage)-1]
}

// DescribeOtherUse returns why given is no treatment of cancerType, or "" if it can be one. product is the text that names it,
// or "" if the export shows that it was given for the cancer. An entry of [drugs] for its generic name makes it a treatment.
func (m *Mapping) DescribeOtherUse(given timeline.Drug, cancerType, product string) string {
	const advice = "; an entry for it in [drugs] of a mapping file makes it a treatment"
	tissues := treatedTissues[given.Key]
	if tissues == nil {
		return ""
	}
	switch tissue := m.findTissue(given, cancerType); {
	case tissue == "":
	case !slices.Contains(tissues, tissue):
		return fmt.Sprintf("%s is read as supportive in this cancer type%s", given.Key, advice)
	case given.Key == "megestrol" && appetiteProductPattern.MatchString(product):
		return "megestrol is read as supportive in this dose or form" + advice
	}
	return ""
}

// MayHaveOtherUse reports whether given, if it starts alone, is commonly no treatment of cancerType although it can be one.
func (m *Mapping) MayHaveOtherUse(given timeline.Drug, cancerType string) bool {
	switch given.Key {
	case "megestrol", "medroxyprogesterone":
		return m.findTissue(given, cancerType) != ""
	case "methotrexate":
		tissue := m.findTissue(given, cancerType)
		return tissue != "" && !slices.Contains(methotrexateTissues, tissue)
	case "anastrozole", "letrozole", "exemestane", "tamoxifen": // They are taken for years after a breast cancer, which an export can lack.
		tissue := m.findTissue(given, cancerType)
		return tissue != "" && !slices.Contains(hormoneDependentTissues, tissue)
	case "octreotide", "lanreotide":
		vocabulary := m.Definition.Vocabulary
		return m.findTissue(given, cancerType) != "" &&
			!slices.ContainsFunc(vocabulary.Lineage(cancerType), func(code string) bool { return neuroendocrinePattern.MatchString(vocabulary.GetCancerTypeName(code)) })
	}
	return false
}

// namesWithOtherIndications lists the anticancer drugs and classes that also treat a disease that is no cancer. It is model-labelled.
var namesWithOtherIndications = strings.Fields(`endocrine somatostatin_analog retinoid jak_inhibitor anti_cd20 immunomodulator mtor_inhibitor other_cytotoxic other_immunotherapy other_targeted
	methotrexate cyclophosphamide chlorambucil mercaptopurine cladribine mitoxantrone hydroxyurea fluorouracil mitomycin vincristine busulfan fludarabine
	daratumumab bortezomib bevacizumab aflibercept ziv-aflibercept nintedanib imatinib ibrutinib alpelisib selumetinib`)

// TreatsOnlyCancer reports whether given is a known drug without another indication. A reason that is no cancer can then be a complication, or the diagnosis of a visit.
func TreatsOnlyCancer(given timeline.Drug) bool {
	return given.Class != "" && !slices.Contains(namesWithOtherIndications, given.Class) && !slices.Contains(namesWithOtherIndications, given.Key)
}

// FindAmbiguousAcronym returns an acronym in the regimen text that has several meanings in cancerType and no entry in [drugs], or "".
func (m *Mapping) FindAmbiguousAcronym(text, cancerType string) string {
	acronym := m.Definition.FindAmbiguousAcronym(text, cancerType)
	if acronym == "" {
		return ""
	}
	if _, isMapped := Lookup(m.Drugs, Term{Names: []string{text, acronym}}); isMapped {
		return ""
	}
	return acronym
}
