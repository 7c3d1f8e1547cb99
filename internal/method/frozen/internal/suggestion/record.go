package suggestion

import (
	"encoding/binary"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Decision is a document.Decision.
type Decision struct {
	document.Result
	methodVersion int
	guidance      Guidance
	// escalation holds the first sentences of the headline of an escalation with figures.
	escalation string
	// companions is rules.companions.
	companions []document.TherapySet
	// excluded, singleSite and scarce hold the therapies of WarningFindingNeeded, WarningSingleSiteTherapy and WarningTherapyNeedsPatients.
	excluded, singleSite, scarce document.TherapySet
	// equalPacketCount is the result of countImprobablyEqual in an answer with figures.
	equalPacketCount int
	// isForOwnType reports figures that are estimated for guidance.PatientBlock.
	isForOwnType bool
	// foreign holds the rows of rules.foreign.
	foreign document.TherapySet
	// isLeaderConfined reports that the first therapy of a suggestion is in posterior.Posterior.Confined.
	isLeaderConfined bool
	// stratumBound and avoided are those of choice. Method 4 has neither.
	stratumBound, avoided document.TherapySet
}

// GetMethodJSON implements document.Renderer.
func (d *Decision) GetMethodJSON() []byte { return methodJSONByVersion[d.methodVersion] }

// AppendGuidance implements document.Renderer.
func (d *Decision) AppendGuidance(buffer []byte, _ *document.Query) []byte {
	return d.guidance.appendJSON(buffer)
}

// AppendDecision implements document.Renderer.
func (d *Decision) AppendDecision(buffer []byte, q *document.Query) []byte {
	buffer = document.AppendStringsMember(buffer, "leading_set", d.ListLeadingSet())
	buffer = strconv.AppendBool(document.AppendKey(buffer, "tentative"), d.IsTentative)
	buffer = document.AppendRate(document.AppendKey(buffer, "leading_probability"), d.LeadingProbability)
	buffer = document.AppendStringsMember(buffer, "not_matched", d.guidance.NotMatched)
	return d.AppendMembers(buffer, q, d.formatHeadline(q), func(row *document.Row) string {
		therapy := slices.Index(q.Therapies, row.Therapy)
		return joinSentences(d.guidance.Assessments[therapy].Note, d.describeForeignRow(therapy), d.describeCombination(row, therapy, q))
	})
}

// ListWarnings implements document.Renderer.
func (d *Decision) ListWarnings(q *document.Query) []document.Warning {
	return append(d.listOwnWarnings(q), q.Warnings...)
}

// AppendStored implements document.Decision.
func (d *Decision) AppendStored(buffer []byte, q *document.Query) []byte {
	buffer = document.AppendTexts(d.guidance.appendStored(buffer, q), d.escalation)
	for _, set := range slices.Concat(d.companions, []document.TherapySet{d.excluded, d.singleSite, d.scarce, d.foreign}) {
		buffer = binary.AppendUvarint(buffer, uint64(set))
	}
	buffer = document.AppendFlag(document.AppendMillionths(varint.AppendCount(buffer, d.equalPacketCount), d.LeadingProbability), d.IsTentative)
	buffer = document.AppendFlag(document.AppendFlag(buffer, d.isForOwnType), d.isLeaderConfined)
	if d.methodVersion >= MethodVersion5 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(d.stratumBound)), uint64(d.avoided))
	}
	return d.AppendResult(buffer, q)
}

// Method reads and recomputes the answers of both versions.
type Method struct{}

// ReadDecision is a document.DecisionReader.
func (Method) ReadDecision(reader *varint.Reader, q *document.Query) (document.Renderer, error) {
	readSet := func() document.TherapySet { return document.TherapySet(reader.ReadUint()) }
	d := &Decision{methodVersion: q.MethodVersion, guidance: readGuidance(reader, q), escalation: document.ReadText(reader)}
	for range q.Therapies {
		d.companions = append(d.companions, readSet())
	}
	d.excluded, d.singleSite, d.scarce, d.foreign = readSet(), readSet(), readSet(), readSet()
	d.equalPacketCount = int(reader.ReadUint())
	d.LeadingProbability, d.IsTentative, d.isForOwnType = document.ReadRate(reader), reader.ReadUint() != 0, reader.ReadUint() != 0
	d.isLeaderConfined = reader.ReadUint() != 0
	if d.methodVersion >= MethodVersion5 {
		d.stratumBound, d.avoided = readSet(), readSet()
	}
	return d, d.ReadResult(reader, q)
}

// Recompute decides on q, with the guidance in its packets document.
func (Method) Recompute(q *document.Query, packetsJSON []byte) (document.Renderer, error) {
	guidance, err := parseGuidance(q, packetsJSON)
	if err != nil {
		return nil, err
	}
	return new(FitCache).Decide(&Inputs{
		MethodVersion: q.MethodVersion, SpansTissues: q.Profile.CancerType == "", SpansStrata: q.Profile.Stage == "" || q.Profile.Line == 0,
		Sites: q.Sites, Therapies: q.Therapies, Endpoint: q.Profile.Endpoint, Guidance: guidance,
	}), nil
}
