package notation

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"github.com/agnivade/levenshtein"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// tokenizer splits one statement into tokens. Text that no rule matches is an error, so nothing is skipped unread.
type tokenizer struct {
	vocabulary         *vocabulary.Vocabulary
	isKnownGene        func(string) bool                   // may be nil
	onPhrase           func(phrase string, tokens []token) // may be nil
	original           string                              // the unread text
	text               string                              // original in upper case, with the same byte offsets
	tokens             []token
	lastGene           string
	isAfterWord        bool // no space precedes text
	isAfterParenthesis bool // no gene or separator has followed the last closing parenthesis
	needsResult        bool // a filler such as "is" or "on" was omitted, beside which a gene alone is no finding
}

// scanWords returns the tokens of text before applyQualifiers, and its first error.
func scanWords(v *vocabulary.Vocabulary, text string, isKnownGene func(string) bool) ([]token, *profile.FieldError) {
	t := tokenizer{vocabulary: v, isKnownGene: isKnownGene}
	err := t.scanText(text)
	return t.tokens, err
}

// maxTokenCount bounds the time for one statement, which is quadratic in its tokens. A list of genes within maxStatementLength has fewer.
const maxTokenCount = 420

// scanText continues after an unknown word, because the rest can still show a denial whose scope is then unknown.
func (t *tokenizer) scanText(text string) (err *profile.FieldError) {
	upper := []byte(text)
	for index, letter := range upper {
		if letter >= 'a' && letter <= 'z' {
			upper[index] -= 'a' - 'A'
		}
	}
	t.original, t.text = text, string(upper)
	for t.text != "" {
		if len(t.tokens) > maxTokenCount {
			return newLengthError()
		}
		if t.text[0] == ' ' {
			t.emitTokens(1)
			t.isAfterWord = false
		} else if !t.scanWord() && !t.scanPunctuation() && !t.scanFullName() {
			if err == nil {
				err, t.isKnownGene = t.newUnknownWordError(), nil
			}
			t.skipUnknownWord()
		}
	}
	if err == nil && t.needsResult && t.lastGene != "" && isBare(t.tokens) && !containsKind(t.tokens, colonToken) {
		_, err = newNoResultError(t.lastGene)
	}
	return err
}

// skipUnknownWord emits an unknownToken whose value is the form of the word.
func (t *tokenizer) skipUnknownWord() {
	const maxAbbreviationLength = 5
	length := max(vocabulary.MeasureWord(t.text, "_"), 1)
	word, form := t.text[:length], "word"
	switch {
	case !vocabulary.IsLetter(word[0]):
		form = "other"
	case strings.ContainsAny(word, Digits) || t.vocabulary.AmbiguousAliases[word] != nil || t.vocabulary.IsMistypedGene(word):
		form = "symbol"
	case word == t.original[:length] && length <= maxAbbreviationLength:
		form = "abbreviation"
	}
	t.emitTokens(length, token{kind: unknownToken, value: form})
}

func (t *tokenizer) newUnknownWordError() *profile.FieldError {
	length := vocabulary.MeasureWord(t.text, "-._*")
	if length == 0 {
		length = len(t.text)
	}
	var invalidECOG *profile.FieldError
	_, ecogErr := NormalizeECOG(t.original)
	switch isDenied := containsKind(t.tokens[max(len(t.tokens)-2, 0):], negatorToken); {
	case stageFieldPattern.MatchString(t.original):
		return profile.NewFieldError("gene", nil, "%s is no finding; give it as the stage", profile.QuoteTerm(t.original))
	case IsECOGField(t.original) && errors.As(ecogErr, &invalidECOG):
		return profile.NewFieldError("gene", nil, "%s", invalidECOG.Message)
	case t.lastGene != "" && !isDenied && isPatientField(strings.TrimSuffix(t.original, ")")):
		return profile.NewFieldError("variant", nil, "%s is about the patient; put a comma between it and the findings, without parentheses", profile.QuoteTerm(t.original[:length]))
	}
	if word := t.text[:length]; t.lastGene == "" || t.vocabulary.AmbiguousAliases[word] != nil || t.vocabulary.IsMistypedGene(word) {
		return t.vocabulary.NewGeneError(word)
	}
	if results := profile.MarkerVariants[t.lastGene]; results != nil {
		return profile.NewFieldError("variant", slices.Clone(results), "unknown %s result %s", t.lastGene, profile.QuoteTerm(t.original[:length])).SetTerm(t.text[:length])
	}
	return profile.NewFieldError("variant", suggestVariants(strings.ToLower(t.text[:length])),
		"unknown %s variant %s; expected a protein change such as V600E, a class such as fusion or amp, or no variant for any alteration",
		t.lastGene, profile.QuoteTerm(t.original[:length])).SetTerm(t.text[:length])
}

// suggestVariants returns the classes of which word can be a typing error. Two changed letters make a short word another one, as in "mass" and "loss".
func suggestVariants(word string) []string {
	const minLengthForTwoEdits = 6
	spellings := variantSpellings
	if len(word) < minLengthForTwoEdits {
		spellings = maps.Clone(spellings)
		maps.DeleteFunc(spellings, func(spelling, _ string) bool {
			return !strings.Contains(spelling, word) && levenshtein.ComputeDistance(word, spelling) > 1 && !slices.Contains(profile.ListTranspositions(word), spelling)
		})
	}
	return profile.FindSuggestions(word, spellings)
}

// antibodyClones maps a stain to those of its clones that are also gene symbols, as in "ER (SP1)".
var antibodyClones = map[string][]string{"ER": {"SP1"}, "PR": {"SP2"}, "PGR": {"SP2"}, "ERBB2": {"SP3"}, "MKI67": {"MIB1", "SP6"}}

// emitTokens consumes length bytes, appends tokens and returns true.
func (t *tokenizer) emitTokens(length int, tokens ...token) bool {
	phrase := t.text[:length]
	if t.onPhrase != nil && length > 0 {
		t.onPhrase(phrase, tokens)
	}
	t.original, t.text, t.isAfterWord = t.original[length:], t.text[length:], true
	for _, next := range tokens {
		if next.kind == geneToken && slices.Contains(antibodyClones[t.lastGene], next.value) {
			next = token{kind: labelToken, value: "method"}
		}
		if isGeneOrPair(next) && t.followsAnnotatedResult() {
			t.tokens = append(t.tokens, token{kind: separatorToken, value: "space"})
		}
		if isGeneOrPair(next) || next.kind == separatorToken && next.value != "hyphen" {
			t.isAfterParenthesis = false
		}
		if next.kind == geneToken {
			t.lastGene = next.value
		}
		if next.kind == classToken {
			next.isCollective = (next.value == "amp" || next.value == "deletion") && strings.HasPrefix(phrase, "CO") && !strings.HasPrefix(phrase, "COPY") ||
				containsValue(t.tokens[max(len(t.tokens)-1, 0):], qualifierToken, "plural", "quantifier")
		}
		next.isLink = len(tokens) == 1 && next.value == "comma" && vocabulary.IsLetter(phrase[0])
		next.isAdditive = next.isLink && (strings.HasPrefix(phrase, "ALONG") || strings.HasPrefix(phrase, "TOGETHER") || phrase == "PLUS")
		t.needsResult = t.needsResult || next == token{kind: fillerToken, value: "dependent"}
		if next.kind != fillerToken {
			t.tokens = append(t.tokens, next)
		}
	}
	return true
}

// followsAnnotatedResult reports whether the tokens end like "ALK (FISH) negative" or "BRAF (V600E)", which says nothing about the next gene.
func (t *tokenizer) followsAnnotatedResult() bool {
	if !t.isAfterParenthesis || t.lastGene == "" || containsKind(t.tokens[max(len(t.tokens)-1, 0):], colonToken, separatorToken) {
		return false
	}
	for index, next := range slices.Backward(t.tokens) {
		if isGeneOrPair(next) || next.value == "parenthesis" {
			return !isGeneOrPair(next) && !isBare(t.tokens[index:])
		}
	}
	return false
}

// scanWord tries the rules from the most to the least specific: P53 is a gene before it is a codon, and C3 a codon before it is a gene.
func (t *tokenizer) scanWord() bool {
	tokens, length := t.findName(func(length int) bool { return isWordEnd(t.text, length) })
	switch {
	case length == len("kit") && strings.HasPrefix(t.text, "KIT") && t.original[1] == 'i' && t.lastGene != "" && containsKind(t.tokens[max(len(t.tokens)-1, 0):], classToken, labelToken):
		return false // "EGFR mutation kit" names a test
	case strings.HasPrefix(t.original, "eGFR"), length == len("pH") && strings.HasPrefix(t.original, "pH"): // laboratory values, unlike EGFR and Ph
		return false
	case t.isFusionPartner() && length <= vocabulary.MeasureWord(t.text, "") && t.scanUnlistedGene(0):
		return true
	case t.scanNotation(length), t.scanExonRange(), t.scanUnlistedGene(max(length, vocabulary.MeasureWord(t.text, ""))):
		return true
	case length > 0 && (t.lastGene == "" || !strings.HasPrefix(t.text[length:], "*") && !strings.HasPrefix(t.text[length:], "_")):
		return t.emitTokens(length, tokens...)
	case length > 0: // P53* and P16_A17del are changes
		return t.scanProteinChange() || t.emitTokens(length, tokens...)
	case t.lastGene == "" && t.scanUnlistedGene(0):
		return true
	}
	return t.scanProteinChange() || t.scanUnlistedGene(0) || t.scanJoinedWords() || t.scanNumber()
}

// isFusionPartner reports whether the next word touches a fusionSeparator, which makes it a gene whatever else it spells.
func (t *tokenizer) isFusionPartner() bool {
	return strings.HasPrefix(t.text[vocabulary.MeasureWord(t.text, "-._"):], profile.FusionSeparator) || containsValue(t.tokens[max(len(t.tokens)-1, 0):], separatorToken, "pair")
}

// findName returns the longest phrase or listed gene at the start of the text for whose length isEnd is true.
func (t *tokenizer) findName(isEnd func(length int) bool) (tokens []token, length int) {
	tokens, length = findPhrase(t.text, isEnd)
	key := make([]byte, 0, vocabulary.MaxSymbolLength)
	for index := range min(len(t.text), vocabulary.MaxSymbolLength) {
		switch letter, rest := t.text[index], t.text[index+1:]; {
		case vocabulary.IsAlphanumeric(letter):
			key = append(key, letter)
			if symbol := t.vocabulary.FoldedGeneSpellings[string(key)]; symbol != "" && index >= length && isEnd(index+1) {
				tokens, length = []token{{kind: geneToken, value: symbol}}, index+1
			}
		case letter == '-' && index > 0: // ROS-1
		case letter == ' ' && rest != "" && profile.IsDigit(rest[0]) && !strings.HasPrefix(rest[1:], "%") && !strings.HasPrefix(rest[1:], ".") &&
			profile.MarkerVariants[string(key)] == nil: // BRCA 1
		default:
			return tokens, length
		}
	}
	return tokens, length
}

// scanUnlistedGene scans a symbol outside the vocabulary's cancer genes that is longer than minLength.
func (t *tokenizer) scanUnlistedGene(minLength int) bool {
	for length := min(vocabulary.MeasureWord(t.text, "-._"), vocabulary.MaxSymbolLength); length > minLength; length-- {
		if !isWordEnd(t.text, length) || !vocabulary.IsAlphanumeric(t.text[length-1]) {
			continue
		}
		name := t.text[:length]
		symbol := t.vocabulary.FindGene(name)
		// English words such as "set" and "impact" are symbols too.
		if symbol != "" && name != t.original[:length] && !strings.ContainsAny(name, Digits) && !strings.HasPrefix(t.text[length:], ":") {
			continue
		}
		if symbol == "" && minLength == 0 && (t.lastGene == "" || t.isFusionPartner()) && t.isKnownGene != nil && canBeSymbol(t.vocabulary, name) && t.isKnownGene(name) {
			symbol = name
		}
		if symbol != "" {
			return t.emitTokens(length, token{kind: geneToken, value: symbol})
		}
	}
	return false
}

// scanJoinedWords scans the gene of a word such as BRAFV600E, METex14, KRASwt or EGFRm.
func (t *tokenizer) scanJoinedWords() bool {
	tokens, length := t.findName(func(length int) bool {
		rest := tokenizer{vocabulary: t.vocabulary, original: t.original[length:], text: t.text[length:]}
		suffix, _ := findPhrase(rest.text, func(length int) bool { return isWordEnd(rest.text, length) })
		return rest.text != "" && vocabulary.IsLetter(rest.text[0]) && (isMutantSuffix(rest.text) ||
			suffix != nil && (suffix[0].kind == classToken || suffix[0].kind == resultToken || suffix[0].kind == exonToken) ||
			rest.scanProteinChange() || rest.scanNotation(0))
	})
	if length == 0 || tokens[0].kind != geneToken {
		return false
	}
	t.emitTokens(length, tokens...)
	if isMutantSuffix(t.text) {
		t.emitTokens(1, loadLexicon()["MUTANT"]...)
	}
	return true
}

func isMutantSuffix(text string) bool { return text[0] == 'M' && isWordEnd(text, 1) }

// scanProteinChange scans a change or a codon, with any "p." and parentheses.
func (t *tokenizer) scanProteinChange() bool {
	body := strings.TrimPrefix(strings.TrimPrefix(t.text, "P."), " ")
	if len(body) < len(t.text) {
		body = strings.TrimPrefix(body, "(")
	} else if len(body) > 2 && t.original[0] == 'p' && vocabulary.IsLetter(t.original[1]) { // pV600E
		body = body[1:]
	}
	if t.isAfterWord && t.text[0] == '*' {
		return false // DPYD*2A is an allele, not a change of a stop codon
	}
	end := vocabulary.MeasureWord(body, "*_>?=-")
	if rest := body[end:]; len(rest) > 3 && slices.Contains([]string{" DEL", " INS", " DUP"}, rest[:4]) { // E746_A750 del
		end += 1 + vocabulary.MeasureWord(rest[1:], "*")
	}
	for length := min(end, profile.MaxTermLength); length > 1; length-- {
		if length < end && body[length] != '-' && body[length] != ' ' {
			continue
		}
		text := strings.Replace(body[:length], " ", "", 1)
		if !strings.HasPrefix(t.text, "P.") && t.isTumorCategory(text, t.original[len(t.text)-len(body)+length-1]) {
			return false
		}
		if len(body) == len(t.text) && isNucleotideChange(t.lastGene, text) {
			return t.emitTokens(length, token{kind: dnaToken, value: formatNucleotideChange(text)})
		}
		if _, ok := profile.ParseProteinChange(text); ok {
			return t.emitTokens(len(t.text)-len(body)+length, token{kind: changeToken, value: text})
		}
	}
	return false
}

// tumorCategoryPattern matches the TNM categories that also spell a substitution.
var tumorCategoryPattern = lazyregexp.New(`^(?:T[1-4]|N[1-3]|M1)[A-D]$`)

// isTumorCategory reports whether the next word, whose last byte in the original is lastLetter, can be a category such as M1a.
func (t *tokenizer) isTumorCategory(word string, lastLetter byte) bool {
	return len(word) == len("M1A") && tumorCategoryPattern.MatchString(word) && (!vocabulary.IsLetter(lastLetter) || containsKind(t.tokens[max(len(t.tokens)-1, 0):], separatorToken))
}

func (t *tokenizer) scanPunctuation() bool {
	emitSeparator := func(length int, name string) bool {
		return t.emitTokens(length, token{kind: separatorToken, value: name})
	}
	rest := t.text[1:]
	isBeforeWord := rest != "" && vocabulary.IsAlphanumeric(rest[0])
	isBetweenWords := !t.isAfterWord && vocabulary.MeasureWord(strings.TrimLeft(rest, " "), "<>") > 0
	switch t.text[0] {
	case ',', ';', '|':
		if t.text[0] == ',' && t.isAfterWord && isBeforeWord && profile.IsDigit(rest[0]) && containsValue(t.tokens[max(len(t.tokens)-1, 0):], numberToken, "") {
			return false // a decimal comma
		}
		if t.text == "|" && !hasVerdict(t.tokens) && !deniesAlteration(t.tokens) { // a row with an empty result
			return false
		}
		return emitSeparator(1, "comma")
	case '/':
		return emitSeparator(1, "slash")
	case '(', '[':
		content, _, isClosed := strings.Cut(strings.Replace(rest[:min(len(rest), len(" - )  "))], "]", ")", 1), ")")
		switch sign := strings.TrimSpace(content); {
		case isClosed && sign == "-":
			return t.emitTokens(len(content)+2, token{kind: resultToken, value: "negative"})
		case isClosed && sign == "+":
			return t.emitTokens(len(content)+2, plusSign)
		case isClosed && strings.Trim(sign, "_.") == "": // a box or a field that was not filled in
			return false
		}
		return emitSeparator(1, "parenthesis")
	case ')', ']':
		t.isAfterParenthesis = true
		if last := len(t.tokens) - 1; last > 1 && t.tokens[last].kind == geneToken && t.tokens[last-1].value == "parenthesis" {
			t.tokens[last].isAlias = t.tokens[last-2].value == t.tokens[last].value
		}
		return !t.endsOtherResult() && t.emitTokens(1)
	case '"', '\'', '.':
		return (t.text[0] != '.' || rest == "" || !profile.IsDigit(rest[0])) && (t.text != ".." || !isBare(t.tokens)) &&
			(!strings.HasPrefix(t.text, ". ") || strings.Trim(rest, " .)") == "") && // it can end a sentence or an abbreviation
			t.emitTokens(1)
	case ':', '=':
		if strings.HasPrefix(t.text, profile.FusionSeparator) {
			return emitSeparator(2, "pair")
		}
		colon := token{kind: colonToken}
		if variant := t.original[1 : 1+vocabulary.MeasureWord(rest, "")]; generalClasses[variant] || variant == "mutation" || variant == "expression" {
			colon.value = "canonical"
		} else if isBeforeWord {
			colon.value = "compact"
		}
		t.emitTokens(1, colon)
		t.isAfterWord = true
		return true
	case '_':
		return isBeforeWord && emitSeparator(1, "hyphen")
	case '+':
		if count := len(t.text) - len(strings.TrimLeft(t.text, "+")); count > 1 { // HER2 ++ is the score 2+
			return t.emitTokens(count, token{kind: numberToken, value: "+", lower: float64(count), upper: float64(count)})
		}
		if isBetweenWords {
			return emitSeparator(1, "plus")
		}
		t.emitTokens(1, plusSign)
		return !isBeforeWord || emitSeparator(0, "plus")
	case '-':
		switch {
		case strings.HasPrefix(rest, "-"):
			return emitSeparator(2, "pair")
		case t.isSignBeforeItem():
			return false
		case isBeforeWord:
			return emitSeparator(1, "hyphen")
		case isBetweenWords:
			return t.emitTokens(1, token{kind: colonToken})
		}
		return t.emitTokens(1, token{kind: resultToken, value: "minus"})
	}
	return false
}

// isSignBeforeItem reports whether the hyphen that starts the text can be the result of the item after it, as in "KRAS G12C, -EGFR".
func (t *tokenizer) isSignBeforeItem() bool {
	last := t.tokens[max(len(t.tokens)-1, 0):]
	spaceCount := len(t.text[1:]) - len(strings.TrimLeft(t.text[1:], " "))
	isAfterSeparator := containsKind(last, separatorToken)
	if 1+spaceCount == len(t.text) || !vocabulary.IsAlphanumeric(t.text[1+spaceCount]) || !isAfterSeparator && (t.isAfterWord || spaceCount > 0) {
		return false
	}
	rest := tokenizer{vocabulary: t.vocabulary, original: t.original[1+spaceCount:], text: t.text[1+spaceCount:], lastGene: t.lastGene}
	rest.scanWord()
	isGene := slices.ContainsFunc(rest.tokens, isGeneOrPair)
	switch {
	case containsKind(last, colonToken): // a bullet, unless the gene is alone
		return isGene && isBare(rest.tokens) && (rest.text == "" || rest.text[0] == ',')
	case containsKind(last, geneToken): // "EML4 -ALK"
		return isGene && profile.IsDriverGene(last[0].value)
	}
	return isGene || isAfterSeparator && hasSubject(rest.tokens) || containsKind(rest.tokens, changeToken) && containsKind(last, changeToken)
}

// plusSign is "+" as a result. For a stain, it can also be the score 1+.
var plusSign = token{kind: resultToken, value: "positive", lower: 1}

// endsOtherResult reports whether the open parenthesis has the negative result of another test than the alteration
// before it, as in "ALK fusion (FISH negative)" and unlike "ALK fusion (FISH): negative".
func (t *tokenizer) endsOtherResult() bool {
	for index, next := range slices.Backward(t.tokens) {
		if next.kind == geneToken || next.kind == separatorToken {
			start := max(slices.Index(t.tokens, token{kind: geneToken, value: t.lastGene}), 0)
			return next.value == "parenthesis" && start <= index && namesAlteration(t.lastGene, t.tokens[start:index]) && deniesOtherTest(t.tokens[index+1:])
		}
	}
	return false
}

// deniesOtherTest reports whether tokens name a test or a specimen and then its negative result.
func deniesOtherTest(tokens []token) bool {
	return len(tokens) > 0 && containsKind(tokens[:1], labelToken, qualifierToken) && isNegated(tokens) && !hasSubject(tokens)
}

// canBeSymbol reports whether the unknown upper-case name can be taken for a gene: the grammar has no other reading of its start.
func canBeSymbol(v *vocabulary.Vocabulary, name string) bool {
	if !vocabulary.IsWellFormedSymbol(name) || v.AmbiguousAliases[name] != nil || vocabulary.DatePattern.MatchString(name) || v.IsMistypedGene(name) {
		return false
	}
	t := tokenizer{vocabulary: v, original: name, text: name}
	return !t.scanWord()
}

// Digits holds the decimal digits.
const Digits = "0123456789"

// isWordEnd reports whether a token can end after length bytes of text.
func isWordEnd(text string, length int) bool {
	return length == len(text) || !vocabulary.IsAlphanumeric(text[length]) || !vocabulary.IsAlphanumeric(text[length-1])
}
