package history

import (
	"encoding/json"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// decideWithAllReplies returns the decision that the query would have had if
// every missing site outside downNodes had replied from its latest case file.
func decideWithAllReplies(actual *Answer, packets *PacketsDocument, packetsJSON []byte, truth *Truth, downNodes []string) (*answer.Decision, error) {
	var document struct {
		Sites []struct {
			Site         string `json:"site"`
			State        string `json:"state"`
			CatalogBound int32  `json:"catalog_bound"`
		} `json:"sites"`
	}
	if err := json.Unmarshal(packetsJSON, &document); err != nil {
		return nil, err
	}
	packetsBySite := make(map[string]*Packet, len(packets.Packets))
	for index := range packets.Packets {
		packetsBySite[packets.Packets[index].Site] = &packets.Packets[index]
	}
	expected := truth.profiles[actual.Profile.Key()]
	inputs := &answer.Inputs{Profile: actual.Profile, Therapies: truth.definition.Therapies}
	for _, site := range document.Sites {
		reply := evidence.Reply{State: evidence.Abstained, CatalogBound: site.CatalogBound}
		versions := truth.getVersions(expected, site.Site)
		switch packet := packetsBySite[site.Site]; {
		case packet != nil:
			reply.State = evidence.Included
			reply.Packet = evidence.Packet{PatientCount: packet.PatientCount, Responders: packet.Responders, NonResponders: packet.NonResponders}
		case site.State == "abstained":
		case site.State == "refused" || len(versions) == 0 || slices.Contains(downNodes, site.Site):
			reply.State = evidence.Missing
		case versions[len(versions)-1] != nil:
			counts := versions[len(versions)-1].current
			reply.State = evidence.Included
			reply.Packet = evidence.Packet{PatientCount: counts.PatientCount, Responders: counts.Responders, NonResponders: counts.NonResponders}
		}
		inputs.Sites = append(inputs.Sites, evidence.SiteResult{Name: site.Site, Reply: reply})
	}
	return answer.Decide(inputs), nil
}
