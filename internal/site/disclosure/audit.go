package disclosure

import (
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Membership tells which patients are in the packets of a Version. Creating one
// costs time linear in the number of patients. It is safe for concurrent use.
type Membership struct {
	version *Version
	// patientIDs maps a patient index to its id.
	patientIDs map[uint32]string
}

// NewMembership returns the Membership of the given patients. A version holds no
// patient ids, so it can only report on ids that the caller supplies.
func (v *Version) NewMembership(patientIDs ...string) *Membership {
	hasher := cohort.NewHasher(v.key)
	idOf := make(map[uint64]string, len(patientIDs))
	for _, patientID := range patientIDs {
		idOf[v.stored.Aliases.Resolve(hasher.GetPseudonym(patientID))] = patientID
	}
	return v.newMembership(idOf)
}

// NewPatientMembership returns the Membership of one patient, whose ids have the given pseudonyms.
func (v *Version) NewPatientMembership(patientID string, pseudonyms []uint64) *Membership {
	idOf := map[uint64]string{}
	for _, pseudonym := range pseudonyms {
		idOf[v.stored.Aliases.Resolve(pseudonym)] = patientID
	}
	return v.newMembership(idOf)
}

func (v *Version) newMembership(idOf map[uint64]string) *Membership {
	m := &Membership{version: v, patientIDs: map[uint32]string{}}
	for patient, pseudonym := range v.stored.Table.Pseudonyms {
		if patientID, isListed := idOf[pseudonym]; isListed {
			m.patientIDs[uint32(patient)] = patientID
		}
	}
	return m
}

// ListKnown returns those of the patients that the version has a pseudonym for, sorted.
func (m *Membership) ListKnown() []string { return slices.Sorted(maps.Values(m.patientIDs)) }

// ListIncluded returns those of the patients that the packet for p counts.
func (m *Membership) ListIncluded(p profile.Profile) []string {
	_, released := m.version.matchProfile(p)
	return m.listPatientIDs(released)
}

// ListIncludedInRelease returns those of the patients that the arguments of Version.ListReleaseRows count.
func (m *Membership) ListIncludedInRelease(p profile.Profile, partName string, id evidence.ReleaseID) []string {
	return m.listPatientIDs(m.version.ListReleaseRows(p, partName, id))
}

// ListIncludedByBlock divides the result of ListIncluded by the cancer type of
// its block, with the remainder under "". It returns nil for a packet without blocks.
func (m *Membership) ListIncludedByBlock(p profile.Profile) map[string][]string {
	rowsByBlock := m.version.listRowsByBlock(p)
	if rowsByBlock == nil {
		return nil
	}
	patientIDs := map[string][]string{}
	for code, rows := range rowsByBlock {
		patientIDs[code] = m.listPatientIDs(rows)
	}
	return patientIDs
}

// ListOmitted returns those of the patients that match p but are not in its
// packet. It may return nothing if fewer than DefaultFloor patients match.
func (m *Membership) ListOmitted(p profile.Profile) []string {
	matched, released := m.version.matchProfile(p)
	return m.listPatientIDs(slices.DeleteFunc(matched, func(row cohort.Row) bool {
		_, isReleased := slices.BinarySearchFunc(released, row.Patient, func(row cohort.Row, patient uint32) int {
			return int(row.Patient) - int(patient)
		})
		return isReleased
	}))
}

// ListReleaseRows returns the rows of the release that the version sent under id, as the part of the
// reply for p that Part.AppendName gives partName. A total can be that of ComputePaidReply.
func (v *Version) ListReleaseRows(p profile.Profile, partName string, id evidence.ReleaseID) []cohort.Row {
	switch kindName, code, _ := strings.Cut(partName, " "); kindName {
	case PartNames[PartBlock], PartNames[PartRemainder]:
		return v.listRowsByBlock(p)[code]
	case PartNames[PartEarlier]:
		p.Endpoint = profile.EndpointNoNextTreatment
	case LifeTablePartName:
		p.Endpoint = profile.EndpointAlive
		fallthrough
	default:
		paid := v.findPaidRelease(p, func(other evidence.ReleaseID) bool { return other == id }, &Scratch{})
		if paid.rows != nil {
			return paid.rows
		}
	}
	_, released := v.matchProfile(p)
	return released
}

// CountMatchingPatients returns the number of patients who match p, before the guard, or 0 if that is below the floor of p.
func (v *Version) CountMatchingPatients(p profile.Profile, scratch *Scratch) int {
	query, maxPatientCount := v.index.Resolve(p)
	if maxPatientCount == 0 {
		return 0
	}
	scratch.matched = v.index.Match(scratch.matched[:0], query)
	if patientCount := cohort.CountPatients(scratch.matched); patientCount >= v.getFloor(query) {
		return patientCount
	}
	return 0
}

func (v *Version) listRowsByBlock(p profile.Profile) map[string][]cohort.Row {
	var layout blockLayout
	query, maxPatientCount := v.index.Resolve(p)
	cancerType := v.index.GetCancerTypeIndex(p.CancerType)
	record, _ := v.stored.sections.findRecord(hashSectionKey(query, cancerType))
	parseSections(record, &layout)
	if maxPatientCount == 0 || len(layout.blocks) == 0 {
		return nil
	}
	matched := v.index.Match(nil, query)
	blocks, remainder := v.newSplitter().splitRows(matched, new(v.findDecision(matched, nil)), parentProfile{query, cancerType}, &layout)
	rowsByBlock := map[string][]cohort.Row{"": remainder}
	for _, block := range blocks {
		rowsByBlock[v.stored.Table.CancerTypes[block.cancerType]] = block.rows
	}
	return rowsByBlock
}

func (v *Version) matchProfile(p profile.Profile) (matched, released []cohort.Row) {
	query, maxPatientCount := v.index.Resolve(p)
	if maxPatientCount == 0 {
		return nil, nil
	}
	matched = v.index.Match(nil, query)
	var scratch Scratch
	released, generation := v.selectReleasedRows(slices.Clone(matched), &scratch)
	if _, isReleased := v.newPacket(v.newTally(released, generation, &scratch), query, &scratch); !isReleased {
		return matched, nil
	}
	return matched, released
}

func (m *Membership) listPatientIDs(rows []cohort.Row) []string {
	var patientIDs []string
	for _, row := range rows {
		if patientID, isListed := m.patientIDs[row.Patient]; isListed {
			patientIDs = append(patientIDs, patientID)
		}
	}
	return slices.Compact(patientIDs)
}
