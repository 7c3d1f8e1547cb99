package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// Results of a translation. The parentheses keep them distinct from every therapy and cancer type.
const (
	// Other is an anticancer drug outside the network's therapies.
	Other = "(other)"
	// Ignore is a drug or diagnosis that the import leaves out.
	Ignore = "(ignore)"
)

// Canonical outcomes.
const (
	CompleteResponse   = "CR"
	PartialResponse    = "PR"
	StableDisease      = "SD"
	ProgressiveDisease = "PD"
	NotEvaluable       = "NE"
)

// Adjuvant is the canonical setting of a course without measurable disease.
const Adjuvant = "adjuvant"

// Term is one concept of an export, in each of its spellings, most specific first.
type Term struct {
	// Codes are matched only against the mapping file.
	Codes []string
	// Names are also matched against the network's vocabulary.
	Names []string
}

// NewTerm returns the term of a table cell.
func NewTerm(name string) Term { return Term{Names: []string{name}} }

// Fold removes the differences of letter case, character width, spacing and
// punctuation between spellings of a name. The sign and the fraction of a numeric code are kept.
func Fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) }) {
		return strings.ToLower(text)
	}
	text = norm.NFKC.String(text)
	if match := numericCodePattern.FindStringSubmatch(text); match != nil {
		return strings.Repeat("-", min(len(match[1]), 1)) + match[1] + match[2] + strings.TrimSuffix(strings.TrimRight(match[3], "0"), ".")
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || strings.ContainsRune("_-./()[]", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, text)
}

// numericCodePattern does not match an ICD-9 code such as 174.9, which is also written without its dot.
var numericCodePattern = lazyregexp.New(`^\s*(?:[-−–](\d+)|(\d{1,2}))(\.\d+)?\s*$`)

// IsMissingValue reports whether text is a conventional spelling of an empty cell.
func IsMissingValue(text string) bool {
	if strings.ContainsAny(text, "0123456789") {
		return false // Most cells have a digit, and need not be folded.
	}
	switch Fold(text) {
	case "", "na", "null", "nan", "unknown", "#na", "notavailable", "notapplicable":
		return true
	}
	return false
}

// ResolveDiagnosis returns an OncoTree code, Ignore or a *review.Item.
func (m *Mapping) ResolveDiagnosis(term Term) (string, error) {
	return resolveTerm("diagnoses", m.Diagnoses, term, func(text string) (string, error) { return notation.NormalizeCancerType(m.Definition.Vocabulary, text) }, diagnosisValues)
}

// ParseDiagnosis is ResolveDiagnosis for a name that can also state a stage and findings, as "stage IV triple-negative breast cancer" does.
func (m *Mapping) ParseDiagnosis(term Term) (notation.Diagnosis, error) {
	cancerType, err := m.ResolveDiagnosis(term)
	for _, name := range term.Names {
		if stated, parseErr := notation.ParseDiagnosis(m.Definition.Vocabulary, name); parseErr == nil && (err != nil || len(stated.Findings) > 0 || stated.Stage != "") {
			stated.CancerType = cmp.Or(cancerType, stated.CancerType)
			return stated, nil //nolint:nilerr // ResolveDiagnosis rejects a name that states a stage or findings.
		}
	}
	return notation.Diagnosis{CancerType: cancerType}, err
}

// ResolveOutcome returns a canonical outcome or a *review.Item.
func (m *Mapping) ResolveOutcome(term Term) (string, error) {
	return resolveTerm("outcomes", m.Outcomes, term, normalizeOutcome, "CR, PR, SD, PD or NE")
}

// ResolveSetting returns Adjuvant, "" for every other known setting, or a *review.Item.
func (m *Mapping) ResolveSetting(term Term) (string, error) {
	return resolveTerm("settings", m.Settings, term, normalizeSetting, "adjuvant, neoadjuvant or advanced")
}

var (
	adjuvantPattern    = lazyregexp.New(`(?i)(?:\b|_)(?:adjuvant|post-? ?operative)(?:\b|_)`)
	neoadjuvantPattern = lazyregexp.New(`(?i)(?:\b|_)(?:neo[\pP ]*adjuvant|pre-? ?operative)(?:\b|_)`)
)

// MentionsAdjuvant reports whether text has a word for the adjuvant setting, and none for the neoadjuvant one.
// Unless the text is fully parsed, the word can be negated or refer to an earlier treatment.
func MentionsAdjuvant(text string) bool {
	return adjuvantPattern.MatchString(text) && !neoadjuvantPattern.MatchString(text)
}

// StatesAdjuvant reports whether a line of text is only the adjuvant setting and a treatment, as "FOLFOX (adjuvant)" is.
func StatesAdjuvant(text string) bool {
	return MentionsAdjuvant(text) && statesSetting(text, adjuvantPattern)
}

func statesSetting(text string, setting *lazyregexp.Regexp) bool {
	return slices.ContainsFunc(strings.Split(text, "\n"), func(line string) bool {
		rest := setting.ReplaceAllString(line, " ")
		isGeneric := slices.Contains([]string{"", "therapy", "treatment", "chemotherapy", "immunotherapy", "intent"}, Fold(rest))
		return rest != line && (isGeneric || len(drug.ParseNames(rest)) > 0)
	})
}

// dividedSuffix cannot end a result of Fold.
const dividedSuffix = "/"

// foldTerm returns the key of text in a table of a Mapping. An entry for "T-AC" must not change the regimen TAC.
func foldTerm(text string) string {
	if drug.HasDividedName(text) {
		return Fold(text) + dividedSuffix
	}
	if key := Fold(text); key != "" {
		return key
	}
	return review.FoldKey(text) // A text of only punctuation, such as "-", is neither the empty one nor "+".
}

// Lookup returns the value of term in a table of a Mapping, without consulting the vocabulary.
func Lookup(table map[string]string, term Term) (value string, isMapped bool) {
	for _, spelling := range slices.Concat(term.Codes, term.Names) {
		if key := Fold(spelling); key != "" && !hasKey(table, key) && !hasKey(table, key+dividedSuffix) {
			continue // Most terms have no entry, and need not be split into words.
		}
		if value, isMapped := table[foldTerm(spelling)]; isMapped {
			return value, true
		}
	}
	return "", false
}

func hasKey(table map[string]string, key string) bool {
	_, isListed := table[key]
	return isListed
}

func resolveTerm(tableName string, table map[string]string, term Term, normalize func(string) (string, error), validValues string) (string, error) {
	if value, isMapped := Lookup(table, term); isMapped {
		return value, nil
	}
	missing := newRequiredItem(tableName, term, validValues)
	for _, name := range term.Names {
		value, err := normalize(norm.NFKC.String(name))
		if err == nil {
			return value, nil
		}
		if len(term.Codes)+len(term.Names) == 1 {
			missing.Cause = err
		}
		missing.Suggestion = cmp.Or(missing.Suggestion, findSuggestion(err))
	}
	return "", missing
}

// findSuggestion returns the only value that err suggests, or "".
func findSuggestion(err error) string {
	if field, ok := errors.AsType[*profile.FieldError](err); ok && len(field.Suggestions) == 1 {
		return field.Suggestions[0]
	}
	return ""
}

func newRequiredItem(tableName string, term Term, validValues string) *review.Item {
	item := newReviewItem(tableName, term, validValues)
	item.IsRequired = true
	return item
}

// normalizeOutcome accepts only response categories. A trend such as "improved"
// does not establish the tumor shrinkage that a partial response requires.
func normalizeOutcome(text string) (string, error) {
	switch Fold(text) {
	case "cr", "completeresponse", "completeresponsecr":
		return CompleteResponse, nil
	case "pr", "partialresponse", "partialresponsepr":
		return PartialResponse, nil
	case "sd", "stabledisease", "stablediseasesd":
		return StableDisease, nil
	case "pd", "progressivedisease", "progressivediseasepd", "clinicalprogressivedisease", "progression":
		return ProgressiveDisease, nil
	case "ne", "notevaluable", "notevaluablene", "nonevaluable", "inevaluable", "unevaluable", "notevaluated", "notassessed", "pending":
		return NotEvaluable, nil
	}
	if IsMissingValue(text) {
		return NotEvaluable, nil
	}
	return "", fmt.Errorf("unknown outcome %.128q, expected CR, PR, SD, PD or NE", text)
}

func normalizeSetting(text string) (string, error) {
	switch strings.TrimSuffix(Fold(text), "therapy") {
	case Adjuvant, "adj", "postoperative":
		return Adjuvant, nil
	case "neoadjuvant", "preoperative", "advanced", "locallyadvanced", "metastatic", "palliative", "recurrent", "relapsed",
		"curative", "definitive", "induction", "maintenance", "salvage":
		return "", nil
	}
	if StatesAdjuvant(text) {
		return Adjuvant, nil
	}
	if IsMissingValue(text) || statesSetting(text, neoadjuvantPattern) {
		return "", nil
	}
	return "", fmt.Errorf("unknown setting %.128q, expected adjuvant, neoadjuvant or advanced", text)
}
