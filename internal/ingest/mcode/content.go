package mcode

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// diseaseStatusCodes holds the LOINC code of the disease status, and the one that mCODE 1 used.
var diseaseStatusCodes = []string{"97509-4", "88040-1"}

// contentKind says what a resource adds to a chart.
type contentKind byte

const (
	kindNone contentKind = iota
	kindCancer
	kindMetastasis
	kindRelapse
	kindDose
	kindAssessment
	kindStageGroup
	kindVariant
	kindMarkerTest // a test whose next result replaces this one
	kindImplication
	kindSkipped // note says why
)

// content is the part of a record that does not depend on the patient or on another resource.
type content struct {
	kind contentKind
	// term is a diagnosis, a disease status or a drug. reason is the reasonCode of a medication.
	term, reason storedTerm
	// ingredients is the result of encodeIngredients.
	ingredients string
	stage       string
	// statusRank is that of an Observation.
	statusRank   int
	isPathologic bool
	// exclusion says why a dose is not a cancer treatment, or why a variant is not an alteration.
	exclusion                        string
	note                             string
	isCancerRelated, hasCancerReason bool
	condition                        conditionState
	dose                             DoseState
	result                           testResult
	// isPathogenic and isAmbiguous are those of an implication's classification.
	isPathogenic, isAmbiguous bool
	// ifPathogenic is set for a variant with unread genes, and holds if an implication classifies it as pathogenic.
	ifPathogenic variantReading
}

// variantReading is the part of a variant's content that depends on its classification.
type variantReading struct {
	biomarkers, unreadGenes stringList
	note                    string
}

// storedTerm is a comparable mapping.Term.
type storedTerm struct{ codes, names stringList }

func newStoredTerm(term mapping.Term) storedTerm {
	return storedTerm{newStringList(term.Codes), newStringList(term.Names)}
}

func (t storedTerm) toTerm() mapping.Term {
	return mapping.Term{Codes: t.codes.listItems(), Names: t.names.listItems()}
}

// ListObservationCodes returns the codes of the observations that give a stage or a biomarker.
func ListObservationCodes() []string {
	return slices.Concat(stageGroupCodes, metastasisCategoryCodes, []string{variantCode, implicationCode}, namedTestCodes, slices.Sorted(maps.Keys(assaysByCode)))
}

func (c *Collector) isUsedObservation(item *resource) bool {
	return item.isVariant() || item.Code.hasCode(implicationCode) || item.Code.hasCode(diseaseStatusCodes...) || item.Code.hasCode(stageGroupCodes...) ||
		item.Code.hasCode(metastasisCategoryCodes...) || item.hasProfile("mcode-tumor-marker") || c.findAssay(item).gene != "" || len(c.listPanelTests(item)) > 0 ||
		otherFIGOPattern.MatchString(joinNames(item.Code)) || len(c.listValueGenes(item)) > 0
}

func (c *Collector) readContent(item *resource, isTestData bool) (read content) {
	isMedication := strings.HasPrefix(item.ResourceType, "Medication")
	switch {
	case item.ResourceType == "Medication", isMedication && item.isVoid():
		read = readDrug(item) // for references to it, and for FindOrderedMedication
	case item.isVoid():
	case item.ResourceType == "Specimen":
		read.result.isPlasma, read.result.tissue, read.result.sample = item.isPlasma(), item.classifyTissue(), item.describeSample()
	case isTestData:
		read.kind, read.note = kindSkipped, "the resource is labelled as test data"
	case len(item.ModifierExtension) > 0:
		read.kind, read.note = kindSkipped, fmt.Sprintf("the modifier extension %.128q can change the meaning of the resource", item.ModifierExtension[0].URL)
	case !slices.Contains(usableStatuses, item.Status):
		read.kind, read.note = kindSkipped, fmt.Sprintf("the status %.32q is not a code of FHIR R4, so the resource can be retracted", item.Status)
	case isMedication:
		return readDose(item)
	case item.ResourceType == "Condition":
		return c.readCondition(item)
	default:
		read = c.readObservation(item)
		read.result.isPlasma = (read.kind == kindMarkerTest || read.kind == kindVariant) && item.isPlasma()
		if read.kind == kindMarkerTest || read.kind == kindVariant {
			read.result.tissue, read.result.sample, read.result.statedMethod = item.classifyTissue(), item.describeSample(), foldConcepts(decodeList[concept](item.Method)...)
		}
		read.result.hasNegativeValue = (read.kind == kindMarkerTest || read.kind == kindVariant) && item.hasNegativeValue()
		read.result.isSequencing = read.kind == kindMarkerTest && item.isSequencing()
		if read.statusRank = getStatusRank(item.Status); read.kind == kindMarkerTest || read.kind == kindVariant && !item.isVariant() {
			code := item.Code.toTerm()
			read.result.testCode = strings.Join(slices.Concat(code.Codes, code.Names), "\n")
		}
	}
	return read
}

func (c *Collector) readObservation(item *resource) content {
	switch {
	case item.Code.hasCode(diseaseStatusCodes...):
		if !item.hasCodedValue() {
			return content{}
		}
		return content{kind: kindAssessment, term: newStoredTerm(item.getValue().toTerm())}
	case item.Code.hasCode(stageGroupCodes...), figoStagePattern.MatchString(joinNames(item.Code)):
		return readStageGroup(item)
	case item.Code.hasCode(metastasisCategoryCodes...):
		return readMetastasisCategory(item)
	case item.Code.hasCode(implicationCode):
		if significances := item.listComponents(significanceCode); len(significances) > 0 {
			stated := readSignificance(significances)
			return content{kind: kindImplication, exclusion: stated.exclusion, isPathogenic: stated.isPathogenic, isAmbiguous: stated.isAmbiguous}
		}
		return content{}
	case item.isVariant():
		read := c.readVariant(item, false)
		if read.result.unreadGenes != "" {
			other := c.readVariant(item, true)
			read.ifPathogenic = variantReading{other.result.biomarkers, other.result.unreadGenes, other.note}
		}
		return read
	case otherFIGOPattern.MatchString(joinNames(item.Code)):
		return content{kind: kindMarkerTest, note: "the Observation mentions a FIGO stage, but its name is not that of a stage group"}
	case len(c.listPanelTests(item)) > 0:
		return c.readPanel(item)
	}
	return c.readMarkerTest(item)
}
