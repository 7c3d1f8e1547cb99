package icd

import (
	"regexp"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
)

func TestCodeGivesNoMoreThanItStates(t *testing.T) {
	terms := definition.DefaultDefinition().Vocabulary
	// "?" starts the suggestion of a review item.
	for expected, texts := range map[string][]string{
		"LUNG":     {"C34", "c34.11", " C3490 ", "C34.9+8010/3", "C34.9+8000/3"},
		"LUAD":     {"C34.1+8140/3", "8140/3-C34.9", "C341 M81403", "C34.11, M-8140/3"},
		"NSCLC":    {"C34.9+8046/3"},
		"PROSTATE": {"C61", "C61.9"},
		"BOWEL":    {"C18.7", "C20", "C18+8140/3"},
		"COAD":     {"C18.7+8140/3"},
		"APAD":     {"C18.1+8140/3"},
		"GIST":     {"C16.9+8936/3", "C49.A2", "8936/3", "C23+8936/3"},
		"DLBCLNOS": {"C83.30", "C16.9+9680/3", "C83.3+9591/3", "C85.9+9680/3"},
		"PCNSL":    {"C83.390"},
		"MEL":      {"C43.9"},
		"SKIN":     {"C44.1"},
		"BCC":      {"C44.311"},
		"HCC":      {"C22.0+8170/3"},
		"?HCC":     {"C22.0"},
		"?GB":      {"C71.1+9440/3"},
		"?IDC":     {"C50.9+8500"},
		"?":        {"C78.0", "C80.1", "C76.2", "D05.1", "C50.9+8500/2", "C34.9+8140/6", "8140/3", "C34.9+8890/3", "C81.1+9680/3"},
		"no code":  {"", "LUAD", "96803", "C34.9 suspected", "C34.9+C50.9", "174.9"},
	} {
		for _, text := range texts {
			code, isCode := Parse(text)
			actual, isCertain := Translate(terms, code)
			if !isCode {
				actual = "no code"
			} else if !isCertain {
				actual = "?" + actual
			}
			if actual != expected {
				t.Errorf("%q: got %s, expected %s", text, actual, expected)
			}
		}
	}
}

func TestEveryRuleIsValidAndReachable(t *testing.T) {
	terms := definition.DefaultDefinition().Vocabulary
	sitePattern := regexp.MustCompile(`^(\*|[CD]\d[\dA][\dA_]{0,3}|C\d\d-C\d\d|C\d{3}-C\d{3})$`)
	morphologyPattern := regexp.MustCompile(`^(-|[89]\d{3}(-[89]\d{3})?)$`)
	for _, line := range loadRules() {
		isValid, isReachable := terms.GetCancerTypeName(line.cancerType) != "", false
		for _, site := range line.sites {
			for _, morphology := range line.morphologies {
				isValid = isValid && sitePattern.MatchString(site) && morphologyPattern.MatchString(morphology)
				lastMorphology := morphology[strings.Index(morphology, "-")+1:]
				isReachable = isReachable || findRule(strings.Split(site, "-")[0], lastMorphology).cancerType == line.cancerType
			}
		}
		if !isValid || !isReachable {
			t.Errorf("%v: isValid is %t and isReachable is %t", line, isValid, isReachable)
		}
	}
}
