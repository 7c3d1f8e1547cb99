package drug

import (
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"
)

const (
	// maxTextLength is the longest regimen that is parsed, in bytes.
	maxTextLength = 2048
	// maxNameWordCount is at least the word count of the longest listed name.
	maxNameWordCount = 7
)

var (
	// separatorPattern matches the text between two drugs of a regimen.
	separatorPattern = lazyregexp.New(`(?i)[+/,;&|\n]|\s(and|plus|(?:in combination |combined |together |along )?with|followed by|then)\s`)
	// These two make a drug uncertain. They are rewritten to words that no item accepts.
	optionalPattern = lazyregexp.New(`(?i)\+\s*/?\s*-|±|\bwith or without\b|\bw/o\b`)
	placeboPattern  = lazyregexp.New(`(?i)\s*/\s*placebo|placebo\s*/\s*`)
)

// ParseRegimen reads one drug, a regimen's acronym, or a list of them. A name
// can be generic or a brand, with its salt, form and dose. drugs has no
// duplicates and includes supportive drugs. unknownNames has each item of the list
// with a word that the dictionary lacks; no drug is taken from such an item.
func ParseRegimen(text string) (drugs []Drug, unknownNames []string) {
	for _, item := range SplitRegimen(text) {
		itemDrugs := loadDictionary().parseItem(item)
		if itemDrugs == nil {
			unknownNames = append(unknownNames, item)
		}
		for _, found := range itemDrugs {
			if !slices.Contains(drugs, found) {
				drugs = append(drugs, found)
			}
		}
	}
	return drugs, unknownNames
}

// SplitRegimen returns the items of a list of drugs, without their doses. A
// listed name that contains a separator, such as trifluridine/tipiracil, is one item.
func SplitRegimen(text string) []string {
	if len(text) > maxTextLength {
		return []string{text}
	}
	d := loadDictionary()
	list := d.removeRestatement(d.removeDescriptions(d.removeIntroduction(removeInitialisms(removeDosing(text)))))
	list = placeboPattern.ReplaceAllString(optionalPattern.ReplaceAllString(list, "+ with or without "), " or placebo ")
	parts := slices.DeleteFunc(separatorPattern.Split(norm.NFKC.String(list), -1), func(part string) bool { return len(d.listNameWords(part)) == 0 })
	var items []string
	for len(parts) > 0 {
		partCount := min(len(parts), 3)
		for partCount > 1 && d.findDrugs(d.listNameWords(strings.Join(parts[:partCount], "/"))) == nil {
			partCount--
		}
		items = append(items, strings.Join(strings.Fields(strings.Join(parts[:partCount], "/")), " "))
		parts = parts[partCount:]
	}
	text = strings.TrimSpace(text)
	if items == nil && text != "" {
		return []string{text}
	}
	return items
}

// isNumeric reports whether text is only a number. "73" and "7.3" are not the regimen 7+3.
func isNumeric(text string) bool { return strings.Trim(text, "0123456789.-") == "" }

// parseItem returns nil unless item has a listed name, and each other word is a qualifier or can accompany it.
func (d *dictionary) parseItem(item string) []Drug {
	if len(item) > maxTextLength || isNumeric(item) {
		return nil
	}
	if drugs := d.findDrugs(splitWords(item)); drugs != nil {
		return drugs
	}
	if class := d.findClass(d.listNameWords(articlePattern.ReplaceAllString(item, ""))); class != nil {
		return class
	}
	var drugs []Drug
	for words := d.listNameWords(item); len(words) > 0; {
		wordCount := min(len(words), maxNameWordCount)
		for wordCount > 0 && d.findDrugs(words[:wordCount]) == nil {
			wordCount--
		}
		if wordCount == 0 {
			if !canAccompany(words[0], drugs) {
				return nil
			}
			wordCount = 1
		}
		drugs, words = append(drugs, d.findDrugs(words[:wordCount])...), words[wordCount:]
	}
	// In "paclitaxel (Abraxane)", the brand names the formulation of the same drug.
	return slices.DeleteFunc(slices.Clone(drugs), func(general Drug) bool {
		return slices.ContainsFunc(drugs, func(specific Drug) bool {
			return specific != general && slices.Contains(splitWords(specific.Name), general.Name) || specific.Name != specific.Class && specific.Class == general.Name
		})
	})
}

// ListNameWords returns the folded words of an item of SplitRegimen, without its salt, form and schedule.
func ListNameWords(item string) []string { return loadDictionary().listNameWords(item) }

// listNameWords returns the words of text that are not qualifiers.
func (d *dictionary) listNameWords(text string) []string {
	return slices.DeleteFunc(splitWords(text), func(word string) bool { return d.qualifiers[word] })
}

// splitWords returns the runs of letters and digits, in lower case and without diacritics.
func splitWords(text string) []string {
	folded := strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))
	return strings.FieldsFunc(folded, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '?' })
}

func foldName(text string) string { return strings.Join(splitWords(text), "") }
