package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// exclusionKeeper makes a profile keep its exclusions until minDistance of its patients differ from
// one version to the next. A flipped bit would otherwise give the therapy of one added or withdrawn patient.
type exclusionKeeper struct {
	version *Version
	// previous is nil if it has no exclusions that are comparable with those of version.
	previous *Version
	// previousQueries is parallel to the CancerTypes of the group with groupNumber. The zero value has no matches.
	groupNumber     int
	previousQueries []cohort.Query
}

func newExclusionKeeper(version, previous *Version) *exclusionKeeper {
	k := &exclusionKeeper{version: version}
	if previous != nil && previous.HasSections() && previous.hasSameRules(version) {
		k.previous = previous
	}
	return k
}

func (v *Version) hasSameRules(other *Version) bool {
	return v.Policy() == other.Policy() && v.DefinitionDigest() == other.DefinitionDigest()
}

// selectExclusions returns counted, or the previous exclusions of the visited profile with r.group.CancerTypes[typeIndex].
func (k *exclusionKeeper) selectExclusions(r *releaseCursor, typeIndex int, counted cohort.Exclusions) cohort.Exclusions {
	if k.previous == nil {
		return counted
	}
	k.resolveGroup(r)
	if k.previousQueries[typeIndex] == (cohort.Query{}) {
		return counted
	}
	query, previousQuery := r.matched.Query, k.previousQueries[typeIndex].WithStratumAndEndpointOf(r.matched.Query)
	previousType := k.previous.index.GetCancerTypeIndex(r.group.CancerTypes[typeIndex])
	record, _ := k.previous.stored.sections.findRecord(hashSectionKey(previousQuery, previousType))
	kept := cutExclusions(&record)
	if kept != counted && countDifferences(k.version.hashPatientRows(query), k.previous.hashPatientRows(previousQuery)) < minDistance {
		return kept
	}
	return counted
}

func (k *exclusionKeeper) resolveGroup(r *releaseCursor) {
	if k.groupNumber == r.enumerator.GetGroupNumber() {
		return
	}
	k.groupNumber, k.previousQueries = r.enumerator.GetGroupNumber(), k.previousQueries[:0]
	p := k.version.index.GetProfile(&r.group, r.matched.Query)
	for _, p.CancerType = range r.group.CancerTypes {
		query, maxPatientCount := k.previous.index.Resolve(p)
		if maxPatientCount == 0 {
			query = cohort.Query{}
		}
		k.previousQueries = append(k.previousQueries, query)
	}
}

// hashPatientRows returns a hash of the rows of each patient whom the exclusions of query count, and nil for an abstention.
func (v *Version) hashPatientRows(query cohort.Query) map[uint32]uint64 {
	matched := v.index.Match(nil, query)
	d := v.findDecision(matched, nil)
	if d.isAbstention {
		return nil
	}
	hashes, omitted := map[uint32]uint64{}, d.appendOmitted(nil, matched)
	for _, row := range v.index.MatchWithoutTargetRule(matched[:0], query) {
		if !slices.Contains(omitted, row.Patient) {
			hashes[row.Patient] += row.Fingerprint
		}
	}
	return hashes
}

// countDifferences returns the number of patients whose hashes differ. It empties others of the shared ones.
func countDifferences(hashes, others map[uint32]uint64) (count int) {
	for patient, hash := range hashes {
		if others[patient] != hash {
			count++
		}
		delete(others, patient)
	}
	return count + len(others)
}
