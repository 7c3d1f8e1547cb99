package suggestion

import (
	"encoding/json"
	"fmt"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Guidance is what the vocabulary and the clinical rules said about one profile. The packets
// document records it, so that a later correction of a rule changes no saved answer.
type Guidance struct {
	RulesVersion string `json:"rules_version"`
	// Assessments follows the network's therapy order.
	Assessments []Assessment `json:"assessments"`
	// NotMatched holds the statements of the request that selected no patients.
	NotMatched      []string `json:"not_matched"`
	IsSingleStratum bool     `json:"single_stratum"`
	// PatientBlock is the evidence.Block.CancerType that holds the patient's own cancer type, or "".
	PatientBlock string `json:"patient_block"`
}

// Assessment is the recorded result of the clinical rules for one therapy.
type Assessment struct {
	// The document has Standing and Note in the arrays of document.Guidance.
	Standing string `json:"-"`
	// Note holds sentences for the therapy's row.
	Note string `json:"-"`
	// RequiredFor is "" or a finding. Nothing is suggested unless a therapy with that value is ranked.
	RequiredFor string `json:"required_for"`
	// UnstatedFinding is "" or the therapy's targets, about which the profile says nothing.
	UnstatedFinding string `json:"unstated_finding"`
	// Objection is "", or a clause that says why the therapy is compared and never suggested.
	Objection string `json:"objection"`
	// ObjectionPartners, unless empty, limits Objection to the courses with one of these therapies.
	// The therapy's own name stands for any other drug. It needs method version 5.
	ObjectionPartners []string `json:"objection_partners"`
	// IsAvoidable lets another member of a leading set be suggested in spite of Objection. It needs method version 5.
	IsAvoidable bool `json:"avoidable"`
	// IsMajoritySufficient makes an off-target therapy eligible if most matching patients received it.
	IsMajoritySufficient bool `json:"majority_sufficient"`
	// IsAddOn marks a therapy that is given only on top of another.
	IsAddOn bool `json:"add_on"`
	// IsBackbone marks a therapy that can accompany another although it is not eligible itself.
	IsBackbone bool `json:"backbone"`
	// ContinuedPartners names the therapies that count as backbones for this one alone.
	ContinuedPartners []string `json:"continued_partners"`
}

func parseGuidance(q *document.Query, packetsJSON []byte) (g Guidance, err error) {
	common, err := document.ParseGuidance(q, packetsJSON)
	if err != nil {
		return g, err
	}
	if err := json.Unmarshal(packetsJSON, &g); err != nil {
		return g, err
	}
	if len(g.Assessments) != len(q.Therapies) {
		return g, fmt.Errorf("assessments has %d items, expected %d", len(g.Assessments), len(q.Therapies))
	}
	for therapy := range g.Assessments {
		g.Assessments[therapy].Standing, g.Assessments[therapy].Note = common.Standings[therapy], common.Notes[therapy]
		if g.Assessments[therapy].getObjectionFlags() != 0 && q.MethodVersion < MethodVersion5 {
			return g, fmt.Errorf("method version %d has no avoidable and no objection_partners", q.MethodVersion)
		}
	}
	return g, nil
}

func (g *Guidance) appendJSON(buffer []byte) []byte {
	common := document.Guidance{IsSingleStratum: g.IsSingleStratum}
	for _, a := range g.Assessments {
		common.Standings, common.Notes = append(common.Standings, a.Standing), append(common.Notes, a.Note)
	}
	buffer = common.AppendJSON(buffer)
	buffer = append(document.AppendStringMember(buffer, "rules_version", g.RulesVersion), `,"assessments":[`...)
	for index := range g.Assessments {
		buffer = g.Assessments[index].appendJSON(document.AppendSeparator(buffer))
	}
	buffer = document.AppendStringsMember(append(buffer, ']'), "not_matched", g.NotMatched)
	return document.AppendOptionalMember(buffer, "patient_block", g.PatientBlock)
}

func (a *Assessment) appendJSON(buffer []byte) []byte {
	buffer = document.AppendOptionalMember(append(buffer, '{'), "required_for", a.RequiredFor)
	buffer = document.AppendOptionalMember(buffer, "unstated_finding", a.UnstatedFinding)
	buffer = document.AppendOptionalMember(buffer, "objection", a.Objection)
	if len(a.ObjectionPartners) > 0 {
		buffer = document.AppendStringsMember(buffer, "objection_partners", a.ObjectionPartners)
	}
	buffer = appendIfTrue(buffer, "avoidable", a.IsAvoidable)
	buffer = appendIfTrue(buffer, "majority_sufficient", a.IsMajoritySufficient)
	buffer = appendIfTrue(buffer, "add_on", a.IsAddOn)
	buffer = appendIfTrue(buffer, "backbone", a.IsBackbone)
	if len(a.ContinuedPartners) > 0 {
		buffer = document.AppendStringsMember(buffer, "continued_partners", a.ContinuedPartners)
	}
	return append(buffer, '}')
}

func appendIfTrue(buffer []byte, key string, isTrue bool) []byte {
	if !isTrue {
		return buffer
	}
	return append(document.AppendKey(buffer, key), "true"...)
}

// The flags of a stored assessment of method version 5.
const (
	flagAvoidable = 1 << iota
	flagObjectionPartners
)

func (a *Assessment) getObjectionFlags() (flags byte) {
	if a.IsAvoidable {
		flags |= flagAvoidable
	}
	if len(a.ObjectionPartners) > 0 {
		flags |= flagObjectionPartners
	}
	return flags
}

func (g *Guidance) appendStored(buffer []byte, q *document.Query) []byte {
	for _, a := range g.Assessments {
		buffer = document.AppendTexts(q.AppendWords(buffer, a.Standing), a.Note, a.RequiredFor, a.UnstatedFinding, a.Objection)
		buffer = document.AppendFlag(document.AppendFlag(document.AppendFlag(buffer, a.IsMajoritySufficient), a.IsAddOn), a.IsBackbone)
		buffer = document.AppendList(buffer, a.ContinuedPartners, varint.AppendBytes)
		if q.MethodVersion >= MethodVersion5 {
			if buffer = append(buffer, a.getObjectionFlags()); len(a.ObjectionPartners) > 0 {
				buffer = document.AppendList(buffer, a.ObjectionPartners, varint.AppendBytes)
			}
		}
	}
	buffer = document.AppendList(document.AppendTexts(buffer, g.RulesVersion, g.PatientBlock), g.NotMatched, varint.AppendBytes)
	return document.AppendFlag(buffer, g.IsSingleStratum)
}

func readGuidance(reader *varint.Reader, q *document.Query) Guidance {
	readText, readFlag := func() string { return document.ReadText(reader) }, func() bool { return reader.ReadUint() != 0 }
	assessments := make([]Assessment, len(q.Therapies))
	for therapy := range assessments {
		assessments[therapy] = Assessment{
			Standing: q.ReadWord(reader), Note: readText(), RequiredFor: readText(), UnstatedFinding: readText(), Objection: readText(),
			IsMajoritySufficient: readFlag(), IsAddOn: readFlag(), IsBackbone: readFlag(),
			ContinuedPartners: document.ReadList(reader, document.ReadText),
		}
		if q.MethodVersion >= MethodVersion5 {
			flags := reader.ReadUint()
			if assessments[therapy].IsAvoidable = flags&flagAvoidable != 0; flags&flagObjectionPartners != 0 {
				assessments[therapy].ObjectionPartners = document.ReadList(reader, document.ReadText)
			}
		}
	}
	return Guidance{
		Assessments: assessments, RulesVersion: readText(), PatientBlock: readText(),
		NotMatched: document.ReadList(reader, document.ReadText), IsSingleStratum: readFlag(),
	}
}
