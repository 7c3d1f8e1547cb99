package mcode

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file reads the words in the name of a test that change the meaning of its value.

var (
	namedCategoryPattern  = regexp.MustCompile(`(?i)\b(?:negative|low|high|stable|proficient|intact)\b`)
	namedThresholdPattern = regexp.MustCompile(`(?i)(?:[TC]PS ?)?(?:[<>]=?|[≤≥]) ?\d+ ?%?`)
	// legendPattern matches a remark, or the list of the possible values.
	legendPattern = regexp.MustCompile(`(?i)\([^)]*\)|\b(?:\w+ if|cut-?off)\b.*|\bpositive(?:/| or )negative\b|\b(?:high|low)[- ](?:resolution|throughput|sensitivity|grade)\b`)
	// passengerTestPattern matches a test whose positive result is no alteration.
	passengerTestPattern = regexp.MustCompile(`(?i)\b(?:(?:uncertain|unknown) significance|VUS|benign|silent)\b| synonymous`)
	// geneListPattern matches the genes at the start of a name, as in "BRCA1/2" and "KRAS and NRAS".
	geneListPattern = regexp.MustCompile(`^[A-Z][A-Z0-9]{2,7}(?:(?:/|::|, | (?:and|or|&) )(?:[A-Z][A-Z0-9]{2,7}|\d)\b)+`)
	symbolPattern   = regexp.MustCompile(`[A-Z][A-Z0-9]{2,7}`)
)

// findNamedResult returns the result that the name of a marker test states, as in "MSI stable", unless it is test.positiveVariant.
// The value then says whether that result holds.
func findNamedResult(test assay, name string) string {
	name = legendPattern.ReplaceAllString(name, "")
	if threshold := namedThresholdPattern.FindAllString(name, 2); test.gene == "CD274" && len(threshold) == 1 {
		return threshold[0]
	}
	if categories := namedCategoryPattern.FindAllString(name, 2); len(categories) == 1 && !strings.EqualFold(categories[0], test.positiveVariant) {
		return categories[0]
	}
	return ""
}

// readSharedTest reports whether item is one test of several genes. Its binary result is a finding only of a fusion or a gene family.
func (c *Collector) readSharedTest(read *content, item *resource, result string) bool {
	name := read.result.name
	list := geneListPattern.FindString(name)
	var genes []string
	for _, symbol := range symbolPattern.FindAllString(list, -1) {
		if named, err := c.normalizeBiomarker(symbol, ""); err == nil && c.mapping.Definition.Vocabulary.IsListedGene(symbol) {
			genes = append(genes, named.Gene)
		}
	}
	if len(genes) == 0 || len(genes) == 1 && !strings.Contains(list, "/") {
		return false
	}
	read.kind, read.result.method = kindVariant, name
	listAlterations := func(text string) []profile.Biomarker {
		if parsed := c.mapping.Definition.Vocabulary.ParseFindings(text, nil); len(parsed.Errors) == 0 {
			return slices.DeleteFunc(parsed.Findings, func(item profile.Biomarker) bool { return !item.IsAlteration() })
		}
		return nil
	}
	value, tested := cmp.Or(item.getValue().toTerm().Names...), listAlterations(name+": "+resultPositive)
	alterations := listAlterations(value) // A value such as "KRAS G12D" names its own gene.
	if result == resultPositive && len(tested) == 1 {
		alterations = tested
	}
	for _, alteration := range alterations {
		read.result.addFinding(alteration)
	}
	stated, err := c.normalizeBiomarker(genes[0], value)
	switch other, isUnderstood := errors.AsType[*profile.NonAlteration](err); {
	case len(alterations) > 0:
	case result == resultNegative, err == nil && (stated.Variant == "wildtype" || stated.Variant == resultNegative):
		read.note = "the tested variants are reported as absent"
		for _, alteration := range tested {
			c.addEmptyResult(read, alteration.Gene, alteration.Variant)
		}
	case isUnderstood:
		read.note = describeNonAlteration(other.Reason)
	default:
		read.note, read.result.unreadGenes = "the result does not say which of the tested genes is altered", newStringList(genes)
	}
	return true
}

// readPropertyTest passes the name of a test of gene, such as its methylation, with its value or binary result to the profile grammar.
func (c *Collector) readPropertyTest(item *resource, gene, result string) content {
	name := cmp.Or(item.Code.toTerm().Names...)
	read := content{kind: kindVariant, result: testResult{name: name, method: name}}
	_, property, _ := strings.Cut(name, " ")
	var spellings []string
	for _, value := range appendName(item.getValue().toTerm().Names, result) {
		spellings = append(spellings, property+": "+value)
	}
	isWildTypeTest := wildTypePattern.MatchString(name)
	if isWildTypeTest && result == resultPositive {
		read.note = "the gene is reported as wild type"
	} else if isWildTypeTest || !c.addFirstFinding(&read, gene, spellings) {
		if read.note = "the test is not one of a known alteration of the gene"; result != resultNegative || isWildTypeTest {
			read.result.unreadGenes = newStringList([]string{gene})
		}
	}
	// A negative test of one property does not make the gene normal, but can correct a positive one.
	if findings := read.result.biomarkers.listItems(); len(findings) == 0 || findings[1] == "wildtype" || findings[1] == resultNegative {
		read.note, read.result.biomarkers = cmp.Or(read.note, "the tested variants are reported as absent"), ""
		c.addEmptyResult(&read, gene, "")
	}
	return read
}
