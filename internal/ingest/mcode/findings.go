package mcode

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
)

// AnyGene is in Note.UnreadGenes for a variant whose gene is not readable.
const AnyGene = "*"

const reasonOtherTissue = "the specimen is an in situ lesion or benign tissue, whose result can differ from the tumor's"

// testResult is the content of a variant or of a tumor marker test.
type testResult struct {
	name string
	// biomarkers holds a gene and a variant for each finding.
	biomarkers, unreadGenes stringList
	// panelVariants is like biomarkers, for the mutation tests of a panel, which no marker result replaces.
	panelVariants stringList
	// emptyResults holds a gene and a variant for each result that is no finding, but can replace one: it is absent, equivocal or only a number.
	emptyResults stringList
	// qualifiers holds the tested gene and variant, and a term, for each qualifier that a value states.
	qualifiers stringList
	// assay distinguishes the tests of one gene. It is empty for an observation or a test of one variant.
	assay string
	// measuredGenes is like unreadGenes, for a number that any finding of its gene outweighs.
	measuredGenes stringList
	// isVariantTest and isStain say what an unread result can be.
	isVariantTest, isStain bool
	// testCode holds the codes and names of the test. It is empty for a genomic variant observation.
	testCode                           string
	isGermline, isPlasma, isSequencing bool
	tissue                             tissueClass
	sample                             sampleDescription
	// statedMethod is the identifier that resolveMethod returns.
	statedMethod string
	// isEquivocalStain is true for the HER2 score 2+.
	isEquivocalStain bool
	// hasNegativeValue is true if the value is understood as negative.
	hasNegativeValue bool
	isUnnamedVariant bool
}

// addFindings adds findings to the result. In a marker test, it keeps the variants apart, which no later status replaces.
func (c *content) addFindings(findings []profile.Biomarker) {
	for _, finding := range findings {
		if pair := newStringList([]string{finding.Gene, finding.Variant}); c.kind == kindMarkerTest && !isMarker(finding) {
			c.result.panelVariants += pair
		} else {
			c.result.biomarkers += pair
		}
	}
}

// markUnread replaces the findings of c with a note and their unread genes. A marker result still outdates earlier ones.
func (c *content) markUnread(reason string) {
	for pair := range slices.Chunk((c.result.biomarkers + c.result.panelVariants).listItems(), 2) {
		c.note = reason
		c.result.unreadGenes += newStringList(pair[:1])
	}
	if c.kind == kindMarkerTest {
		c.result.emptyResults += c.result.biomarkers
	}
	c.result.biomarkers, c.result.panelVariants, c.result.qualifiers = "", "", ""
}

// finding is a biomarker. Its Date is that of the sample.
type finding struct {
	Origin
	biomarker  profile.Biomarker
	reportDate string
	// isMarkerResult is true for a test whose next result replaces this one.
	isMarkerResult bool
	// isGermline is true for an inherited variant, which every cancer of the patient has.
	isGermline bool
	// hasPlaceholderDate is true if the finding is not known to precede any date but Now.
	hasPlaceholderDate bool
	// hasNoFinding is true for a result that only replaces others. biomarker then names what was tested.
	hasNoFinding     bool
	isEquivocalStain bool
	// These identify the test and the sample, and order the results of both.
	sample                                     sampleDescription
	assay, statedMethod, testCode, specimen    string
	statusRank                                 int
	issueTime                                  int64
	isPlasma, isSequencing                     bool
	hasOnlyIssueDate                           bool
	isReplaced, isContradicted, mayBeCorrected bool
	mayBeReplaced, isUncertain                 bool
}

func (b *chartBuilder) addFindings(item *record, read *content) {
	if other := read.ifPathogenic; other != (variantReading{}) && b.isPathogenicByKey[item.key] {
		read.result.biomarkers, read.result.unreadGenes, read.note = other.biomarkers, other.unreadGenes, other.note
	}
	stated := item.dates.Value()
	sampleDate, reportDate := cmp.Or(stated.start, stated.recorded), cmp.Or(b.cleanDate(stated.recorded), b.cleanDate(stated.start))
	isPlasma, tissue, sample := read.result.isPlasma, read.result.tissue, read.result.sample
	if specimen := b.records.findRecord(b.resolveReference(item.references.Value().specimen)); specimen != nil {
		sampleDate, isPlasma = cmp.Or(b.cleanDate(specimen.dates.Value().start), sampleDate), isPlasma || specimen.content.Value().result.isPlasma
		read.reviewItems += specimen.content.Value().reviewItems
		tissue, sample = max(tissue, specimen.content.Value().result.tissue), specimen.content.Value().result.sample.mergeWith(sample)
	}
	next := finding{
		Origin: Origin{Key: item.key, Date: cmp.Or(b.cleanDate(sampleDate), reportDate)}, reportDate: reportDate,
		isGermline: read.result.isGermline, isPlasma: isPlasma, sample: sample, statedMethod: read.result.statedMethod,
		testCode: read.result.testCode, specimen: b.resolveReference(item.references.Value().specimen), statusRank: read.statusRank, issueTime: item.issueTime,
	}
	next.hasOnlyIssueDate = stated.start == "" && next.Date == reportDate
	next.hasPlaceholderDate = sampleDate != "" && next.Date == ""
	addNote := func(reason string, unreadGenes ...string) {
		b.Notes = append(b.Notes, Note{
			Key: item.key, Reason: reason, TestName: read.result.name, UnreadGenes: unreadGenes, Cancers: next.Cancers, Date: toRange(next.Date),
			IsVariantTest: read.result.isVariantTest, IsStain: read.result.isStain,
		})
	}
	named, _, exclusion := b.resolveTargets(item, read)
	next.Cancers = b.selectCancers(named, next.Date)
	switch {
	case next.isGermline:
		next.Cancers, exclusion = b.Cancers, ""
	case len(next.Cancers) == 0:
		exclusion = reasonBeforeDiagnosis
	case tissue == tissueOther:
		exclusion = cmp.Or(exclusion, reasonOtherTissue)
	}
	exclusion = cmp.Or(b.exclusionsByKey[item.key], exclusion)
	if exclusion != "" {
		var genes []string
		// The onset on a problem list can be that of a relapse, so the alteration can still be this cancer's.
		for pair := range slices.Chunk((read.result.biomarkers + read.result.panelVariants).listItems(), 2) {
			if (exclusion == reasonBeforeDiagnosis || exclusion == reasonOtherTissue || b.isAmbiguousByKey[item.key]) && (profile.Biomarker{Gene: pair[0], Variant: pair[1]}).IsAlteration() {
				genes = append(genes, pair[0])
			}
		}
		if (exclusion == reasonBeforeDiagnosis || exclusion == reasonOtherTissue) && !read.result.isUnnamedVariant {
			genes = append(genes, read.result.unreadGenes.listItems()...)
		}
		b.addUnresolvedTerms(item.key, read.reviewItems, false)
		isUnnamedVariant := exclusion == reasonBeforeDiagnosis && read.result.isUnnamedVariant
		if isUnnamedVariant {
			genes = append(genes, AnyGene)
		}
		addNote(exclusion, genes...)
		b.Notes[len(b.Notes)-1].IsUnnamedVariant = isUnnamedVariant
		return
	}
	if tissue == tissueUnresolved && !next.isGermline {
		read.markUnread("the specimen's description is not understood, so it may not contain invasive tumor")
	}
	b.addUnresolvedTerms(item.key, read.reviewItems, read.result.unreadGenes != "")
	if read.note != "" {
		addNote(read.note, read.result.unreadGenes.listItems()...)
		note := &b.Notes[len(b.Notes)-1]
		note.measuredGenes, note.IsUnnamedVariant = read.result.measuredGenes, read.result.isUnnamedVariant
	}
	b.addResultVersion(&next, read)
	if read.result.qualifiers != "" {
		b.qualifiedResults = append(b.qualifiedResults, qualifiedResult{next.Origin, read.result.qualifiers})
	}
	var genes []string
	for index, results := range []stringList{read.result.biomarkers, read.result.emptyResults, read.result.panelVariants} {
		for pair := range slices.Chunk(results.listItems(), 2) {
			next.biomarker, next.hasNoFinding, next.assay = profile.Biomarker{Gene: pair[0], Variant: pair[1]}, index == 1, read.result.assay
			next.isMarkerResult, next.isEquivocalStain = read.kind == kindMarkerTest && index < 2, read.result.isEquivocalStain && next.hasNoFinding && pair[0] == "ERBB2"
			// Sequencing is the standard test of the genome-wide markers.
			next.isSequencing = read.result.isSequencing && pair[0] != "MSI" && pair[0] != "TMB"
			b.findings = append(b.findings, next)
			if !next.hasNoFinding {
				genes = append(genes, pair[0])
			}
		}
	}
	switch {
	case len(genes) == 0 || next.isGermline:
	case len(next.Cancers) > 1:
		addNote(reasonSeveralCancers, genes...)
	case next.hasPlaceholderDate:
		addNote(reasonPlaceholderDate)
	case next.Date == "":
		addNote("the result has no date, and counts from the diagnosis")
	case !isCompleteDate(next.Date):
		addNote("the result has only a year or month, and counts from its last day")
	}
}

// markUnreadMeasurements marks the gene of a number as unread if the chart has no finding of it.
func (b *chartBuilder) markUnreadMeasurements() {
	hasFinding := map[string]bool{}
	for index := range b.findings {
		if item := &b.findings[index]; !item.hasNoFinding {
			hasFinding[item.biomarker.Gene] = true
		}
	}
	for index := range b.Notes {
		note := &b.Notes[index]
		note.UnreadGenes = append(note.UnreadGenes, slices.DeleteFunc(note.measuredGenes.listItems(), func(gene string) bool { return hasFinding[gene] })...)
	}
}

const (
	// workupDayCount is the period in which several assays of one marker are taken to examine one sample.
	workupDayCount = 30
	// maxWorkupResultCount bounds the results of one gene that each result is compared with, on either side.
	maxWorkupResultCount = 32
)

func listNeighbors(results []*finding, index int) []*finding {
	return results[max(index-maxWorkupResultCount, 0):min(index+maxWorkupResultCount, len(results))]
}

// isOverruledBy reports whether the marker result f, which is normal or no finding, yields to another result of its gene.
func (f *finding) isOverruledBy(other *finding) bool {
	switch {
	case other.hasNoFinding:
		return false
	case f.hasNoFinding: // An equivocal stain does not withdraw the hybridization that examines the same sample, and nor does the latter's ratio.
		isOtherAssay := other.assay != f.assay || f.assay == assayHybridization && other.testCode != f.testCode
		return other.isMarkerResult && (other.Date == f.Date || isOtherAssay && other.Key != "" && other.Date <= f.Date && f.Date <= addDays(other.Date, workupDayCount))
	case f.Key == "" && other.Key == "": // The names of two diagnoses are no two assays.
		return false
	case !other.isMarkerResult: // Sequencing finds fusions and amplifications that a stain or probe misses.
		return other.Date <= addDays(f.Date, workupDayCount)
	case other.biomarker.IsAlteration(): // Either of two assays establishes a positive status.
		return other.Date == f.Date
	}
	// A negative HER2 hybridization leaves a low stain low.
	return f.biomarker.Variant == resultNegative && other.biomarker.Variant == "low" && other.Date <= f.Date && f.Date <= addDays(other.Date, workupDayCount)
}

// resolvesAsLow reports whether f is the negative hybridization or overall status that resolves the HER2 score 2+ of stain.
func (f *finding) resolvesAsLow(stain *finding) bool {
	isOtherTest := f.assay != stain.assay || f.testCode != stain.testCode || f.Key == stain.Key
	return stain.isEquivocalStain && !f.hasNoFinding && isOtherTest && f.biomarker.Variant == resultNegative &&
		stain.Date <= addDays(f.Date, workupDayCount) && f.Date <= addDays(stain.Date, workupDayCount)
}

// ListFindings returns the findings that are inherited or belong to cancer.
func (c *Chart) ListFindings(cancer *Cancer) []timeline.Finding {
	var findings []timeline.Finding
	resultsByGene := map[string][]*finding{} // by date
	for index := range c.findings {
		item := &c.findings[index]
		if !item.isGermline && !item.belongsTo(cancer) {
			continue
		}
		gene := item.biomarker.Gene
		if !item.isMarkerResult {
			findings = append(slices.Grow(findings, len(c.findings)-index), item.toTimeline())
		}
		if item.isMarkerResult || isStructural(item.biomarker) {
			resultsByGene[gene] = append(resultsByGene[gene], item)
		}
	}
	for _, results := range resultsByGene {
		for index, item := range results {
			if item.isMarkerResult && (item.biomarker.IsAlteration() && !item.hasNoFinding || !slices.ContainsFunc(listNeighbors(results, index), item.isOverruledBy)) {
				findings = append(findings, item.toTimeline())
				if slices.ContainsFunc(listNeighbors(results, index), item.resolvesAsLow) {
					findings[len(findings)-1].Biomarker.Variant = "low"
				}
			}
		}
	}
	return findings
}

func (f *finding) toTimeline() timeline.Finding {
	var converted timeline.Finding
	if !f.hasNoFinding {
		converted.Biomarker = f.biomarker
	}
	switch {
	case f.isGermline:
	case f.hasPlaceholderDate:
		converted.Sampled = timeline.Date{Last: Now.Last, IsKnown: true}
	default: // An undated result precedes every dated one.
		converted.Sampled, converted.Reported = cmp.Or(toRange(f.Date), timeline.NewDay(0)), toRange(f.reportDate)
	}
	if f.isMarkerResult {
		converted.Key = f.biomarker.Gene
	}
	return converted
}
