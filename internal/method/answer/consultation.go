package answer

import (
	"reflect"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file connects a consultation's Inputs to the clinical rules, to package decision and to package document.

// Stratum holds the result of every enrolled site for one profile of a consultation.
type Stratum = document.Stratum

// IsConsultation reports whether inputs has strata, and so MethodVersion6.
func (inputs *Inputs) IsConsultation() bool { return len(inputs.Strata) > 0 }

// ListStrata returns inputs.Strata, or the single stratum of a query.
func (inputs *Inputs) ListStrata() []Stratum {
	if inputs.IsConsultation() {
		return inputs.Strata
	}
	return []Stratum{{Stratum: profile.Stratum{Role: profile.RoleOwn, Profile: inputs.Profile}, Sites: inputs.Sites}}
}

// CloneSites returns a copy of inputs whose site results the caller may modify.
func (inputs *Inputs) CloneSites() *Inputs {
	cloned := *inputs
	if !inputs.IsConsultation() {
		cloned.Sites = slices.Clone(inputs.Sites)
		return &cloned
	}
	cloned.Strata = slices.Clone(inputs.Strata)
	for index := range cloned.Strata {
		cloned.Strata[index].Sites = slices.Clone(cloned.Strata[index].Sites)
	}
	cloned.Sites = cloned.Strata[0].Sites
	return &cloned
}

// ListGroups returns the indexes into strata of those with the findings, and of the borrowed ones if there are any.
// The coverage rules and the limit on withheld packets apply to each group by itself.
func ListGroups(strata []Stratum) (groups [][]int) {
	for _, isMember := range document.DecidingGroups {
		var indexes []int
		for index := range strata {
			if isMember(strata[index].Role) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > 0 {
			groups = append(groups, indexes)
		}
	}
	return groups
}

// ConcatenateSites returns the sites of the strata of group, one stratum after the other. The caller must not modify them.
func ConcatenateSites(strata []Stratum, group []int) []evidence.SiteResult {
	sites := slices.Clip(strata[group[0]].Sites)
	for _, index := range group[1:] {
		sites = append(sites, strata[index].Sites...)
	}
	return sites
}

// consultationRules is what the clinical rules say about a consultation. It reads no packet, and is immutable.
type consultationRules struct {
	// patient, strata and assessed.Therapies are the inputs.
	patient profile.Profile
	strata  []profile.Stratum
	// assessed has the profile of the first stratum.
	assessed    Inputs
	assessments []eligibility.Assessment
	guidance    document.Guidance
	text        *document.GuidanceText
}

func (r *consultationRules) isFor(inputs *Inputs) bool {
	isSameStratum := func(a profile.Stratum, b Stratum) bool { return reflect.DeepEqual(&a, &b.Stratum) }
	return isSameList(r.assessed.Therapies, inputs.Therapies) && reflect.DeepEqual(&r.patient, &inputs.Profile) &&
		slices.EqualFunc(r.strata, inputs.Strata, isSameStratum)
}

// assessConsultation returns the rules of inputs, which it keeps for the next call.
func (c *RuleCache) assessConsultation(inputs *Inputs) *consultationRules {
	if cached := c.consultation.Load(); cached != nil && cached.isFor(inputs) {
		return cached
	}
	matched := inputs.Strata[0].Profile
	rules := &consultationRules{
		patient: inputs.Profile, assessed: Inputs{Profile: matched, Therapies: inputs.Therapies},
		strata:      convertItems(inputs.Strata, func(stratum Stratum) profile.Stratum { return stratum.Stratum }),
		assessments: eligibility.AssessTherapies(matched, inputs.Therapies),
	}
	rules.guidance = newGuidance(inputs, rules.assessments)
	rules.text = document.NewGuidanceText(&rules.guidance, inputs.Strata)
	c.consultation.Store(rules)
	return rules
}

func newGuidance(inputs *Inputs, assessments []eligibility.Assessment) document.Guidance {
	matched, names := inputs.Strata[0].Profile, listTherapyNames(inputs.Therapies)
	guidance := document.Guidance{
		Profile: document.NewProfile(inputs.Profile), MatchedProfile: document.NewProfile(matched), Therapies: names,
		RulesVersion: eligibility.FormatRulesVersion(inputs.Therapies),
		Decision: decision.Inputs{
			Endpoint: matched.Endpoint, HasCancerType: matched.CancerType != "", HasStage: matched.Stage != "",
			HasFindings:    len(matched.Biomarkers) > 0,
			IsRegimenLevel: matched.IsRegimenLevel(), NotMatched: append([]string{}, matched.ListNotMatched()...),
			Strata: convertItems(inputs.Strata, func(stratum Stratum) decision.Stratum {
				return decision.Stratum{Role: stratum.Role, Line: stratum.Profile.Line, Endpoint: stratum.Profile.Endpoint}
			}),
		},
	}
	borrowed := assessBorrowed(inputs)
	for index := range assessments {
		therapy := newRecordedTherapy(&assessments[index], names[index], names)
		therapy.IsTargetShared = borrowed != nil && assessments[index].Standing == eligibility.StandingTargeted &&
			borrowed[index].Standing == eligibility.StandingTargeted
		if matched.IsRegimenLevel() {
			therapy.Drugs = inputs.Therapies[index].ListDrugNames()
			guidance.Drugs = append(guidance.Drugs, append([]string{}, therapy.Drugs...))
		}
		guidance.Decision.Therapies = append(guidance.Decision.Therapies, therapy)
	}
	return guidance
}

// assessBorrowed returns the assessments for the first borrowed stratum, or nil unless that matches a finding.
func assessBorrowed(inputs *Inputs) []eligibility.Assessment {
	for _, stratum := range inputs.Strata {
		if stratum.Role == profile.RoleBorrowed && len(stratum.Profile.Biomarkers) > 0 {
			return eligibility.AssessTherapies(stratum.Profile, inputs.Therapies)
		}
	}
	return nil
}

// NewDecisionInputs returns what package decision reads of a consultation, without the sites' results.
func NewDecisionInputs(inputs *Inputs) *decision.Inputs {
	guidance := newGuidance(inputs, eligibility.AssessTherapies(inputs.Strata[0].Profile, inputs.Therapies))
	return &guidance.Decision
}

func newRecordedTherapy(a *eligibility.Assessment, name string, names []string) decision.Therapy {
	selectNames := func(mask uint64) (selected []string) {
		for index := range names {
			if mask>>index&1 != 0 {
				selected = append(selected, names[index])
			}
		}
		return selected
	}
	return decision.Therapy{
		Name: name, Standing: string(a.Standing), Note: a.Note, Caution: a.Caution, RequiredFor: a.RequiredFor,
		UnstatedFinding: a.UnstatedFinding, UnconfirmedFinding: a.UnconfirmedFinding,
		Objection: a.Objection, ObjectionPartners: selectNames(a.ObjectionPartners), IsAvoidable: a.IsAvoidable,
		IsMajoritySufficient: a.IsMajoritySufficient, IsAddOn: a.IsAddOn, IsBackbone: a.IsBackbone,
		ContinuedPartners: selectNames(a.ContinuedPartners), NeedsMatch: a.NeedsMatch,
	}
}

// decideConsultation is Decide for inputs with strata.
func (c *RuleCache) decideConsultation(inputs *Inputs) *Decision {
	rules := c.assessConsultation(inputs)
	decided := newConsultationDecision(decision.Decide(rules.guidance.BindSites(inputs.Strata)), rules.text)
	rows := answerRows{rankedNames: decided.Options, leaderNames: decided.LeadingSet}
	if len(decided.Options) == 0 && !slices.ContainsFunc(decided.Reasons, isAboutUnheardSites) {
		rows.lacksEvidence = true
		rows.shownNames = convertItems(decided.members.Unranked, func(row decision.Row) string { return row.Therapy })
	}
	decided.Warnings = c.findWarnings(&rules.assessed, rules.assessments, rows)
	restateUnmatchedTargets(decided.Warnings)
	return decided
}

// restateUnmatchedTargets replaces the rules' advice to move a finding from the context to the biomarkers.
// A consultation chooses the findings of its strata itself, so the requester cannot follow that advice.
func restateUnmatchedTargets(warnings []profile.Warning) {
	for index := range warnings {
		if warning := &warnings[index]; warning.Code == eligibility.WarningTargetInContext {
			subject, _, _ := strings.Cut(warning.Message, ", which is only in the context")
			warning.Message = subject + ", but the counted patients were not selected by that finding."
		}
	}
}

func newConsultationDecision(decided *decision.Decision, guidance *document.GuidanceText) *Decision {
	members := &decided.Members
	return &Decision{Advice: Advice(decided.Advice), members: members, guidance: guidance, Summary: Summary{
		Status: members.Status, Reasons: members.Reasons, LeadingSet: members.LeadingSet, Options: members.Options,
		RowCount: len(members.Ranking) + len(members.Unranked), MissingCouldChangeTop: members.MissingCouldChangeTop,
		SiteCoverage: members.Coverage.Site, EvidenceCoverage: members.Coverage.Evidence,
	}}
}

// newConsultationRecord is NewRecord for inputs with strata.
func newConsultationRecord(inputs *Inputs, decided *Decision, closedBy string) *Record {
	submission := document.Submission{
		QueryID: inputs.QueryID, MethodVersion: MethodVersion6, Hospital: inputs.Hospital, CreatedAt: inputs.CreatedAt,
		ClosedBy: closedBy, Warnings: decided.Warnings, Requester: inputs.Requester, RequestDigest: inputs.RequestDigest,
	}
	table := inputs.getSiteTable().getConsultationTable()
	rendered := document.NewRecord(submission, inputs.Profile, decided.guidance, inputs.Strata, table, *decided.members)
	listed := *inputs
	listed.MethodVersion = MethodVersion6
	listed.Sites = rendered.Sites
	return &Record{
		Inputs: &listed, Decision: decided, ClosedBy: closedBy, documents: rendered, answerJSON: rendered.RenderAnswer(),
	}
}

// newConsultationInputs returns what a consultation records of its inputs.
func newConsultationInputs(
	submission *document.Submission, patient profile.Profile, therapyNames []string, strata []Stratum,
) *Inputs {
	return &Inputs{
		MethodVersion: submission.MethodVersion, QueryID: submission.QueryID, Hospital: submission.Hospital,
		Requester: submission.Requester, RequestDigest: submission.RequestDigest, CreatedAt: submission.CreatedAt,
		Profile: patient, Therapies: newNamedTherapies(therapyNames), Strata: strata, Sites: strata[0].Sites,
	}
}

func decodeConsultation(body []byte, chunks [][]byte) (*Record, error) {
	decoded, err := document.Decode(body, chunks)
	if err != nil {
		return nil, err
	}
	inputs := newConsultationInputs(&decoded.Submission, decoded.Patient, decoded.Guidance.Therapies, decoded.Strata)
	inputs.Sites = decoded.Sites
	decided := newConsultationDecision(&decision.Decision{Members: decoded.Members}, decoded.Guidance)
	decided.Warnings = decoded.Warnings
	return &Record{
		Inputs: inputs, Decision: decided, ClosedBy: decoded.ClosedBy,
		documents: decoded.Record, answerJSON: decoded.AnswerJSON,
	}, nil
}

// recomputeConsultation is Packets.Recompute for a document with strata.
func recomputeConsultation(packets *document.Packets, inputs *Inputs) *Record {
	guidance := document.NewGuidanceText(&packets.Guidance, inputs.Strata)
	decided := newConsultationDecision(decision.Decide(packets.BindSites(inputs.Strata)), guidance)
	decided.Warnings = packets.Warnings
	return newConsultationRecord(inputs, decided, packets.ClosedBy)
}
