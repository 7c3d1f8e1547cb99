package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/oracle"
)

const (
	// sectionsMethodVersion is the first method version whose packets have sections.
	sectionsMethodVersion = 4
	blockFloor            = 10
)

// expectedBlock holds the counts of a block's patients in the case file of each evidence version, because a replay has those of an earlier one.
type expectedBlock struct {
	cancerType string
	counts     []oracle.Counts
}

// getEarlierProfile returns the profile whose packet is the member "earlier" of that of query.
func getEarlierProfile(query profile.Profile) (earlier profile.Profile, exists bool) {
	earlier = query
	earlier.Endpoint = profile.EndpointNoNextTreatment
	return earlier, query.Endpoint == profile.EndpointAlive
}

// countBlocks returns the blocks of the packet of query, which counts patients. The site's code names the patients
// of each block. The error reports a choice that the case file, the floors or the differencing guard do not allow.
func (v *versionCounter) countBlocks(query profile.Profile, patients *roaring.Bitmap) (blocks []expectedBlock, err error) {
	patientIDs := v.membership.ListIncludedByBlock(query)
	if patientIDs == nil {
		return nil, nil
	}
	delete(patientIDs, "")
	remainder, floor := patients.Clone(), oracle.GetFloor(query, v.floor)
	for _, cancerType := range slices.Sorted(maps.Keys(patientIDs)) {
		block, name := expectedBlock{cancerType: cancerType}, fmt.Sprintf("block %s of %s", cancerType, query.Key())
		for _, export := range v.exports {
			block.counts = append(block.counts, export.CountOnly(query, patientIDs[cancerType]))
		}
		members := v.getLatest().FindPatients(patientIDs[cancerType])
		count := members.GetCardinality()
		hasOwnPatients := remainder.AndCardinality(members) == count && v.getLatest().HasOnlyType(query, patientIDs[cancerType], cancerType)
		if !hasOwnPatients || count < uint64(max(blockFloor, floor)) {
			err = errors.Join(err, fmt.Errorf("%s has %d patients, who are too few, of another type, or in another block", name, count))
		}
		remainder.AndNot(members)
		blocks, err = append(blocks, block), errors.Join(err, v.guard.addPacket(name, members))
	}
	if count := remainder.GetCardinality(); count > 0 && count < uint64(floor) {
		err = errors.Join(err, fmt.Errorf("the blocks of %s leave %d patients", query.Key(), count))
	}
	return blocks, errors.Join(err, v.guard.addPacket("the remainder of "+query.Key(), remainder))
}

// checkSections compares the sections of packet with the case files. A site may leave out its blocks and its earlier packet for its budget.
func (t *Truth) checkSections(expected *profileTruth, packet *Packet, totals []*oracle.Counts) error {
	var problems []error
	addProblem := func(format string, arguments ...any) { problems = append(problems, fmt.Errorf(format, arguments...)) }
	mayLackSections := t.mayLackSections && len(packet.Partners)+len(packet.Excluded) == 0
	if !mayLackSections && !slices.ContainsFunc(totals, func(counts *oracle.Counts) bool { return slices.Equal(counts.Partners, packet.Partners) }) {
		addProblem("the partners %v, but the case files give %v", packet.Partners, totals[0].Partners)
	}
	versions := t.getVersions(expected, packet.Site)
	if !mayLackSections && !slices.ContainsFunc(versions, packet.hasExclusionsOf) {
		addProblem("excluded %v and mostly_altered %v, which no case file gives", packet.Excluded, packet.MostlyAltered)
	}
	if len(packet.Blocks) > 0 && !slices.ContainsFunc(versions, packet.hasBlocksOf) {
		addProblem("the blocks %v, which no case file gives", packet.Blocks)
	}
	if earlier := packet.Earlier; earlier != nil {
		query, exists := getEarlierProfile(expected.profile)
		if !exists || !slices.ContainsFunc(t.listCandidates(t.profiles[query.Key()], packet.Site, earlier.EvidenceVersion), earlier.hasCounts) {
			addProblem("the earlier packet %v, which no case file gives", earlier.Counts)
		}
	}
	return errors.Join(problems...)
}

func (p *Packet) hasExclusionsOf(expected *expectedPacket) bool {
	return expected != nil && slices.ContainsFunc(expected.exclusions, func(exclusions oracle.Exclusions) bool {
		return slices.Equal(exclusions.Excluded, p.Excluded) && slices.Equal(exclusions.MostlyAltered, p.MostlyAltered)
	})
}

func (p *Packet) hasBlocksOf(expected *expectedPacket) bool {
	return expected != nil && slices.EqualFunc(p.Blocks, expected.blocks, func(block Block, expected expectedBlock) bool {
		return block.CancerType == expected.cancerType && slices.ContainsFunc(expected.counts, func(counts oracle.Counts) bool { return block.hasCounts(&counts) })
	})
}

// checkAbstentions compares the reason of each abstention with the case files.
func (t *Truth) checkAbstentions(answer *Answer, document *PacketsDocument, violations *Violations) {
	for _, site := range document.Sites {
		if site.State != "abstained" || site.Reason == reasonWithheld || t.isEstimated[site.Site] || t.mayLackSections && site.Reason == "" {
			continue
		}
		indexes := t.siteIndexes[site.Site]
		var reasons []string
		for index := indexes[0]; index < indexes[1]; index++ {
			reason := t.abstentionReasons[index][answer.Profile.Endpoint.Index()]
			if reason == "" && !t.recordedDimensions[index].Covers(answer.Profile) {
				reason = "dimension_not_recorded"
			}
			reasons = append(reasons, reason)
		}
		if !slices.Contains(reasons, site.Reason) {
			violations.Addf(PromiseCountedOnce, answer.QueryID, "site %s abstained with the reason %q, which no case file gives", site.Site, site.Reason)
		}
	}
}
