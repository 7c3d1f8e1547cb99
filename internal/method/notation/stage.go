package notation

import (
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// MaxInputLine is the highest line of therapy that is plausible input. Registries write an unknown line as 88 or 99.
const MaxInputLine = 50

// unknownValues are the conventional spellings of a missing value, in upper case and without punctuation.
var unknownValues = profile.NewWordSet(`UNKNOWN UNK NA NAN NULL NONE MISSING NOTREPORTED NOTAVAILABLE NOTAPPLICABLE NOTRECORDED NOTKNOWN NOTSPECIFIED
	NOTEVALUATED NOTASSESSED NOTDOCUMENTED UNSPECIFIED DISCREPANCY 88 99 888 999`)

func isUnknownValue(text string) bool {
	word := strings.Map(func(r rune) rune {
		if strings.ContainsRune(" _-/.?#[]()", r) {
			return -1
		}
		return r
	}, text)
	return word == "" || unknownValues[word]
}

// stagePattern matches a stage group with its system, its basis (clinical, pathologic, after therapy) and its substage or category M1.
var stagePattern = lazyregexp.New(`^(?:(?:AJCC|FIGO|UICC|ANN ARBOR|LUGANO|CLINICAL|PATHOLOGIC(?:AL)?) )*(?:Y?[CP] ?)?(?:(?:STAGE|STADIUM|STADE)[ :_-]*)?(?:Y?[CP])?` +
	`(?:(IV|I{1,3}|[1-4])(?:\.0|[ -]?(?:[A-ES][1-3]?|[AB][ESX]|NOS))?|(IV|4)[A-C]?,? ?\(?M1[A-D]?\)?|0(?:A|IS)?|X|OCCULT|IN SITU|UNSTAGED|NOT STAGED|UNKNOWN)$`)

// astlerCollerPattern matches the stages C1 to C3 of Dukes, Astler-Coller and Jewett, whose C is not the prefix of a clinical stage.
var astlerCollerPattern = lazyregexp.New(`(?:^|[ :_-])C ?[1-3]$`)

// neuroblastomaStagePattern matches the special stage 4S, which is favorable and no substage of IV.
var neuroblastomaStagePattern = lazyregexp.New(`(?:4|IV)[ -]?S[1-3]?$`)

// NormalizeStage returns I, II, III or IV for spellings such as "IVB", "4", "pIIIA" and "Stage IIIA1".
// It returns "" for an unknown stage, and for stage 0, which no profile can ask for.
func NormalizeStage(text string) (string, error) {
	if index := slices.Index(profile.Stages, text); index >= 0 {
		return profile.Stages[index], nil
	}
	stage := strings.ToUpper(strings.TrimSpace(foldCharacters(text)))
	if isUnknownValue(stage) {
		return "", nil
	}
	groups := stagePattern.FindStringSubmatch(stage)
	if groups == nil || astlerCollerPattern.MatchString(stage) || neuroblastomaStagePattern.MatchString(stage) {
		return "", profile.NewFieldError("stage", slices.Clone(profile.Stages), "unknown stage %s", profile.QuoteTerm(text))
	}
	for index, numeral := range profile.Stages {
		if group := groups[1] + groups[2]; group == numeral || group == strconv.Itoa(index+1) {
			return numeral, nil
		}
	}
	return "", nil
}

var (
	// linePattern has no plural, because "2 lines of therapy" counts the earlier lines.
	linePattern = lazyregexp.New(`^(>= ?)?(?:(?:LINE|LOT|L)[ :_#-]*)?(\d+|[A-Z]+)(?:\.0|ST|ND|RD|TH)?(\+)?(?:[ _-]*(?:L|LINE(?: OF)?(?: THERAPY| TREATMENT)?))?( ?\+| (?:OR|AND) (?:LATER|BEYOND|MORE))?$`)
	// lineCountPattern matches the singular of that count.
	lineCountPattern = lazyregexp.New(`^1[ _-]+LINE OF`)
	ordinals         = strings.Fields("FIRST SECOND THIRD FOURTH FIFTH SIXTH SEVENTH EIGHTH NINTH TENTH")
)

// NormalizeLine returns 1, 2 or MaxLine for spellings such as "2", "2L", "2nd",
// "second line" and "3+", and 0 for an unknown line.
func NormalizeLine(text string) (int, error) {
	number, err := ParseLineNumber(text)
	return min(number, profile.MaxLine), err
}

// ParseLineNumber is NormalizeLine without the upper bound MaxLine.
func ParseLineNumber(text string) (int, error) {
	if len(text) == 1 && text[0] >= '1' && text[0] <= '9' {
		return int(text[0] - '0'), nil
	}
	line := strings.ToUpper(strings.TrimSpace(foldCharacters(text)))
	if isUnknownValue(line) {
		return 0, nil
	}
	groups := linePattern.FindStringSubmatch(line)
	if groups == nil || lineCountPattern.MatchString(line) {
		return 0, NewLineError(text)
	}
	number, err := strconv.Atoi(groups[2])
	if err != nil {
		number = slices.Index(ordinals, groups[2]) + 1
	}
	if isOpenRange := groups[1]+groups[3]+groups[4] != ""; number < 1 || number > MaxInputLine || (isOpenRange && number < profile.MaxLine) {
		return 0, NewLineError(text)
	}
	return number, nil
}

// NewLineError reports that text is no line of therapy.
func NewLineError(text string) *profile.FieldError {
	return profile.NewFieldError("line", nil, "invalid line of therapy %s; expected 1, 2, or 3 for third and later", profile.QuoteTerm(text))
}
