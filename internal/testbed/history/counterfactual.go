package history

import (
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
)

// decideWithAllReplies returns the decision that the query would have had if every missing
// site outside downNodes had replied from its latest case file, without the case mix.
func decideWithAllReplies(actual *Answer, packetsJSON []byte, truth *Truth, downNodes []string) (*answer.Decision, error) {
	query, err := document.ParsePackets(packetsJSON)
	if err != nil {
		return nil, err
	}
	expected := truth.profiles[actual.Profile.Key()]
	for index := range query.Sites {
		site := &query.Sites[index]
		versions := truth.getVersions(expected, site.Name)
		if site.State != evidence.Missing || len(versions) == 0 || slices.Contains(downNodes, site.Name) {
			continue
		}
		site.Reply = evidence.Reply{State: evidence.Abstained}
		if latest := versions[len(versions)-1]; latest != nil {
			counts := latest.current
			site.State = evidence.Included
			site.Packet = evidence.Packet{PatientCount: counts.PatientCount, Responders: counts.Responders, NonResponders: counts.NonResponders}
		}
	}
	return answer.Decide(&answer.Inputs{Profile: actual.Profile, Therapies: truth.definition.Therapies, Sites: query.Sites}), nil
}
