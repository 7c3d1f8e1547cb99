package answergen

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
	"tolvera.example/oncopool/internal/method/profile"
)

func drawQuery(seed uint64, index int) (random *rand.Rand, inputs *answer.Inputs, closedBy string) {
	random = rand.New(rand.NewPCG(seed, uint64(index)))
	inputs = DrawInputs(random, DrawShape(random))
	return random, inputs, choose(random, "complete", "stable", "deadline")
}

// DrawRecord returns the record of methodVersion with the given index in the sequence of seed. It draws the results
// of the clinical rules too, so that a change to those rules changes no record.
func DrawRecord(methodVersion int, seed uint64, index int) *answer.Record {
	return drawRecord(methodVersion, seed, index, "generated")
}

// otherDefinitionRules is the rules_version of a network whose definition no verifier has, so that verify accepts the drawn assessments.
const otherDefinitionRules = eligibility.RulesVersion + "+0000000000000000"

func drawRecord(methodVersion int, seed uint64, index int, rulesVersion string) *answer.Record {
	random, inputs, closedBy := drawQuery(seed, index)
	inputs.MethodVersion = methodVersion
	inputs.Requester, inputs.Profile.Endpoint = "north/clinician", choose(random, profile.Endpoints[:]...)
	miscodedPercent := choose(random, 0, 0, 0, 25)
	for index := range inputs.Sites {
		switch site := &inputs.Sites[index]; {
		case site.State == evidence.Included && random.IntN(100) < miscodedPercent:
			site.Packet.Responders, site.Packet.NonResponders = site.Packet.NonResponders, site.Packet.Responders
			for therapy := range site.Packet.Excess {
				site.Packet.Excess[therapy] *= -1
			}
		case site.State == evidence.Refused:
			site.Reason = choose(random, site.Reason, site.Reason, evidence.ReasonDuplicate)
		case site.State == evidence.Missing:
			site.Reason = choose(random, site.Reason, site.Reason, evidence.ReasonUnavailable, evidence.ReasonShed)
			site.Bound = choose(random, site.Bound, site.Bound*5/8, 4)
			if random.IntN(100) == 0 {
				site.Bound = evidence.UnknownBound
			}
		}
	}
	if methodVersion >= answer.MethodVersion4 {
		return answer.NewRecord(inputs, drawVersion4Decision(random, inputs, rulesVersion), closedBy)
	}
	decision := Decide(inputs, drawAssessments(random, len(inputs.Therapies), index))
	decision.Warnings = sampleWarnings[:random.IntN(len(sampleWarnings)+1)]
	return answer.NewRecord(inputs, decision, closedBy)
}

func drawAssessments(random *rand.Rand, therapyCount, index int) []eligibility.Assessment {
	assessments := make([]eligibility.Assessment, therapyCount)
	for therapy := range assessments {
		assessments[therapy] = eligibility.Assessment{
			Standing: choose(random, "eligible", "eligible", "eligible", "targeted", "off_target", choose[eligibility.Standing](random, "failed", "other_variant")),
			Note:     choose(random, "", "", `A note on "R213*".`),
		}
		assessments[therapy].IsMajoritySufficient = assessments[therapy].Standing == eligibility.StandingOffTarget && therapy%2 == 0
		assessments[therapy].IsTargetPresumed = assessments[therapy].Standing == eligibility.StandingEligible && therapy%3 == 0 && index%4 == 0
	}
	return assessments
}

// Decide is answer.DecideWithAssessments that also supports method version 2, as the last release that used it did.
func Decide(inputs *answer.Inputs, assessments []eligibility.Assessment) *answer.Decision {
	if inputs.MethodVersion != answer.MethodVersion2 {
		return answer.DecideWithAssessments(inputs, assessments)
	}
	guidance := frozen.Version3Guidance{IsSingleStratum: inputs.IsSingleStratum}
	for _, assessment := range assessments {
		guidance.Standings, guidance.Notes = append(guidance.Standings, string(assessment.Standing)), append(guidance.Notes, assessment.Note)
	}
	query := answer.NewQuery(inputs, nil, "")
	return answer.NewDecision(inspect.DecideVersion2(query.Sites, query.Therapies, guidance))
}

var sampleWarnings = []profile.Warning{
	{Code: "no_targeted_therapy", Gene: "TP53", Message: "No therapy in this network targets TP53."},
	{Code: "resistance_variant", Therapy: "therapy_0", Gene: "EGFR", Message: "EGFR:Q3741>QQ causes resistance to therapy_0."},
}

// DrawVersion1Documents returns the documents of method version 1 with the given index in the sequence
// of seed, and with warningCount warnings, at most 2.
func DrawVersion1Documents(seed uint64, index, warningCount int) (answerJSON, packetsJSON []byte) {
	_, inputs, closedBy := drawQuery(seed, index)
	hasGene := func(gene string) bool {
		return slices.ContainsFunc(inputs.Profile.Biomarkers, func(b profile.Biomarker) bool { return b.Gene == gene })
	}
	var guidance inspect.Version1Guidance
	for index, therapy := range inputs.Therapies {
		guidance.Excluded.AddIf(index, len(therapy.Prerequisites) > 0 && hasGene("ER"))
		guidance.Targeted.AddIf(index, slices.ContainsFunc(therapy.TargetGenes, hasGene))
		guidance.OffTarget.AddIf(index, len(therapy.TargetGenes) > 0 && !guidance.Targeted.Contains(index))
	}
	query := answer.NewQuery(inputs, sampleWarnings[:warningCount], closedBy)
	query.MethodVersion = answer.MethodVersion1
	decision := inspect.DecideVersion1(&query, guidance)
	return query.RenderAnswer(decision), query.AppendPackets(nil, decision)
}

// WriteDocuments writes vV-NNNN.answer.json and vV-NNNN.packets.json to directory, for count answers of each method version V.
func WriteDocuments(directory string, seed uint64, count int) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	for index := range count {
		for methodVersion := 1; methodVersion <= answer.MethodVersion6; methodVersion++ {
			answerJSON, packetsJSON := drawDocuments(methodVersion, seed, index)
			prefix := filepath.Join(directory, fmt.Sprintf("v%d-%04d", methodVersion, index))
			if err := errors.Join(os.WriteFile(prefix+".answer.json", answerJSON, 0o600), os.WriteFile(prefix+".packets.json", packetsJSON, 0o600)); err != nil {
				return err
			}
		}
	}
	return nil
}

func drawDocuments(methodVersion int, seed uint64, index int) (answerJSON, packetsJSON []byte) {
	if methodVersion == answer.MethodVersion1 {
		return DrawVersion1Documents(seed, index, index%3)
	}
	if methodVersion == answer.MethodVersion6 {
		record := drawVersion6Record(seed, index)
		return record.RenderAnswer(), record.RenderPackets()
	}
	record := drawRecord(methodVersion, seed, index, otherDefinitionRules)
	return record.AnswerJSON(), record.PacketsJSON()
}
