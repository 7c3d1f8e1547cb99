package drug

import (
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// The functions of this file are stricter than ParseRegimen. That function also reads the names of a
// network's therapies and of stored drugs, so its results must not change unless ComputeDigest does.

// listItemMentions returns the names in an item of SplitRegimen, with the longest match at each position. The result
// is nil if a word is unknown, or if an acronym is not written whole, as in "T-AC", "AT-CMF" and "ddAC-THP".
func (l LocalNames) listItemMentions(item string) (mentions []Mention) {
	d := loadDictionary()
	if len(item) > maxTextLength || isNumeric(item) {
		return nil
	}
	words, parsed := d.listNameWords(item), d.parseItem(item)
	if parsed != nil && d.isWholeName(splitWords(item)) || len(parsed) == 1 && parsed[0].IsUnspecified() {
		return []Mention{{Drugs: parsed}}
	}
	findLocal := func(wordCount int) []Mention {
		return slices.DeleteFunc(l.findMention(strings.Join(words[:wordCount], " ")), func(local Mention) bool { return local.Drugs == nil })
	}
	var drugs []Drug
	var acronyms []string
	for len(words) > 0 {
		wordCount := min(len(words), maxNameWordCount)
		for wordCount > 0 && d.findDrugs(words[:wordCount]) == nil && len(findLocal(wordCount)) == 0 {
			wordCount--
		}
		switch local, named := findLocal(wordCount), d.findDrugs(words[:wordCount]); {
		case wordCount <= 1 && named == nil && canAccompany(words[0], drugs):
			wordCount = 1
		case len(local) > 0:
			// The class is unknown here, so "chemotherapy" and "immunotherapy" can both follow.
			mentions, drugs = append(mentions, local...), append(drugs, Drug{Class: "other_cytotoxic"}, Drug{Class: "other_immunotherapy"})
		case d.isWholeName(words[:wordCount]):
			// parsed lacks the general name in "paclitaxel (Abraxane)".
			isGeneral := func(member Drug) bool { return parsed != nil && !slices.Contains(parsed, member) }
			mentions, drugs = append(mentions, Mention{Drugs: slices.DeleteFunc(slices.Clone(named), isGeneral)}), append(drugs, named...)
			if len(named) > 1 {
				acronyms = append(acronyms, strings.Join(words[:wordCount], " "))
			}
		default:
			return nil
		}
		words = words[wordCount:]
	}
	if len(acronyms) > 1 || len(acronyms) == 1 && (isNumeric(acronyms[0]) || d.canExtendAcronym(item, acronyms[0], len(mentions))) {
		return nil
	}
	return mentions
}

// isWholeName reports whether words are a listed name. An initialism, which has one letter for each drug,
// can be divided only as its listed spelling is: "TC-H" is not TCH. No name is spelled letter by letter, as "F/U" is.
func (d *dictionary) isWholeName(words []string) bool {
	key, drugs := strings.Join(words, ""), d.findDrugs(words)
	if drugs == nil || len(words) == 1 || strings.ContainsFunc(key, unicode.IsDigit) {
		return drugs != nil
	}
	return len(key) > max(len(drugs), len(words)) || d.dividedNames[strings.Join(words, " ")]
}

// canExtendAcronym reports whether acronym can be a part of something else in item: of a longer acronym, whose other
// letters are also a qualifier, or of a dosing instruction, as the lower-case "ac" (before meals) beside another name is.
func (d *dictionary) canExtendAcronym(item, acronym string, nameCount int) bool {
	const maxInitialCount = 3
	return slices.ContainsFunc(strings.Fields(item), func(field string) bool {
		words := splitWords(field)
		hasInitials := slices.ContainsFunc(words, func(word string) bool {
			return d.qualifiers[word] && len(word) <= maxInitialCount && !strings.ContainsFunc(word, unicode.IsDigit)
		})
		return hasInitials && strings.Contains(strings.Join(words, " "), acronym) || nameCount > 1 && strings.Trim(field, "().") == acronym && len(acronym) < maxInitialCount
	})
}

var (
	// lonePrepositionPattern matches an item that is only "AT". The qualifier needs an object, so this is an unlisted acronym.
	lonePrepositionPattern = lazyregexp.New(`(?:^|[+/,;&|])\s*AT\s*(?:$|[+/,;&|x×])`)
	// nonAcronymPattern matches a short word with a dose, of which a regimen has no single one, and a lower-case one after a comma: "ac" is "before meals".
	nonAcronymPattern = lazyregexp.New(`(?:^|[ ,;(])([A-Za-z]{2,4}) \d[\d.]* ?(?:mg|mcg|g)\b|, ([a-z]{2,3})\b`)
)

// hasUnclearAcronym reports whether text has an acronym that SplitRegimen omits, that can be another abbreviation, or whose drugs a parenthesis changes.
func hasUnclearAcronym(text string) bool {
	spellsRegimen := func(groups []string) bool { return len(FindListedDrugs(groups[1]+groups[2])) > 1 }
	return lonePrepositionPattern.MatchString(text) || slices.ContainsFunc(nonAcronymPattern.FindAllStringSubmatch(text, -1), spellsRegimen) || hasAcronymVariant(text)
}

// hasAcronymVariant reports whether a parenthesis after an acronym names an anticancer drug that the acronym
// lacks, as in "AC-TH (Docetaxel)". That drug can replace a member or join them.
func hasAcronymVariant(text string) bool {
	if len(text) > maxTextLength || !strings.Contains(text, "(") {
		return false
	}
	d := loadDictionary()
	segments := strings.Split(removeDosing(text), "(")
	for index, segment := range segments[1:] {
		outer := strings.TrimSpace(segments[index])
		inner, _, _ := strings.Cut(segment, ")")
		members := d.findLastName(d.listNameWords(outer))
		isAddition := strings.TrimSpace(separatorPattern.Split(" "+inner, 2)[0]) == ""
		if len(members) < 2 || isAddition || d.isAcronymOf(outer, inner) {
			continue
		}
		if slices.ContainsFunc(ParseNames(inner), func(named Drug) bool { return !slices.Contains(members, named) }) {
			return true
		}
	}
	return false
}

// findLastName returns the drugs of the longest name with which words end, or nil.
func (d *dictionary) findLastName(words []string) []Drug {
	for index := max(len(words)-maxNameWordCount, 0); index < len(words); index++ {
		if drugs := d.findDrugs(words[index:]); drugs != nil {
			return drugs
		}
	}
	return nil
}

// HasDividedName reports whether adjacent words of text spell a listed name without being that name, as "T-AC" spells TAC.
func HasDividedName(text string) bool {
	d, words := loadDictionary(), splitWords(text[:min(len(text), maxTextLength)])
	for first := range words {
		for end := first + 2; end <= min(len(words), first+maxNameWordCount); end++ {
			if d.drugsByKey[strings.Join(words[first:end], "")] != nil && !d.isWholeName(words[first:end]) {
				return true
			}
		}
	}
	return false
}
