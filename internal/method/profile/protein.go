package profile

import (
	"strconv"
	"strings"
)

type changeKind uint8

// The kinds of a ProteinChange.
const (
	Substitution changeKind = iota
	frameshift
	splice
	Deletion
	Duplication
	Insertion
	DeletionInsertion
	extension
	startLoss
	AnyChange // a codon alone, as in V600 and G719X
)

// minCodonPosition keeps words such as V1 and T2 from being read as a codon alone.
const minCodonPosition = 10

// ProteinChange is a parsed HGVS protein change. Residues are one-letter codes,
// and "*" is a stop codon.
type ProteinChange struct {
	Kind                      changeKind
	FirstResidue, LastResidue string
	Start, End                int    // End is 0 unless a range was given
	Sequence                  string // the new residues
	stopOffset                string // of a frameshift or an extension: digits, "?" or ""
}

var threeLetterResidues = map[string]string{
	"ALA": "A", "ARG": "R", "ASN": "N", "ASP": "D", "CYS": "C", "GLN": "Q", "GLU": "E", "GLY": "G", "HIS": "H", "ILE": "I",
	"LEU": "L", "LYS": "K", "MET": "M", "PHE": "F", "PRO": "P", "SER": "S", "THR": "T", "TRP": "W", "TYR": "Y", "VAL": "V",
	"TER": "*",
}

func isResidue(letter byte) bool { return strings.IndexByte("ACDEFGHIKLMNPQRSTVWY*", letter) >= 0 }

// IsDigit reports whether letter is a decimal digit.
func IsDigit(letter byte) bool { return letter >= '0' && letter <= '9' }

// IsCanonicalSubstitution is the allocation-free path for the most common form, such as V600E.
func IsCanonicalSubstitution(text string) bool {
	if len(text) < 3 || len(text) > 7 || !isResidue(text[0]) || !isResidue(text[len(text)-1]) {
		return false
	}
	position, rest := CutPosition(text[1:])
	return position > 0 && len(rest) == 1
}

// CutPosition splits a leading codon number off text. The position is 0 if there is none.
func CutPosition(text string) (position int, rest string) {
	length := 0
	for length < len(text) && IsDigit(text[length]) {
		position = position*10 + int(text[length]-'0')
		length++
	}
	if length == 0 || length > 5 || text[0] == '0' {
		return 0, text
	}
	return position, text[length:]
}

// cutLocation splits a leading residue and codon number, such as "VAL600", off text.
func cutLocation(text string) (residue string, position int, rest string) {
	index := strings.IndexAny(text, "0123456789")
	if index < 0 {
		return "", 0, text
	}
	position, rest = CutPosition(text[index:])
	return text[:index], position, rest
}

// parseResidue converts one residue in either code to its one-letter code.
func parseResidue(text string) (string, bool) {
	if len(text) == 1 {
		return text, isResidue(text[0])
	}
	residue, ok := threeLetterResidues[text]
	return residue, ok
}

// parseSequence converts one or more residues to one-letter codes. The caller
// supplies the code, because "ALA" is valid in both.
func parseSequence(text string, isThreeLetter bool) (string, bool) {
	width := 1
	if isThreeLetter {
		width, text = 3, strings.ReplaceAll(text, "*", "TER")
	}
	var sequence strings.Builder
	for ; len(text) >= width; text = text[width:] {
		residue, ok := parseResidue(text[:width])
		if !ok {
			return "", false
		}
		sequence.WriteString(residue)
	}
	return sequence.String(), text == "" && sequence.Len() > 0
}

// ParseProteinChange parses HGVS protein notation in any letter case, and the
// older forms that mutation annotation files still contain.
func ParseProteinChange(text string) (change ProteinChange, ok bool) {
	text = strings.TrimPrefix(strings.ToUpper(text), "P.")
	if strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")") {
		text = text[1 : len(text)-1]
	}
	if location, found := strings.CutPrefix(text, "DEL"); found && strings.ContainsAny(location, "_-") { // older forms: delE746-A750 and delL747-P753insS
		location, inserted, hasInsertion := strings.Cut(location, "INS")
		text = location + "DEL"
		if hasInsertion {
			text += "INS" + inserted
		}
	}
	first, start, rest := cutLocation(text)
	if start == 0 {
		return change, false
	}
	change.Start, change.FirstResidue = start, first
	residue, hasResidue := parseResidue(first)
	if hasResidue {
		change.FirstResidue = residue
	}
	isThreeLetter := hasResidue && len(first) == 3
	switch {
	case rest == "_SPLICE":
		change.Kind, change.FirstResidue = splice, "X"
		return change, hasResidue || first == "X"
	case rest == "FS" && !hasResidue: // older forms: YP648fs and -922fs
		change.Kind = frameshift
		_, ok = parseSequence(first, false)
		if ok {
			change.FirstResidue = first[:1]
		}
		return change, ok || first == "-"
	case hasResidue && (rest == "" || rest == "X" || rest == "XAA"):
		change.Kind = AnyChange
		return change, start >= minCodonPosition && residue != "*"
	case !hasResidue && len(first) == 2 && len(rest) == 2 && isResidue(first[0]) && isResidue(first[1]): // older form: HG632QW
		change.FirstResidue, change.LastResidue, change.End = first[:1], first[1:], start+1
		ok = change.parseInFrameEdit(">"+rest, false)
	case rest == "DEL" && !hasResidue: // older form: ELREA746del
		_, ok = parseSequence(first, false)
		if ok {
			change.Kind, change.End = Deletion, start+len(first)-1
			change.FirstResidue, change.LastResidue = first[:1], first[len(first)-1:]
		}
	case strings.HasPrefix(rest, "_") || strings.HasPrefix(rest, "-"):
		ok = (hasResidue || first == "") && change.parseRange(rest[1:], isThreeLetter)
	case hasResidue:
		ok = change.parseCodonEdit(rest) || change.parseInFrameEdit(rest, isThreeLetter)
	}
	if ok && change.Kind == DeletionInsertion && len(change.Sequence) == change.CountCodons() {
		change.reduceToSubstitution()
	}
	return change, ok
}

// reduceToSubstitution rewrites a deletion-insertion that replaces at most one residue.
func (c *ProteinChange) reduceToSubstitution() {
	switch {
	case c.FirstResidue == "" || len(c.Sequence) > 2:
	case c.Sequence[1:] == c.LastResidue:
		*c = ProteinChange{FirstResidue: c.FirstResidue, Start: c.Start, Sequence: c.Sequence[:1]}
	case c.Sequence[:1] == c.FirstResidue:
		*c = ProteinChange{FirstResidue: c.LastResidue, Start: c.End, Sequence: c.Sequence[1:]}
	}
}

// parseRange parses the second location of a range and the edit that follows it.
func (c *ProteinChange) parseRange(text string, isThreeLetter bool) bool {
	last, end, rest := cutLocation(text)
	if end == c.Start && c.FirstResidue == "" && last == "" && rest != "" && isResidue(rest[0]) { // older form: 3741_3741Q>QQ
		c.FirstResidue = rest[:1]
		return strings.HasPrefix(rest[1:], ">") && c.parseInFrameEdit(rest[1:], false)
	}
	if end <= c.Start {
		return false
	}
	c.End = end
	if c.FirstResidue != "" {
		var ok bool
		c.LastResidue, ok = parseResidue(last)
		return ok && c.parseInFrameEdit(rest, isThreeLetter)
	}
	// Older forms give no residues with the range: 80_81insT and 8_9RP>SS.
	if replaced, inserted, found := strings.Cut(rest, ">"); found {
		if _, ok := parseSequence(replaced, false); !ok || len(replaced) != end-c.Start+1 {
			return false
		}
		c.FirstResidue, c.LastResidue, rest = replaced[:1], replaced[len(replaced)-1:], ">"+inserted
	}
	return last == "" && c.parseInFrameEdit(rest, false)
}

// parseCodonEdit parses a substitution, start loss, frameshift or extension.
func (c *ProteinChange) parseCodonEdit(text string) bool {
	if residue, ok := parseResidue(text); ok {
		c.Kind, c.Sequence = Substitution, residue
		return true
	}
	if text == "=" {
		c.Kind, c.Sequence = Substitution, c.FirstResidue
		return true
	}
	if text == "?" {
		c.Kind = startLoss
		return c.Start == 1
	}
	kind := frameshift
	residue, stop, found := strings.Cut(text, "FS")
	if !found {
		kind = extension
		residue, stop, found = strings.Cut(text, "EXT")
		if !found {
			return false
		}
	}
	residue, hasResidue := parseResidue(residue)
	if !hasResidue && !strings.HasPrefix(text, "FS") {
		return false
	}
	offset := strings.TrimPrefix(strings.TrimLeft(stop, "*X>"), "TER")
	if position, rest := CutPosition(offset); offset != "" && offset != "?" && (position == 0 || rest != "") {
		return false
	}
	c.Kind, c.Sequence, c.stopOffset = kind, residue, offset
	return true
}

// parseInFrameEdit parses a deletion, duplication, insertion or deletion-insertion.
func (c *ProteinChange) parseInFrameEdit(text string, isThreeLetter bool) (ok bool) {
	for _, edit := range [...]struct {
		keyword string
		kind    changeKind
	}{{"DELINS", DeletionInsertion}, {">", DeletionInsertion}, {"INS", Insertion}, {"DEL", Deletion}, {"DUP", Duplication}} {
		rest, found := strings.CutPrefix(text, edit.keyword)
		if !found {
			continue
		}
		c.Kind = edit.kind
		sequence, isSequence := parseSequence(rest, isThreeLetter)
		if edit.kind == Deletion || edit.kind == Duplication { // the residues are redundant: E746_A750delELREA
			return rest == "" || rest == strconv.Itoa(c.CountCodons()) || (isSequence && len(sequence) == c.CountCodons())
		}
		c.Sequence = sequence
		return isSequence
	}
	return false
}

// FormatCodon returns the first residue of c with its position, such as V600.
func (c *ProteinChange) FormatCodon() string { return c.FirstResidue + strconv.Itoa(c.Start) }

// CountCodons returns the number of codons that c spans.
func (c *ProteinChange) CountCodons() int { return max(c.End-c.Start, 0) + 1 }

// countAddedResidues returns the change in protein length of an in-frame edit.
func (c *ProteinChange) countAddedResidues() int {
	switch c.Kind {
	case Deletion:
		return -c.CountCodons()
	case Duplication:
		return c.CountCodons()
	case Insertion:
		return len(c.Sequence)
	case DeletionInsertion:
		return len(c.Sequence) - c.CountCodons()
	default:
		return 0
	}
}

// String returns the canonical spelling: one-letter HGVS without the "p." prefix.
func (c *ProteinChange) String() string {
	location := c.FormatCodon()
	if c.End != 0 {
		location += "_" + c.LastResidue + strconv.Itoa(c.End)
	}
	stop := ""
	if c.stopOffset != "" {
		stop = "*" + c.stopOffset
	}
	switch c.Kind {
	case frameshift:
		return location + "fs" // laboratories differ on whether they give the new residue and the stop
	case extension:
		return location + c.Sequence + "ext" + stop
	default:
		keywords := [...]string{splice: "_splice", Deletion: "del", Duplication: "dup", Insertion: "ins", DeletionInsertion: "delins", startLoss: "?", AnyChange: ""}
		return location + keywords[c.Kind] + c.Sequence
	}
}
