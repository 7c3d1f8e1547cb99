package notation

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// numericNotation is a tokenizer rule for text with numbers in it.
type numericNotation struct {
	initials string // the bytes that a match can start with
	pattern  *regexp.Regexp
	// convert returns the tokens for the submatches.
	convert func(groups []string) []token
}

const (
	chromosomeArmPattern = `(?:CHR(?:OMOSOME)? ?)?((?:1\d|2[0-2]|[1-9]|X)[PQ])`
	bandPattern          = `(?:\d\d?(?:\.\d+)?)?`
	dnaEditPattern       = ` ?(?:[ACGT]* ?> ?[ACGT]+|(?:DEL[ACGT]*INS|DEL|INS|DUP)(?:[ACGT]+|\d+)?)`
)

var loadNotations = sync.OnceValue(func() []numericNotation {
	compile := func(pattern string) *regexp.Regexp { return regexp.MustCompile("^(?:" + pattern + ")") }
	convertDNA := func(groups []string) []token {
		return []token{{kind: dnaToken, value: strings.ReplaceAll(groups[1], " ", "")}}
	}
	convertTo := func(kind tokenKind, value string) func([]string) []token {
		return func([]string) []token { return []token{{kind: kind, value: value}} }
	}
	convertOpaqueDNA := convertTo(dnaToken, "")
	convertChromosome := func(groups []string) []token {
		class := map[string]string{"DEL": "loss", "MONOSOMY": "loss", "GAIN": "gain", "TRISOMY": "gain", "AMP": "amp"}[groups[1]]
		return []token{{kind: geneToken, value: "CHR" + groups[2]}, {kind: classToken, value: class}}
	}
	return []numericNotation{
		{"E", compile(`EXON(?:S|\(S\)) ?(\d\d?(?:(?:, AND |, ?|-|/| AND | & | OR )\d\d?\b)*)|EX(?:ON)?[ _.-]?([1-9]\d?(?:[-/]\d\d?\b)*)`), func(groups []string) []token {
			return []token{{kind: exonToken, value: strings.Join(listNumbers(groups[1]+groups[2]), ",")}}
		}},
		{"C", compile(`CODON(?:S|\(S\))? ?\d{2,4}(?:(?:, AND |, ?|/| AND | OR )\d{2,4}\b)+`), func(groups []string) []token {
			tokens := []token{{kind: qualifierToken, value: "region"}}
			for _, number := range listNumbers(groups[0]) {
				codon, _ := profile.CutPosition(number)
				tokens = append(tokens, token{kind: qualifierToken, value: "codon", lower: float64(codon)})
			}
			return tokens
		}},
		{"I", compile(`INTRON ?\d\d?\b`), convertTo(qualifierToken, "intron")},
		// CDKN2A has a second reading frame, whose change repeats that of p16INK4a.
		{"A", compile(`AND P14ARF (?:LOSS(?: EXONS? [\d-]+)?|SPLICE SITE \d[\w>+-]+|[A-Z]\d+[\w*>+]+)`), convertTo(qualifierToken, "analyte")},
		{"C", compile(`CODON(?:S|\(S\))?[ -]?([A-Z]?[1-9]\d{0,3})\b`), func(groups []string) []token {
			return []token{{kind: changeToken, value: groups[1]}}
		}},
		{"C", compile(`C\. ?([-*]?\d+(?:[-+]\d+)?(?:_[-*]?\d+(?:[-+]\d+)?)?` + dnaEditPattern + `)\b`), convertDNA},
		{"C", compile(`C\.([ACGT])(\d+)([ACGT])\b`), func(groups []string) []token { // ANNOVAR's c.T2573G
			return []token{{kind: dnaToken, value: groups[2] + groups[1] + ">" + groups[3]}}
		}},
		{"I", compile(`IHC([0-3])(?:\+|\b)`), func(groups []string) []token {
			score := float64(groups[1][0] - '0')
			return []token{{kind: labelToken, value: "ihc"}, {kind: numberToken, value: "+", lower: score, upper: score}}
		}},
		{"-123456789", compile(`(-1\d\d ?[ACGT]>[ACGT]|\d{3,5}(?:DEL|INS|DUP)[ACGT]+|\d{2,5}(?:[-+]\d+)?[ACGT]>[ACGT])\b`), convertDNA},
		{Digits, compile(`((?:\d{2,5}[-+]\d+(?:_\d+(?:[-+]\d+)?)?|\d{2,5}_\d+[-+]\d+)` + dnaEditPattern + `)\b`), convertDNA}, // an intron offset, without "c."
		{"I", compile(`(IVS\d\d?[-+]\d+` + dnaEditPattern + `)\b`), convertDNA},
		{Digits, compile(`\d+_\d+TRUNC\b`), convertTo(classToken, "truncating")},
		{Digits, compile(`(\d+)_[A-Z]?\d+SPLICE\b`), func(groups []string) []token {
			return []token{{kind: changeToken, value: "X" + groups[1] + "_SPLICE"}}
		}},
		{"ACGT", compile(`[ACGT]{3}>[ACGT]{3}\b`), convertOpaqueDNA}, // a codon's bases: GGT>GAT
		{"NXEL", compile(`(?:[NX][MPCG]_|ENS[TP]|LRG_)\d+(?:\.\d+)?\b`), convertTo(qualifierToken, "analyte")},
		{"RC", compile(`(?:RS|COS[MV])\d{3,}\b`), convertOpaqueDNA},
		{"CG", compile(`(?:CHR\w\w?:(?:G\.)?|G\.)\d+(?:_\d+)?` + dnaEditPattern + `\b`), convertOpaqueDNA},
		{"(", compile(`\(([PQ])(\d\d?)[\d.]*(?:[;,] ?)?([PQ])(\d\d?)[\d.]*\)`), func(groups []string) []token { // (q34;q11.2)
			return []token{{kind: classToken, value: "breakpoint", lower: parseBand(groups[1], groups[2]), upper: parseBand(groups[3], groups[4])}}
		}},
		// The breakpoints of a fusion: (E13;A20), variant 3a/b, e13a2, e6-e20.
		{"(VE", compile(`\([A-Z]\d\d?[;:] ?[A-Z]\d\d?\)|V(?:ARIANT )?[1-5](?:A/B|A|B)?\b|E\d\d?A[23]\b|E\d\d?(?:::?|-)E\d\d?\b`), convertTo(classToken, "breakpoint")},
		{"DGA", compile(`(DEL|GAIN|AMP) ?\(?` + chromosomeArmPattern + bandPattern + `\b`), convertChromosome},
		{"MT", compile(`(MONOSOMY|TRISOMY) ?(1\d|2[0-2]|[1-9])\b`), convertChromosome},
		{"C123456789", compile(chromosomeArmPattern + `(?:(\d\d?)(?:\.\d+)?(?:-[PQ]?\d\d)?)?\b`), func(groups []string) []token {
			return []token{{kind: geneToken, value: "CHR" + groups[1], lower: parseBand("", groups[2])}}
		}},
		{"T", compile(`T\((?:\d\d?|X);\d\d?\)`), convertTo(qualifierToken, "karyotype")},
		{Digits, compile(`\d+(?:\.\d+)? ?KB\b`), convertTo(qualifierToken, "extent")},
	}
})

func listNumbers(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// parseBand returns the number of a chromosome band, which is negative on the short arm.
func parseBand(arm, band string) float64 {
	number, _ := profile.CutPosition(band)
	if arm == "P" {
		return -float64(number)
	}
	return float64(number)
}

// scanNotation scans a notation that is longer than minLength.
func (t *tokenizer) scanNotation(minLength int) bool {
	if !strings.ContainsAny(t.text[:min(len(t.text), 12)], Digits+">") {
		return false
	}
	for _, rule := range loadNotations() {
		if strings.IndexByte(rule.initials, t.text[0]) < 0 {
			continue
		}
		groups := rule.pattern.FindStringSubmatch(t.text)
		if groups == nil || len(groups[0]) <= minLength || strings.IndexAny(t.text[len(groups[0]):], Digits+"*") == 0 {
			continue
		}
		return t.emitTokens(len(groups[0]), rule.convert(groups)...)
	}
	return false
}

var exonRangePattern = lazyregexp.New(`^(\d{3})_(\d{3})(DEL|INS|MUT|INDEL)\b`)

// scanExonRange scans OncoKB's name for any change in an exon, such as 729_761del. A codon that two exons share can be given for either.
func (t *tokenizer) scanExonRange() bool {
	if !profile.IsDigit(t.text[0]) {
		return false
	}
	groups := exonRangePattern.FindStringSubmatch(t.text)
	if groups == nil {
		return false
	}
	first, _ := profile.CutPosition(groups[1])
	last, _ := profile.CutPosition(groups[2])
	for _, candidate := range profile.ExonRanges[t.lastGene] {
		if (first == candidate.First || first == candidate.First-1) && (last == candidate.Last || last == candidate.Last+1) {
			return t.emitTokens(len(groups[0]), token{kind: exonToken, value: strconv.Itoa(candidate.Exon)}, loadLexicon()[groups[3]][0])
		}
	}
	return false
}

var numberPattern = lazyregexp.New(`^(>=|<=|>|<|~|LESS THAN|MORE THAN|GREATER THAN|AT LEAST)? ?(\d{1,6}(?:\.\d+)?)(?:%? ?(?:-|TO) ?(\d{1,3})\b)?( ?%|\+|/8|X\b)?`)

// scanNumber scans a number, a range or a comparison, with its unit.
func (t *tokenizer) scanNumber() bool {
	groups := numberPattern.FindStringSubmatch(t.text)
	if groups == nil || (!isWordEnd(t.text, len(groups[0])) && !strings.HasPrefix(t.text[len(groups[0]):], "MUT")) {
		return false
	}
	lower, lowerError := strconv.ParseFloat(groups[2], 64)
	upper, upperError := strconv.ParseFloat(cmp.Or(groups[3], groups[2]), 64)
	switch groups[1] {
	case ">", ">=", "MORE THAN", "GREATER THAN", "AT LEAST":
		upper = math.Inf(1)
	case "<", "LESS THAN":
		lower, upper = 0, math.Nextafter(upper, 0)
	case "<=":
		lower = 0
	}
	return lowerError == nil && upperError == nil && lower <= upper &&
		t.emitTokens(len(groups[0]), token{kind: numberToken, value: strings.TrimSpace(groups[4]), lower: lower, upper: upper})
}
