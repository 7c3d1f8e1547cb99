package form

import (
	"cmp"
	"fmt"
	"strconv"

	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// Choices holds the values of the form's radio buttons.
type Choices struct {
	Stage        string           `json:"stage"`
	Line         string           `json:"line"`
	Endpoint     profile.Endpoint `json:"endpoint"`
	ECOG         string           `json:"ecog"`
	TherapyLevel string           `json:"therapy_level"`
	// Qualifiers names what the stated values have beyond these, such as a substage.
	Qualifiers []string `json:"qualifiers,omitempty"`
	// Messages says why a value is missing.
	Messages []string `json:"messages"`
}

// NormalizeChoices returns the canonical form of each valid value that a link states.
func NormalizeChoices(parser *input.Parser, stated Choices) Choices {
	stage, stageErr := notation.NormalizeStage(stated.Stage)
	if stageErr == nil && stage == "" && !input.IsPlaceholder(stated.Stage) {
		stageErr = fmt.Errorf("stage %s cannot be matched", profile.QuoteTerm(stated.Stage))
	}
	line, lineErr := notation.ParseLineNumber(stated.Line)
	endpoint, endpointErr := profile.NormalizeEndpoint(string(stated.Endpoint))
	qualifiers, qualifierErr := notation.ListQualifiers(parser.Definition.Vocabulary, profile.Profile{Stage: stated.Stage, Line: line, ECOG: stated.ECOG, Qualifiers: stated.Qualifiers}, profile.Profile{Stage: stage})
	ecog, ecogErr := notation.NormalizeECOG(stated.ECOG)
	level, levelErr := notation.NormalizeTherapyLevel(stated.TherapyLevel)
	choices := Choices{Qualifiers: qualifiers, Stage: stage, Endpoint: endpoint, ECOG: ecog}
	if levelErr == nil && stated.TherapyLevel != "" {
		choices.TherapyLevel = cmp.Or(level, profile.LevelClass)
	}
	if line > 0 {
		choices.Line = strconv.Itoa(min(line, profile.MaxLine))
	}
	for _, err := range []error{stageErr, lineErr, endpointErr, qualifierErr, ecogErr, levelErr} {
		if err != nil {
			choices.Messages = append(choices.Messages, input.NewProblem(err).Message)
		}
	}
	return choices
}
