package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/oracle"
)

// Truth holds the packet that each site must give for each profile. Counts come
// from package oracle. The site's code supplies only the ids of the patients
// that the differencing guard omits or puts into a block. guardChecker checks them, and their share is reported.
type Truth struct {
	siteIndexes map[string][2]int // the range of a site's served versions in profileTruth.packets
	isEstimated map[string]bool
	records     map[string]*recordSet // of each site's latest case file; nil for an estimated site
	profiles    map[string]*profileTruth

	matchedCount, omittedCount atomic.Int64
	// guardErrors holds a breach of the differencing guard, or nil, for each served version.
	guardErrors []error
	// abstentionReasons holds the reason by endpoint for each served version.
	abstentionReasons  [][profile.EndpointCount]string
	recordedDimensions []oracle.RecordedDimensions
	mayLackSections    bool
}

type profileTruth struct {
	profile profile.Profile
	packets []*expectedPacket // nil where the site abstains
	// asStratum is nil unless a consultation asks for the life table of the profile.
	asStratum *profileTruth
}

// expectedPacket is what one evidence version releases for one profile. A replay of an
// earlier version's packet counts the same patients in that version's case file.
type expectedPacket struct {
	current  oracle.Counts
	replayed []oracle.Counts // by earlier version
	// A replay from firstVersion is sent as lastChangeVersion, if that is later. Both come from
	// the site's code, so they only restrict what isRenumberedReplay accepts from the case files.
	firstVersion, lastChangeVersion uint64
	blocks                          []expectedBlock
	// exclusions holds those of this and of each earlier version, because a site keeps them through small changes.
	exclusions []oracle.Exclusions
	// encoded is the reply that the site's code gives, for the answer of all sites. No check relies on it.
	encoded []byte
}

// computeTruth counts profiles, and the strata of consultations, in every case file. All must be canonical.
func computeTruth(
	ctx context.Context, options *CheckOptions, profiles []profile.Profile, strata ...profile.Profile,
) (*Truth, error) {
	truth := &Truth{siteIndexes: map[string][2]int{}, records: map[string]*recordSet{}, profiles: map[string]*profileTruth{}}
	sourcesBySite, servedCount := map[string][]versionSource{}, 0
	for site := range options.CaseFiles {
		sources, firstServedIndex := options.listVersionSources(site)
		sourcesBySite[site], truth.siteIndexes[site] = sources, [2]int{servedCount, servedCount + len(sources) - firstServedIndex}
		servedCount, truth.records[site] = truth.siteIndexes[site][1], nil
		if !options.EstimatedSites[site] {
			truth.records[site] = &recordSet{}
		}
	}
	truth.isEstimated, truth.guardErrors = options.EstimatedSites, make([]error, servedCount)
	truth.abstentionReasons, truth.mayLackSections = make([][profile.EndpointCount]string, servedCount), options.MayLackSections
	truth.recordedDimensions = make([]oracle.RecordedDimensions, servedCount)
	profiles = slices.Concat(profiles, strata)
	for _, query := range profiles {
		if earlier, exists := getEarlierProfile(query); exists {
			profiles = append(profiles, earlier)
		}
	}
	for _, query := range profiles {
		if key := query.Key(); truth.profiles[key] == nil {
			truth.profiles[key] = &profileTruth{profile: query, packets: make([]*expectedPacket, servedCount)}
		}
	}
	for _, query := range strata {
		expected := truth.profiles[query.Key()]
		if decision.UsesLifeTables(query) && expected.asStratum == nil {
			expected.asStratum = &profileTruth{profile: query, packets: make([]*expectedPacket, servedCount)}
		}
	}
	hasNamedDimension := slices.ContainsFunc(profiles, func(query profile.Profile) bool {
		_, isFound := query.FindNamedDimension()
		return isFound
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for site, sources := range sourcesBySite {
		group.Go(func() (err error) {
			var version *disclosure.Version
			exports, indexes := make([]*oracle.Cases, len(sources)), truth.siteIndexes[site]
			exclusions := map[string][]oracle.Exclusions{}
			for index, source := range sources {
				definition := options.Definition
				if index > 0 {
					definition = cmp.Or(options.NextDefinition, definition)
				}
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if !truth.isEstimated[site] {
					if version, err = source.buildVersion(definition, version, len(sources) == 1 && !hasNamedDimension); err != nil {
						return err
					}
				}
				// A replay must be exact under the definition of the queries, so every export is read with that one.
				if exports[index], err = source.readCases(cmp.Or(options.NextDefinition, definition)); err != nil {
					return err
				}
				counter := newVersionCounter(exports[:index+1], version, source.Floor, exclusions)
				if versionIndex := indexes[1] - len(sources) + index; versionIndex >= indexes[0] {
					truth.countProfiles(counter, versionIndex)
				} else if version != nil {
					for _, expected := range truth.profiles {
						counter.addExclusions(expected.profile, counter.membership.ListOmitted(expected.profile))
						if expected.asStratum != nil {
							_, _ = counter.countLifeTable(expected.profile) // It adds the exclusions.
						}
					}
				}
			}
			if version == nil {
				return nil
			}
			patients, err := version.ListPatients(options.Definition)
			if err == nil {
				*truth.records[site] = newRecordSet(patients, truth.records)
			}
			return err
		})
	}
	return truth, group.Wait()
}

// versionCounter counts what one evidence version of a site releases.
type versionCounter struct {
	// exports holds the version's case file last, after the earlier ones.
	exports []*oracle.Cases
	// A nil version omits nobody.
	version    *disclosure.Version
	membership *disclosure.Membership
	floor      int
	guard      guardChecker
	// exclusions holds, by profile key, those of the site's versions so far.
	exclusions map[string][]oracle.Exclusions
}

func newVersionCounter(exports []*oracle.Cases, version *disclosure.Version, floor int, exclusions map[string][]oracle.Exclusions) *versionCounter {
	v := &versionCounter{exports: exports, version: version, floor: floor, exclusions: exclusions}
	if version != nil {
		v.membership = version.NewMembership(v.getLatest().ListPatientIDs()...)
	}
	return v
}

func (v *versionCounter) getLatest() *oracle.Cases { return v.exports[len(v.exports)-1] }

// addExclusions returns the exclusions of query in this and the earlier versions. A refined profile has those of its parent.
func (v *versionCounter) addExclusions(query profile.Profile, omitted []string) []oracle.Exclusions {
	key := query.Key()
	if query.After != "" || query.ECOG != "" {
		query.After, query.ECOG = "", ""
		omitted = v.membership.ListOmitted(query)
	}
	v.exclusions[key] = append(v.exclusions[key], v.getLatest().CountExclusions(query, omitted, v.floor))
	return v.exclusions[key]
}

// countPacket returns nil for an abstention. counts is that of all matching patients. The error reports a breach of the guard.
func (v *versionCounter) countPacket(query profile.Profile, counts oracle.Counts) (packet *expectedPacket, err error) {
	omitted := v.membership.ListOmitted(query)
	if len(omitted) > 0 {
		counts = v.getLatest().Count(query, omitted)
	}
	if int(counts.PatientCount) < oracle.GetFloor(query, v.floor) {
		return nil, nil
	}
	reply := v.version.ComputeReply(query, &disclosure.Scratch{})
	packet = &expectedPacket{current: counts, exclusions: v.addExclusions(query, omitted), encoded: evidence.AppendReply(nil, &reply)}
	packet.firstVersion, packet.lastChangeVersion = reply.Packet.EvidenceVersion, v.version.GetLastChangeNumber()
	if earlierExports := v.exports[:len(v.exports)-1]; len(earlierExports) > 0 {
		included := v.membership.ListIncluded(query)
		for _, earlier := range earlierExports {
			packet.replayed = append(packet.replayed, earlier.CountOnly(query, included))
		}
	}
	patients := v.getLatest().ListCountedPatients(query, omitted)
	packet.blocks, err = v.countBlocks(query, patients)
	return packet, errors.Join(err, v.guard.addPacket(query.Key(), patients))
}

// countProfiles fills in what a version releases. The result must not refer to it, because all sites' versions do not fit in memory.
func (t *Truth) countProfiles(counter *versionCounter, versionIndex int) {
	isRecorded := func(endpoint profile.Endpoint) bool {
		return counter.getLatest().CountPatientsWithOutcome(endpoint) >= uint64(counter.floor)
	}
	for index, endpoint := range profile.Endpoints {
		if !isRecorded(endpoint) && slices.ContainsFunc(profile.Endpoints[:], isRecorded) {
			t.abstentionReasons[versionIndex][index] = "endpoint_not_recorded"
		}
	}
	t.recordedDimensions[versionIndex] = counter.getLatest().FindRecordedDimensions(counter.floor)
	var matchedCount, releasedCount int64
	for _, expected := range t.profiles {
		counts := counter.getLatest().Count(expected.profile, nil)
		if int(counts.PatientCount) < oracle.GetFloor(expected.profile, counter.floor) {
			continue
		}
		if counter.version == nil {
			expected.packets[versionIndex] = &expectedPacket{current: counts}
			continue
		}
		matchedCount += int64(counts.PatientCount)
		packet, err := counter.countPacket(expected.profile, counts)
		if packet != nil {
			releasedCount += int64(packet.current.PatientCount)
		}
		expected.packets[versionIndex], t.guardErrors[versionIndex] = packet, cmp.Or(t.guardErrors[versionIndex], err)
	}
	for _, expected := range t.profiles {
		if expected.asStratum != nil {
			packet, err := counter.countLifeTable(expected.profile)
			expected.asStratum.packets[versionIndex] = cmp.Or(packet, expected.packets[versionIndex])
			t.guardErrors[versionIndex] = cmp.Or(t.guardErrors[versionIndex], err)
		}
	}
	t.matchedCount.Add(matchedCount)
	t.omittedCount.Add(matchedCount - releasedCount)
}

func (t *Truth) reportGuardErrors(violations *Violations) {
	for site, indexes := range t.siteIndexes {
		if err := errors.Join(t.guardErrors[indexes[0]:indexes[1]]...); err != nil {
			violations.Addf(PromiseDisclosure, site, "%v", err)
		}
	}
}

// getVersions returns the expected packets of site by serving version, or none for an unknown site.
func (t *Truth) getVersions(expected *profileTruth, site string) []*expectedPacket {
	indexes := t.siteIndexes[site]
	return expected.packets[indexes[0]:indexes[1]]
}

// listCandidates returns the counts that a packet of site with the given evidence_version may have.
func (t *Truth) listCandidates(expected *profileTruth, site string, evidenceVersion uint64) (candidates []*oracle.Counts) {
	for _, packet := range t.getVersions(expected, site) {
		if packet == nil {
			continue
		}
		if replayedCount := uint64(len(packet.replayed)); evidenceVersion-1 == replayedCount {
			candidates = append(candidates, &packet.current)
		} else if evidenceVersion-1 < replayedCount {
			candidates = append(candidates, &packet.replayed[evidenceVersion-1])
		}
		if evidenceVersion == packet.lastChangeVersion && packet.isRenumberedReplay(packet.firstVersion, evidenceVersion) {
			candidates = append(candidates, &packet.replayed[packet.firstVersion-1])
		}
	}
	return candidates
}

// isRenumberedReplay reports whether the case files allow the counts of firstVersion under evidenceVersion:
// that is a later version that has been imported, and firstVersion already had every patient of the current packet.
func (p *expectedPacket) isRenumberedReplay(firstVersion, evidenceVersion uint64) bool {
	return 1 <= firstVersion && firstVersion < evidenceVersion && evidenceVersion <= uint64(len(p.replayed))+1 &&
		p.replayed[firstVersion-1].PatientCount == p.current.PatientCount
}

// getOmittedShare returns the share of the matching patients, over distinct profiles and
// sites that reach the floor, that the differencing guard omits.
func (t *Truth) getOmittedShare() float64 {
	return float64(t.omittedCount.Load()) / float64(max(t.matchedCount.Load(), 1))
}

// CountHolders returns, for each canonical profile, the number of sites that send a packet for it.
func CountHolders(ctx context.Context, options *CheckOptions, profiles []profile.Profile) ([]int, error) {
	truth, err := computeTruth(ctx, options, profiles)
	if err != nil {
		return nil, err
	}
	holderCounts := make([]int, len(profiles))
	for index, query := range profiles {
		expected := truth.profiles[query.Key()]
		for site := range truth.siteIndexes {
			holderCounts[index] += min(truth.countPatients(expected, site), 1)
		}
	}
	return holderCounts, nil
}
