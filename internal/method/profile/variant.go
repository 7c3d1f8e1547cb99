package profile

import (
	"slices"
	"strings"
)

// This file reads a finding that comes as two fields, a gene and a variant.

// NormalizeBiomarker returns the canonical form of one finding whose gene comes from a column or a code, so that
// a well-formed symbol outside the vocabulary is accepted. Its error is a *FieldError or a *NonAlteration.
func (v *Vocabulary) NormalizeBiomarker(gene, variant string) (Biomarker, error) {
	if symbol := v.geneSpellings[gene]; symbol != "" && isCanonicalVariant(symbol, variant) {
		return Biomarker{symbol, variant}, nil
	}
	input := Biomarker{gene, variant}
	switch parsed := v.parseBiomarker(input, acceptAnyGene); {
	case len(parsed.Errors) > 0:
		return Biomarker{}, parsed.Errors[0]
	case len(parsed.Findings)+len(parsed.NonAlterations) > 1:
		return Biomarker{}, newFieldError("variant", nil, "%s is more than one finding", quoteTerm(input.String()))
	case len(parsed.NonAlterations) > 0:
		return Biomarker{}, &parsed.NonAlterations[0]
	default:
		return parsed.Findings[0], nil
	}
}

// RenormalizeFinding returns the canonical findings for one that was canonical under an earlier release or vocabulary.
// There are none if stored is not an alteration, such as a synonymous change, or was never a finding, such as "PENDING".
func (v *Vocabulary) RenormalizeFinding(stored Biomarker) []Biomarker {
	if stored.IsDeferred() {
		return v.ParseFindings(stored.Variant, nil).Findings
	}
	parsed := v.parseBiomarker(stored, acceptAnyGene)
	if len(parsed.Errors) > 0 && stored.IsAlteration() && v.findGene(stored.Gene) != "" && markerVariants[stored.Gene] == nil {
		parsed = v.parseBiomarker(Biomarker{Gene: stored.Gene}, nil) // the variant has lost its reading, but the gene is still altered
		if strings.Contains(stored.Variant, fusionSeparator) {
			parsed = v.parseBiomarker(Biomarker{stored.Gene, "fusion"}, nil)
		}
	}
	return parsed.Findings
}

// CanReadStoredFinding reports whether stored has a meaning, which can be that it is no alteration. An ambiguous symbol such as MLL4 has none.
func (v *Vocabulary) CanReadStoredFinding(stored Biomarker) bool {
	return len(v.parseBiomarker(stored, acceptAnyGene).Errors) == 0 || len(v.RenormalizeFinding(stored)) > 0
}

func acceptAnyGene(string) bool { return true }

// parseBiomarker reads input, whose Gene can also be free text. The result has at least one item.
func (v *Vocabulary) parseBiomarker(input Biomarker, isKnownGene func(string) bool) ParsedFindings {
	if len(input.Gene)+len(input.Variant) > maxStatementLength {
		return ParsedFindings{Errors: []*FieldError{newLengthError()}}
	}
	name, variant := strings.ToUpper(strings.TrimSpace(input.Gene)), strings.TrimSpace(foldCharacters(input.Variant))
	text := strings.TrimSpace(input.Gene + " " + variant)
	if isKnownGene == nil {
		isKnownGene = func(string) bool { return false }
	}
	symbol := v.findGene(name)
	if symbol == "" && v.canBeSymbol(name) && isKnownGene(name) {
		symbol = name
	}
	if symbol == "" {
		parsed := v.ParseFindings(text, isKnownGene)
		if name == "" || len(parsed.Findings)+len(parsed.NonAlterations)+len(parsed.Errors) == 0 {
			return ParsedFindings{Errors: []*FieldError{newFieldError("gene", nil, "a gene is required")}}
		}
		return parsed
	}
	if isCanonicalVariant(symbol, variant) || isCanonicalRange(Biomarker{symbol, variant}) {
		return ParsedFindings{Findings: []Biomarker{{symbol, variant}}}
	}
	var parsed ParsedFindings
	words, err := v.scanVariant(symbol, variant, isKnownGene)
	if err == nil {
		var result statementReading
		result, err = interpretStatement(text, words)
		parsed.Findings, parsed.NonAlterations, parsed.mutationDenials = result.findings, result.nonAlterations, result.listMutationDenials()
	}
	if err == nil {
		return parsed
	}
	// The split into two fields can have cut a phrase, as in "MSI H" or "BRCA 1".
	if whole := v.ParseFindings(text, func(string) bool { return false }); len(whole.Errors) == 0 && len(whole.Findings) > 0 {
		return whole
	}
	return ParsedFindings{Errors: []*FieldError{err}}
}

// scanVariant returns the token of symbol and those of its variant, before applyQualifiers.
func (v *Vocabulary) scanVariant(symbol, variant string, isKnownGene func(string) bool) ([]token, *FieldError) {
	tokens := []token{{kind: geneToken, value: symbol}}
	t := tokenizer{vocabulary: v, lastGene: symbol}
	if _, isChange := parseProteinChange(variant); isChange && len(variant) <= maxTermLength && !exonRangePattern.MatchString(strings.ToUpper(variant)) {
		return append(tokens, token{kind: changeToken, value: strings.ToUpper(variant)}), nil
	}
	if strings.Contains(variant, fusionSeparator) {
		t.isKnownGene = isKnownGene // elsewhere in a variant, an unknown word is not a gene
	}
	if err := t.scanText(variant); err != nil {
		return append(tokens, t.tokens...), err
	}
	if symbol == "HR" && !hasSubject(t.tokens) && containsValue(t.tokens, resultToken, "positive", "negative", "minus") {
		tokens[0].value = hormoneReceptor
	}
	words := slices.Concat(tokens, t.tokens)
	variantTokens, err := joinFusionPartners(slices.DeleteFunc(t.tokens, isQualifier))
	if len(variantTokens) > 0 && isGeneOrPair(variantTokens[0]) {
		if !sharesGene(symbol, variantTokens[0].value) {
			return words, newFieldError("variant", nil, "variant %s names another gene than %s", quoteTerm(variant), symbol)
		}
		// Without this, symbol and the first partner would be joined, as in "ALK" and "EML4-ALK".
		words = slices.Insert(words, 1, token{kind: separatorToken, value: "parenthesis"})
	}
	return words, err
}

// isCanonicalVariant is the allocation-free path for the findings that most case files consist of. It can return false for a canonical variant.
func isCanonicalVariant(symbol, variant string) bool {
	if results, isMarker := markerVariants[symbol]; isMarker {
		return symbol != hormoneReceptor && slices.Contains(results, variant)
	}
	if _, isFamily := geneFamilies[symbol]; isFamily || symbol == "PGR" || symbol == "HR" || symbol == "TTF1" {
		return false
	}
	if isCanonicalSubstitution(variant) {
		codon := variant[:len(variant)-1]
		return variant[0] != variant[len(variant)-1] && !histoneCodons[codon] &&
			renumberedCodons[Biomarker{symbol, codon}] == 0 && equivalentChanges[Biomarker{symbol, variant}] == "" && translateNucleotideChange(symbol, variant) == ""
	}
	return variant == "" || generalClasses[variant] && (symbol != "ERBB2" || variant != "high") || variant == "positive" && (symbol == "ERBB2" || symbol == "CD274")
}
