package notation

import (
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/method/profile"
)

// foldCharacters replaces the typographic characters of pasted text by those that the grammar reads.
func foldCharacters(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > '~' || r < ' ' && r != '\n' }) {
		return text
	}
	return strings.Map(func(r rune) rune {
		switch {
		case unicode.Is(unicode.Pd, r) || r == '−':
			return '-'
		case strings.ContainsRune("\n\r\v\f\u2028\u2029", r):
			return '\n'
		case unicode.IsSpace(r):
			return ' '
		case unicode.In(r, unicode.Cf, unicode.Pi, unicode.Pf):
			return -1
		}
		return r
	}, norm.NFKC.String(symbolReplacer.Replace(bulletPattern.ReplaceAllString(text, "\n* "))))
}

var bulletPattern = lazyregexp.New(`\s*[•◦▪■●○‣·▸►\x{f0b7}]`)

var symbolReplacer = strings.NewReplacer("\r\n", "\n", "≥", ">=", "≤", "<=", "→", ">", "∷", "::", "α", "alpha", "β", "beta", "Δ", "del", "®", "", "™", "",
	// A footnote mark is not a digit of the word before it.
	"¹", "^", "²", "^", "³", "^", "⁴", "^", "⁵", "^", "⁶", "^", "⁷", "^", "⁸", "^", "⁹", "^", "⁰", "^")

// statementStartPattern matches a comma that ends a statement. A Ki-67 percentage has no canonical form,
// and as its own statement it is reported without rejecting the receptors before it.
var statementStartPattern = lazyregexp.New(`(?i)^, (?:while |whereas |(?:and )?ki-?67(?: index)?(?: was| of)?[ :(]+\d\d? ?%\)?(?:[.;\n]|$))`)

// cutStatement splits the first statement, without its list marker, off text. A semicolon between parentheses,
// as in t(9;22), does not end a statement, and neither does a line break in a list or the "| " in a table's row.
func cutStatement(text string) (current *statement, rest string) {
	current = &statement{}
	end, isAboutPatient := 0, isPatientField(text)
	for ; end < len(text); end++ {
		letter := text[end]
		if letter == '(' {
			group := text[end:min(end+profile.MaxTermLength, len(text))]
			if length := strings.IndexByte(group, ')'); length > 0 && !strings.Contains(group[1:length], "(") {
				end += length
			}
		}
		if letter == ';' && !conjunctionPattern.MatchString(text[end+1:min(end+profile.MaxTermLength, len(text))]) ||
			letter == ',' && end > 0 && statementStartPattern.MatchString(text[end:min(end+profile.MaxTermLength, len(text))]) ||
			letter == ',' && end > 0 && (isAboutPatient || isPatientField(text[end+1:])) ||
			letter == '|' && !strings.HasPrefix(text[end:], "| ") || letter == '\n' && !isWrappedLine(text[max(end-profile.MaxTermLength, 0):end], text[end+1:]) ||
			letter == '.' && end > 2 && isBeforeSentence(text[end+1:]) && !isPrefixLetter(text[end-2:end]) {
			current.terminator, rest = letter, text[end+1:]
			current.endsLine = letter == '\n' || strings.HasPrefix(strings.TrimLeft(rest, " "), "\n")
			break
		}
	}
	line := strings.TrimSpace(strings.ReplaceAll(text[:end], "\n", " "))
	current.hasListMarker = startsWithListMarker(line)
	if strings.HasSuffix(line, ".") {
		current.terminator = '.'
	}
	if number := strings.TrimLeft(line, Digits); len(line)-len(number) <= 2 && (strings.HasPrefix(number, ". ") || strings.HasPrefix(number, ") ")) {
		line = number[2:]
	} else if number == "" && strings.HasPrefix(text[end:], ". ") {
		line, rest = "", "*"+rest // the period of a list marker
	}
	current.text, current.hasDash = strings.TrimLeft(line, "-*> "), strings.HasPrefix(line, "-")
	current.hasSign = line == "-"+current.text
	if line == "-" { // a dash alone can be the result of the item before it
		current.text, current.hasListMarker = line, false
	}
	return current, rest
}

var (
	listMarkerPattern  = lazyregexp.New(`^[ \n]*(?:[-*>]|\d\d?[.)] )`)
	conjunctionPattern = lazyregexp.New(`(?i)^[ \n]*(?:and|or|nor|&) `)
	// lineEndPattern matches the words that no statement ends with, and lineStartPattern those that none starts with.
	lineEndPattern = lazyregexp.New(`(?i)(?:[,/&(]|(?:^|[ \n(])(?:and|or|nor|neither|but|for|in|of|by|on|to|with|without|no|not|the|an|any|is|are|was|were|has|have|had|` +
		`exons?|codons?|as well|as|non-?|(?:and|or|no|for|of|with)[ \n](?:high|low|pathogenic|activating|deleterious|oncogenic|germline|somatic))) *$`)
	lineStartPattern = lazyregexp.New(`^ *(?:[,/&(]|(?:(?i:and|or|nor)|but|for|in|of|by|on|to|with|without|is|are|was|were|has|have|had|as|along|together)(?:[ /\n]|$))`)
)

func startsWithListMarker(text string) bool {
	return listMarkerPattern.MatchString(text[:min(len(text), profile.MaxTermLength)])
}

// isWrappedLine reports whether the line break between before and after certainly lies within a statement.
func isWrappedLine(before, after string) bool {
	after = after[:min(len(after), profile.MaxTermLength)]
	if startsWithListMarker(after) || strings.HasSuffix(strings.TrimRight(before, " "), ":") || strings.HasPrefix(after, "(-)") || strings.HasPrefix(after, "(+)") {
		return false
	}
	const maxLineEndLength = 24
	return lineEndPattern.MatchString(before[max(len(before)-maxLineEndLength, 0):]) || lineStartPattern.MatchString(after)
}

// isBeforeSentence reports whether the text after a period starts a sentence, unlike that of "mut. not detected".
func isBeforeSentence(text string) bool {
	return strings.HasPrefix(text, " ") && strings.ContainsFunc(text[:min(len(text), 3)], func(r rune) bool { return unicode.IsUpper(r) || unicode.IsDigit(r) })
}

// isPrefixLetter reports whether the two bytes of text end in the "p" or "c" of a change, as in "p. V600E".
func isPrefixLetter(text string) bool {
	return (text[1] == 'p' || text[1] == 'c') && strings.IndexByte(" (:", text[0]) >= 0
}
