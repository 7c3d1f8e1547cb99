package history

import (
	"encoding/json"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// compareWithAllSites sets the fields of verdict that depend on what the missing and the withholding sites would have replied.
func (t *Truth) compareWithAllSites(verdict *Verdict, actual *Answer, packetsJSON []byte, downSites []string) error {
	if len(actual.Missing)+actual.WithheldSiteCount == 0 {
		return nil
	}
	packets, err := answer.ParsePackets(packetsJSON)
	if err != nil {
		return err
	}
	complete, err := t.computeAnswerWithReplies(packets, actual, nil)
	if err != nil {
		return err
	}
	isLeaderSuggested := actual.GetLeader() == complete.GetLeader() || slices.Contains(actual.LeadingSet, complete.GetLeader())
	verdict.IsDifferent = actual.HasFigures() && (actual.Status != complete.Status || !isLeaderSuggested)
	verdict.HasLostFigures = !actual.HasFigures() && complete.HasFigures()
	if verdict.IsNeedless {
		reachable, err := t.computeAnswerWithReplies(packets, actual, downSites)
		if err != nil {
			return err
		}
		verdict.IsNeedless = reachable.IsSuggestion()
	}
	return nil
}

// computeAnswerWithReplies returns the answer that packets would have had, under its own method version,
// if every withholding site, and every missing one outside downSites, had sent the reply of its latest evidence version.
func (t *Truth) computeAnswerWithReplies(packets *answer.Packets, actual *Answer, downSites []string) (*Answer, error) {
	expected := t.profiles[actual.Profile.Key()]
	query := *packets.Inputs
	query.Sites = slices.Clone(query.Sites)
	for index := range query.Sites {
		site := &query.Sites[index]
		versions := t.getVersions(expected, site.Name)
		isAdded := site.IsWithheld() || site.State == evidence.Missing && !slices.Contains(downSites, site.Name)
		if !isAdded || len(versions) == 0 {
			continue
		}
		site.Reply = evidence.Reply{State: evidence.Abstained}
		switch latest := versions[len(versions)-1]; {
		case latest == nil:
		case latest.encoded == nil:
			site.State, site.Packet = evidence.Included, evidence.Packet{
				PatientCount: latest.current.PatientCount, Responders: latest.current.Responders, NonResponders: latest.current.NonResponders,
			}
		default:
			reply, err := evidence.ParseReply(latest.encoded, len(query.Therapies))
			if err != nil {
				return nil, err
			}
			site.Reply = reply
			site.Packet.ReleaseID = evidence.ReleaseID{} // The checker's key would give the rates another random offset.
		}
	}
	record, err := packets.Recompute(&query)
	if err != nil {
		return nil, err
	}
	recomputed := &Answer{}
	return recomputed, json.Unmarshal(record.AnswerJSON(), recomputed)
}

// countPatients returns the patient count of the packet of site's latest evidence version, or 0 if it abstains.
func (t *Truth) countPatients(expected *profileTruth, site string) int {
	versions := t.getVersions(expected, site)
	if len(versions) == 0 || versions[len(versions)-1] == nil {
		return 0
	}
	return int(versions[len(versions)-1].current.PatientCount)
}

// measureOmission sets the fields of verdict that count the patients of the sites that actual lacks.
func (t *Truth) measureOmission(verdict *Verdict, actual *Answer, downNodes []string) {
	expected, totalCount, lateCount := t.profiles[actual.Profile.Key()], 0, 0
	for site := range t.siteIndexes {
		totalCount += t.countPatients(expected, site)
	}
	for _, missing := range actual.Missing {
		// The answer's own reason is ignored: a coordinator can report a paused site as offline.
		if !slices.Contains(downNodes, missing.Site) {
			lateCount += t.countPatients(expected, missing.Site)
		}
	}
	verdict.HasPatients, verdict.LatePatientShare = totalCount > 0, float64(lateCount)/float64(max(totalCount, 1))
	for index := 0; verdict.HasWithheld && index < len(actual.Abstained); index++ {
		verdict.WithheldPatientShare += float64(t.countPatients(expected, actual.Abstained[index])) / float64(max(totalCount, 1))
	}
}
