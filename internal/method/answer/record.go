package answer

import (
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// Record is a closed query. Until Release, it is immutable and safe for concurrent use.
type Record struct {
	Inputs *Inputs
	// Decision has only its Outcome and Warnings in a record of method version 1.
	Decision *Decision
	ClosedBy string
	// OnRelease is nil unless the owner of Inputs.Sites can reuse their memory.
	OnRelease func()

	query      document.Query
	renderer   document.Renderer
	answerJSON []byte
}

// NewRecord renders the answer of decision, which Decide returned for inputs. The record keeps
// both, so the caller must not modify them afterwards.
func NewRecord(inputs *Inputs, decision *Decision, closedBy string) *Record {
	record := &Record{Inputs: inputs, Decision: decision, ClosedBy: closedBy, query: NewQuery(inputs, decision.Warnings, closedBy), renderer: decision.versioned}
	record.answerJSON = record.query.RenderAnswer(record.renderer)
	return record
}

// Release may be called once nobody uses Inputs.Sites, PacketsJSON or Encode any more.
func (r *Record) Release() {
	if r.OnRelease != nil {
		r.Inputs.Sites, r.query, r.renderer = nil, document.Query{}, nil
		r.OnRelease()
	}
}

// AnswerJSON returns the answer document. The caller must not modify it.
func (r *Record) AnswerJSON() []byte { return r.answerJSON }

// PacketsJSON renders the packets document, which holds every input of the answer.
func (r *Record) PacketsJSON() []byte { return r.query.AppendPackets(nil, r.renderer) }

// NewQuery returns the recorded form of a query.
func NewQuery(inputs *Inputs, warnings []profile.Warning, closedBy string) document.Query {
	p := &inputs.Profile
	convertBiomarker := func(b profile.Biomarker) document.Biomarker {
		return document.Biomarker{Gene: b.Gene, Variant: b.Variant}
	}
	query := document.Query{
		QueryID: inputs.QueryID, MethodVersion: inputs.getMethodVersion(), Hospital: inputs.Hospital, CreatedAt: inputs.CreatedAt, ClosedBy: closedBy,
		Profile: document.Profile{
			CancerType: p.CancerType, Stage: p.Stage, Line: p.Line, Endpoint: inputs.getEndpoint(),
			Biomarkers: convertItems(p.Biomarkers, convertBiomarker), Context: convertItems(p.Context, convertBiomarker), PriorTherapies: p.PriorTherapies,
			Qualifiers: p.Qualifiers, ContextCancerType: p.ContextCancerType, After: p.After, ECOG: p.ECOG, TherapyLevel: p.TherapyLevel,
		},
		Therapies: listTherapyNames(inputs.Therapies), Sites: inputs.Sites, SiteTable: inputs.SiteTable,
		Requester: inputs.Requester, RequestDigest: inputs.RequestDigest,
		Warnings: convertItems(warnings, func(w profile.Warning) document.Warning { return document.Warning(w) }),
	}
	if p.IsRegimenLevel() {
		query.Drugs = convertItems(inputs.Therapies, eligibility.Therapy.ListDrugNames)
	}
	if query.SiteTable == nil {
		query.SiteTable = NewSiteTable(inputs.Sites)
	}
	return query
}

// newRecordedInputs returns what q records of its inputs.
func newRecordedInputs(q *document.Query) *Inputs {
	p := &q.Profile
	convertBiomarker := func(b document.Biomarker) profile.Biomarker {
		return profile.Biomarker{Gene: b.Gene, Variant: b.Variant}
	}
	return &Inputs{
		MethodVersion: q.MethodVersion, QueryID: q.QueryID, Hospital: q.Hospital, Requester: q.Requester, RequestDigest: q.RequestDigest,
		CreatedAt: q.CreatedAt, Sites: q.Sites, SiteTable: q.SiteTable,
		Profile: profile.Profile{
			CancerType: p.CancerType, Stage: p.Stage, Line: p.Line, Endpoint: profile.Endpoint(p.Endpoint),
			Biomarkers: convertItems(p.Biomarkers, convertBiomarker), Context: convertItems(p.Context, convertBiomarker), PriorTherapies: p.PriorTherapies,
			Qualifiers: p.Qualifiers, ContextCancerType: p.ContextCancerType, After: p.After, ECOG: p.ECOG, TherapyLevel: p.TherapyLevel,
		},
		Therapies: convertItems(q.Therapies, func(name string) eligibility.Therapy { return eligibility.Therapy{Name: name} }),
	}
}

// setFieldsFromQuery sets the exported fields of a decoded record.
func (r *Record) setFieldsFromQuery() {
	q := &r.query
	r.ClosedBy, r.Inputs = q.ClosedBy, newRecordedInputs(q)
	if versioned, hasResult := r.renderer.(document.Decision); hasResult {
		r.Decision = NewDecision(versioned)
	} else {
		r.Decision = &Decision{Result: &document.Result{Outcome: *r.renderer.GetOutcome()}}
	}
	r.Decision.Warnings = convertItems(q.Warnings, func(w document.Warning) profile.Warning { return profile.Warning(w) })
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
