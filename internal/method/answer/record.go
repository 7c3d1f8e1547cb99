package answer

import (
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
)

// Record is a closed query. Until Release, it is immutable and safe for concurrent use.
type Record struct {
	Inputs *Inputs
	// Decision has no rows and no leading set in a record of method version 1.
	Decision *Decision
	ClosedBy string
	// OnRelease is nil unless the owner of Inputs.Sites can reuse their memory.
	OnRelease func()

	documents  documents
	answerJSON []byte
}

// documents is the part of a Record that depends on its method version.
type documents interface {
	RenderPackets() []byte
	// Verify returns nil only if the arguments are the record's documents, apart from whitespace between JSON tokens.
	Verify(answerJSON, packetsJSON []byte) error
}

// NewRecord renders the answer of decision, which Decide returned for inputs. The record keeps
// both, so the caller must not modify them afterwards.
func NewRecord(inputs *Inputs, decision *Decision, closedBy string) *Record {
	if inputs.IsConsultation() {
		return newConsultationRecord(inputs, decision, closedBy)
	}
	rendered := frozen.NewRecord(NewQuery(inputs, decision.Warnings, closedBy), decision.frozenDecision)
	return &Record{
		Inputs: inputs, Decision: decision, ClosedBy: closedBy, documents: rendered, answerJSON: rendered.RenderAnswer(),
	}
}

// Release may be called once nobody uses Inputs.Sites, PacketsJSON or Encode any more.
func (r *Record) Release() {
	if r.OnRelease != nil {
		r.Inputs.Sites = nil
		r.Inputs.Strata = nil
		r.documents = nil
		r.OnRelease()
	}
}

// AnswerJSON returns the answer document. The caller must not modify it.
func (r *Record) AnswerJSON() []byte { return r.answerJSON }

// PacketsJSON renders the packets document, which holds every input of the answer.
func (r *Record) PacketsJSON() []byte { return r.documents.RenderPackets() }

// NewQuery returns the recorded form of a query.
func NewQuery(inputs *Inputs, warnings []profile.Warning, closedBy string) frozen.Query {
	p := &inputs.Profile
	convertBiomarker := func(b profile.Biomarker) frozen.Biomarker {
		return frozen.Biomarker{Gene: b.Gene, Variant: b.Variant}
	}
	query := frozen.Query{
		QueryID: inputs.QueryID, MethodVersion: inputs.getMethodVersion(), Hospital: inputs.Hospital, CreatedAt: inputs.CreatedAt, ClosedBy: closedBy,
		Profile: frozen.Profile{
			CancerType: p.CancerType, Stage: p.Stage, Line: p.Line, Endpoint: inputs.getEndpoint(),
			Biomarkers: convertItems(p.Biomarkers, convertBiomarker), Context: convertItems(p.Context, convertBiomarker), PriorTherapies: p.PriorTherapies,
			Qualifiers: p.Qualifiers, ContextCancerType: p.ContextCancerType, After: p.After, ECOG: p.ECOG, TherapyLevel: p.TherapyLevel,
		},
		Therapies: listTherapyNames(inputs.Therapies), Sites: inputs.Sites, SiteTable: inputs.getSiteTable().getQueryTable(),
		Requester: inputs.Requester, RequestDigest: inputs.RequestDigest,
		Warnings: convertItems(warnings, func(w profile.Warning) frozen.Warning { return frozen.Warning(w) }),
	}
	if p.IsRegimenLevel() {
		query.Drugs = convertItems(inputs.Therapies, eligibility.Therapy.ListDrugNames)
	}
	return query
}

// newRecordedInputs returns what q records of its inputs.
func newRecordedInputs(q *frozen.Query) *Inputs {
	p := &q.Profile
	convertBiomarker := func(b frozen.Biomarker) profile.Biomarker {
		return profile.Biomarker{Gene: b.Gene, Variant: b.Variant}
	}
	return &Inputs{
		MethodVersion: q.MethodVersion, QueryID: q.QueryID, Hospital: q.Hospital, Requester: q.Requester, RequestDigest: q.RequestDigest,
		CreatedAt: q.CreatedAt, Sites: q.Sites,
		Profile: profile.Profile{
			CancerType: p.CancerType, Stage: p.Stage, Line: p.Line, Endpoint: profile.Endpoint(p.Endpoint),
			Biomarkers: convertItems(p.Biomarkers, convertBiomarker), Context: convertItems(p.Context, convertBiomarker), PriorTherapies: p.PriorTherapies,
			Qualifiers: p.Qualifiers, ContextCancerType: p.ContextCancerType, After: p.After, ECOG: p.ECOG, TherapyLevel: p.TherapyLevel,
		},
		Therapies: newNamedTherapies(q.Therapies),
	}
}

// newDecodedRecord returns the record of a frozen method with answerJSON.
func newDecodedRecord(decoded *frozen.Record, answerJSON []byte) *Record {
	decision := summarizeResult(decoded.GetResult())
	decision.Warnings = convertItems(decoded.Warnings, func(w frozen.Warning) profile.Warning { return profile.Warning(w) })
	return &Record{
		Inputs: newRecordedInputs(&decoded.Query), Decision: decision, ClosedBy: decoded.ClosedBy,
		documents: decoded, answerJSON: answerJSON,
	}
}

func newNamedTherapies(names []string) []eligibility.Therapy {
	return convertItems(names, func(name string) eligibility.Therapy { return eligibility.Therapy{Name: name} })
}

func listTherapyNames(therapies []eligibility.Therapy) []string {
	return convertItems(therapies, func(therapy eligibility.Therapy) string { return therapy.Name })
}

func convertItems[From, To any](items []From, convert func(From) To) []To {
	if len(items) == 0 {
		return nil
	}
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
