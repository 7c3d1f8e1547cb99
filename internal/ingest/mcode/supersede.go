package mcode

import (
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// Ranks of Observation.status. A result replaces one of a lower rank for the same sample and test.
const (
	rankPreliminary = iota
	rankFinal
	rankCorrected
)

func getStatusRank(status string) int {
	switch status {
	case "preliminary":
		return rankPreliminary
	case "amended", "corrected":
		return rankCorrected
	}
	return rankFinal
}

// reportDuration is the period in which a laboratory issues the results of one report, such as those of two foci.
const reportDuration = time.Hour

// isLaterVersion reports whether f follows earlier, a result of the same sample and test, by its status or else in a later report.
func (f *finding) isLaterVersion(earlier *finding) bool {
	if f.statusRank != earlier.statusRank || f.issueTime == 0 || earlier.issueTime == 0 {
		return f.statusRank > earlier.statusRank
	}
	return time.Duration(f.issueTime-earlier.issueTime)*time.Second >= reportDuration
}

// isIssuedAfter reports whether f was issued over a day after other. A shorter period can come from an issue without a time.
func (f *finding) isIssuedAfter(other *finding) bool {
	return other.issueTime != 0 && time.Duration(f.issueTime-other.issueTime)*time.Second > 24*time.Hour
}

// hasSameSource reports whether two results are of one sample, and state no different methods.
func (f *finding) hasSameSource(other *finding) bool {
	return !areKnownToDiffer(f.statedMethod, other.statedMethod) && f.compareSample(other) == sampleSame
}

// mayHaveSameSource is false only if the samples, their organs or the resolved methods differ. Another wording establishes no difference.
func (f *finding) mayHaveSameSource(other *finding) bool {
	return !areDifferentMethods(f.statedMethod, other.statedMethod) && !areKnownToDiffer(f.sample.organ, other.sample.organ) && f.compareSample(other) != sampleDifferent
}

// isVersionOf reports whether the sample, the method and the issue of f fit an earlier version of later.
// Without a higher status, only the issue orders them, so neither may state a method or a sample that the other lacks.
func (f *finding) isVersionOf(later *finding) bool {
	if f.statusRank == later.statusRank && (f.statedMethod != later.statedMethod || f.sample != later.sample && (f.specimen == "" || later.specimen == "")) {
		return false
	}
	return f.hasSameSource(later) && (f.statusRank != rankPreliminary || !f.isIssuedAfter(later))
}

// isReplacedBy reports whether later, another result of the same gene and method, makes f invalid.
func (f *finding) isReplacedBy(later *finding) bool {
	return f.isValueReplacedBy(later) && f.isVersionOf(later)
}

// mayBeReplacedBy reports whether later can be a version that makes f invalid, as well as the result of another sample or test.
func (f *finding) mayBeReplacedBy(later *finding) bool {
	return f.isValueReplacedBy(later) && f.mayBeVersionOf(later)
}

func (f *finding) mayBeVersionOf(later *finding) bool {
	return (later.statusRank > f.statusRank || later.statusRank == rankCorrected || f.mayHaveSameSource(later)) &&
		f.compareSample(later) != sampleDifferent && (!f.isIssuedAfter(later) || f.mayHaveSameSource(later))
}

// mayBeRescoredBy reports whether later can be a version of the stain f that changes the score from 2+ to 0, or from another score to 2+.
func (f *finding) mayBeRescoredBy(later *finding) bool {
	if f.isEquivocalStain {
		return !later.hasNoFinding && later.biomarker.Variant == resultNegative && !later.resolvesAsLow(f) && f.mayBeReplacedBy(later)
	}
	return !f.hasNoFinding && later.isEquivocalStain && !later.isReplaced && f.testCode == later.testCode && later.isLaterVersion(f) && f.mayBeVersionOf(later)
}

// isValueReplacedBy is isReplacedBy for two results that are taken to be of one sample.
func (f *finding) isValueReplacedBy(later *finding) bool {
	hasHigherStatus := later.statusRank > f.statusRank
	switch {
	case f.Key == later.Key || f.biomarker == later.biomarker && !later.hasNoFinding:
		return false
	case !f.isMarkerResult:
		return f.isVariantReplacedBy(later)
	case later.hasNoFinding: // A percentage beside a category is no new result.
		return hasHigherStatus
	case f.testCode != later.testCode: // A status beside a score is no new result either.
		return hasHigherStatus && !areCompatibleResults(f.biomarker.Variant, later.biomarker.Variant)
	}
	return later.isLaterVersion(f)
}

// areCompatibleResults reports whether one of two categories of a marker can refine the other.
func areCompatibleResults(first, second string) bool {
	pair := [2]string{min(first, second), max(first, second)}
	return pair == [2]string{"low", resultNegative} || pair == [2]string{"high", resultPositive}
}

var codonPattern = lazyregexp.New(`^[A-Z]\d+`)

func (f *finding) isVariantReplacedBy(later *finding) bool {
	// A test of a whole gene has one result. Otherwise each variant is an Observation of its own.
	isGeneTest, hasSameTest := f.assay != "", f.assay != "" || f.testCode == later.testCode
	switch {
	case later.hasNoFinding && (isGeneTest || later.biomarker == f.biomarker):
		return later.isLaterVersion(f)
	case !hasSameTest || later.statusRank <= f.statusRank:
		return false
	case later.hasNoFinding:
		return later.biomarker.Variant == ""
	}
	codon := codonPattern.FindString(f.biomarker.Variant)
	return isGeneTest || f.statusRank == rankPreliminary || codon != "" && codon == codonPattern.FindString(later.biomarker.Variant)
}

// mayBeCorrectedBy reports whether later, a corrected variant in another codon, can either replace f or add to it.
func (f *finding) mayBeCorrectedBy(later *finding) bool {
	return !f.isMarkerResult && !later.hasNoFinding && later.statusRank > f.statusRank && later.biomarker != f.biomarker && later.testCode == f.testCode && f.compareSample(later) != sampleDifferent
}

// removeReplacedResults removes each result that a final or corrected one replaces. It needs b.findings in order of date.
// Results of a marker that nothing orders go to markUncertain.
func (b *chartBuilder) removeReplacedResults() {
	type cancerTest struct {
		gene, assay string
		cancer      *Cancer
	}
	resultsByTest := map[cancerTest][]*finding{}
	for index := range b.findings {
		if item := &b.findings[index]; item.Key != "" && len(item.Cancers) > 0 {
			key := cancerTest{item.biomarker.Gene, item.assay, item.Cancers[0]}
			resultsByTest[key] = append(resultsByTest[key], item)
		}
	}
	for _, results := range resultsByTest {
		for index, item := range results {
			item.isReplaced = (!item.hasNoFinding || item.isEquivocalStain) && slices.ContainsFunc(listNeighbors(results, index), item.isReplacedBy)
		}
		for index, item := range results {
			item.mayBeReplaced = !item.hasNoFinding && slices.ContainsFunc(listNeighbors(results, index), item.mayBeReplacedBy) ||
				item.isMarkerResult && slices.ContainsFunc(listNeighbors(results, index), item.mayBeRescoredBy)
			item.mayBeCorrected = !item.hasNoFinding && slices.ContainsFunc(listNeighbors(results, index), item.mayBeCorrectedBy) &&
				!slices.ContainsFunc(listNeighbors(results, index), func(other *finding) bool {
					return other.biomarker == item.biomarker && other.statusRank > item.statusRank
				})
			item.isContradicted = item.isMarkerResult && !item.isReplaced && !item.hasNoFinding && slices.ContainsFunc(listNeighbors(results, index), func(other *finding) bool {
				return other.Key != item.Key && !other.isReplaced && !other.hasNoFinding && item.Date == other.Date && item.compareSample(other) != sampleDifferent &&
					other.biomarker.IsAlteration() != item.biomarker.IsAlteration()
			})
		}
	}
	markers := b.groupMarkerResults()
	for index := range b.findings {
		switch item := &b.findings[index]; {
		case item.isReplaced:
			b.addResultNote(item, "a final or corrected result of the same sample replaces the result", false)
		case item.mayBeReplaced && !item.isMarkerResult:
			item.hasNoFinding = true
			b.addResultNote(item, reasonUncertainVersion, true)
			note := &b.Notes[len(b.Notes)-1]
			note.UnreadGenes, note.Date = []string{item.biomarker.Gene}, toRange(item.Date)
		case item.mayBeReplaced && !item.isContradicted:
			b.markUncertain(item, markers, reasonUncertainVersion)
		case item.mayBeCorrected:
			b.addResultNote(item, "a corrected result of the same sample states another variant of the gene; both are kept", true)
		case item.isContradicted:
			b.markUncertain(item, markers, "another result of the same date and test is the opposite, so neither is used")
		}
	}
	b.markDependentResults(markers)
	b.findings = slices.DeleteFunc(b.findings, func(item finding) bool { return item.isReplaced || item.hasNoFinding && !item.isMarkerResult })
}

// testIdentity is equal for the versions of one result. A variant Observation has variants instead of a code.
type testIdentity struct {
	code, name, assay string
	variants          stringList
}

// resultVersion is an unread or negative result. noteIndex is the index in Chart.Notes of an unread one.
type resultVersion struct {
	finding
	test      testIdentity
	noteIndex int
}

// addResultVersion records a result for clearReplacedUnreadGenes. The note of read must be the last of b.Notes.
func (b *chartBuilder) addResultVersion(item *finding, read *content) {
	test := testIdentity{code: read.result.testCode, name: read.result.name, assay: read.result.assay}
	if test.code == "" {
		test.variants = read.result.emptyResults
		if test.variants == "" {
			return
		}
	}
	if read.note != "" && read.result.unreadGenes != "" {
		b.unreadVersions = append(b.unreadVersions, resultVersion{*item, test, len(b.Notes) - 1})
	}
	if read.result.hasNegativeValue {
		b.negativeVersions = append(b.negativeVersions, resultVersion{finding: *item, test: test})
	}
}

// clearReplacedUnreadGenes removes the tested genes from the note of an unread result that a negative one of the same test and sample replaces by its status.
func (b *chartBuilder) clearReplacedUnreadGenes() {
	if len(b.unreadVersions) == 0 {
		return
	}
	negativesByTest := map[testIdentity][]*finding{}
	for index := range b.negativeVersions {
		if version := &b.negativeVersions[index]; len(negativesByTest[version.test]) < maxWorkupResultCount {
			negativesByTest[version.test] = append(negativesByTest[version.test], &version.finding)
		}
	}
	for index := range b.unreadVersions {
		unread := &b.unreadVersions[index]
		if slices.ContainsFunc(negativesByTest[unread.test], func(later *finding) bool {
			return later.statusRank > unread.statusRank && unread.isVersionOf(later) && slices.Equal(later.Cancers, unread.Cancers)
		}) {
			b.Notes[unread.noteIndex].UnreadGenes = nil
		}
	}
}

func (b *chartBuilder) addResultNote(item *finding, reason string, isConflict bool) {
	note := Note{Key: item.Key, Reason: reason, TestName: item.biomarker.Gene, Cancers: item.Cancers}
	if isConflict {
		note.ConflictGene = item.biomarker.Gene
	}
	b.Notes = append(b.Notes, note)
}

// noteStaleSequencing reports a marker whose last result is normal, and yields to an amplification or fusion from over a year earlier.
func (b *chartBuilder) noteStaleSequencing() {
	for _, cancer := range b.Cancers {
		sequenced, tested := map[string]*finding{}, map[string]*finding{} // the last of each gene
		for index := range b.findings {
			if item := &b.findings[index]; item.belongsTo(cancer) && item.isMarkerResult {
				tested[item.biomarker.Gene] = item
			} else if item.belongsTo(cancer) && isStructural(item.biomarker) {
				sequenced[item.biomarker.Gene] = item
			}
		}
		for index := 0; index < len(b.findings) && len(sequenced) > 0; index++ {
			item := &b.findings[index]
			if earlier := sequenced[item.biomarker.Gene]; earlier != nil && tested[item.biomarker.Gene] == item && !item.hasNoFinding && !item.biomarker.IsAlteration() &&
				earlier.Date != "" && addDays(earlier.Date, marginDayCount) < item.Date {
				b.addResultNote(item, "the result is normal, but sequencing of an earlier sample found an alteration, which is kept", true)
			}
		}
	}
}

// isStructural reports whether a stain or a probe can detect the variant too.
func isStructural(biomarker profile.Biomarker) bool {
	return biomarker.Variant == "amp" || biomarker.Variant == "fusion" || strings.Contains(biomarker.Variant, "::")
}

// addImpliedFindings adds the findings in the names of a cancer's Conditions. Those of its diagnosis are undated, so that any
// test replaces them. A later Condition's finding has its date, unless it repeats an earlier name, as the diagnosis of a visit does.
func (b *chartBuilder) addImpliedFindings(cancer *Cancer) {
	slices.SortStableFunc(cancer.impliedFindings, func(first, second impliedFinding) int { return strings.Compare(first.date, second.date) })
	isStated := map[profile.Biomarker]bool{}
	for _, implied := range cancer.impliedFindings {
		if isStated[implied.biomarker] {
			continue
		}
		isStated[implied.biomarker] = true
		next := finding{Origin: Origin{Cancers: []*Cancer{cancer}}, biomarker: implied.biomarker}
		next.isMarkerResult = !next.biomarker.IsAlteration() || isStructural(next.biomarker) || slices.Contains([]string{"", resultPositive, "high"}, next.biomarker.Variant)
		if implied.date > addDays(cancer.firstDate, stagingDayCount) {
			next.Date = implied.date
		}
		b.findings = append(b.findings, next)
	}
}

// removeOtherAssayResults removes each marker result that is not positive and would replace a result of another kind of specimen or test.
// It needs b.findings in order of date.
func (b *chartBuilder) removeOtherAssayResults() {
	hasMarker := func(item *finding) bool { return item.isMarkerResult && len(item.Cancers) > 0 }
	hasOtherResult := map[cancerGene]bool{} // a result that one of plasma must not replace
	for index := range b.findings {
		if item := &b.findings[index]; hasMarker(item) && !item.hasNoFinding && (!item.isPlasma || item.biomarker.IsAlteration()) {
			hasOtherResult[item.getMarkerKey()] = true
		}
	}
	lastResults := map[cancerGene]finding{}
	b.findings = slices.DeleteFunc(b.findings, func(item finding) bool {
		if !hasMarker(&item) {
			return false
		}
		key, isPositive := item.getMarkerKey(), !item.hasNoFinding && item.biomarker.IsAlteration()
		earlier := lastResults[key]
		switch {
		case item.isPlasma && !isPositive:
			// The profile grammar decides for which markers a normal plasma result describes the tumor.
			if len(b.parseStatement(key.gene, item.biomarker.Variant+" in plasma").findings) == 0 || item.hasNoFinding || hasOtherResult[key] {
				b.addResultNote(&item, "the plasma test is not positive, which leaves the tumor's status open", false)
				return true
			}
		case item.isSequencing && !isPositive && earlier.Key != "" && !earlier.isSequencing && !earlier.hasNoFinding && earlier.biomarker.Variant != resultNegative:
			isConflict := earlier.biomarker.IsAlteration() && !item.hasNoFinding && addDays(earlier.Date, workupDayCount) < item.Date
			b.addResultNote(&item, "sequencing does not replace the result of a stain or a hybridization, which is kept", isConflict)
			return true
		}
		lastResults[key] = item
		return false
	})
}
