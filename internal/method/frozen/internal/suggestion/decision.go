// Package suggestion implements method versions 4 and 5, which method-4.md and method-5.md in tools/answer_verifier specify.
//
// Package posterior gives the rates and the leading set, and package sensitivity says what missing sites could change.
// This package restricts both to what the recorded clinical rules allow, and words the answer. It names no drug and no gene.
package suggestion

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/sensitivity"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// Inputs is everything that a decision depends on.
type Inputs struct {
	// MethodVersion is MethodVersion4 or MethodVersion5.
	MethodVersion int
	// Sites holds every enrolled site once, sorted by name.
	Sites     []evidence.SiteResult
	Therapies []string
	Endpoint  string
	// NetworkPatientBound is that of sensitivity.Scope.
	NetworkPatientBound int64
	// SpansTissues reports that the profile has no cancer type.
	SpansTissues bool
	// SpansStrata reports that the profile lacks the stage or the line.
	SpansStrata bool
	Guidance
}

// FitCache lets Decide reuse its last fit while the same sites have packets.
// It serves one query, whose owner must reset it to zero when it replaces a packet.
type FitCache struct {
	// Sums may be nil. It stays valid when a packet is replaced.
	Sums *posterior.SumCache
	pool *pool
}

func (c *FitCache) getPool(inputs *Inputs) *pool {
	packets := evidence.ListPackets(inputs.Sites)
	if c.pool == nil || !slices.Equal(c.pool.packets, packets) {
		scope := posterior.Scope{
			MethodVersion: inputs.MethodVersion, TherapyCount: len(inputs.Therapies), IsSingleStratum: inputs.IsSingleStratum, CancerType: inputs.PatientBlock,
		}
		c.pool = newPool(packets, scope, c.Sums.Summarize(inputs.Sites, packets, scope))
	}
	return c.pool
}

// choice is the leading set after the vetoes.
type choice struct {
	posterior.Selection
	// veto is nil unless a rule has emptied the selection.
	veto *veto
	// stratumBound holds the members that are suggested only for their own stages and lines, and avoided the therapies that avoidObjections has removed.
	stratumBound, avoided document.TherapySet
}

func (r *rules) chooseTherapies() choice {
	if found := r.findCountVeto(); found != nil {
		return choice{veto: found}
	}
	selection := r.coverStrata(r.avoidObjections())
	if cause := cmp.Or(r.findObjectionVeto(selection.Therapies), r.findSurvivalVeto(selection.Therapies), r.findUnstatedRivalVeto(selection.Therapies)); cause != "" {
		return choice{veto: &veto{cause: cause}}
	}
	return selection
}

// Decide applies the method. It clears the notes in inputs that the answer does not use, which keeps stored records small.
func (c *FitCache) Decide(inputs *Inputs) *Decision {
	r, sites := newRules(inputs, c.getPool(inputs), nil), tally.New(inputs.MethodVersion, inputs.Sites, 0)
	d := &Decision{Result: sites.NewEscalation(), methodVersion: inputs.MethodVersion, guidance: inputs.Guidance, companions: r.companions}
	failures := sites.FindFailures()
	failures.HasTooFewPatients = r.fit.Shown == 0
	couldGainFigures := len(inputs.Therapies) > 0 && sites.CouldUnsentGiveFigures(failures, inputs.Sites)
	var chosen choice
	var analysis sensitivity.Result
	// Below these minimums nothing in the answer depends on an outcome.
	if failures.AllowFigures() {
		chosen = r.chooseTherapies()
		contenders := r.rankable | r.targeted | r.foreign
		decide := func(completion *sensitivity.Completion) []int {
			return newRules(inputs, r.pool, completion).chooseTherapies().Therapies
		}
		analysis = sensitivity.Analyze(sensitivity.Scope{MethodVersion: inputs.MethodVersion, NetworkPatientBound: inputs.NetworkPatientBound},
			r.fit, inputs.Sites, contenders, chosen.Therapies, decide)
		failures.IsDecisiveSiteMissing = analysis.IsDecisive
	} else if inputs.MethodVersion >= MethodVersion5 {
		failures.IsDecisiveSiteMissing = couldGainFigures
	}
	if failures.AllowFigures() {
		failures.HasNoBenefit = len(chosen.Therapies) == 0
		d.MissingCouldChangeTop = analysis.CouldChange
		d.Advice = analysis.Advice
		d.setFigures(r, &chosen)
	} else {
		d.Advice = sites.AdviseWithoutFigures()
		d.NeedsWithheld = couldGainFigures || analysis.NeedsWithheld
	}
	d.Reasons = failures.ListReasons()
	d.setWarningSubjects(r)
	for therapy := range inputs.Assessments {
		isNoteUsed := r.fit.Shown.Contains(therapy) || inputs.Assessments[therapy].RequiredFor != ""
		if !d.HasFigures() || !isNoteUsed {
			inputs.Assessments[therapy].Note = ""
		}
	}
	return d
}

// setFigures sets the rows, and the status with its qualifications.
func (d *Decision) setFigures(r *rules, chosen *choice) {
	d.setRows(r, chosen.Therapies)
	d.isForOwnType, d.foreign = r.fit.IsForOwnType, r.foreign&r.fit.Shown
	if r.fit.HasDisagreement() {
		d.ReversalPossible = []string{document.ReversalSites}
	}
	if len(chosen.Therapies) == 0 {
		reason := cmp.Or(chosen.veto, &veto{cause: r.explainEmptySelection()})
		d.escalation, d.scarce = joinSentences("No therapy is suggested: "+reason.cause+".", reason.explanation), reason.scarce
		return
	}
	d.Status, d.Separation, d.IsTentative = document.StatusSuggestion, document.SeparationClose, chosen.IsTentative
	d.LeadingProbability = min(math.Floor(float64(chosen.Probability*probabilityStepCount))/probabilityStepCount, maxProbability)
	isSureSingle := len(chosen.Therapies) == 1 && d.LeadingProbability == maxProbability
	d.stratumBound, d.avoided = chosen.stratumBound, chosen.avoided
	d.isLeaderConfined = r.fit.Confined.Contains(chosen.Therapies[0])
	isExtrapolated := d.isLeaderConfined || d.lacksOwnTypeRates()
	hasDoubt := len(d.ReversalPossible) > 0 || len(d.Ranking) == 1 || isExtrapolated || d.avoided != 0
	leader := &r.fit.Estimates[chosen.Therapies[0]]
	isAmple := leader.EffectiveCount >= ampleCourseCount && leader.SiteCount >= ampleSiteCount
	if isSureSingle && isAmple && !hasDoubt {
		d.Separation = document.SeparationClear
	}
}

// lacksOwnTypeRates reports that the patient's own cancer type is known, and the rates are those of a mixture of types.
func (d *Decision) lacksOwnTypeRates() bool { return d.guidance.PatientBlock != "" && !d.isForOwnType }
