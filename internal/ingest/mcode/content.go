package mcode

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/profile"
)

// contentKind says what a resource adds to a chart.
type contentKind byte

const (
	kindNone contentKind = iota
	kindCancer
	kindMetastasis
	kindDose
	kindAssessment
	kindStageGroup
	kindVariant
	kindMarkerTest
)

// content is the part of a record that does not depend on the patient or on another resource.
type content struct {
	kind contentKind
	// codes and names are a diagnosis, a disease status or the coding of a drug.
	codes, names stringList
	// drugText and drugDisplay are the text of a drug's concept and the display of its reference.
	drugText, drugDisplay string
	stage, note           string
	// biomarkers holds a gene and a variant for each finding.
	biomarkers                            stringList
	isActive, isAdjuvant, isCancerRelated bool
}

func (c *content) setTerm(term mapping.Term) {
	c.codes, c.names = newStringList(term.Codes), newStringList(term.Names)
}

func (c *content) getTerm() mapping.Term {
	return mapping.Term{Codes: c.codes.listItems(), Names: c.names.listItems()}
}

func (c *content) setFindings(biomarkers []profile.Biomarker, note string) {
	var items []string
	for _, biomarker := range biomarkers {
		items = append(items, biomarker.Gene, biomarker.Variant)
	}
	c.biomarkers, c.note = newStringList(items), note
}

func (c *Collector) readContent(item *resource) (read content) {
	switch {
	case strings.HasPrefix(item.ResourceType, "Medication"):
		return readMedication(item)
	case item.isVoid() || item.ResourceType == "Patient":
	case item.ResourceType == "Condition":
		return c.readCondition(item)
	case item.Code.hasCode(diseaseStatusCode):
		if read.setTerm(item.getValue().toTerm()); read.codes != "" || read.names != "" {
			read.kind = kindAssessment
		}
	case item.Code.hasCode(stageGroupCodes...):
		read.kind, read.stage = kindStageGroup, parseStageGroup(item.getValue())
	case item.Code.hasCode(variantCode):
		read.kind = kindVariant
		read.setFindings(c.parseVariant(item))
	default:
		read.kind = kindMarkerTest
		read.setFindings(c.parseMarkerTest(item))
	}
	return read
}

// readMedication keeps the drug of a void resource too, for GetOrderedDrug and for references to it.
func readMedication(item *resource) content {
	intent, _ := item.getExtension("mcode-procedure-intent")
	read := content{drugDisplay: item.MedicationReference.Display, isAdjuvant: intent.hasCode(adjuvantCode), isCancerRelated: item.hasProfile("mcode-cancer-related-medication")}
	drug := item.MedicationCodeableConcept
	if item.ResourceType == "Medication" {
		drug = item.Code
	} else if !item.isVoid() {
		read.kind = kindDose
	}
	read.setTerm(concept{Coding: drug.Coding}.toTerm())
	read.drugText = drug.Text
	return read
}

// secondaryCancerCode matches the ICD-10 codes of metastases.
var secondaryCancerCode = regexp.MustCompile(`^C7[789B](\.|$)`)

// maxPairBytes bounds the codes that a Condition gets from pairing each of its codings with each histology coding.
const maxPairBytes = 64 << 10

func (r *resource) getHistology() concept {
	histology, _ := r.getExtension("mcode-histology-morphology-behavior")
	return histology
}

func (r *resource) checkPairSize() error {
	countBytes := func(codings []coding) (byteCount int) {
		for _, item := range codings {
			byteCount += len(item.Code) + 1
		}
		return byteCount
	}
	sites, morphologies := r.Code.Coding, r.getHistology().Coding
	if len(sites)*countBytes(morphologies)+len(morphologies)*countBytes(sites) > maxPairBytes {
		return fmt.Errorf("the pairs of %d codings and %d histology codings exceed the limit of %d KiB", len(sites), len(morphologies), maxPairBytes>>10)
	}
	return nil
}

func (c *Collector) readCondition(item *resource) content {
	diagnosis := item.Code.toTerm()
	if item.hasProfile("mcode-secondary-cancer-condition") || slices.ContainsFunc(diagnosis.Codes, secondaryCancerCode.MatchString) {
		return content{kind: kindMetastasis}
	}
	var pairCodes []string
	for _, morphology := range slices.Backward(item.getHistology().toTerm().Codes) {
		for _, code := range diagnosis.Codes {
			pairCodes = append(pairCodes, code+"+"+morphology)
		}
	}
	diagnosis.Codes = append(pairCodes, diagnosis.Codes...)
	// Servers often omit meta.profile, so the diagnosis itself also identifies a primary cancer.
	if !item.hasProfile("mcode-primary-cancer-condition") && !slices.ContainsFunc(item.Code.Coding, isMalignancyCode) && !c.isCancer(diagnosis) {
		return content{}
	}
	read := content{kind: kindCancer, isActive: !item.ClinicalStatus.hasCode("inactive", "remission", "resolved")}
	read.setTerm(diagnosis)
	for _, stage := range item.Stage {
		read.stage = cmp.Or(parseStageGroup(stage.Summary), read.stage)
	}
	return read
}

// isMalignancyCode reports whether code is in the ICD-10 block of malignant neoplasms.
func isMalignancyCode(code coding) bool {
	return strings.Contains(code.System, "icd-10") && strings.HasPrefix(code.Code, "C")
}

func (c *Collector) isCancer(diagnosis mapping.Term) bool {
	cancerType, isMapped := mapping.Lookup(c.mapping.Diagnoses, diagnosis)
	if isMapped {
		return cancerType != mapping.Ignore
	}
	// Only a full name counts: an abbreviation such as "ES" or "MDS" has other meanings in a problem list.
	return slices.ContainsFunc(diagnosis.Names, c.mapping.Definition.Vocabulary.IsCancerTypeName)
}
