package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// caseFileColumns are the first columns of a file from `oncopool synth`.
var caseFileColumns = []string{"patient_id", "cancer_type", "stage", "line", "therapy", "outcome", "biomarkers"}

// targetGenes holds the targets of the default therapies.
var targetGenes = map[string][]string{
	"egfr_inhibitor": {"EGFR"}, "alk_inhibitor": {"ALK"}, "braf_mek_inhibitor": {"BRAF"},
	"her2_therapy": {"ERBB2"}, "parp_inhibitor": {"BRCA1", "BRCA2"}, "kras_inhibitor": {"KRAS"},
}

// A course is a row with an outcome.
type course struct {
	patientID, therapy, line      string
	isResponder, hasAlteredTarget bool
	alteredGenes                  []string // spelled as criteria
	regimen                       string
}

// A caseFile indexes its courses by each criterion that they meet, spelled as in listCriteria. The indexes ascend.
type caseFile struct {
	courses            []course
	indexesByCriterion map[string][]int
	patientCount       int // with or without a course
}

func (p *tumorProfile) listCriteria() (criteria []string) {
	if p.CancerType != "" {
		criteria = append(criteria, "type="+p.CancerType)
	}
	if p.Stage != "" {
		criteria = append(criteria, "stage="+p.Stage)
	}
	if p.Line != 0 {
		criteria = append(criteria, "line="+strconv.Itoa(p.Line))
	}
	for _, biomarker := range p.Biomarkers {
		criteria = append(criteria, biomarker.Gene+":"+biomarker.Variant)
	}
	return criteria
}

func isAlteration(variant string) bool { return variant != "wildtype" && variant != "negative" }

func namesTarget(criteria []string, therapy string) bool {
	return slices.ContainsFunc(criteria, func(criterion string) bool {
		gene, _, _ := strings.Cut(criterion, ":")
		return slices.Contains(targetGenes[therapy], gene)
	})
}

func readCaseFile(path string) (*caseFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if header := strings.Join(caseFileColumns, ","); !bytes.HasPrefix(content, []byte(header)) {
		return nil, fmt.Errorf("%s: expected a header that starts with %s", path, header)
	}
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file := &caseFile{indexesByCriterion: map[string][]int{}}
	regimenIndex := slices.Index(rows[0], "regimen")
	patientIDs := map[string]bool{}
	for _, row := range rows[1:] {
		patientID, cancerType, stage, line, therapy, outcome, biomarkers := row[0], row[1], row[2], row[3], row[4], row[5], strings.Split(row[6], ";")
		patientIDs[patientID] = true
		if outcome == "" {
			continue
		}
		var alteredGenes []string
		for _, biomarker := range biomarkers {
			if gene, variant, _ := strings.Cut(biomarker, ":"); isAlteration(variant) {
				alteredGenes = append(alteredGenes, gene+":")
			}
		}
		for _, criterion := range slices.Concat([]string{"type=" + cancerType, "stage=" + stage, "line=" + line}, biomarkers, alteredGenes) {
			file.indexesByCriterion[criterion] = append(file.indexesByCriterion[criterion], len(file.courses))
		}
		file.courses = append(file.courses, course{
			patientID: patientID, therapy: therapy, line: cmp.Or(line, "unknown"), // which sorts after every digit
			isResponder: outcome == "CR" || outcome == "PR", hasAlteredTarget: namesTarget(alteredGenes, therapy), alteredGenes: alteredGenes,
		})
		if regimenIndex >= 0 {
			file.courses[len(file.courses)-1].regimen = row[regimenIndex]
		}
	}
	file.patientCount = len(patientIDs)
	return file, nil
}

func hashCounts(responders, nonResponders []int) uint32 {
	var text []byte
	for _, count := range slices.Concat(responders, nonResponders) {
		text = append(strconv.AppendInt(text, int64(count), 10), ' ')
	}
	return crc32.ChecksumIEEE(text)
}

// countMatches returns the packet that a site without a differencing guard would send for the endpoint "response".
func (f *caseFile) countMatches(criteria, therapies []string, isWithdrawn map[string]bool) expectedPacket {
	rarest := slices.MinFunc(criteria, func(a, b string) int { return len(f.indexesByCriterion[a]) - len(f.indexesByCriterion[b]) })
	counted, patients := map[[2]string]*course{}, map[string]bool{}
	var matching []*course
	for _, index := range f.indexesByCriterion[rarest] {
		row := &f.courses[index]
		isUnmet := func(criterion string) bool {
			_, isMet := slices.BinarySearch(f.indexesByCriterion[criterion], index)
			return !isMet
		}
		if slices.ContainsFunc(criteria, isUnmet) || isWithdrawn[row.patientID] || !slices.Contains(therapies, row.therapy) {
			continue
		}
		matching = append(matching, row)
		if row.hasAlteredTarget && !namesTarget(criteria, row.therapy) {
			continue
		}
		if key := [2]string{row.patientID, row.therapy}; counted[key] == nil || row.line < counted[key].line {
			counted[key], patients[row.patientID] = row, true
		}
	}
	responders, nonResponders := make([]int, len(therapies)), make([]int, len(therapies))
	for _, row := range counted {
		if index := slices.Index(therapies, row.therapy); row.isResponder {
			responders[index]++
		} else {
			nonResponders[index]++
		}
	}
	excluded, mostlyAltered := countExclusions(matching, criteria, therapies)
	sectionsHash := hashSections(countPartners(maps.Values(counted), therapies), excluded, mostlyAltered)
	return expectedPacket{patientIDs: slices.Sorted(maps.Keys(patients)), patientCount: len(patients), countsHash: hashCounts(responders, nonResponders), sectionsHash: sectionsHash}
}
