package history

import (
	"context"
	"encoding/json"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file extends the checks of one profile to the strata of a consultation.

// The documented roles of a stratum.
const (
	roleOwn           = "own"
	roleAdjacentLine  = "adjacent_line"
	roleAnyLine       = "any_line"
	roleBorrowed      = "borrowed"
	roleOtherEndpoint = "other_endpoint"
)

// Stratum is an element of Answer.Strata.
type Stratum struct {
	Role    string          `json:"role"`
	Profile profile.Profile `json:"profile"`
}

// listStrata gives a query one stratum.
func (a *Answer) listStrata() []Stratum {
	if len(a.Strata) == 0 {
		return []Stratum{{roleOwn, a.Profile}}
	}
	return a.Strata
}

// readStrataProfiles returns the profiles of the saved consultations, whose packets the truth must have too.
func (c *checker) readStrataProfiles(ctx context.Context, operationsByID map[string][]*Operation) ([]profile.Profile, error) {
	var mutex sync.Mutex
	var profiles []profile.Profile
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsPerCore * runtime.GOMAXPROCS(0))
	for id, operations := range operationsByID {
		if !slices.ContainsFunc(operations, func(operation *Operation) bool { return operation.IsConsultation }) {
			continue
		}
		group.Go(func() error {
			read, answerJSON, err := c.readUntilCertain(ctx, readAsAuditor, id)
			var saved Answer
			if err != nil || read.StatusCode != http.StatusOK || json.Unmarshal(answerJSON, &saved) != nil {
				return err // checkQuery reports an absent or malformed answer.
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, stratum := range saved.listStrata() {
				profiles = append(profiles, stratum.Profile)
			}
			return nil
		})
	}
	return profiles, group.Wait()
}

// sumOverFindings sums countPatients over the strata of answer with the patient's findings that one site would send:
// those of a line, or else that of any line.
func (t *Truth) sumOverFindings(answer *Answer, countPatients func(*profileTruth) int) (patientCount int) {
	for _, stratum := range answer.listStrata() {
		if stratum.Role == roleOwn || stratum.Role == roleAdjacentLine || stratum.Role == roleAnyLine && patientCount == 0 {
			patientCount += countPatients(t.getProfileTruth(stratum.Profile, len(answer.Strata) > 0))
		}
	}
	return patientCount
}

// countFewestWithFindings is countFewestPatients over the strata of sumOverFindings.
func (t *Truth) countFewestWithFindings(answer *Answer, site string) int {
	return t.sumOverFindings(answer, func(expected *profileTruth) int { return t.countFewestPatients(expected, site) })
}

// countLatestWithFindings is countPatients over the strata of sumOverFindings.
func (t *Truth) countLatestWithFindings(answer *Answer, site string) int {
	return t.sumOverFindings(answer, func(expected *profileTruth) int { return t.countPatients(expected, site) })
}

// checkStrata is checkPackets for a consultation.
func checkStrata(answer *Answer, document *PacketsDocument, truth *Truth, violations *Violations) {
	id := answer.QueryID
	strata := append([]StratumPackets{{answer.Strata[0], document.StratumLists}}, document.Strata...)
	isSame := func(listed Stratum, sent StratumPackets) bool {
		return listed.Role == sent.Role && listed.Profile.Key() == sent.Profile.Key()
	}
	if !slices.EqualFunc(answer.Strata, strata, isSame) {
		violations.Addf(PromiseSaved, id, "the packets document has other strata than the answer's %v", answer.Strata)
		return
	}
	// versionsBySite has the evidence version of each site's first packet. hasLine has the sites that skip any line.
	versionsBySite, hasLine := map[string]uint64{}, map[string]bool{}
	var withheldBounds, patientCounts [2]int // with the findings; borrowed
	for _, stratum := range strata {
		states := stratum.listStates(id, violations)
		for _, packet := range stratum.Packets {
			if versionsBySite[packet.Site] == 0 {
				versionsBySite[packet.Site] = packet.EvidenceVersion
			}
			if stratum.Role == roleAnyLine && hasLine[packet.Site] && states[packet.Site] == stateIncluded {
				violations.Addf(PromiseCountedOnce, id, "site %s counts for any line and for a stated one", packet.Site)
			}
			checkPacket(id, stratum.Profile, &packet, true, truth, violations)
		}
		checkWithheldPackets(id, stratum.Profile, true, stratum.Withheld, truth, violations)
		for index := 0; truth != nil && index < len(document.Sites); index++ {
			site := document.Sites[index].Site
			isSkipped := states[site] != "" || stratum.Role == roleAnyLine && hasLine[site]
			count := truth.countFewestPatients(truth.getProfileTruth(stratum.Profile, true), site)
			if count > 0 && !isSkipped {
				violations.Addf(PromiseCountedOnce, id, "site %s abstained, but its cases match %s with %d patients", site, stratum.Profile.Key(), count)
			}
		}
		for site := range states {
			hasLine[site] = hasLine[site] || stratum.Role == roleOwn || stratum.Role == roleAdjacentLine
		}
		if group := slices.Index([]bool{stratum.Role != roleBorrowed, true}, true); stratum.Role != roleOtherEndpoint {
			withheldBounds[group] += sumWithheldBounds(stratum.Withheld)
			patientCounts[group] += sumPatients(stratum.Packets)
		}
	}
	for group, bound := range withheldBounds {
		if bound > 0 {
			checkWithheldShare(id, bound, patientCounts[group], violations)
		}
	}
	isListed := len(versionsBySite) == len(answer.Included)
	for _, included := range answer.Included {
		isListed = isListed && versionsBySite[included.Site] == included.EvidenceVersion
	}
	if !isListed {
		violations.Addf(PromiseCountedOnce, id, "the answer includes %v, but the packets are those of %v", answer.Included, versionsBySite)
	}
}

const stateIncluded = "included"

// listStates returns the state of each site that has not simply abstained, and reports one that is listed twice.
func (s *StratumPackets) listStates(id string, violations *Violations) map[string]string {
	states := map[string]string{}
	addState := func(site, state string) {
		if states[site] != "" {
			violations.Addf(PromiseCountedOnce, id, "site %s is listed twice for %s", site, s.Profile.Key())
		}
		states[site] = state
	}
	for _, site := range s.Reasons {
		addState(site.Site, site.State)
	}
	for _, withheld := range s.Withheld {
		addState(withheld.Site, reasonWithheld)
	}
	for _, packet := range s.Packets {
		addState(packet.Site, stateIncluded)
	}
	return states
}
