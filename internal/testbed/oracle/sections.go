package oracle

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// Exclusions holds the members "excluded" and "mostly_altered" of a packet: ascending therapy indexes.
type Exclusions struct{ Excluded, MostlyAltered []int }

// CountExclusions returns the exclusions of a site with the given floor, over every patient except omittedPatientIDs.
func (c *Cases) CountExclusions(query profile.Profile, omittedPatientIDs []string, floor int) (exclusions Exclusions) {
	therapies, matching := c.definition.ListRows(query), roaring.New()
	excluded := make([]roaring.Bitmap, len(therapies))
	for row := range c.listMatchingRows(query, omittedPatientIDs, false) {
		matching.AddInt(row.patient)
		if !row.passesTargetRule(query, &therapies[row.therapy]) {
			excluded[row.therapy].AddInt(row.patient)
		}
	}
	for index, therapy := range therapies {
		if excluded[index].GetCardinality() < uint64(floor) {
			continue
		}
		exclusions.Excluded = append(exclusions.Excluded, index)
		altered := roaring.New()
		for row := range c.listMatchingRows(query, omittedPatientIDs, false) {
			if row.altersTargetOf(therapy.TargetGenes) {
				altered.AddInt(row.patient)
			}
		}
		if 2*altered.GetCardinality() > matching.GetCardinality() && !slices.ContainsFunc(query.Biomarkers, therapy.IsTargetNamedBy) {
			exclusions.MostlyAltered = append(exclusions.MostlyAltered, index)
		}
	}
	return exclusions
}

// CountPatientsWithOutcome returns the number of patients that any profile can count for endpoint.
func (c *Cases) CountPatientsWithOutcome(endpoint profile.Endpoint) uint64 {
	patients, endpointIndex := roaring.New(), endpoint.Index()
	for index := range c.rows {
		if row := &c.rows[index]; row.outcomes[endpointIndex] != noOutcome {
			patients.AddInt(row.patient)
		}
	}
	return patients.GetCardinality()
}

// FindPatients returns the indexes, within c, of those of patientIDs that it has.
func (c *Cases) FindPatients(patientIDs []string) *roaring.Bitmap {
	patients := roaring.New()
	for _, id := range patientIDs {
		if patient, isKnown := c.patientIndexes[id]; isKnown {
			patients.AddInt(patient)
		}
	}
	return patients
}

// listRegimenTherapies returns the therapies in the regimen of a row, if that has several drugs.
func (c *Cases) listRegimenTherapies(regimen string) []int {
	indexes, isCached := c.regimenTherapies[regimen]
	if isCached {
		return indexes
	}
	drugs, _ := drug.ParseRegimen(regimen)
	if len(drugs) > 1 {
		indexes, _ = c.listTherapies("", regimen) // It fails only for a stated therapy.
	}
	c.regimenTherapies[regimen] = indexes
	return indexes
}

// addPartners counts the other therapies in the regimen of counted.
func (c *Counts) addPartners(counted *row) {
	for _, partner := range counted.regimenTherapies {
		if partner == counted.therapy {
			continue
		}
		added := [3]int{counted.therapy, partner, 0}
		index, isFound := slices.BinarySearchFunc(c.Partners, added, func(a, b [3]int) int { return slices.Compare(a[:2], b[:2]) })
		if !isFound {
			c.Partners = slices.Insert(c.Partners, index, added)
		}
		c.Partners[index][2]++
	}
}

// HasOnlyType reports whether every course that query counts for patientIDs is of cancerType or a descendant.
func (c *Cases) HasOnlyType(query profile.Profile, patientIDs []string, cancerType string) bool {
	id, hasOnlyType := c.criterionIDs[criterion{cancerType: cancerType}]
	c.countRows(query, patientIDs, true, func(counted *row) { hasOnlyType = hasOnlyType && slices.Contains(counted.cancerTypes, id) })
	return hasOnlyType
}
