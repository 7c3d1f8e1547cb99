package omop

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// variant is a concept of OMOP Genomic that is not denied.
type variant struct {
	gene, class string
	// text is in the notation of a case file for a protein substitution. Otherwise [findings] can translate it.
	text string
}

var substitutionPattern = lazyregexp.New(
	`^(\S+) protein: Substitution in position (\d+) of (\w+) replaced by (\w+)( measurement)?$`)

func (r *Reader) applyVariantRule(stated *record, result *fact) bool {
	named, value := stated.standard, stated.getValueName()
	if named.vocabulary != "OMOP Genomic" {
		return false
	}
	if negativePattern.MatchString(value) {
		return true
	}
	gene, _, _ := strings.Cut(named.name, " ")
	result.variant = &variant{gene, named.class, substitutionPattern.ReplaceAllString(named.name, "$1:$3$2$4")}
	if !positivePattern.MatchString(value) {
		result.variant.text = named.name + " with the result " + strings.ReplaceAll(value, ";", " ")
	}
	return true
}

// listFindings returns the variants of events. One variant can have a concept for each of the DNA, the RNA and the
// protein, so the first two count only if they outnumber the gene's protein concepts of that day.
func listFindings(events []*event) (findings []Finding) {
	type key struct {
		day         int32
		gene, class string
	}
	getKey := func(e *event) key {
		if strings.HasSuffix(e.variant.class, "Protein Variant") {
			return key{e.first.First, e.variant.gene, ""}
		}
		return key{e.first.First, e.variant.gene, e.variant.class}
	}
	counts := map[key]int{}
	for _, e := range events {
		counts[getKey(e)]++
	}
	for _, e := range events {
		isNucleicAcid := slices.ContainsFunc([]string{"DNA Variant", "RNA Variant"}, func(suffix string) bool {
			return strings.HasSuffix(e.variant.class, suffix)
		})
		if !isNucleicAcid || counts[getKey(e)] > counts[key{e.first.First, e.variant.gene, ""}] {
			findings = append(findings, Finding{e.variant.text, e.first, e.getLocation()})
		}
	}
	return findings
}
