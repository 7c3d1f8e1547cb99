package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file gives one spelling to changes that laboratories number or align differently.

// synonymousVariant is what normalizeChange returns for a change that leaves the protein as it is.
const synonymousVariant = "="

// renumberedCodons maps a codon of another transcript or numbering to its position in the reference
// transcript. An entry is unambiguous: the reference has another residue at the position of the key.
var renumberedCodons = map[profile.Biomarker]int{
	{Gene: "BRAF", Variant: "V640"}: 600, {Gene: "BRAF", Variant: "V599"}: 600, {Gene: "BRAF", Variant: "K641"}: 601, {Gene: "BRAF", Variant: "G509"}: 469, {Gene: "BRAF", Variant: "D634"}: 594,
	{Gene: "MET", Variant: "D1028"}: 1010, {Gene: "MET", Variant: "D1246"}: 1228, {Gene: "MET", Variant: "Y1248"}: 1230, {Gene: "MET", Variant: "Y1021"}: 1003, {Gene: "MET", Variant: "M1268"}: 1250,
	{Gene: "EZH2", Variant: "Y641"}: 646, {Gene: "GNAS", Variant: "R844"}: 201, {Gene: "FGFR2", Variant: "N550"}: 549, {Gene: "FGFR2", Variant: "V565"}: 564,
	{Gene: "FGFR3", Variant: "Y375"}: 373, {Gene: "FGFR3", Variant: "G372"}: 370, {Gene: "FGFR3", Variant: "K652"}: 650, {Gene: "ABL1", Variant: "T334"}: 315,
	{Gene: "AR", Variant: "L701"}: 702, {Gene: "AR", Variant: "H874"}: 875, {Gene: "AR", Variant: "F876"}: 877, {Gene: "AR", Variant: "T877"}: 878,
}

// histoneCodons are the H3 codons that clinicians number without the initial methionine.
var histoneCodons = profile.NewWordSet("K27 G34 K36")

// findHotspotGene returns the gene in which equivalentChanges has the canonical variant, or "". It has none in two genes.
func findHotspotGene(variant string) string {
	for source, equivalent := range equivalentChanges {
		if equivalent == variant {
			return source.Gene
		}
	}
	return ""
}

// equivalentChanges maps a DNA change, or a change in a traditional notation, to its canonical variant.
var equivalentChanges = map[profile.Biomarker]string{
	{Gene: "TERT", Variant: "C228T"}: "promoter", {Gene: "TERT", Variant: "C250T"}: "promoter", {Gene: "TERT", Variant: "C228A"}: "promoter", {Gene: "TERT", Variant: "C228"}: "promoter", {Gene: "TERT", Variant: "C250"}: "promoter",
	{Gene: "MYD88", Variant: "L252P"}: "L265P", {Gene: "MYD88", Variant: "L273P"}: "L265P",
	{Gene: "BRAF", Variant: "1799T>A"}: "V600E", {Gene: "EGFR", Variant: "2573T>G"}: "L858R", {Gene: "EGFR", Variant: "2369C>T"}: "T790M", {Gene: "JAK2", Variant: "1849G>T"}: "V617F", {Gene: "IDH1", Variant: "395G>A"}: "R132H",
	{Gene: "EGFR", Variant: "2235_2249DEL"}: "E746_A750del", {Gene: "EGFR", Variant: "2236_2250DEL"}: "E746_A750del",
	{Gene: "KRAS", Variant: "34G>T"}: "G12C", {Gene: "KRAS", Variant: "35G>A"}: "G12D", {Gene: "KRAS", Variant: "35G>T"}: "G12V", {Gene: "KRAS", Variant: "38G>A"}: "G13D",
	{Gene: "PIK3CA", Variant: "3140A>G"}: "H1047R", {Gene: "PIK3CA", Variant: "1633G>A"}: "E545K", {Gene: "PIK3CA", Variant: "1624G>A"}: "E542K",
	{Gene: "BRCA1", Variant: "68_69DEL"}: "E23fs", {Gene: "BRCA1", Variant: "185DELAG"}: "E23fs", {Gene: "BRCA1", Variant: "5266DUP"}: "Q1756fs", {Gene: "BRCA1", Variant: "5382INSC"}: "Q1756fs",
	{Gene: "CHEK2", Variant: "1100DEL"}: "T367fs", {Gene: "BRCA2", Variant: "5946DEL"}: "S1982fs", {Gene: "BRCA2", Variant: "6174DELT"}: "S1982fs",
}

// hotspotCodons names the residues of the codons that reports give by number alone.
var hotspotCodons = map[string]string{
	"KRAS": "G12 G13 A59 Q61 K117 A146", "NRAS": "G12 G13 A59 Q61 K117 A146", "HRAS": "G12 G13 Q61", "BRAF": "G469 D594 V600 K601",
	"EGFR": "G719 S768 T790 C797 L858 L861", "IDH1": "R132", "IDH2": "R140 R172", "PIK3CA": "E542 E545 H1047", "KIT": "D816", "PDGFRA": "D842",
	"FLT3": "D835 I836", "ESR1": "Y537 D538", "RET": "C634 M918", "GNAQ": "Q209", "GNA11": "Q209", "TP53": "R175 R248 R273", "DNMT3A": "R882", "JAK2": "V617",
}

// referenceSegment is the part of a protein's sequence that begins at codon start.
type referenceSegment struct {
	start    int
	residues string
}

// referenceSegments covers the regions in which in-frame insertions and deletions decide the treatment.
var referenceSegments = map[string]referenceSegment{
	"EGFR":  {729, "GLWIPEGEKVKIPVAIKELREATSPKANKEILDEAYVMASVDNPHVCRLLGI"},
	"ERBB2": {753, "KVLRENTSPKANKEILDEAYVMAGVGSPYVSRLLG"},
	"KIT":   {499, "KTSAYFNFAFKGNNKEQIHPHTLFTPLLIGFVIVAGMMCIIVMILTYKYLQKPMYEVQWKVVEEINGNNYVYIDPTQLPYDHKWEFPRNRLSF"},
	"BRAF":  {594, "DFGLATVKSRW"},
}

// proteinLengthBounds has a position beyond every transcript's last codon, for the genes whose hotspots older reports number by nucleotide.
var proteinLengthBounds = map[string]int{
	"ABL1": 1200, "AKT1": 500, "BRAF": 850, "EGFR": 1250, "ERBB2": 1300, "ESR1": 650, "FGFR3": 850, "FLT3": 1050, "GNA11": 400, "GNAQ": 400, "IDH1": 450, "IDH2": 500,
	"JAK2": 1200, "KIT": 1000, "MET": 1450, "MPL": 700, "MYD88": 350, "PDGFRA": 1150, "PIK3CA": 1100, "RET": 1150, "TP53": 400,
}

// nucleotideHotspots are the bases of hotspots that lie within the protein's length, where it has another residue.
var nucleotideHotspots = map[string]string{
	"KRAS": "G34 G35 G37 G38 C181 A182 A183", "NRAS": "G34 G35 G37 G38 C181 A182 A183", "HRAS": "G34 G35 G37 G38 C181 A182 A183", "IDH1": "C394 G395", "AKT1": "G49",
}

// isNucleotideChange reports whether text, such as JAK2's G1849T, can only be a substitution of a base.
func isNucleotideChange(gene, text string) bool {
	if !profile.IsCanonicalSubstitution(text) || strings.Trim(text, "ACGT"+Digits) != "" || text[0] == text[len(text)-1] {
		return false
	}
	position, _ := profile.CutPosition(text[1:])
	bound, isListed := proteinLengthBounds[gene]
	return isListed && position > bound || slices.Contains(strings.Fields(nucleotideHotspots[gene]), text[:len(text)-1])
}

// formatNucleotideChange returns "1849G>T" for "G1849T".
func formatNucleotideChange(text string) string {
	return text[1:len(text)-1] + text[:1] + ">" + text[len(text)-1:]
}

// translateNucleotideChange returns the protein change for a hotspot in the notation of isNucleotideChange, or "".
func translateNucleotideChange(gene, text string) string {
	if !isNucleotideChange(gene, text) {
		return ""
	}
	return equivalentChanges[profile.Biomarker{Gene: gene, Variant: formatNucleotideChange(text)}]
}

// normalizeChange returns the canonical variant for the text of a changeToken.
func normalizeChange(gene, text string) (string, *profile.FieldError) {
	if profile.IsDigit(text[0]) {
		for codon := range strings.FieldsSeq(hotspotCodons[gene]) {
			if codon[1:] == text {
				return codon, nil
			}
		}
	}
	if variant := translateNucleotideChange(gene, text); variant != "" {
		return variant, nil
	}
	change, ok := profile.ParseProteinChange(text)
	if !ok {
		return "", profile.NewFieldError("variant", nil, "unknown %s codon %s; give it with its residue, as in V600", gene, profile.QuoteTerm(text))
	}
	if change.Kind == profile.Insertion && change.FirstResidue != "" && change.End > change.Start+1 {
		return "", profile.NewFieldError("variant", nil, "the codons of the %s insertion %s are not adjacent; write delins if they are replaced", gene, profile.QuoteTerm(text))
	}
	codon := change.FormatCodon()
	// X is a stop in older reports and any residue in newer ones. A stop does not activate an oncogene.
	if change.Kind == profile.AnyChange && strings.HasSuffix(text, "X") && !profile.Oncogenes[gene] {
		return "", profile.NewFieldError("variant", []string{codon + "*", codon}, "the X of %s %s can mean a stop codon or any residue", gene, profile.QuoteTerm(text)).SetTerm(text)
	}
	if position, found := renumberedCodons[profile.Biomarker{Gene: gene, Variant: codon}]; found && change.End == 0 {
		change.Start = position
	} else if (gene == "H3" || strings.HasPrefix(gene, "H3-") || strings.HasPrefix(gene, "H3C")) && histoneCodons[codon] && change.End == 0 {
		change.Start++
	}
	alignToReference(&change, gene)
	if change.Kind == profile.Substitution && change.Sequence == change.FirstResidue {
		return synonymousVariant, nil
	}
	variant := change.String()
	if equivalent, found := equivalentChanges[profile.Biomarker{Gene: gene, Variant: variant}]; found {
		return equivalent, nil
	}
	if len(variant) > profile.MaxTermLength {
		return "", profile.NewFieldError("variant", nil, "variant %s is longer than %d bytes", profile.QuoteTerm(variant), profile.MaxTermLength)
	}
	return variant, nil
}

// alignToReference rewrites an in-frame edit as HGVS requires: shortest, as far toward the C terminus as
// possible, and as a duplication if it is one. It changes nothing where the reference is unknown or disagrees.
func alignToReference(c *profile.ProteinChange, gene string) {
	if c.Kind < profile.Deletion || c.Kind > profile.DeletionInsertion {
		return
	}
	segment := referenceSegments[gene]
	first, last := c.Start-segment.start, c.Start-segment.start+c.CountCodons()-1
	if first < 1 || last >= len(segment.residues)-1 ||
		!strings.HasPrefix(segment.residues[first:], c.FirstResidue) || !strings.HasPrefix(segment.residues[last:], c.LastResidue) {
		alignToFlanks(c)
		return
	}
	reference := segment.residues
	edited := reference[:first] + c.Sequence + reference[last+1:]
	switch {
	case c.Kind == profile.Duplication:
		edited = reference[:last+1] + reference[first:]
	case c.Kind == profile.Insertion && last == first+1:
		edited = reference[:last] + c.Sequence + reference[last:]
	case c.Kind == profile.Insertion || edited == reference:
		return
	}
	start, end, editedEnd := 0, len(reference), len(edited)
	for start < min(end, editedEnd) && reference[start] == edited[start] {
		start++
	}
	for start < min(end, editedEnd) && reference[end-1] == edited[editedEnd-1] {
		end, editedEnd = end-1, editedEnd-1
	}
	if end == len(reference) || start == len(reference) {
		return // the edit can move beyond the segment
	}
	aligned := profile.ProteinChange{Kind: profile.DeletionInsertion, Sequence: edited[start:editedEnd]}
	switch {
	case aligned.Sequence == "":
		aligned.Kind = profile.Deletion
	case start == end && strings.HasSuffix(reference[:start], aligned.Sequence):
		aligned.Kind, aligned.Sequence, start = profile.Duplication, "", start-len(aligned.Sequence)
	case start == end:
		aligned.Kind, start, end = profile.Insertion, start-1, end+1
	case end-start == 1 && len(aligned.Sequence) == 1:
		aligned.Kind = profile.Substitution
	}
	aligned.FirstResidue, aligned.Start = reference[start:start+1], segment.start+start
	if end-start > 1 {
		aligned.LastResidue, aligned.End = reference[end-1:end], segment.start+end-1
	}
	*c = aligned
}

// alignToFlanks rewrites the insertion of a copy of a flanking residue as a duplication.
func alignToFlanks(c *profile.ProteinChange) {
	switch {
	case c.Kind != profile.Insertion || c.End != c.Start+1:
	case c.Sequence == c.LastResidue:
		*c = profile.ProteinChange{Kind: profile.Duplication, FirstResidue: c.LastResidue, Start: c.End}
	case c.Sequence == c.FirstResidue:
		*c = profile.ProteinChange{Kind: profile.Duplication, FirstResidue: c.FirstResidue, Start: c.Start}
	}
}

var (
	spliceSitePattern = lazyregexp.New(`\d[-+][12](?:\D|$)`)
	// MET exon 14 spans c.2888 to c.3028, or c.2942 to c.3082 in the longer transcript. It is skipped after a change
	// of a splice site, or a deletion in the polypyrimidine tract before it.
	metExon14Pattern    = lazyregexp.New(`(?:^|_)(?:(?:3028|3082)\+[1-3]\D|(?:3028|3082)G>|(?:2888|2942)-[12]\D|(?:2888|2942)-[1-3]?\d(?:_.*)?DEL)|^30\d\d_(?:3028|3082)\+\d+DEL|^(?:2888|2942)-\d+_2\d{3}DEL`)
	tertPromoterPattern = lazyregexp.New(`^(?:1)?-(?:57|124|125|138|139|146)\D`)
)

// translateDNAChange returns the canonical variant for the text of a dnaToken, or "" if its effect is unknown.
func translateDNAChange(gene, text string) string {
	for _, spelling := range [...]string{text, strings.TrimRight(text, "ACGT"+Digits)} { // 68_69DELAG is 68_69DEL
		if variant, found := equivalentChanges[profile.Biomarker{Gene: gene, Variant: spelling}]; found {
			return variant
		}
	}
	switch {
	case gene == "TERT" && tertPromoterPattern.MatchString(text):
		return "promoter"
	case gene == "MET" && metExon14Pattern.MatchString(text):
		return "exon14skip"
	case spliceSitePattern.MatchString(text):
		return "truncating"
	}
	return ""
}
