package answertext

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
)

// This file gives each warning of an answer with strata one position: at its option, beside the verdict, or among the
// details. None is dropped, and one with an unknown code is a caveat of the highest priority.

// MaxCaveatWordCount limits AnswerView.Caveats of an answer with strata.
const MaxCaveatWordCount = 40

const (
	unlistedStandardCode = "unlisted_standard"
	resistanceCode       = "resistance_variant"
	findingNeededCode    = client.WarningFindingNeeded
)

// caveatCodes lists warnings about the patient or the whole answer, the most important first.
var caveatCodes = []string{
	client.WarningEndpointNotRecorded, "ambiguous_code",
	unlistedStandardCode, client.WarningTherapyNeedsPatients, "target_gene_in_context",
	"few_with_finding", findingNeededCode, "no_targeted_therapy", client.WarningSingleSiteTherapy,
	"borrowed_stratum_omitted", client.WarningDimensionNotRecorded, "unbounded_site",
	resistanceCode,
}

// detailCodes lists the warnings that repeat what the columns or the matched profile show.
var detailCodes = []string{"life_tables_missing", "few_in_line", "broader_match"}

// distributeWarnings sets the caveats, the warnings and the notes of the rows.
func (v *AnswerView) distributeWarnings(answer *client.Answer) {
	rowsByName := map[string]*ViewRow{}
	for _, rows := range [][]ViewRow{v.Ranked, v.Unranked} {
		for index := range rows {
			rows[index].Note = appendNewSentences("", rows[index].Note, rows[index].Therapy)
			rowsByName[rows[index].Therapy] = &rows[index]
		}
	}
	v.Warnings = []string{}
	var candidates []client.Warning
	for _, warning := range answer.Warnings {
		isAboutTherapy := warning.Therapy != "" && !slices.Contains(caveatCodes, warning.Code)
		switch {
		case slices.Contains(detailCodes, warning.Code), isStatedInHeadline(warning, answer):
			v.Warnings = append(v.Warnings, warning.Message)
		case (isAboutTherapy || warning.Code == resistanceCode) && slices.Contains(answer.Options, warning.Therapy):
			row := rowsByName[warning.Therapy]
			row.Note = appendNewSentences(row.Note, warning.Message, row.Therapy)
		case isAboutTherapy:
			v.Warnings = append(v.Warnings, warning.Message)
		default:
			candidates = append(candidates, warning)
		}
	}
	slices.SortStableFunc(candidates, func(a, b client.Warning) int {
		return slices.Index(caveatCodes, a.Code) - slices.Index(caveatCodes, b.Code)
	})
	v.setCaveats(candidates)
}

// setCaveats takes candidates in their order. The full text of a shortened one stays among the warnings.
func (v *AnswerView) setCaveats(candidates []client.Warning) {
	v.Caveats = []string{}
	v.Brief.FurtherCaveats = []string{}
	wordCount := 0
	for index, warning := range candidates {
		caveat := shortenWarning(warning, candidates)
		isRepeated := slices.ContainsFunc(candidates[:index], func(earlier client.Warning) bool {
			isSameTherapy := warning.Therapy != "" && earlier.Therapy == warning.Therapy && earlier.Code == warning.Code
			return isSameTherapy || shortenWarning(earlier, candidates) == caveat
		})
		if isRepeated || caveat != warning.Message {
			v.Warnings = append(v.Warnings, warning.Message)
		}
		switch length := len(strings.Fields(caveat)); {
		case isRepeated:
		case wordCount+length <= MaxCaveatWordCount:
			wordCount += length
			v.Caveats = append(v.Caveats, caveat)
		default:
			v.Brief.FurtherCaveats = append(v.Brief.FurtherCaveats, caveat)
		}
	}
}

func isStatedInHeadline(warning client.Warning, answer *client.Answer) bool {
	isStandard := warning.Code == unlistedStandardCode || warning.Code == client.WarningTherapyNeedsPatients
	return isStandard && strings.Contains(answer.Headline, " calls for "+warning.Therapy+", ")
}

// shortenWarning returns the caveat for warning. Those of all that ask for a finding have the same one.
func shortenWarning(warning client.Warning, all []client.Warning) string {
	switch warning.Code {
	case "few_with_finding":
		return "Under 20 counted patients had the findings; most rates describe others."
	case "target_gene_in_context", "no_targeted_therapy":
		return splitSentences(warning.Message)[0]
	case findingNeededCode:
		var genes []string
		for _, other := range all {
			if other.Code == findingNeededCode {
				genes = append(genes, strings.Split(other.Gene, " or ")...)
			}
		}
		slices.Sort(genes)
		return "The options can depend on " + strings.Join(slices.Compact(genes), ", ") + ": enter each result."
	}
	return warning.Message
}

func splitSentences(text string) (sentences []string) {
	for sentence := range strings.SplitAfterSeq(text, ". ") {
		sentences = append(sentences, strings.TrimSpace(sentence))
	}
	return sentences
}

// appendNewSentences returns note with each sentence of text that it lacks. Both can start with the name of therapy.
func appendNewSentences(note, text, therapy string) string {
	for _, sentence := range splitSentences(text) {
		predicate := strings.TrimPrefix(strings.TrimPrefix(sentence, therapy+": "), therapy+" ")
		if note != "" {
			sentence = strings.TrimPrefix(sentence, therapy+": ")
		}
		if !strings.Contains(note, predicate) {
			note = strings.TrimSpace(note + " " + sentence)
		}
	}
	return note
}
