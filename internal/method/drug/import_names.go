package drug

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// This file reads the spellings that only hospitals' exports have. Each function returns a text for ResolveRegimen.

//go:embed import_names.txt
var importNamesText string

// loadImportNames maps the result of foldName to a name of the dictionary.
var loadImportNames = sync.OnceValue(func() map[string]string {
	namesByKey := map[string]string{}
	for line := range iterateLines(importNamesText) {
		name, spellings, _ := strings.Cut(line, " = ")
		for spelling := range strings.SplitSeq(spellings, ",") {
			namesByKey[foldName(spelling)] = name
		}
	}
	return namesByKey
})

// ATCPrefix marks a code whose system is known to be ATC, as in "ATC A04AA01".
const ATCPrefix = "ATC "

var (
	atcPattern = lazyregexp.New(`^[a-z]\d\d[a-z]{2}\d\d$`)
	// anticancerGroupPattern matches the ATC groups that have an anticancer drug for systemic use.
	anticancerGroupPattern = lazyregexp.New(
		`^(?:l0[124]|l03a[bcx]|v10|g03|h01c|h02ca|a16ax|d05bb|d10ba|d11a|j02ab|j07|p01)`)
)

// FindImportName returns the dictionary's name for an ATC code or a national name, or "".
// With ATCPrefix, an unlisted code of a group without anticancer drugs gives SupportiveClass.
func FindImportName(text string) string {
	code, isATC := strings.CutPrefix(foldName(text), "atc")
	if name := loadImportNames()[code]; name != "" {
		return name
	}
	if isATC && atcPattern.MatchString(code) && !anticancerGroupPattern.MatchString(code) {
		return SupportiveClass
	}
	return ""
}

// RemoveSynonyms returns the drug of a text of the form "Name(Synonym,Synonym)", as GENIE BPC writes the names of the
// NCI Thesaurus. The name is "" if text has another form, or if the list names another anticancer drug.
//
// A typed remark has a similar form. So isCertain needs a synonym that the dictionary lists, and a second one or a
// development code. In a list with a bare comma and no item in lower case, as nobody types it, one of those is enough.
func RemoveSynonyms(text string) (name string, isCertain bool) {
	name, list, hasList := strings.Cut(text, "(")
	list, rest, _ := strings.Cut(list, ")") // An export can truncate the list.
	if !hasList || strings.TrimSpace(rest) != "" || len(text) > maxTextLength {
		return "", false
	}
	named, unknownNames := ParseRegimen(name)
	if len(named) != 1 || unknownNames != nil || named[0].IsUnspecified() {
		return "", false
	}
	listedCount := 0
	codeCount := 0
	isGenerated := !strings.HasSuffix(name, " ") && strings.Count(list, ",") > strings.Count(list, ", ")
	for synonym := range strings.SplitSeq(list, ",") {
		switch listed := FindListedDrugs(synonym); {
		case slices.Equal(listed, named):
			listedCount++
		case len(listed) > 0 && !slices.Contains(listed, named[0]) && !listed[0].IsSupportive():
			return "", false
		case developmentCodePattern.MatchString(strings.TrimSpace(synonym)):
			codeCount++
		case synonym == strings.ToLower(synonym):
			isGenerated = false
		}
	}
	knownCount := listedCount + codeCount
	return named[0].Name, listedCount > 0 && knownCount > 1 || isGenerated && knownCount > 0
}
