package history

import (
	"encoding/json"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// compareWithAllSites sets the fields of verdict that depend on what the missing and the withholding sites would have replied.
func (t *Truth) compareWithAllSites(verdict *Verdict, actual *Answer, packetsJSON []byte, downSites []string) error {
	if len(actual.Missing)+actual.WithheldSiteCount+len(actual.Strata) == 0 {
		return nil
	}
	packets, err := answer.ParsePackets(packetsJSON)
	if err != nil {
		return err
	}
	complete, err := t.computeAnswerWithReplies(packets, nil)
	if err != nil {
		return err
	}
	isLeaderSuggested := actual.GetLeader() == complete.GetLeader() || slices.Contains(actual.LeadingSet, complete.GetLeader())
	verdict.IsDifferent = actual.HasFigures() && (actual.Status != complete.Status || !isLeaderSuggested)
	verdict.HasLostFigures = !actual.HasFigures() && complete.HasFigures()
	if verdict.IsNeedless {
		reachable, err := t.computeAnswerWithReplies(packets, downSites)
		if err != nil {
			return err
		}
		verdict.IsNeedless = reachable.IsSuggestion() || len(actual.Options) == 0 && len(reachable.Options) > 0
	}
	return nil
}

// computeAnswerWithReplies returns the answer that packets would have had, under its own method version,
// if every withholding site, and every missing one outside downSites, had sent the reply of its latest evidence version.
func (t *Truth) computeAnswerWithReplies(packets *answer.Packets, downSites []string) (*Answer, error) {
	inputs := packets.Inputs.CloneSites()
	hasLine := make([]bool, len(inputs.Sites))
	for _, stratum := range inputs.ListStrata() {
		expected := t.getProfileTruth(stratum.Profile, inputs.IsConsultation())
		for index := range stratum.Sites {
			site := &stratum.Sites[index]
			versions := t.getVersions(expected, site.Name)
			isAdded := site.IsWithheld() || site.State == evidence.Missing && !slices.Contains(downSites, site.Name)
			if isAdded && len(versions) > 0 {
				site.Reply = evidence.Reply{State: evidence.Abstained}
				if latest := versions[len(versions)-1]; latest != nil && (stratum.Role != profile.RoleAnyLine || !hasLine[index]) {
					if err := latest.decodeReply(&site.Reply, len(inputs.Therapies)); err != nil {
						return nil, err
					}
				}
			}
			hasLine[index] = hasLine[index] || site.State == evidence.Included && stratum.Role.HasFindings()
		}
	}
	record, err := packets.Recompute(inputs)
	if err != nil {
		return nil, err
	}
	recomputed := &Answer{}
	return recomputed, json.Unmarshal(record.AnswerJSON(), recomputed)
}

// decodeReply sets reply to the packet.
func (p *expectedPacket) decodeReply(reply *evidence.Reply, therapyCount int) (err error) {
	if p.encoded == nil {
		*reply = evidence.Reply{State: evidence.Included, Packet: evidence.Packet{
			PatientCount: p.current.PatientCount, Responders: p.current.Responders, NonResponders: p.current.NonResponders,
		}}
		return nil
	}
	*reply, err = evidence.ParseReply(p.encoded, therapyCount)
	reply.Packet.ReleaseID = evidence.ReleaseID{} // The checker's key would give the rates another random offset.
	return err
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
	totalCount, lateCount := 0, 0
	for site := range t.siteIndexes {
		totalCount += t.countLatestWithFindings(actual, site)
	}
	for _, missing := range actual.Missing {
		// The answer's own reason is ignored: a coordinator can report a paused site as offline.
		if !slices.Contains(downNodes, missing.Site) {
			lateCount += t.countLatestWithFindings(actual, missing.Site)
		}
	}
	verdict.HasPatients, verdict.LatePatientShare = totalCount > 0, float64(lateCount)/float64(max(totalCount, 1))
	for index := 0; verdict.HasWithheld && index < len(actual.Abstained); index++ {
		verdict.WithheldPatientShare += float64(t.countLatestWithFindings(actual, actual.Abstained[index])) / float64(max(totalCount, 1))
	}
}
