package profile

import (
	"strconv"
	"strings"
)

// maxInputLine is the highest line of therapy that is plausible input.
const maxInputLine = 20

var stages = []string{"I", "II", "III", "IV"}

// isUnknownValue reports whether upper-case text is a conventional spelling of a missing value.
func isUnknownValue(text string) bool {
	switch text {
	case "", "UNKNOWN", "NA", "N/A":
		return true
	}
	return false
}

// NormalizeStage returns I, II, III or IV for spellings such as "IVB", "4" and
// "Stage IIIA1", and "" for an unknown stage.
func NormalizeStage(text string) (string, error) {
	stage := strings.ToUpper(strings.TrimSpace(text))
	if isUnknownValue(stage) {
		return "", nil
	}
	stage = strings.TrimSpace(strings.TrimPrefix(stage, "STAGE"))
	if index := strings.IndexAny(stage, "ABCDES"); index > 0 {
		substage := stage[index+1:]
		if substage == "" || substage == "1" || substage == "2" || substage == "3" {
			stage = strings.TrimSpace(stage[:index])
		}
	}
	for index, numeral := range stages {
		if stage == numeral || (len(stage) == 1 && stage[0] == '1'+byte(index)) {
			return numeral, nil
		}
	}
	return "", newFieldError("stage", []string{"I", "II", "III", "IV"}, "unknown stage %s", quoteTerm(text))
}

// NormalizeLine returns 1, 2 or MaxLine for spellings such as "2", "2L", "2nd",
// "second line" and "3+", and 0 for an unknown line.
func NormalizeLine(text string) (int, error) {
	if len(text) == 1 && text[0] >= '1' && text[0] <= '9' {
		return min(int(text[0]-'0'), MaxLine), nil
	}
	line := strings.ToUpper(strings.TrimSpace(text))
	if isUnknownValue(line) {
		return 0, nil
	}
	line, isOpenRange := strings.CutSuffix(line, "+")
	line = strings.TrimSpace(strings.TrimPrefix(strings.TrimSuffix(strings.TrimSuffix(line, "-LINE"), "LINE"), "LINE"))
	for index, ordinal := range [...]string{"FIRST", "SECOND", "THIRD", "FOURTH", "FIFTH"} {
		if line == ordinal {
			line = strconv.Itoa(index + 1)
		}
	}
	for _, suffix := range [...]string{"L", "ST", "ND", "RD", "TH", ".0"} {
		line = strings.TrimSuffix(line, suffix)
	}
	number, err := strconv.Atoi(line)
	if err != nil || number < 1 || number > maxInputLine || (isOpenRange && number < MaxLine) {
		return 0, newLineError(text)
	}
	return min(number, MaxLine), nil
}

func newLineError(text string) *FieldError {
	return newFieldError("line", nil, "invalid line of therapy %s; expected 1, 2, or 3 for third and later", quoteTerm(text))
}
