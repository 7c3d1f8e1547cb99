package mcode

import (
	"cmp"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// diseaseStatusCodes holds the LOINC code of the disease status, and the one that mCODE 1 used.
var diseaseStatusCodes = []string{"97509-4", "88040-1"}

// contentKind says what a resource adds to a chart.
type contentKind byte

const (
	kindNone contentKind = iota
	kindCancer
	kindSpread // a metastasis, a relapse or an M category
	kindDose
	kindAssessment
	kindStageGroup
	kindVariant
	kindMarkerTest // a test whose next result replaces this one
	kindImplication
	kindPerformance
	kindSkipped // note says why
)

// content is the part of a record that does not depend on the patient or on another resource.
type content struct {
	kind contentKind
	// term is a diagnosis, a disease status or a drug. reason is the reasonCode of a medication.
	term, reason storedTerm
	// ingredients is the result of encodeIngredients.
	ingredients string
	stage, ecog string
	facts       factList
	// isTherapy is set for a record of a systemic treatment that is no medication.
	isTherapy bool
	// isHarmless is set for a resource of kindNone that an entry or a rule other than those of [codes] accounts for.
	isHarmless bool
	// hasPoorECOG is timeline.PerformanceStatus.IsPoor.
	hasPoorECOG bool
	// isOtherScale is set for a performance status that is no ECOG score.
	isOtherScale bool
	// reviewItems holds a table, a key and a hint for each unresolved term.
	reviewItems stringList
	// unresolvedNames holds the names of a primary cancer that need the diagnosis grammar, which is too slow to run before the limit of a chart applies.
	// nameItem is their review item.
	unresolvedNames, nameItem stringList
	// statusRank is that of an Observation.
	statusRank   int
	isPathologic bool
	// exclusion says why a dose is not a cancer treatment, or why a variant is not an alteration.
	exclusion                        string
	note                             string
	isCancerRelated, hasCancerReason bool
	// isWithheld is set for an administration or a statement which says that the drug was not given.
	isWithheld bool
	// isVoidDose is set for a medication record that is void but not retracted, and isEndedPlan for a plan that is completed or stopped.
	isVoidDose, isEndedPlan bool
	// isScoreText is set for a performance status whose name is only partly understood, and whose value is no number.
	isScoreText bool
	// hasScore is set for a panel that has a performance status beside another fact.
	hasScore bool
	// hasInheritedReason is set for a medication whose reason is that of its order.
	hasInheritedReason bool
	// statesNoDisease is set for a Condition that is a status or a sign. One that is not known to be another disease has a nameItem.
	statesNoDisease bool
	condition       conditionState
	dose            DoseState
	result          testResult
	// isPathogenic and isAmbiguous are those of an implication's classification.
	isPathogenic, isAmbiguous bool
	// ifPathogenic is set for a variant with unread genes, and holds if an implication classifies it as pathogenic.
	ifPathogenic variantReading
}

// concernsCancer is false if a chart reads no date and no further element of the resource.
func (c content) concernsCancer(resourceType string) bool {
	return c.kind != kindNone || c.isWithheld || c.hasStatement() || resourceType == "Specimen"
}

// hasStatement reports whether a resource of any kind states a fact or a setting.
func (c *content) hasStatement() bool {
	return !c.facts.isEmpty() || !c.isVoidDose && (c.dose.hasSetting() || c.dose.HasUnresolvedReason)
}

// variantReading is the part of a variant's content that depends on its classification.
type variantReading struct {
	biomarkers, unreadGenes stringList
	note                    string
}

// storedTerm is a comparable mapping.Term.
type storedTerm struct {
	codes, names stringList
	// coded is set only for the diagnosis of a Condition.
	coded codedType
}

func newStoredTerm(term mapping.Term) storedTerm {
	return storedTerm{codes: newStringList(term.Codes), names: newStringList(term.Names)}
}

func (t storedTerm) toTerm() mapping.Term {
	return mapping.Term{Codes: t.codes.listItems(), Names: t.names.listItems()}
}

// readContent returns what item adds to a chart. isUsed is false for an Observation or a Procedure that concerns
// no cancer. It sets stated to the account of the elements that no other reader takes.
func (c *Collector) readContent(item *resource, isTestData bool, stated *account) (read content, isUsed bool) {
	switch item.ResourceType {
	case "Specimen":
		c.readSpecimen(&read, item)
		return read, true
	case "Observation":
		read = c.readObservation(item)
	case "Condition":
		read = c.readCondition(item)
	case "Procedure":
	default:
		if item.ResourceType == "Medication" || item.isVoid() && isTestData || c.readsOnlyProducts {
			return readDrug(item), true // for references to it, and for FindOrderedMedication
		}
		if item.isVoid() {
			return c.readVoidDose(item), true
		}
		read = c.readDose(item)
	}
	*stated = c.accountForResource(item, &read)
	c.readTherapy(&read, item, stated)
	for index := range stated.facts {
		if truncateDates(&stated.facts[index].Date) != nil {
			stated.facts[index].Date = ""
		}
	}
	if read.facts = newFactList(stated.facts); !read.facts.isEmpty() {
		read.statusRank = getStatusRank(item.Status)
	}
	if item.isVoid() || isTestData {
		*stated = account{}
	}
	switch {
	case read.kind == kindNone && !read.hasStatement():
		return read, item.ResourceType == "Condition" || item.hasKnownCode()
	case item.isVoid():
		read = content{}
	case read.kind == kindPerformance: // Unlike a skipped result, it can hide no finding.
		if isTestData || len(item.ModifierExtension) > 0 || !slices.Contains(usableStatuses, item.Status) {
			read = content{}
		}
	case isTestData:
		read = content{kind: kindSkipped, note: "the resource is labelled as test data"}
	case len(item.ModifierExtension) > 0:
		read = content{kind: kindSkipped, note: fmt.Sprintf("the modifier extension %.128q can change the meaning of the resource", item.ModifierExtension[0].URL)}
	case !slices.Contains(usableStatuses, item.Status):
		read = content{kind: kindSkipped, note: fmt.Sprintf("the status %.32q is not a code of FHIR R4, so the resource can be retracted", item.Status)}
	}
	return read, true
}

// hasKnownCode reports whether an Observation without content can be a later version of one that a chart uses.
func (r *resource) hasKnownCode() bool {
	return r.Code.hasCode(implicationCode) || r.Code.hasCode(diseaseStatusCodes...) || r.Code.hasCode(metastasisCategoryCodes...)
}

func (c *Collector) readObservation(item *resource) content {
	c.rewriteRegistryVariant(item)
	read, score := c.readTumorFact(item), c.readScales(item)
	if read.kind == kindNone {
		read.isHarmless = read.isHarmless || item.hasKnownCode() || selectScaleReader(item.Code) != nil
		return cmp.Or(score, read)
	}
	read.ecog, read.hasPoorECOG, read.hasScore = score.ecog, score.hasPoorECOG, score.kind != kindNone && (!score.isOtherScale || score.hasPoorECOG)
	return read
}

// readTumorFact reads all of an Observation but a performance status.
func (c *Collector) readTumorFact(item *resource) content {
	switch {
	case item.Code.hasCode(diseaseStatusCodes...):
		if !item.hasCodedValue() {
			return content{}
		}
		return content{kind: kindAssessment, term: newStoredTerm(item.getValue().toTerm()), statusRank: getStatusRank(item.Status)}
	case selectScaleReader(item.Code) != nil:
		return content{}
	case item.Code.hasCode(stageGroupCodes...):
		return c.readStageGroup(item)
	case item.Code.hasCode(metastasisCategoryCodes...):
		return c.readMetastasisCategory(item)
	case item.Code.hasCode(implicationCode):
		return c.readImplication(item)
	case !item.isVariant() && c.statesFact(item):
		return content{}
	case c.identifyTest(item.Code).tokens.hasRole("figo"):
		return c.readNamedStageGroup(item)
	}
	return c.readResult(item)
}

// readResult reads a genomic variant or the tests of an Observation, with their method and specimen.
func (c *Collector) readResult(item *resource) (read content) {
	var source content
	methodTokens, methodID := c.resolveMethod(&source, item)
	method := cmp.Or(methodTokens.listRoles(methodRoles...)...)
	if item.isVariant() {
		read = c.readVariant(item, method, false)
		if read.result.unreadGenes != "" {
			other := c.readVariant(item, method, true)
			read.ifPathogenic = variantReading{other.result.biomarkers, other.result.unreadGenes, other.note}
		}
	} else if read = c.readTests(item, method); read.kind != kindNone {
		read.result.testCode = item.Code.toMappingKeys().Names[0]
	}
	test := c.identifyTest(item.Code)
	isTumorTest := item.hasProfile("mcode-tumor-marker") || !test.isResolved && test.tokens.hasRole("genetic") && test.tokens.hasRole("alteration")
	if read.kind == kindNone && isTumorTest && !test.isIgnored && len(test.genes) == 0 {
		read.kind, read.note = kindMarkerTest, "the test is not one of a known gene or marker"
		read.addReviewItem(mapping.Tests, item.Code.toMappingKeys())
		return read
	}
	if read.kind == kindNone {
		return content{isHarmless: read.isHarmless || test.isIgnored || item.isVariant()}
	}
	read.reviewItems += source.reviewItems
	read.statusRank, read.result.statedMethod = getStatusRank(item.Status), methodID
	read.result.isPlasma = test.isPlasma || isPlasma(methodTokens)
	if test.isResolved {
		read.result.tissue = classifyTissue(test.tokens)
	}
	read.result.isSequencing = read.kind == kindMarkerTest && slices.Concat(test.tokens, methodTokens).hasRole(mapping.MethodSequencing, "sanger")
	if read.result.tissue == tissueUnresolved {
		read.addReviewItem(mapping.Tests, item.Code.toMappingKeys())
	}
	c.readSpecimen(&read, item)
	return read
}
