package history

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/importer"
	"tolvera.example/oncopool/internal/testbed/oracle"
)

// CaseFiles maps each enrolled site to the case files of its evidence versions, from version 1.
type CaseFiles map[string][]string

// FindCaseFiles lists directory/REGION/SITE.csv as version 1 of each site.
func FindCaseFiles(directory string) (CaseFiles, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.csv"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("directory %s holds no REGION/SITE.csv", directory)
	}
	files := CaseFiles{}
	for _, path := range paths {
		files[strings.TrimSuffix(filepath.Base(path), ".csv")] = []string{path}
	}
	return files, nil
}

// Truth holds the packet that each site must give for each profile. Counts come
// from package oracle. The site's code supplies only the ids of the patients
// that the differencing guard omits, and their share is reported.
type Truth struct {
	definition  *profile.Definition
	siteIndexes map[string][2]int // the range of a site's versions in profileTruth.packets
	profiles    map[string]*profileTruth

	matchedCount, omittedCount atomic.Int64
}

type profileTruth struct {
	profile profile.Profile
	packets []*expectedPacket // nil where the site abstains
}

// expectedPacket is what one evidence version releases for one profile. A replay of an
// earlier version's packet counts the same patients in that version's case file.
type expectedPacket struct {
	current  oracle.Counts
	replayed []oracle.Counts // by earlier version
}

// computeTruth counts profiles, which must be canonical, in every case file.
func computeTruth(ctx context.Context, files CaseFiles, definition *profile.Definition, profiles []profile.Profile) (*Truth, error) {
	truth := &Truth{definition: definition, siteIndexes: map[string][2]int{}, profiles: map[string]*profileTruth{}}
	versionCount := 0
	for site, paths := range files {
		truth.siteIndexes[site] = [2]int{versionCount, versionCount + len(paths)}
		versionCount += len(paths)
	}
	for _, query := range profiles {
		if key := query.Key(); truth.profiles[key] == nil {
			truth.profiles[key] = &profileTruth{query, make([]*expectedPacket, versionCount)}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for site, paths := range files {
		group.Go(func() (err error) {
			var version *disclosure.Version
			exports := make([]*oracle.Cases, len(paths))
			for index, path := range paths {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if version, err = buildVersion(path, definition, version); err != nil {
					return err
				}
				if exports[index], err = readCases(path, definition); err != nil {
					return err
				}
				truth.countProfiles(exports[:index+1], version, truth.siteIndexes[site][0]+index)
			}
			return nil
		})
	}
	return truth, group.Wait()
}

func buildVersion(path string, definition *profile.Definition, previous *disclosure.Version) (*disclosure.Version, error) {
	export, err := importer.Read(path, importer.Options{Definition: definition})
	if err != nil {
		return nil, err
	}
	// The omitted patients do not depend on the key.
	input := disclosure.BuildInput{Number: 1, Courses: export.Courses, Previous: previous, Definition: definition, Key: make([]byte, 32)}
	if previous != nil {
		input.Number = previous.Number() + 1
	}
	return disclosure.Build(input)
}

func readCases(path string, definition *profile.Definition) (*oracle.Cases, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	cases, err := oracle.ReadCases(file, definition)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cases, nil
}

// countProfiles fills in what version releases. exports holds its case file last, after the earlier ones.
func (t *Truth) countProfiles(exports []*oracle.Cases, version *disclosure.Version, versionIndex int) {
	latest := exports[len(exports)-1]
	membership := version.NewMembership(latest.ListPatientIDs()...)
	var matchedCount, releasedCount int64
	for _, expected := range t.profiles {
		counts := latest.Count(expected.profile, nil)
		if counts.PatientCount < packetFloor {
			continue
		}
		matchedCount += int64(counts.PatientCount)
		if omitted := membership.ListOmitted(expected.profile); len(omitted) > 0 {
			counts = latest.Count(expected.profile, omitted)
		}
		if counts.PatientCount < packetFloor {
			continue
		}
		releasedCount += int64(counts.PatientCount)
		packet := &expectedPacket{current: counts}
		for _, earlier := range exports[:len(exports)-1] {
			packet.replayed = append(packet.replayed, earlier.CountOnly(expected.profile, membership.ListIncluded(expected.profile)))
		}
		expected.packets[versionIndex] = packet
	}
	t.matchedCount.Add(matchedCount)
	t.omittedCount.Add(matchedCount - releasedCount)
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
	}
	return candidates
}

// getOmittedShare returns the share of the matching patients, over distinct profiles and
// sites that reach the floor, that the differencing guard omits.
func (t *Truth) getOmittedShare() float64 {
	return float64(t.omittedCount.Load()) / float64(max(t.matchedCount.Load(), 1))
}
