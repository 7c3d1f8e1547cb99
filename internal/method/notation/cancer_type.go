package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// IsRetiredCode reports whether the built-in OncoTree lists code as retired.
func IsRetiredCode(code string) bool {
	builtin := vocabulary.BuiltinVocabulary()
	current, err := NormalizeStoredCode(builtin, code)
	return err == nil && slices.Contains(builtin.CancerTypes[current].RetiredCodes, code)
}

// homonymCodes are the abbreviations, mostly OncoTree codes, that clinicians also write for another cancer or for something else.
var homonymCodes = profile.NewWordSet(`AA ABC ABL ACC AIS ALT AM AN ATM BA BL BMT CCS CM CPC CPT DA DES DF EP EPM FA GCT GS HS IBC LM MAC MBC MCD MCS MF MM MNET MP MPC MRC MS MT
	PAC PB PD PHC PNET PSC PT PTH RAS SBC SCT SM SPC SRCC SS SSM TAC TAM TGCT TT UA VA WT`)

// IsAmbiguousCode reports whether clinicians also write code for something else. The grammar accepts it only alone and in upper case, as a canonical profile has it.
func IsAmbiguousCode(code string) bool { return homonymCodes[code] }

// checkAbbreviation returns a *FieldError if name, the part of text that gave code, did so through an ambiguous abbreviation.
func checkAbbreviation(v *vocabulary.Vocabulary, text, name, code string) error {
	if strings.TrimSpace(text) == code {
		return nil
	}
	for word := range strings.FieldsSeq(strings.ToUpper(metastaticPrefixPattern.ReplaceAllStringFunc(name, cutFirstLetter))) {
		word = strings.Trim(word, ",;")
		if homonymCodes[word] && (word == code || slices.Contains(v.CancerTypes[code].RetiredCodes, word)) {
			return profile.NewFieldError("cancer_type", nil, "%s is ambiguous: in OncoTree it is %s, and clinicians also use it for another cancer; write the name, or the code %s alone",
				word, v.GetCancerTypeName(code), code)
		}
	}
	return nil
}

func cutFirstLetter(word string) string { return word[1:] }

// NormalizeStoredCode is NormalizeCancerType for a code that was canonical in an earlier vocabulary, and is therefore no ambiguous abbreviation.
func NormalizeStoredCode(v *vocabulary.Vocabulary, code string) (string, error) {
	if codes := findCancerTypes(v, code); len(codes) == 1 {
		return codes[0], nil
	}
	return NormalizeCancerType(v, code)
}

// unknownTypePrefix starts the message for a text that has no reading.
const unknownTypePrefix = "unknown cancer type"

// NormalizeCancerType returns the OncoTree code for a current or retired code, an abbreviation or a name,
// or a *FieldError. A name that also states findings, such as TNBC, is an error: ParseDiagnosis reads it.
func NormalizeCancerType(v *vocabulary.Vocabulary, text string) (string, error) {
	switch codes := findCancerTypes(v, strings.TrimSpace(text)); len(codes) {
	case 0:
		return "", profile.NewFieldError("cancer_type", suggestCancerTypes(v, strings.TrimSpace(text)), unknownTypePrefix+" %s; expected an OncoTree code or name", profile.QuoteTerm(text))
	case 1:
		if err := checkAbbreviation(v, text, text, codes[0]); err != nil {
			return "", err
		}
		return codes[0], nil
	default:
		var names []string
		for _, code := range slices.Sorted(slices.Values(codes)) {
			names = append(names, code+" ("+v.GetCancerTypeName(code)+")")
		}
		if slices.ContainsFunc(codes, func(code string) bool { return v.GetTissue(code) != v.GetTissue(codes[0]) }) {
			codes = nil // importers prefill the first suggestion
		}
		return "", profile.NewFieldError("cancer_type", slices.Clone(codes), "cancer type %s has no single OncoTree code; give one, such as %s", profile.QuoteTerm(text), strings.Join(names, " or "))
	}
}

// IsCancerTypeName reports whether text is a cancer type's name of several words,
// rather than a code, an abbreviation or an organ.
func IsCancerTypeName(v *vocabulary.Vocabulary, text string) bool {
	codes, words := findCancerTypes(v, strings.TrimSpace(text)), splitName(text)
	if slices.Contains(words, "to") { // "breast cancer metastatic to bone" names the metastasis
		return false
	}
	return len(codes) == 1 && len(words) > 1 && !benignNamePattern.MatchString(v.GetCancerTypeName(codes[0])) &&
		(len(v.Lineage(codes[0])) > 1 || slices.Contains(words, "malignant") || slices.Contains(strings.Fields(foldName(text)), "cancer"))
}

// benignNamePattern matches the names of OncoTree's common entries that are not cancers.
var benignNamePattern = lazyregexp.New(`(?i)^[^ ]*(?: [^ ]*)? ?(?:adenoma|papilloma|leiomyoma|nevus|angiomyolipoma|oncocytoma)\b|benign|undetermined significance|workup|pregnancy`)
