package main

import (
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// guardAllowance is the number of patients that the differencing guard is assumed to omit at an unheard site.
const guardAllowance = 4

// holderAllowance is the same for a check of a single site, since about 1 packet in 1,000 exceeds guardAllowance.
const holderAllowance = 2 * guardAllowance

// literalVariantPattern matches the variants of a profile that match only their own spelling in a synthetic case file.
var literalVariantPattern = regexp.MustCompile(`^(|amp|fusion|[A-Z]\d+[A-Z*]|[A-Z]\d+_[A-Z]\d+del)$`)

// An evidenceChange is an import of CaseFile, or a withdrawal, that took effect between Start and End.
type evidenceChange struct {
	Site       string
	Start, End int64
	CaseFile   string `json:"case_file"`
	Withdrawn  []string
}

// An evidenceState is what a site may have answered from between start and end.
type evidenceState struct {
	file        *caseFile
	isWithdrawn map[string]bool
	start, end  int64
}

// caseStatistics shows how much the comparison had to work with, and how close the guard comes to guardAllowance.
type caseStatistics struct {
	AnswerCount, PacketCount, ExactPacketCount, PacketsAfterWithdrawalCount, PacketsOverAllowanceCount int
	// AnswersNeedingAllowanceCount counts the answers whose coverage would be too high if the guard omitted nobody.
	AnswersNeedingAllowanceCount int
	// PatientSetCount counts the distinct sets of patients whose distances were compared.
	WithheldPacketCount, PatientSetCount int
}

// A caseQuery is an answer with its packets, and the matching patients at the sites that it did not hear.
type caseQuery struct {
	*queryHistory
	criteria                      []string
	key                           string // equal for queries with the same criteria and therapies
	unheardCount, minUnheardCount int    // without and with guardAllowance
}

type caseComparison struct {
	mutex      sync.Mutex // guards found, statistics and the counts of queries
	found      violations
	statistics caseStatistics
	queries    []*caseQuery
}

type expectedPacket struct {
	patientIDs               []string // sorted
	patientCount             int
	countsHash, sectionsHash uint32
	state                    *evidenceState
}

func readEvidenceStates(directory, site string, changes []evidenceChange) ([]*evidenceState, error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*", site+".csv")) // A malformed pattern gives no path.
	if len(paths) != 1 {
		return nil, fmt.Errorf("-cases %s has %d files named REGION/%s.csv, expected 1", directory, len(paths), site)
	}
	file, err := readCaseFile(paths[0])
	states := []*evidenceState{{file: file, isWithdrawn: map[string]bool{}, end: math.MaxInt64}}
	for _, change := range changes {
		if change.Site != site || err != nil {
			continue
		}
		if change.CaseFile != "" {
			file, err = readCaseFile(change.CaseFile)
		}
		previous := states[len(states)-1]
		next := &evidenceState{file: file, isWithdrawn: maps.Clone(previous.isWithdrawn), start: change.Start, end: math.MaxInt64}
		for _, id := range change.Withdrawn {
			next.isWithdrawn[id] = true
		}
		previous.end, states = change.End, append(states, next)
	}
	return states, err
}

// selectCaseQueries skips the profiles whose matching needs the vocabulary. reference supplies the cancer types without descendants.
func selectCaseQueries(in *checkInput, reference *caseFile) (queries []*caseQuery) {
	for _, history := range groupByQuery(in) {
		if len(history.packets) == 0 {
			continue
		}
		profile := &history.answer.Criteria
		isLiteral := profile.CancerType == "" || reference.indexesByCriterion["type="+profile.CancerType] != nil
		for _, biomarker := range profile.Biomarkers {
			isLiteral = isLiteral && literalVariantPattern.MatchString(biomarker.Variant)
		}
		if isLiteral && strings.HasSuffix(history.answer.Profile, "|response") {
			queries = append(queries, &caseQuery{queryHistory: history, criteria: profile.listCriteria(), key: fmt.Sprint(history.answer.Profile, history.packets[0].Therapies)})
		}
	}
	return queries
}

// checkCaseFiles compares each answer whose packets were read with the case files in directory and with in.changes.
func checkCaseFiles(found violations, in *checkInput, directory string) (*caseStatistics, error) {
	reference, err := readEvidenceStates(directory, in.sites[0], nil)
	if err != nil {
		return nil, err
	}
	comparison := &caseComparison{found: found, queries: selectCaseQueries(in, reference[0].file)}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, site := range in.sites {
		group.Go(func() error {
			states, err := readEvidenceStates(directory, site, in.changes)
			if err == nil {
				comparison.compareSite(index, site, states)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, query := range comparison.queries {
		comparison.compareCoverage(query)
	}
	return &comparison.statistics, nil
}

// listExpectedPackets returns, for each query, one packet per state that overlaps the query.
func listExpectedPackets(queries []*caseQuery, states []*evidenceState) [][]expectedPacket {
	packets := make([][]expectedPacket, len(queries))
	for _, state := range states {
		cache := map[string]expectedPacket{}
		for index, query := range queries {
			if query.savedTime < state.start || state.end < query.firstSubmitTime {
				continue
			}
			if _, isCached := cache[query.key]; !isCached {
				packet := state.file.countMatches(query.criteria, query.packets[0].Therapies, state.isWithdrawn)
				packet.state = state
				cache[query.key] = packet
			}
			packets[index] = append(packets[index], cache[query.key])
		}
	}
	return packets
}

func (c *caseComparison) compareSite(siteIndex int, site string, states []*evidenceState) {
	comparePatientCounts := func(a, b expectedPacket) int { return a.patientCount - b.patientCount }
	candidatesByQuery := listExpectedPackets(c.queries, states)
	sets := listPatientSets(siteIndex, c.queries, candidatesByQuery)
	nearPairs := findNearPairs(sets)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.PatientSetCount += len(sets)
	for _, pair := range nearPairs {
		c.found.add("cases/guard", "%s: the packets for %s and %s differ by fewer than %d patients", site, pair[0].queryID, pair[1].queryID, guardDistance)
	}
	for index, query := range c.queries {
		candidates := candidatesByQuery[index]
		if len(candidates) == 0 {
			continue // The answer precedes its submission, which saved/foreign reports.
		}
		switch query.answer.States[siteIndex] {
		case stateIncluded:
			largest := slices.MaxFunc(candidates, comparePatientCounts)
			// After an import, a replay can have the same patients with their earlier courses.
			c.comparePacket(query, siteIndex, site, largest, len(candidates) == 1 && largest.state.file == states[0].file)
		case stateAbstained:
			c.compareAbstention(query, siteIndex, site, slices.MinFunc(candidates, comparePatientCounts).patientCount, len(states) == 1)
		case stateRefused, stateMissingHolder, stateMissingNoCases:
			query.addUnheardSite(slices.MinFunc(candidates, comparePatientCounts).patientCount)
		}
	}
}

func (q *caseQuery) addUnheardSite(patientCount int) {
	if patientCount >= patientFloor {
		q.unheardCount += patientCount
	}
	if patientCount-guardAllowance >= patientFloor {
		q.minUnheardCount += patientCount - guardAllowance
	}
}

// compareAbstention counts a withheld packet as unheard. An abstention without one has the bound patientFloor-1.
func (c *caseComparison) compareAbstention(query *caseQuery, siteIndex int, site string, patientCount int, hasOneVersion bool) {
	bound, isWithheld := query.packets[0].WithheldBounds[siteIndex]
	if isWithheld {
		c.statistics.WithheldPacketCount++
		query.addUnheardSite(patientCount)
	}
	// Over several versions, the guard can omit more than holderAllowance.
	if hasOneVersion && patientCount-holderAllowance > max(bound, patientFloor-1) {
		c.found.add("cases/holder", "%s: %s abstained with the bound %d, but has %d patients for %s", query.answer.QueryID, site, bound, patientCount, query.answer.Profile)
	}
}

func (c *caseComparison) comparePacket(query *caseQuery, siteIndex int, site string, expected expectedPacket, hasKnownCourses bool) {
	packets, id := query.packets[0], query.answer.QueryID
	patientCount := int(packets.SitePatientCounts[siteIndex])
	if len(expected.state.isWithdrawn) > 0 {
		c.statistics.PacketsAfterWithdrawalCount++
	}
	c.statistics.PacketCount++
	switch omittedCount := expected.patientCount - patientCount; {
	case omittedCount < 0:
		c.found.add("cases/patients", "%s: %s sent %d patients for %s, expected at most %d", id, site, patientCount, query.answer.Profile, expected.patientCount)
	case omittedCount > guardAllowance:
		c.statistics.PacketsOverAllowanceCount++
	case omittedCount == 0 && hasKnownCourses:
		c.statistics.ExactPacketCount++
		if packets.SiteCountsHashes[siteIndex] != expected.countsHash {
			c.found.add("cases/counts", "%s: the counts of %s for %s differ from its case file", id, site, query.answer.Profile)
		}
		// A site keeps its exclusions through the withdrawal of one or two patients.
		hasKnownSections := packets.SiteSectionsHashes != nil && len(expected.state.isWithdrawn) == 0
		if hasKnownSections && packets.SiteSectionsHashes[siteIndex] != expected.sectionsHash {
			c.found.add("cases/sections", "%s: the partners or exclusions of %s for %s differ from its case file", id, site, query.answer.Profile)
		}
	}
}

func (c *caseComparison) compareCoverage(query *caseQuery) {
	answer, heardCount := query.answer, query.packets[0].PatientCount
	isOverstated := func(unheardCount int) bool {
		return answer.EvidenceCoverage*float64(heardCount+unheardCount) > float64(heardCount)+1e-6
	}
	c.statistics.AnswerCount++
	if isOverstated(query.minUnheardCount) {
		c.found.add("cases/coverage", "%s: coverage.evidence is %v for %s, but %d patients were heard and at least %d were not",
			answer.QueryID, answer.EvidenceCoverage, answer.Profile, heardCount, query.minUnheardCount)
	} else if isOverstated(query.unheardCount) {
		c.statistics.AnswersNeedingAllowanceCount++
	}
}
