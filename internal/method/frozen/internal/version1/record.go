package version1

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Method reads and recomputes the answers of this version.
type Method struct{}

// ReadDecision is the document.DecisionReader of method version 1.
func (Method) ReadDecision(reader *varint.Reader, q *document.Query) (document.Renderer, error) {
	readSet := func() document.TherapySet { return document.TherapySet(reader.ReadUint()) }
	readTexts := func() []string { return document.ReadList(reader, document.ReadText) }
	d := &Decision{guidance: Guidance{Excluded: readSet(), Targeted: readSet(), OffTarget: readSet()}}
	q.Warnings = document.ReadList(reader, document.ReadWarning)
	d.Status, d.Separation = document.ReadText(reader), document.ReadText(reader)
	d.Reasons, d.ReversalPossible, d.Withheld = readTexts(), readTexts(), readTexts()
	d.IsReorderedWithinSites, d.MissingCouldChangeTop = reader.ReadUint() != 0, reader.ReadUint() != 0
	d.SiteCoverage, d.EvidenceCoverage = document.ReadRate(reader), document.ReadRate(reader)
	d.Ranking = document.ReadList(reader, q.ReadFigures)
	if d.Status == document.StatusSuggestion && len(d.Ranking) == 0 || d.IsReorderedWithinSites && len(d.Ranking) < 2 {
		return nil, fmt.Errorf("ranking of %d therapies is too short", len(d.Ranking))
	}
	return d, nil
}

// Recompute decides on q, with the guidance in its packets document.
func (Method) Recompute(q *document.Query, packetsJSON []byte) (document.Renderer, error) {
	var lists struct {
		Excluded  []string `json:"excluded_therapies"`
		Targeted  []string `json:"targeted_therapies"`
		OffTarget []string `json:"off_target_therapies"`
	}
	if err := json.Unmarshal(packetsJSON, &lists); err != nil {
		return nil, err
	}
	return Decide(q, Guidance{
		Excluded:  document.NewTherapySet(q.Therapies, lists.Excluded),
		Targeted:  document.NewTherapySet(q.Therapies, lists.Targeted),
		OffTarget: document.NewTherapySet(q.Therapies, lists.OffTarget),
	}), nil
}

// GetMethodJSON implements document.Renderer.
func (d *Decision) GetMethodJSON() []byte { return methodJSON }

// AppendGuidance implements document.Renderer.
func (d *Decision) AppendGuidance(buffer []byte, q *document.Query) []byte {
	buffer = document.AppendStringsMember(buffer, "excluded_therapies", d.guidance.Excluded.ListNames(q.Therapies))
	buffer = document.AppendStringsMember(buffer, "targeted_therapies", d.guidance.Targeted.ListNames(q.Therapies))
	return document.AppendStringsMember(buffer, "off_target_therapies", d.guidance.OffTarget.ListNames(q.Therapies))
}

// AppendDecision implements document.Renderer.
func (d *Decision) AppendDecision(buffer []byte, q *document.Query) []byte {
	buffer = document.AppendStringMember(buffer, "message", d.formatMessage(&q.Profile))
	buffer = append(document.AppendStringsMember(buffer, "reasons", d.Reasons), `,"ranking":[`...)
	for index := range d.Ranking {
		buffer = append(d.Ranking[index].AppendRowStart(buffer), '}')
	}
	buffer = document.AppendStringsMember(append(buffer, ']'), "withheld", d.Withheld)
	buffer = document.AppendStringMember(buffer, "separation", d.Separation)
	buffer = strconv.AppendBool(document.AppendKey(buffer, "reordered_within_sites"), d.IsReorderedWithinSites)
	return document.AppendStringsMember(buffer, "reversal_possible", d.ReversalPossible)
}

func (d *Decision) formatMessage(p *document.Profile) string {
	if d.Status != document.StatusSuggestion {
		return document.EscalationMessage
	}
	message := d.Ranking[0].Therapy + " ranks first on observed response rates, which are not proof of benefit"
	if d.IsReorderedWithinSites {
		message += "; it did better than " + d.Ranking[1].Therapy + " at the sites that gave both"
	} else if slices.ContainsFunc(d.Ranking, func(entry document.Figures) bool { return entry.IsTiedWithLeader }) {
		message += "; another therapy is tied with it"
	}
	if len(d.ReversalPossible) > 0 {
		message += "; differences in " + strings.Join(d.ReversalPossible, " or ") + " could reverse the order"
	} else if p.Stage == "" || p.Line == 0 {
		message += "; giving both stage and line would compare more similar patients"
	}
	for _, therapy := range d.Withheld {
		message += "; " + therapy + " is not ranked, because the profile lacks its target and few matching patients received it"
	}
	if d.MissingCouldChangeTop {
		message += "; sites that were not heard could change the order"
	}
	return message
}
