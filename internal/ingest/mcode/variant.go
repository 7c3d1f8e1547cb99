package mcode

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// Codes of a genomic variant observation and of its components, from LOINC and HL7's genomics reporting guide.
const (
	variantCode           = "69548-6"
	implicationCode       = "diagnostic-implication"
	geneCode              = "48018-6"
	proteinChangeCode     = "48005-3"
	codingChangeCode      = "48004-6"
	discreteVariantCode   = "81252-9"
	changeTypeCode        = "48019-4"
	proteinChangeTypeCode = "48006-1"
	consequenceCode       = "molecular-consequence"
	significanceCode      = "53037-8"
	sourceClassCode       = "48002-0"
	copyNumberCode        = "82155-3"
	copyNumberChangeCode  = "62378-5"
)

// Limits on the components of one variant, because each change is parsed for each gene.
const (
	maxGeneCount   = 1000
	maxChangeCount = 32
)

const reasonUnspecified = "no protein change or variant class is stated; kept as an unspecified alteration of the gene"

var (
	// dnaChangePattern matches a whole HGVS description of DNA, which the grammar translates only for known hotspots.
	dnaChangePattern = lazyregexp.New(`^(?:[\w.]+(?:\(\w+\))?:)?[cgnm]\.(?:[-\d_+*?()\[\];>=ACGTN]|del|ins|dup|inv)+$`)
	// emptyChangePattern matches an unknown protein effect, and the id of a database entry.
	emptyChangePattern = lazyregexp.New(`^(?:(?:[\w.]+:)?p\.\(?\?\)?|(?:rs|COS[MV]|[VR]CV|CA)?[\d.]+)$`)
	// intronicChangePattern matches a substitution in an intron, beyond the two bases of a splice site.
	intronicChangePattern = lazyregexp.New(`\bc\.\d+[+-]([3-9]|\d\d+)[ACGT]>`)
	// substitutionPattern matches a single base change, which can be synonymous.
	substitutionPattern = lazyregexp.New(`\bc\.\d+[ACGT]>[ACGT]\b`)
	// alleleReplacer turns the changes of an HGVS allele, "(Leu858Arg);(Thr790Met)]", into a list.
	alleleReplacer = strings.NewReplacer("(", "", ")", "", "]", "", ";", ", ")
)

// classification is what the clinical significances of a variant state together.
type classification struct {
	// exclusion says why the variant is not an alteration, or is empty.
	exclusion string
	// isAmbiguous is true if the variant is excluded, but can be pathogenic.
	isAmbiguous, isPathogenic bool
}

func classifySignificance(tokens tokenList) classification {
	read := classification{isPathogenic: tokens.hasRole("pathogenic")}
	switch {
	case tokens.hasRole("benign"):
		read.exclusion, read.isAmbiguous = "the variant is reported as benign", read.isPathogenic
	case tokens.hasRole("uncertain", "equivocal"):
		read.exclusion, read.isAmbiguous = "the variant is reported as of uncertain significance", read.isPathogenic
	case tokens.hasRole("clonal"):
		read.exclusion = "the variant is reported as clonal hematopoiesis"
	case tokens.hasRole("no"), tokens.hasRole("unknown") && !read.isPathogenic: // "Unknown" can be a classification or a missing value.
		read.exclusion, read.isAmbiguous = "the variant's significance is unknown", true
	}
	return read
}

// ClassifyAnnotation reads the significances of all submissions about a variant, as VEP's CLIN_SIG lists them.
// A pathogenic one outweighs the others, and a drug response outweighs an uncertain one.
func ClassifyAnnotation(text string) (isExcluded, isResolved bool) {
	tokens := annotationLexicon.tokenizeText(text)
	isResolved = !slices.ContainsFunc(tokens, func(item token) bool {
		return !slices.Contains([]string{"pathogenic", "benign", "response", "uncertain", "germline", roleNeutral}, item.role)
	})
	isDoubted := tokens.hasRole("benign") || tokens.hasRole("uncertain") && !tokens.hasRole("response")
	return isDoubted && !tokens.hasRole("pathogenic"), isResolved
}

// readImplication reads the significance that a diagnostic implication gives to other variant Observations.
func (c *Collector) readImplication(item *resource) (read content) {
	significances := item.listComponents(significanceCode)
	if len(significances) == 0 {
		return content{}
	}
	tokens, isResolved := c.resolveResults(&read, interpretationLexicon, significances)
	stated := classifySignificance(tokens)
	if !isResolved {
		stated = classification{exclusion: "the variant's significance is not understood", isAmbiguous: true}
	}
	read.kind, read.exclusion, read.isPathogenic, read.isAmbiguous = kindImplication, stated.exclusion, stated.isPathogenic, stated.isAmbiguous
	return read
}

func (r *resource) isVariant() bool {
	return r.Code.hasCode(variantCode) || r.hasProfile("mcode-genomic-variant") || len(r.listComponents(proteinChangeCode, codingChangeCode)) > 0
}

// rewriteRegistryVariant turns a variant of the German registry profile, whose note names a gene and whose
// interpretation is the result, into a test with that name.
func (c *Collector) rewriteRegistryVariant(item *resource) {
	if len(item.Component) > 0 || len(item.Interpretation) != 1 || item.hasCodedValue() ||
		!item.Interpretation[0].hasSystem("mii-cs-onko-genetische-variante-auspraegung") {
		return
	}
	notes := decodeList[concept](item.Note)
	if len(notes) != 1 || len(c.identifyTest(notes[0]).genes) == 0 {
		return
	}
	switch result := item.Interpretation[0]; {
	case result.Text == "" && result.hasCode("M"):
		item.ValueString = resultPositive
	case result.Text == "" && result.hasCode("W"):
		item.ValueString = resultNegative
	default:
		return
	}
	item.Code = notes[0]
	item.Interpretation = nil
}

// getCopyNumber returns the value of a variant's copy number component.
func (r *resource) getCopyNumber() (count float64, isStated bool) {
	for _, part := range r.Component {
		if values := decodeList[quantity](part.ValueQuantity); part.Code.hasCode(copyNumberCode) && len(values) == 1 && values[0].Value != nil {
			return *values[0].Value, true
		}
	}
	return 0, false
}

// variantReader reads a genomic variant Observation. Any unresolved term leaves the variant unread.
type variantReader struct {
	*Collector
	item *resource
	read content
	// genes and changes are what the grammar reads in the components. dnaChanges holds the HGVS descriptions that it cannot translate.
	genes, dnaChanges []string
	changes           statement
	// value, flags and classes hold the tokens of the value, of the interpretation and significance, and of the type and consequence.
	value, flags, classes tokenList
}

// readVariant takes isPathogenic from outside item. statedMethod is the resolved Observation.method, or "".
func (c *Collector) readVariant(item *resource, statedMethod string, isPathogenic bool) content {
	test := c.identifyTest(item.Code)
	if test.isIgnored {
		return content{}
	}
	if len(item.listComponents(geneCode)) > maxGeneCount || len(item.listComponents(proteinChangeCode, discreteVariantCode, codingChangeCode)) > maxChangeCount {
		note := fmt.Sprintf("the variant exceeds the limit of %d genes or %d changes", maxGeneCount, maxChangeCount)
		return content{kind: kindVariant, note: note, result: testResult{unreadGenes: newStringList([]string{AnyGene}), isUnnamedVariant: true}}
	}
	r := &variantReader{Collector: c, item: item, read: content{kind: kindVariant}}
	r.readGenes()
	r.readValue()
	r.readChanges(proteinChangeCode)
	r.readChanges(discreteVariantCode, codingChangeCode)
	sources, _ := c.resolveResults(&r.read, interpretationLexicon, item.listComponents(sourceClassCode))
	r.flags, _ = c.resolveResults(&r.read, interpretationLexicon, append(item.listComponents(significanceCode), item.Interpretation...))
	r.flags = append(r.flags, slices.DeleteFunc(sources, func(source token) bool { return source.role == "unknown" })...)
	r.classes, _ = c.resolveResults(&r.read, consequenceLexicon, item.listComponents(consequenceCode, proteinChangeTypeCode, changeTypeCode, copyNumberChangeCode))
	namesOtherGene := len(test.genes) == 1 && len(r.genes) > 0 && !slices.ContainsFunc(r.genes, func(gene string) bool { return strings.HasPrefix(gene, test.tested.Gene) })
	namesNormalResult := test.tested.Gene != "" && !test.tested.IsAlteration() || len(test.genes) == 1 && test.tested.Gene == ""
	if !test.isResolved || namesOtherGene || namesNormalResult || test.tokens.hasRole("detail") {
		r.read.addReviewItem(mapping.Tests, item.Code.toMappingKeys())
	}
	r.read.result = testResult{name: strings.Join(r.genes, ", "), isGermline: r.flags.hasRole("germline"), isVariantTest: true}
	r.decideResult(isPathogenic)
	if statedMethod == mapping.MethodIHC || test.tokens.hasRole(mapping.MethodIHC) {
		r.read.markUnread(reasonStainedGenotype)
	}
	return r.read
}

// readGenes passes each gene component to the grammar, which also reads a pair such as "CDKN2A/B" and a fusion such as "EML4-ALK".
func (r *variantReader) readGenes() {
	for _, value := range r.item.listComponents(geneCode) {
		replacement, _ := r.applyEntry(mapping.Results, value.toMappingKeys(), value)
		var findings []profile.Biomarker
		isResolved := replacement.isEmpty()
		for index, name := range replacement.toTerm().Names {
			stated := r.parseStatement(name, "").findings
			isResolved = len(stated) > 0 && (index == 0 || isResolved && slices.Equal(stated, findings))
			findings = appendDistinct(findings, stated...)
		}
		if !isResolved {
			r.read.addReviewItem(mapping.Results, value.toMappingKeys())
		}
		for _, finding := range findings {
			r.genes = appendDistinct(r.genes, finding.Gene)
			if finding.Variant != "" {
				r.changes.findings = appendDistinct(r.changes.findings, finding)
			}
		}
	}
}

// readValue reads a value that says whether the variant is present, or that names it, as "Amplified" does.
func (r *variantReader) readValue() {
	value := r.item.getValue()
	replacement, _ := r.applyEntry(mapping.Results, value.toMappingKeys(), value)
	tokens, isUnderstood := r.tokenizeConcept(interpretationLexicon, replacement)
	r.value = tokens
	if isUnderstood {
		return
	}
	stated, isResolved := r.parseChange(replacement.toTerm().Names)
	switch {
	case !isResolved || stated.isEmpty():
		r.read.addReviewItem(mapping.Results, value.toMappingKeys())
	case stated.hasAlteration():
		r.value = append(r.value, token{role: resultPositive})
		r.changes.findings = appendDistinct(r.changes.findings, slices.DeleteFunc(slices.Clone(stated.findings), func(finding profile.Biomarker) bool { return finding.Variant == "" })...)
	case stated.reason == "", stated.reason == notation.ReasonAbsent:
		r.value = append(r.value, token{role: resultNegative})
	default:
		r.value = tokenList{{role: "equivocal"}}
	}
}

// readChanges reads the components with one of codes. Their findings count unless earlier components have named a protein change.
func (r *variantReader) readChanges(codes ...string) {
	isRedundant := codes[0] != proteinChangeCode && !r.changes.isEmpty()
	for _, value := range r.item.listComponents(codes...) {
		replacement, _ := r.applyEntry(mapping.Results, value.toMappingKeys(), value)
		term := replacement.toTerm()
		if len(term.Names) > 0 { // Beside a name, only a code in HGVS notation is text.
			term.Codes = slices.DeleteFunc(term.Codes, func(code string) bool { return !strings.Contains(code, ".") })
		}
		if stated, isResolved := r.parseChange(slices.Concat(term.Codes, term.Names)); !isResolved {
			r.read.addReviewItem(mapping.Results, value.toMappingKeys())
		} else if !isRedundant {
			r.changes = statement{findings: appendDistinct(r.changes.findings, stated.findings...), reason: cmp.Or(r.changes.reason, stated.reason)}
		}
	}
}

// parseChange returns the longest statement of spellings, which are one change in several notations or transcripts.
func (r *variantReader) parseChange(spellings []string) (longest statement, isResolved bool) {
	for _, text := range spellings {
		if len(r.genes) == 0 || emptyChangePattern.MatchString(text) || mapping.IsMissingValue(text) {
			continue
		}
		if accession, changes, isAllele := strings.Cut(text, "p.["); isAllele && !strings.Contains(accession, " ") {
			text = alleleReplacer.Replace(changes)
		}
		var stated statement
		for _, gene := range r.genes {
			next := r.parseStatement(gene, text)
			stated = statement{findings: appendDistinct(stated.findings, next.findings...), reason: next.reason}
		}
		// A change names no further gene, and a position belongs to only one of several.
		isAmbiguous := slices.ContainsFunc(stated.findings, func(finding profile.Biomarker) bool {
			return !isStructural(finding) && (!slices.Contains(r.genes, finding.Gene) || len(r.genes) > 1 && strings.ContainsAny(finding.Variant, digits))
		})
		switch {
		case stated.isEmpty() && dnaChangePattern.MatchString(text):
			r.dnaChanges = append(r.dnaChanges, text)
		case stated.isEmpty(), isAmbiguous, !longest.isEmpty() && longest.hasAlteration() != stated.hasAlteration():
			return statement{}, false
		case longest.isEmpty(), len(stated.findings) > len(longest.findings):
			longest = stated
		}
	}
	return longest, true
}

// listDescribedVariants returns the variants that the components describe, whether they are present or not.
func (r *variantReader) listDescribedVariants() (variants []profile.Biomarker) {
	if len(r.changes.findings) > 0 {
		return r.changes.findings
	}
	class := cmp.Or(r.classes.listRoles("gain", "loss", "loh", "fusion", "truncating")...)
	count, hasCount := r.item.getCopyNumber()
	// mCODE's example of a fusion is a variant with two gene components that states no type.
	isUntypedPair := len(r.item.listComponents(geneCode)) == 2 && len(r.classes) == 0 && !hasCount
	switch {
	case r.classes.hasRole("amp"): // An amplification is coded as a gain too.
		class = "amp"
	case hasCount && count == 1 && r.classes.hasRole("loss", "deletion"):
		class = "single copy loss"
	case len(r.genes) == 2 && (class == "fusion" || r.classes.hasRole("inversion") || isUntypedPair):
		variants = r.parseStatement("", r.genes[0]+"::"+r.genes[1]).findings
		if len(variants) > 0 {
			return variants
		}
		class = "fusion"
	case class != "":
	case hasCount && count == 0, len(r.genes) > 1 && r.classes.hasRole("deletion"):
		class = "loss"
	case r.classes.hasRole("upstream") && slices.Equal(r.genes, []string{"TERT"}):
		class = "promoter"
	default:
		return nil
	}
	for _, gene := range r.genes {
		variants = append(variants, r.parseStatement(gene, class).findings...)
	}
	return variants
}

func (r *variantReader) isCopyNumber() bool {
	return r.classes.hasRole("cnv") || len(r.item.listComponents(copyNumberCode)) > 0
}

// isNonCoding is false for an intron variant that also has another consequence, such as a changed splice site.
func (r *variantReader) isNonCoding() bool {
	isIntronic := len(r.dnaChanges) > 0 && !slices.ContainsFunc(r.dnaChanges, func(text string) bool { return !intronicChangePattern.MatchString(text) })
	return !r.classes.hasRole("coding") && (isIntronic || r.classes.hasRole("noncoding", "upstream"))
}

func (r *variantReader) decideResult(isPathogenic bool) {
	variants, stated := r.listDescribedVariants(), slices.Concat(r.value, r.flags)
	concernsPresence := func(item token) bool { return slices.Contains([]string{"no", "equivocal", "unknown"}, item.role) }
	significance := classifySignificance(append(slices.DeleteFunc(slices.Clone(r.value), concernsPresence), r.flags...))
	isPresent, isAbsent := stated.hasRole(resultPositive, "yes"), stated.hasRole(resultNegative) || r.value.hasRole("no")
	switch {
	case len(r.genes) == 0 && (isPresent || !isAbsent) && significance.exclusion == "":
		r.read.note, r.read.result.unreadGenes = "the variant has no valid gene symbol in a display or text", newStringList([]string{AnyGene})
		r.read.result.isUnnamedVariant = isPresent || r.read.reviewItems != "" || len(r.item.listComponents(proteinChangeCode, codingChangeCode, discreteVariantCode)) > 0
	case r.read.reviewItems != "":
		r.excludeVariants(variants, "a term of the variant is not understood", true)
	case isPresent && (isAbsent || r.changes.reason == notation.ReasonAbsent && len(r.changes.findings) == 0) && significance.exclusion == "":
		r.excludeVariants(variants, "the variant is reported as both present and absent", true)
	case isAbsent, r.classes.hasRole("wildtype"), len(r.changes.findings) > 0 && !r.changes.hasAlteration():
		r.excludeVariants(variants, "the variant is reported as absent", false)
		r.read.result.hasNegativeValue = true
	case significance.exclusion != "":
		r.excludeVariants(variants, significance.exclusion, significance.isAmbiguous)
	case len(r.changes.findings) == 0 && r.changes.reason != "":
		r.read.note = describeNonAlteration(r.changes.reason)
	case r.classes.hasRole("synonymous") && len(r.changes.findings) < 2:
		r.read.note = describeNonAlteration(notation.ReasonSynonymous)
	case len(variants) == 0 && r.isNonCoding() && slices.Contains(r.genes, "MET"):
		r.markUnread("the variant is non-coding, and the report does not say whether it skips exon 14")
	case len(variants) == 0 && r.isNonCoding():
		r.read.note = "the variant is non-coding"
	case !isPresent && !r.item.hasCodedValue():
		r.markUnread("the variant is reported as neither present nor absent")
	case !isPresent, r.value.hasRole("equivocal", "unknown", "low"):
		r.excludeVariants(variants, "the variant is reported as neither present nor absent", true)
	case len(variants) > 0:
		r.addVariants(variants)
	default:
		r.addUnspecifiedAlteration(isPathogenic || significance.isPathogenic)
	}
}

func (r *variantReader) markUnread(reason string) {
	r.read.note, r.read.result.unreadGenes = reason, newStringList(r.genes)
}

// excludeVariants records that the Observation establishes none of variants, so that it can correct an earlier version.
func (r *variantReader) excludeVariants(variants []profile.Biomarker, reason string, isUnread bool) {
	r.read.note = reason
	if isUnread {
		r.markUnread(reason)
	}
	for _, variant := range variants {
		r.read.result.emptyResults += newStringList([]string{variant.Gene, variant.Variant})
	}
	for _, gene := range r.genes {
		if len(variants) == 0 && r.isCopyNumber() { // It says nothing of the gene's sequence.
			r.read.result.emptyResults += newStringList([]string{gene, "amp", gene, "gain", gene, "loss"})
		} else if len(variants)+len(r.dnaChanges) == 0 && r.changes.isEmpty() {
			r.read.result.emptyResults += newStringList([]string{gene, ""})
		}
	}
}

func (r *variantReader) hasDriver(variant string) bool {
	return slices.ContainsFunc(r.genes, func(gene string) bool {
		return r.mapping.Definition.IsDriver(profile.Biomarker{Gene: gene, Variant: variant})
	})
}

func (r *variantReader) addVariants(variants []profile.Biomarker) {
	r.read.addFindings(variants)
	if r.changes.reason != "" && r.changes.reason != notation.ReasonSynonymous {
		r.read.note = describeNonAlteration(r.changes.reason)
	}
	if variants[0].Variant == "gain" && r.hasDriver("amp") {
		r.markUnread("the report does not say whether the copy number gain is an amplification")
	}
}

// addUnspecifiedAlteration reads a present variant without a protein change or a class. Its genes are also unread if the variant can select a therapy.
func (r *variantReader) addUnspecifiedAlteration(isPathogenic bool) {
	hasEffect := isPathogenic || r.classes.hasRole("coding")
	switch count, _ := r.item.getCopyNumber(); {
	case r.isCopyNumber():
		r.read.note = "the copy number is not classified as an amplification, a gain or a loss"
		if count != 2 {
			r.markUnread(r.read.note)
		}
	case !hasEffect && slices.ContainsFunc(r.dnaChanges, substitutionPattern.MatchString):
		r.markUnread("the DNA change has no protein change, consequence or classification, and can be synonymous")
	default:
		for _, gene := range r.genes {
			r.read.addFindings([]profile.Biomarker{{Gene: gene}})
		}
		r.read.note = reasonUnspecified
		isDescribed := len(r.dnaChanges)+len(r.item.listComponents(changeTypeCode)) > 0
		// The therapy for a tumor suppressor does not depend on the variant.
		if isDescribed && (!hasEffect || !r.hasDriver("truncating")) {
			r.markUnread(reasonUnspecified)
		}
	}
}

func describeNonAlteration(reason notation.NonAlterationReason) string {
	return "the result is " + string(reason)
}
