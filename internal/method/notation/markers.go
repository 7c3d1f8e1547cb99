package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file reads the results of stains and genome-wide markers, which come as categories and scores.

// markerSynonyms maps a marker and a word to the result that the word means for it.
var markerSynonyms = map[profile.Biomarker]string{
	{Gene: "MSI", Variant: "unstable"}: "high", {Gene: "MMR", Variant: "loss"}: "deficient", {Gene: "HRD", Variant: "deficient"}: "positive", {Gene: "HRD", Variant: "high"}: "positive",
	{Gene: "HRD", Variant: "proficient"}: "negative", {Gene: "HRD", Variant: "low"}: "negative", {Gene: "ER", Variant: "high"}: "positive", {Gene: "PR", Variant: "high"}: "positive",
	{Gene: "ER", Variant: "low"}: "positive", {Gene: "PR", Variant: "low"}: "positive", // low expression, 1 to 10% of cells, is positive
	{Gene: "1P19Q", Variant: "deletion"}: "codeleted", {Gene: "1P19Q", Variant: "loss"}: "codeleted", {Gene: "1P19Q", Variant: "proficient"}: "negative",
}

func interpretMarker(marker string, tokens []token) (reading, *profile.FieldError) {
	validResults := profile.MarkerVariants[marker]
	abnormal, normal := validResults[0], validResults[len(validResults)-1]
	resultError := profile.NewFieldError("variant", slices.Clone(validResults), "unknown %s result; give the report's category", marker)
	var results []string
	for _, word := range slices.Concat(listLevels(tokens), listValues(tokens, classToken, "expression")) {
		if synonym, found := markerSynonyms[profile.Biomarker{Gene: marker, Variant: word}]; found {
			word = synonym
		}
		if !slices.Contains(validResults, word) {
			return reading{}, resultError
		}
		results = append(results, word)
	}
	results = slices.Compact(results)
	scoreResult := classifyScore(marker, tokens)
	switch {
	case hasSpecificSubject(tokens) || containsValue(tokens, resultToken, "wildtype"):
	case (marker == "TMB" || marker == "HRD") && containsValue(tokens, labelToken, "ihc", "ish"): // neither test measures them
	case marker == "MSI" && results == nil && (containsValue(tokens, classToken, "expression") || containsValue(tokens, labelToken, "protein") ||
		containsValue(tokens, labelToken, "ihc") && !isNegated(tokens)): // present proteins are the normal result
	case len(results) > 1:
		return newConflictError(marker)
	case results != nil && !isNegated(tokens), results != nil && results[0] == normal && !containsKind(tokens, negatorToken):
		return newReading(marker, results[0])
	case results != nil && results[0] == abnormal && len(validResults) == 2:
		return newReading(marker, normal)
	case results != nil && results[0] == abnormal:
		return reading{reason: ReasonAbsent}, nil
	case results != nil, marker == "MMR" && !isBare(tokens): // "MMR negative" is written for both results
	case !isNegated(tokens) && hasResult(tokens) && scoreResult == normal:
		return newConflictError(marker)
	case isNegated(tokens):
		return newReading(marker, normal)
	case hasResult(tokens):
		return newReading(marker, abnormal)
	case scoreResult != "":
		return newReading(marker, scoreResult)
	case containsKind(tokens, numberToken, labelToken, pathogenicToken):
	case profile.NamesAbnormalResult(marker) || containsKind(tokens, classToken) && abnormal == "positive":
		return newReading(marker, abnormal)
	case isBare(tokens):
		return newReading(marker, "")
	}
	return reading{}, resultError
}

// classifyScore returns the result that the marker's one score determines by its standard threshold, or "".
func classifyScore(marker string, tokens []token) string {
	numbers := filterTokens(tokens, numberToken)
	if index := slices.IndexFunc(numbers, func(t token) bool { return t.value == "%" }); index >= 0 && len(listValues(numbers, numberToken)) == len(numbers) {
		numbers = numbers[index : index+1] // the share of cells decides, whatever the intensity
	}
	if len(numbers) != 1 {
		return ""
	}
	isReceptor := profile.ReceptorGenes[marker] != "" || marker == profile.HormoneReceptor
	switch number := numbers[0]; {
	case marker == "TMB" && number.value == "":
		return compareScore(number, 10, "low", "high") // mutations per megabase
	case isReceptor && (number.value == "%" || number.value == "+"):
		return compareScore(number, 1, "negative", "positive")
	case isReceptor && (number.value == "/8" || containsValue(tokens, labelToken, "allred")):
		return compareScore(number, 3, "negative", "positive")
	}
	return ""
}

// compareScore returns below or atLeast, or "" if number is a range that contains threshold.
func compareScore(number token, threshold float64, below, atLeast string) string {
	switch {
	case number.lower >= threshold:
		return atLeast
	case number.upper < threshold:
		return below
	}
	return ""
}

// interpretPDL1Score reads a PD-L1 result with a score. Under 1 it is negative, and a tumor proportion
// score is high from 50%. Other thresholds depend on the cancer type, so a stated category prevails where the score allows it.
func interpretPDL1Score(tokens []token) (reading, *profile.FieldError) {
	numbers, levels := filterTokens(tokens, numberToken), listLevels(tokens)
	result, isCombinedScore := "", containsValue(tokens, labelToken, "cps")
	if number := numbers[0]; len(numbers) == 1 && number.lower <= 100 && !containsValue(tokens, labelToken, "ic", "measure") &&
		(number.value == "%" || number.value == "" && (isCombinedScore || containsValue(tokens, labelToken, "tps") && !isFraction(number))) {
		result = compareScore(number, 1, "negative", "positive")
		if number.lower >= 50 && !isCombinedScore {
			result = "high"
		}
	}
	isAnyStained, isAllStained := isAnyAtLeast(numbers, 1), !slices.ContainsFunc(numbers, func(t token) bool { return t.upper < 1 })
	switch level := strings.Join(levels, " "); {
	case isNegated(tokens) && (levels != nil || slices.ContainsFunc(numbers, func(t token) bool { return t.upper >= 1 })), result == "high" && level == "low",
		!isNegated(tokens) && !isAllStained && (level == "high" || containsValue(tokens, resultToken, "positive") && (result == "" || hasVerdict(withoutNumbers(tokens)))),
		level == "high" && result == "positive" && !isCombinedScore && numbers[0].upper < 50:
		return newConflictError("CD274")
	case isNegated(tokens):
		result = "negative"
	case level == "high", level == "low" && result == "" && !isAnyStained:
		result = level
	case result == "" && levels == nil && hasResult(tokens) && isAllStained && (len(numbers) == 1 || !isAnyAtLeast(numbers, 50)):
		result = "positive"
	case result == "":
		return reading{}, profile.NewFieldError("variant", []string{"high", "positive", "negative"},
			"this PD-L1 score determines no category; give one TPS or CPS, or the report's category")
	}
	return newReading("CD274", result)
}

// isHER2Status reports whether tokens give the result of a stain or an in situ hybridization.
func isHER2Status(tokens []token) bool {
	return !isBare(tokens) && !hasSpecificSubject(tokens) && hasOnlyClasses(tokens, "amp", "expression") && !containsKind(tokens, pathogenicToken) &&
		len(listValues(tokens, resultToken, "positive", "detected", "negative", "minus", "low", "high")) == 0 &&
		len(listValues(tokens, reasonToken, string(ReasonUncertain))) == 0
}

// moveHybridizationBeforeResult rewrites "equivocal by FISH," as "FISH equivocal,". Without the comma, the result would be that of the stain.
func moveHybridizationBeforeResult(tokens []token) []token {
	index := slices.Index(tokens, token{kind: labelToken, value: "equivocal"})
	if index < 1 || isStained(tokens) || containsKind(tokens[:index], numberToken) {
		return tokens
	}
	next := index + 1
	if next < len(tokens) && tokens[next].value == "parenthesis" {
		next++
	}
	if next+1 >= len(tokens) || tokens[next].value != "ish" || tokens[next+1].value != "comma" {
		return tokens
	}
	return slices.Concat(tokens[:index-1], tokens[next:next+1], tokens[index-1:index+1], tokens[next+1:])
}

// splitHER2Tests separates the tokens about in situ hybridization from those about the stain or the overall status.
func splitHER2Tests(tokens []token) (stain, hybridization []token, score int, ok bool) {
	isHybridization, isMeasure, score := false, false, -1
	for index, next := range tokens {
		isAmplification := containsValue(tokens[index:index+1], classToken, "amp") ||
			next.kind == negatorToken && containsValue(tokens[index:min(index+3, len(tokens))], classToken, "amp")
		switch {
		case isAmplification || next.kind == labelToken && next.value == "ish":
			isHybridization = true
		case next.value == "ihc" || next.value == "expression":
			isHybridization, isMeasure = false, false
		case next.value == "measure":
			isMeasure = true
		}
		isCopyCount := isMeasure || next.value == "" && containsValue(tokens[index:min(index+2, len(tokens))], labelToken, "measure")
		switch {
		case next.kind == numberToken && (next.value == "+" || next.value == "" && !isCopyCount):
			if next.lower != next.upper || !slices.Contains([]float64{0, 1, 2, 3}, next.lower) || score >= 0 && score != int(next.lower) || isHybridization && next.value == "" {
				return nil, nil, 0, false
			}
			score = int(next.lower)
		case isHybridization:
			hybridization = append(hybridization, next)
		default:
			stain = append(stain, next)
		}
	}
	// In "negative by FISH" and "negative for amplification", the result precedes its test.
	if hybridization != nil && !hasResult(hybridization) && (score < 0 || score == 2) && listLevels(stain) == nil {
		return nil, slices.Concat(stain, hybridization), score, true
	}
	return stain, hybridization, score, true
}

func isPositiveHER2Word(word token, stain []token) bool {
	switch {
	case word.kind != resultToken:
		return false
	case word == plusSign, word.isImplied, word.value == "detected":
		return (word.value == "positive" || word.value == "detected") && (!isStained(stain) || containsValue(stain, labelToken, "increased"))
	}
	return word.value == "positive" || word.value == "high"
}

// namesOnlyAmplificationTest reports whether tokens have no result, as "FISH for amplification" and "amplification testing" do not.
func namesOnlyAmplificationTest(tokens []token) bool {
	index := slices.IndexFunc(tokens, func(t token) bool { return t.kind == classToken && t.value == "amp" })
	return index >= 0 && !hasResult(tokens) && !containsKind(tokens, numberToken) &&
		(containsValue(tokens[:index], prepositionToken, "for") || containsValue(tokens[index+1:], labelToken, "test"))
}

// cutMissingHybridization returns the stain of tokens such as "3+, FISH not performed", if its score needs no hybridization. Otherwise it returns nil.
func cutMissingHybridization(tokens []token) []token {
	index, last := slices.Index(tokens, token{kind: labelToken, value: "ish"}), len(tokens)-1
	if index < 0 || !containsValue(tokens[last:], reasonToken, string(ReasonFailed)) || !isBare(tokens[index:last]) || containsKind(tokens[:index], reasonToken) {
		return nil
	}
	if _, hybridization, score, _ := splitHER2Tests(tokens[:index]); hybridization != nil || score < 0 || score == 2 {
		return nil
	}
	return tokens[:index]
}

// deniesStain reports whether tokens say "IHC negative", "negative by IHC" or "no expression", which exclude the score 2+. "Negative (IHC 2+)" gives the overall status.
func deniesStain(tokens []token) bool {
	if containsValue(tokens, classToken, "expression") && !containsValue(tokens, labelToken, "increased") && containsKind(tokens, negatorToken) {
		return true
	}
	tokens = slices.DeleteFunc(slices.Clone(tokens), func(t token) bool { return t.kind == colonToken })
	for index := 0; index+1 < len(tokens); index++ {
		if tokens[index].value == "ihc" && isNegated(tokens[index+1:index+2]) || index+2 == len(tokens) && isNegated(tokens[index:index+1]) && tokens[index+1].value == "ihc" {
			return true
		}
	}
	return false
}

// interpretHER2Status combines the stain's score, the in situ hybridization and the stated status, as ASCO and CAP define them.
func interpretHER2Status(tokens []token) (reading, *profile.FieldError) {
	stain, hybridization, score, ok := splitHER2Tests(tokens)
	isNotAmplified := isNegated(hybridization)
	isAmplified := !isNotAmplified && (hasSubject(hybridization) || containsKind(hybridization, resultToken))
	isLow := containsValue(stain, resultToken, "low")
	isNegative := isNegated(stain) || isLow
	// Any score has some staining, and "IHC +" can be the score 1+. A share of cells needs the score of its intensity.
	isPositive := !isNegated(stain) && (slices.ContainsFunc(stain, func(t token) bool { return isPositiveHER2Word(t, stain) }) ||
		containsValue(stain, labelToken, "increased") && score < 0 && !isLow)
	if score < 0 && containsValue(stain, numberToken, "%") {
		isPositive = false
	}
	switch {
	case !ok, hasConflictingResults(stain), hasConflictingResults(hybridization), containsValue(hybridization, resultToken, "low"),
		isLow && (isPositive || score == 0 || containsKind(stain, negatorToken)), score == 3 && (isNegative || isNotAmplified),
		score == 3 && slices.ContainsFunc(stain, func(t token) bool { return t.value == "%" && t.upper <= 10 }), // 3+ requires more than 10% of cells
		isAmplified && !isPredicate(hybridization) && isNegated(stain) && !isStained(stain) && score < 0,        // "negative for HER2 amplification, high"
		isPositive && !isAmplified && (isNotAmplified || score == 0 || score == 1):
		return newConflictError("ERBB2")
	case isAmplified && namesOnlyAmplificationTest(hybridization):
		return newNoResultError("ERBB2")
	case score == 2 && hybridization == nil && (deniesStain(tokens) || isNegative && containsValue(stain, labelToken, "sequencing")):
		return newConflictError("ERBB2")
	case isPositive && hybridization == nil && score < 0 && !isStained(stain) && containsValue(stain, labelToken, "sequencing"):
		return reading{}, profile.NewFieldError("variant", []string{"amp", "mutation"}, "a positive sequencing result of HER2 can be an amplification or a mutation")
	case containsKind(hybridization, reasonToken):
	case isAmplified:
		return newReading("ERBB2", "amp")
	case score == 3:
		return newReading("ERBB2", "positive")
	case isLow, score == 1, score == 2 && (isNotAmplified || isNegative),
		score < 0 && isNotAmplified && (!isNegative || isStained(stain)) && containsValue(stain, labelToken, "equivocal"): // an equivocal stain is 2+
		return newReading("ERBB2", "low")
	case score == 0, isNegative, isNotAmplified:
		return newReading("ERBB2", "negative")
	case score == 2 || containsKind(stain, reasonToken):
	case isPositive:
		return newReading("ERBB2", "positive")
	default:
		return reading{}, profile.NewFieldError("variant", []string{"positive", "amp", "low", "negative"}, "the description states no HER2 status; give the score or the report's conclusion")
	}
	return reading{reason: ReasonUncertain}, nil
}

// resolveEquivocalHER2 reads a negative HER2 result together with an equivocal one in any other clause, since a report can list other markers between them.
func (p *textParser) resolveEquivocalHER2() {
	isEquivocal := func(c clause) bool {
		return c.gene == "ERBB2" && c.nonAlteration.Reason == ReasonUncertain && isHER2Status(c.listTokens())
	}
	sourceIndex := slices.IndexFunc(p.statements, func(s *statement) bool { return slices.ContainsFunc(s.clauses, isEquivocal) })
	if sourceIndex < 0 {
		return
	}
	source, low := p.statements[sourceIndex], profile.Biomarker{Gene: "ERBB2", Variant: "low"}
	equivocal := source.clauses[slices.IndexFunc(source.clauses, isEquivocal)]
	for _, current := range p.statements {
		findingIndex := slices.Index(current.findings, profile.Biomarker{Gene: "ERBB2", Variant: "negative"})
		clauseIndex := slices.IndexFunc(current.clauses, func(c clause) bool { return c.gene == "ERBB2" && isHER2Status(c.listTokens()) && !isEquivocal(c) })
		if findingIndex < 0 || clauseIndex < 0 {
			continue
		}
		if joint, err := interpretHER2Status(slices.Concat(source.test.method, equivocal.listTokens(), current.test.method, current.clauses[clauseIndex].listTokens())); err != nil {
			current.refuse(profile.NewFieldError("variant", nil, "the text has an equivocal and a negative HER2 result; give the current score and its hybridization together"))
		} else if slices.Contains(joint.findings, low) {
			current.findings[findingIndex] = low
			source.nonAlterations = slices.DeleteFunc(source.nonAlterations, func(item NonAlteration) bool { return item == equivocal.nonAlteration })
		}
	}
}

// refuseUnconfirmedHER2 refuses a negative HER2 beside the score 2+ and a hybridization without a result, which alone can decide that score.
func (p *textParser) refuseUnconfirmedHER2() {
	var isEquivocal, isMissing bool
	var negatives []*statement
	for _, current := range p.statements {
		for _, c := range current.clauses {
			if c.gene != "ERBB2" {
				continue
			}
			tokens := c.listTokens()
			isHybridization := containsValue(tokens, labelToken, "ish")
			isEquivocal = isEquivocal || slices.ContainsFunc(tokens, func(t token) bool { return t.kind == numberToken && t.value == "+" && t.lower == 2 })
			switch {
			case isHybridization && c.nonAlteration.Reason != ReasonFailed:
				return
			case isHybridization:
				isMissing = true
			case slices.Contains(current.findings, profile.Biomarker{Gene: "ERBB2", Variant: "negative"}):
				negatives = append(negatives, current)
			}
		}
	}
	for _, current := range negatives {
		if isEquivocal && isMissing {
			current.refuse(profile.NewFieldError("variant", nil, "HER2 2+ is not negative while its hybridization has no result; give only the current result"))
		}
	}
}

// isFraction reports whether number is between 0 and 1, as a spreadsheet exports a percentage without its unit.
func isFraction(number token) bool { return number.lower > 0 && number.lower < 1 }
