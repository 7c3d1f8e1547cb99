package cohort

import "slices"

// Evidence format 2 stored a Table with one row per course, for the response endpoint, and
// neither therapy names nor a Source.

// UpgradeFormat2 converts a table that was decoded from format 2. TherapyNames stays empty,
// and the id of a therapy is its index.
func (t *Table) UpgradeFormat2() {
	t.EndpointRows[0], t.Rows = t.Rows, nil
	t.CourseCounts = make([]uint32, len(t.Pseudonyms))
	for _, row := range t.EndpointRows[0] {
		t.RowPatients = append(t.RowPatients, row.Patient)
		t.CourseCounts[row.Patient]++
	}
	t.NamedTherapies = make([]uint64, len(t.CriterionEnds))
	for therapy, genes := range t.TargetGenes {
		for criterion := range t.NamedTherapies {
			if slices.Contains(genes, t.getCriterion(uint32(criterion)).Gene) {
				t.NamedTherapies[criterion] |= 1 << therapy
			}
		}
		t.TherapyIDs = append(t.TherapyIDs, uint16(therapy))
	}
}

// RecoverSource returns the Source of an upgraded table, with any TherapyNames that it has. A course's
// findings are the criteria that it meets, so they lack those of fewer than MinPatientCount
// patients. Rows that are built from the result keep their fingerprints.
func (t *Table) RecoverSource(key []byte) *Source {
	s := &Source{Pseudonyms: t.Pseudonyms, CancerTypes: t.CancerTypes, FindingLists: t.RowCriteria}
	s.Regimens = make([]treatment, len(t.TherapyIDs))
	for id, name := range t.TherapyNames {
		s.Regimens[id] = treatment{Therapy: name, ExcludedTherapies: slices.Delete(slices.Clone(t.TherapyNames), id, id+1)}
	}
	for criterion := range uint32(len(t.CriterionEnds)) {
		s.Findings = append(s.Findings, t.getCriterion(criterion))
	}
	hasher := NewHasher(key)
	for index, row := range t.EndpointRows[0] {
		var findingHash uint64
		for _, criterion := range t.getRowCriteria(uint32(index)) {
			findingHash += hashCriterion(s.Findings[criterion])
		}
		s.Courses = append(s.Courses, sourceCourse{
			FingerprintOffset: row.Fingerprint - hasher.hashContent(t, &row, findingHash),
			Patient:           row.Patient, CancerType: uint32(row.cancerType), Regimen: uint32(row.therapyID),
			FindingStart: t.RowCriteriaOffsets[index], FindingEnd: t.RowCriteriaOffsets[index+1],
			Attributes: row.Attributes & (stageMask | lineMask | targetAlteredBit),
			Outcomes:   Outcomes{NewOutcome(row.Attributes.IsSuccess())},
		})
	}
	return s
}
