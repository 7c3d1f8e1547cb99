package answer_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newRegimenInputs gives courses to other, which has the highest rate, and to the first rows of the lung list, with falling frequencies.
func newRegimenInputs(siteCount, usedRowCount int) *answer.Inputs {
	p := profile.Profile{CancerType: "LUAD", Endpoint: profile.EndpointResponse, After: "pembrolizumab", TherapyLevel: profile.LevelRegimen}
	inputs := &answer.Inputs{QueryID: "q", Profile: p, Therapies: definition.DefaultDefinition().ListAssessedRows(p)}
	random, otherIndex := rand.New(rand.NewPCG(1, 1)), len(inputs.Therapies)-1
	for site, stratum := range answergen.NewStrata(siteCount, len(inputs.Therapies)) {
		for row := range usedRowCount - 1 {
			limit := int32(2 + 20/(row+1))
			stratum.Responders[row], stratum.NonResponders[row] = random.Int32N(limit), random.Int32N(2*limit)
		}
		stratum.Responders[0], stratum.Responders[otherIndex] = 40+random.Int32N(20), 10+random.Int32N(20)
		reply := evidence.Reply{State: evidence.Included, Packet: answergen.NewPacket(stratum)}
		if site%50 == 49 {
			reply = evidence.Reply{Reason: evidence.ReasonOffline}
		}
		inputs.Sites = append(inputs.Sites, evidence.SiteResult{Name: fmt.Sprintf("s%03d", site), Region: "r", Reply: reply, Bound: 256})
	}
	return inputs
}

func TestRegimenAnswerIsStoredAndVerified(t *testing.T) {
	inputs := newRegimenInputs(20, 8)
	body, chunks := newRecord(inputs).Encode()
	record := require.Value(answer.DecodeRecord(body, chunks))
	require.NoError(t, answer.Verify(record.AnswerJSON(), record.PacketsJSON()))
	var decoded client.Answer
	require.NoError(t, json.Unmarshal(record.AnswerJSON(), &decoded))
	if !decoded.Profile.Equal(inputs.Profile) || !record.Inputs.Profile.Equal(inputs.Profile) {
		t.Errorf("the answer has the profile %s, and the record %s", decoded.Profile, record.Inputs.Profile)
	}
	if len(decoded.LeadingSet) != 1 || !slices.Equal(decoded.Ranking[0].Drugs, []string{"carboplatin", "cisplatin", "pemetrexed"}) {
		t.Errorf("the ranking is %+v", decoded.Ranking)
	}
	if first := decoded.Unranked[0]; first.Therapy != "other" || first.Reason != "unlisted_regimens" {
		t.Errorf("the first unranked row is %+v", first)
	}
}

func BenchmarkRegimenQuery(b *testing.B) {
	for _, usedRowCount := range []int{12, 30, 60} {
		inputs := newRegimenInputs(400, usedRowCount)
		inputs.SiteTable = answer.NewSiteTable(inputs.Sites)
		b.Run(fmt.Sprint(usedRowCount, "Rows"), func(b *testing.B) {
			for b.Loop() {
				newRecord(inputs)
			}
		})
	}
}
