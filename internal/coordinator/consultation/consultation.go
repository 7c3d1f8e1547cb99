// Package consultation presents the evidence for one patient. The web page, through the API, and the terminal both use it.
//
// From method 6 on, a consultation is one saved answer, and New only describes it. Before, it was a series of saved
// queries under ids derived from the first: the exact profile, broader ones, and their other endpoints. Build follows
// that series. It stays for the consultations that are saved so, and for a network whose version is not yet 6.
package consultation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
)

const idSeparator = ":"

// ErrNotAsked is the result of a Fetch that only reads, for an id without an answer to the profile.
var ErrNotAsked = errors.New("the query was not submitted")

// Fetch submits or reads the query with queryID and tumor. Calls are concurrent.
type Fetch func(ctx context.Context, queryID string, tumor client.Profile) (*client.Answer, error)

// Request describes a consultation.
type Request struct {
	QueryID string
	// Interpretation holds the exact profile. Without Relaxations, it is not broadened.
	Interpretation  client.Interpretation
	HasAllEndpoints bool
	// HasFixedLevel keeps a profile at regimen level from being asked at class level too.
	HasFixedLevel bool
}

// Consultation is the evidence for one patient.
type Consultation struct {
	Profile        client.Profile     `json:"profile" doc:"The profile that was asked. If its regimens have too few patients, exact has its answer by drug class."`
	Exact          *Result            `json:"exact"`
	Broader        *Result            `json:"broader,omitempty" doc:"The closest evidence, if the exact profile has too few patients."`
	Steps          []Step             `json:"steps" doc:"The broader queries that were saved, in order."`
	Notes          []string           `json:"notes" doc:"Why a part is absent."`
	OtherEndpoints []profile.Endpoint `json:"other_endpoints,omitempty" doc:"The endpoints to ask for instead, if most sites do not record the queried one. The profile is then not broadened."`
	// IsIncomplete marks a failure that the same request can resolve later.
	IsIncomplete bool    `json:"is_incomplete" doc:"Whether a further query failed. Repeat the request to complete it."`
	IsRefused    bool    `json:"is_refused,omitempty" doc:"Whether a further query was refused, as at the daily limit, so that an immediate repetition adds nothing."`
	CanRetry     bool    `json:"can_retry,omitempty" doc:"Whether a consultation under a new id may get further, once the sites that were not heard are back."`
	Origin       *Origin `json:"origin,omitempty" doc:"Present if the id that was read is a broader query of another consultation, or the follow-up of one. exact.relaxed then says how it differs."`
	Summary      Summary `json:"summary"`
	// Build leaves FollowUpLinks to SetFollowUpLinks.
	client.FollowUpLinks
	// lacksStep is IsIncomplete for a read, whose repetition adds nothing.
	lacksStep bool
}

// Origin is the exact query of a consultation.
type Origin struct {
	QueryID string         `json:"query_id"`
	Profile client.Profile `json:"profile"`
}

// Result is the evidence for one profile.
type Result struct {
	Answer                *client.Answer         `json:"answer"`
	View                  *answertext.AnswerView `json:"view"`
	CancerTypeName        string                 `json:"cancer_type_name,omitempty"`
	MatchedCancerTypeName string                 `json:"matched_cancer_type_name,omitempty" doc:"That of view.brief.matched."`
	Relaxed               string                 `json:"relaxed,omitempty" doc:"How the profile differs from the exact one."`
	Endpoints             *answertext.Comparison `json:"endpoints,omitempty"`
	OtherLevelID          string                 `json:"other_level_id,omitempty" doc:"The saved query of the same patients by drug class, or by regimen if this one is by class."`
	// profile is part.profile.
	profile client.Profile
	// regimens is nil, or the result by regimen of one by class that has no figures.
	regimens *Result
	// answerJSON is nil, or the saved document of Answer.
	answerJSON []byte
}

// Step is a saved broader query.
type Step struct {
	QueryID  string `json:"query_id"`
	Relaxed  string `json:"relaxed"`
	Headline string `json:"headline"`
}

// ParseDerivedID splits the id of a consultation's further query. exactID is "" if queryID has another form.
func ParseDerivedID(queryID string) (exactID, stepName string, endpoint profile.Endpoint) {
	exactID = queryID
	for _, candidate := range profile.Endpoints {
		if rest, isFound := strings.CutSuffix(queryID, idSeparator+string(candidate)); isFound {
			exactID, endpoint = rest, candidate
		}
	}
	exactID, isClassLevel := strings.CutSuffix(exactID, classSuffix)
	for _, name := range definition.RelaxationNames {
		if rest, isFound := strings.CutSuffix(exactID, idSeparator+name); isFound {
			return rest, name, endpoint
		}
	}
	if endpoint == "" && !isClassLevel {
		return "", "", ""
	}
	return exactID, "", endpoint
}

// IsClassLevelID reports whether the further query queryID repeats a profile at class level.
func IsClassLevelID(queryID string) bool {
	_, _, endpoint := ParseDerivedID(queryID)
	return strings.HasSuffix(strings.TrimSuffix(queryID, idSeparator+string(endpoint)), classSuffix)
}

// IsDerivedID reports whether queryID has the form of a consultation's further query.
func IsDerivedID(queryID string) bool {
	exactID, _, _ := ParseDerivedID(queryID)
	return exactID != ""
}

// IsOtherEndpointID reports whether queryID, of the consultation of exactID, repeats a profile under another endpoint.
func IsOtherEndpointID(exactID, queryID string) bool {
	_, _, endpoint := ParseDerivedID(queryID)
	return endpoint != "" && queryID != exactID
}

type builder struct {
	Request
	Consultation
	fetch Fetch
	// stepResults holds the result of each of Steps.
	stepResults []*Result
	// laterSteps holds the relaxations after the last one that broadenProfile has fetched.
	laterSteps []definition.Relaxation
	// endpointFetches is keyed by the id of the query that they repeat.
	endpointFetches map[string]*endpointFetch
}

// Build fetches the parts of a consultation. It fails only if the exact query does; another failure becomes a note.
func Build(ctx context.Context, request Request, fetch Fetch) (*Consultation, error) {
	b := &builder{Request: request, Consultation: Consultation{Steps: []Step{}, Notes: []string{}}, fetch: fetch, endpointFetches: map[string]*endpointFetch{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exact, err := b.fetchPart(ctx, request.QueryID, request.Interpretation.Profile)
	if err != nil {
		return nil, err
	}
	b.startEndpoints(ctx, request.QueryID, exact.profile)
	chooseLevel := b.startClassLevel(ctx, request.QueryID, exact.profile)
	b.Profile, b.Exact = exact.answer.Profile, chooseLevel(exact)
	b.Exact.CancerTypeName = request.Interpretation.CancerTypeName
	b.startEndpoints(ctx, b.Exact.Answer.QueryID, b.Exact.profile)
	b.broadenProfile(ctx)
	b.searchStandard(ctx)
	if b.Broader != nil {
		b.fetchEndpoints(ctx, b.Broader)
	}
	if b.Broader != nil && isUnconfirmedBy(b.Exact.Answer, b.Broader.Answer) {
		const doubt = "The exact profile's suggestion rests on few patients, and the broader answer does not confirm it. Rely on the broader answer."
		b.Notes, b.Exact.View.Caveats = append(b.Notes, doubt), slices.Insert(b.Exact.View.Caveats, 0, doubt)
	}
	b.fetchEndpoints(ctx, b.Exact)
	if b.Broader == nil && !b.Exact.hasFigures() {
		b.searchOtherEndpoints(ctx)
	}
	for _, result := range b.stepResults {
		b.Steps = append(b.Steps, Step{result.Answer.QueryID, result.Relaxed, result.View.Headline})
	}
	b.CanRetry = b.CanRetry || b.GetClosest().View.CanRetry
	b.Summary = b.buildSummary(exact.answer.QueryID)
	return &b.Consultation, nil
}

// isUnconfirmedBy reports whether exact suggests therapies, and broader either none or, at the same level, only others.
func isUnconfirmedBy(exact, broader *client.Answer) bool {
	isShared := func(therapy string) bool { return slices.Contains(broader.LeadingSet, therapy) }
	isComparable := len(broader.LeadingSet) == 0 || exact.Profile.TherapyLevel == broader.Profile.TherapyLevel
	return len(exact.LeadingSet) > 0 && isComparable && !slices.ContainsFunc(exact.LeadingSet, isShared)
}

// selectFullProfile returns submitted, unless answer was saved for another profile under another definition.
func selectFullProfile(submitted client.Profile, answer *client.Answer) client.Profile {
	if definition.CanBeRecordedAs(submitted, answer.Profile) {
		return submitted
	}
	return answer.Profile
}

// hasUnheardEvidence reports whether answer escalates because of sites that were not heard. Their patients exist, so broadening would hide them.
func hasUnheardEvidence(answer *client.Answer) bool {
	// A consultation of an earlier method has broadened such an answer, and must be read with its steps.
	if !hasEnoughPatients(answer) && couldUnheardHoldersChange(answer) && !precedesMethod5(answer) {
		return true
	}
	holderCount := len(listUnheardHolders(answer))
	return slices.ContainsFunc(answer.Reasons, func(reason string) bool {
		if reason == "too_few_sites" {
			return len(answer.Included)+holderCount >= evidence.MinContributingSites
		}
		// The uncovered patients of a duplicate give this reason too, and no later query counts them.
		if reason == "decisive_site_missing" && slices.Contains(answer.Reasons, "too_few_patients") {
			return holderCount > 0
		}
		return reason != "too_few_patients" && reason != "no_clear_benefit"
	})
}

// couldUnheardHoldersChange reports whether answer has figures, and sites that were not heard could change its result.
func couldUnheardHoldersChange(answer *client.Answer) bool {
	return answer.MissingCouldChangeTop && len(listUnheardHolders(answer)) > 0
}

// listUnheardHolders returns the missing and refusing sites of answer that may hold matching patients, other than duplicates.
func listUnheardHolders(answer *client.Answer) []client.UnheardSite {
	return slices.DeleteFunc(slices.Concat(answer.Missing, answer.Refused), func(site client.UnheardSite) bool {
		return !site.MayHoldCases || site.Reason == evidence.ReasonDuplicate.String()
	})
}

// WithStepSource returns the context of the broader query stepName of exact. It finds its saved answer after a change of the definition.
func WithStepSource(ctx context.Context, exact client.Profile, stepName string) context.Context {
	return client.WithSource(ctx, []byte(stepName+" "+exact.Key()))
}

// needsMorePatients reports whether the exact answer has too few patients, and the sites that were not heard cannot supply them.
func (b *builder) needsMorePatients() bool {
	isThinned := b.isThinnedByPassenger() || isThinnedByTestResult(b.Exact, b.Interpretation.Relaxations)
	return (!hasEnoughPatients(b.Exact.Answer) || isThinned) && !hasUnheardEvidence(b.Exact.Answer)
}

// broadenProfile stops at the first rankable therapy. Going on to the first suggestion would select a chance result.
// If no step has one, it keeps the first figures.
func (b *builder) broadenProfile(ctx context.Context) {
	b.laterSteps = b.Interpretation.Relaxations
	if awaitsImports(b.Exact.Answer) {
		b.Notes = append(b.Notes, "Too many sites cannot match an earlier therapy or the performance status now. After an upgrade, each needs a new import for that.")
	} else if !b.needsMorePatients() || lacksEndpoint(b.Exact.Answer) {
		return
	}
	answer, canClosestRank := b.Exact.Answer, hasEnoughPatients(b.Exact.Answer)
	for index, step := range b.Interpretation.Relaxations {
		if lacksDimension(answer, step.Profile) {
			continue
		}
		result, isSkipped := b.takeStep(ctx, step)
		if isSkipped {
			continue
		} else if result == nil {
			return
		}
		answer, b.laterSteps = result.Answer, b.Interpretation.Relaxations[index+1:]
		isUnrepresentative := isDominatedByOtherTarget(result, b.laterSteps)
		isRankable := hasEnoughPatients(answer) && !isUnrepresentative
		hasFirstFigures := result.View.HasFigures() && b.Broader == nil && !b.Exact.View.HasFigures()
		if isRankable || hasFirstFigures {
			b.Broader, canClosestRank = result, isRankable
		}
		if isRankable && !isThinnedByTestResult(result, b.laterSteps) {
			return
		}
		if hasUnheardEvidence(answer) && !awaitsImports(answer) {
			b.stopAtUnheardStep(result)
			return
		}
		if canClosestRank { // the step has not improved on a thin answer
			return
		}
	}
	if count := len(b.stepResults); count > 0 {
		b.Notes = append(b.Notes, "Even with "+b.stepResults[count-1].Relaxed+", no therapy that could be suggested for this patient has enough patients.")
	}
	hasOneFinding := func(step definition.Relaxation) bool { return len(step.Profile.Biomarkers) < 2 }
	if len(b.Interpretation.Profile.Biomarkers) > 1 && !slices.ContainsFunc(b.Interpretation.Relaxations, hasOneFinding) {
		b.Notes = append(b.Notes, "Few patients have both findings. Try matching only one.")
	}
}

// stopAtUnheardStep ends the broadening at step, which could be the closest result once the sites that it lacks are heard.
func (b *builder) stopAtUnheardStep(step *Result) {
	b.Notes = append(b.Notes, "Broadening stopped at "+step.Relaxed+", because sites that may hold such patients were not heard. Ask again later.")
	b.CanRetry, b.laterSteps = step.View.CanRetry, nil
}

// takeStep adds the result of step to stepResults. After a failure, it records that and returns nil.
// isSkipped is set if step has no saved answer because the release that asked had other steps, so that a later one can have an answer.
func (b *builder) takeStep(ctx context.Context, step definition.Relaxation) (result *Result, isSkipped bool) {
	result, err := b.fetchStep(ctx, step)
	if errors.Is(err, ErrNotAsked) && precedesMethod5(b.Exact.Answer) && step.IsRescheduled() {
		return nil, true
	} else if err != nil {
		subject := "The query with " + strings.Join(step.Changes, ", ")
		if errors.Is(err, ErrNotAsked) { // as after a refusal at the daily limit, of which the store has no record
			b.Notes = append(b.Notes, subject+" was not asked, so broader evidence may exist.")
			// Only a request that broadens saves another level or a step. Any other answer is complete without one.
			b.lacksStep = !precedesMethod5(b.Exact.Answer) && (b.Exact.OtherLevelID != "" || len(b.stepResults) > 0)
		}
		b.recordFailure(subject, err)
		b.laterSteps = nil
		return nil, false
	}
	b.stepResults = append(b.stepResults, result)
	return result, false
}

func (b *builder) fetchStep(ctx context.Context, step definition.Relaxation) (*Result, error) {
	ctx, queryID := WithStepSource(ctx, b.Profile, step.Name), b.QueryID+idSeparator+step.Name
	chooseLevel := b.startClassLevel(ctx, queryID, step.Profile)
	asked, err := b.fetchPart(ctx, queryID, step.Profile)
	if err != nil {
		return nil, err
	}
	if asked.answer.Profile.Key() != step.Profile.Key() { // saved under another definition
		step.Changes, step.CancerTypeName = definition.ListChanges(b.Profile, asked.answer.Profile), ""
	}
	result := chooseLevel(asked)
	result.Relaxed, result.CancerTypeName = strings.Join(step.Changes, ", "), step.CancerTypeName
	replacer := newAdviceReplacer(b.Profile)
	result.View.ReplaceText(replacer)
	if result.regimens != nil {
		result.regimens.View.ReplaceText(replacer)
	}
	return result, nil
}

// newAdviceReplacer replaces a broader answer's advice to match a biomarker of exact, since that query has already been made.
func newAdviceReplacer(exact client.Profile) *strings.Replacer {
	var pairs []string
	for _, biomarker := range exact.Biomarkers {
		statement := "The exact profile matches " + biomarker.String() + ", and has too few patients."
		pairs = append(pairs, eligibility.FormatMatchAdvice(biomarker.String()), statement)
		if biomarker.IsAlteration() {
			pairs = append(pairs, eligibility.FormatMatchAdvice(biomarker.Gene), statement)
		}
	}
	return strings.NewReplacer(pairs...)
}

// isDominatedByOtherTarget reports whether most patients of result have a target that the profile does not state, and one of
// laterSteps matches a finding of its context. The patients with that finding need not have the target. It reads no outcome.
func isDominatedByOtherTarget(result *Result, laterSteps []definition.Relaxation) bool {
	isCauseOfEscalation := func(warning client.Warning) bool {
		return warning.Code == client.WarningFindingNeeded && strings.Contains(result.Answer.Headline, frozen.DescribeUnstatedTarget(warning.Gene))
	}
	matchesContext := func(step definition.Relaxation) bool {
		return slices.ContainsFunc(step.Profile.Biomarkers, func(b client.Biomarker) bool { return slices.Contains(result.profile.Context, b) })
	}
	return slices.ContainsFunc(result.Answer.Warnings, isCauseOfEscalation) && slices.ContainsFunc(laterSteps, matchesContext)
}

// amplePatientCount is the size of a row whose 95% interval is about 10 points to either side.
const amplePatientCount = 100

func isAmple(row client.RankedTherapy) bool { return row.PatientCount >= amplePatientCount }

// isThinnedByPassenger reports whether a passenger of a longer report was matched, and no row is ample. It reads no outcome.
func (b *builder) isThinnedByPassenger() bool {
	exact, steps := b.Exact.Answer, b.Interpretation.Relaxations
	hasPassenger := len(exact.Profile.Context) > 0 && len(steps) > 0 && steps[0].Name == definition.RelaxationNoPassenger
	return hasPassenger && !slices.ContainsFunc(listRows(exact), isAmple)
}

// thinPatientCount is the size of a row whose 95% interval is about 14 points to either side.
const thinPatientCount = 50

// isThinnedByTestResult reports whether every row of result is below thinPatientCount, and the next of laterSteps
// keeps a finding and drops only a test result beside it, such as PD-L1 beside EGFR. It reads no outcome.
func isThinnedByTestResult(result *Result, laterSteps []definition.Relaxation) bool {
	if len(laterSteps) == 0 || laterSteps[0].Name != definition.RelaxationNoTestResult {
		return false
	}
	// Regimens divide the patients among more rows than classes do.
	next, rows := laterSteps[0].Profile, listRows(result.Answer)
	isLarge := func(row client.RankedTherapy) bool { return row.PatientCount >= thinPatientCount }
	return next.IsRegimenLevel() && len(next.Biomarkers) > 0 && !slices.ContainsFunc(rows, isLarge)
}

// hasEnoughPatients reports whether answer can rank a therapy, and does not escalate for want of patients with a required one. It reads no outcome.
// An ample row that only its partner unranks counts too: a broader profile would put the therapies of other lines in its place.
func hasEnoughPatients(answer *client.Answer) bool {
	isBarredByPartner := func(row client.RankedTherapy) bool { return isAmple(row) && row.Reason == "partner_not_ranked" }
	hasSuitableRow := answertext.HasRankableTherapy(answer) || slices.ContainsFunc(answer.Unranked, isBarredByPartner)
	return hasSuitableRow && !hasWarning(answer, client.WarningTherapyNeedsPatients)
}

func hasWarning(answer *client.Answer, code string) bool {
	return slices.ContainsFunc(answer.Warnings, func(warning client.Warning) bool { return warning.Code == code })
}

func (b *builder) recordFailure(subject string, err error) {
	if errors.Is(err, ErrNotAsked) {
		return
	}
	cause := "the network did not respond in time"
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status < 500 {
		cause, b.IsRefused = problem.Detail, true
	}
	if note := fmt.Sprintf("%s has no answer yet: %s.", subject, cause); !slices.Contains(b.Notes, note) {
		b.Notes = append(b.Notes, note)
	}
	b.IsIncomplete = true
}

// GetClosest returns the result that a reader should see first.
func (c *Consultation) GetClosest() *Result { return cmp.Or(c.Broader, c.Exact) }

// ListQueryIDs returns the ids of the exact query and of the broader ones.
func (c *Consultation) ListQueryIDs() []string {
	queryIDs := []string{c.Exact.Answer.QueryID}
	for _, step := range c.Steps {
		queryIDs = append(queryIDs, step.QueryID)
	}
	return queryIDs
}
