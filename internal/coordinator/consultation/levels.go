package consultation

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
)

// A consultation at regimen level asks each of its profiles at class level too, concurrently, and shows one of the two answers.

const (
	// classSuffix ends the id of such a query at class level. The longest derived id leaves room for only two bytes.
	classSuffix = idSeparator + "c"
	// minRegimenPatientCount is the size of a row whose 95% interval is about 20 points to either side.
	minRegimenPatientCount = 20
)

// part is a query with its answer. An answer of method version 3 records only a part of profile.
type part struct {
	answer  *client.Answer
	profile client.Profile
}

func (b *builder) fetchPart(ctx context.Context, queryID string, tumor client.Profile) (part, error) {
	answer, err := b.fetch(ctx, queryID, tumor)
	if err != nil {
		return part{}, err
	}
	return part{answer, selectFullProfile(tumor, answer)}, nil
}

// startClassLevel fetches tumor at class level if it is at regimen level. The returned function
// takes the query with queryID, waits for the other one, and returns the result that is shown.
func (b *builder) startClassLevel(ctx context.Context, queryID string, tumor client.Profile) (chooseLevel func(asked part) *Result) {
	if !tumor.IsRegimenLevel() || b.HasFixedLevel {
		return newResult
	}
	tumor.TherapyLevel = ""
	var task sync.WaitGroup
	var classes part
	var err error
	task.Go(func() { classes, err = b.fetchPart(ctx, queryID+classSuffix, tumor) })
	return func(regimens part) *Result {
		task.Wait()
		if err != nil {
			b.recordFailure("The query by drug class", err)
			return newResult(regimens)
		}
		shown, other := classes, regimens
		if prefersRegimens(regimens.answer, classes.answer) {
			shown, other = regimens, classes
		}
		result := newResult(shown)
		result.OtherLevelID = other.answer.QueryID
		if !result.View.HasFigures() && shown.answer == classes.answer {
			result.regimens = newResult(regimens)
		}
		return result
	}
}

// showRegimens requires r.regimens.
func (r *Result) showRegimens() {
	r.OtherLevelID = r.Answer.QueryID
	r.Answer, r.View, r.profile, r.regimens = r.regimens.Answer, r.regimens.View, r.regimens.profile, nil
}

func newResult(shown part) *Result {
	return &Result{Answer: shown.answer, View: answertext.NewView(shown.answer), profile: shown.profile}
}

// FetchShownAnswer returns the answer that the queried endpoint chooses for the profile of exact: exact itself, or the one at class level.
func FetchShownAnswer(ctx context.Context, exact *client.Answer, fetch Fetch) (*client.Answer, error) {
	tumor := exact.Profile
	if !tumor.IsRegimenLevel() || exact.HasStrata() {
		return exact, nil
	}
	tumor.TherapyLevel = ""
	classes, err := fetch(ctx, exact.QueryID+classSuffix, tumor)
	if errors.Is(err, ErrNotAsked) || err == nil && prefersRegimens(exact, classes) {
		return exact, nil
	}
	return classes, err
}

// prefersRegimens reads an outcome only to withdraw a suggestion by class, so the choice cannot select a chance result.
func prefersRegimens(regimens, classes *client.Answer) bool {
	restsOnBarredRegimens := func(class string) bool { return hasMostlyBarredCourses(regimens, class) }
	if hidesUnheardHolder(regimens, classes) || slices.ContainsFunc(classes.LeadingSet, restsOnBarredRegimens) {
		return true
	}
	var listedCount, otherCount, largestSuitableCount int
	for _, row := range listRows(regimens) {
		if row.Therapy == eligibility.OtherName {
			otherCount = row.PatientCount
			continue
		}
		listedCount += row.PatientCount
		if row.Reason == "" || row.Reason == "no_clear_benefit" {
			largestSuitableCount = max(largestSuitableCount, row.PatientCount)
		}
	}
	isAmple := largestSuitableCount >= minRegimenPatientCount && listedCount > otherCount
	canClassesRank := hasEnoughPatients(classes) && answertext.HasRankableTherapy(classes)
	return hasEnoughPatients(regimens) && (isAmple || !canClassesRank)
}

// hidesUnheardHolder reports whether regimens escalates for a site that can count regimens. The drugs of that site may be in no class,
// so classes need not list it as a holder, and lacks them even with its packet. A consultation of an earlier method has relied on that packet.
func hidesUnheardHolder(regimens, classes *client.Answer) bool {
	return hasUnheardEvidence(regimens) && slices.ContainsFunc(listUnheardHolders(regimens), func(holder client.UnheardSite) bool {
		hasClassPacket := slices.ContainsFunc(classes.Included, func(site client.IncludedSite) bool { return site.Site == holder.Site })
		return !isAwaitingImport(holder, regimens) && (!hasClassPacket || !precedesMethod5(regimens))
	})
}

// hasMostlyBarredCourses reports whether over half of the courses with class in regimens are in rows that the patient cannot have.
func hasMostlyBarredCourses(regimens *client.Answer, class string) bool {
	isOfClass := func(name string) bool {
		return slices.ContainsFunc(drug.FindListedDrugs(name), func(d drug.Drug) bool { return d.BelongsTo(class) })
	}
	var barredCount, courseCount int
	for _, row := range listRows(regimens) {
		if !slices.ContainsFunc(row.Drugs, isOfClass) {
			continue
		}
		if courseCount += row.PatientCount; eligibility.Standing(row.Reason).IsBarred() {
			barredCount += row.PatientCount
		}
	}
	return 2*barredCount > courseCount
}

func prefersRegimensForAnyEndpoint(regimens, classes endpointAnswers) bool {
	for index := range regimens {
		if regimens[index] != nil && classes[index] != nil && prefersRegimens(regimens[index], classes[index]) {
			return true
		}
	}
	return false
}

// lacksDimension reports whether step keeps a criterion that most sites do not record, and for which answer has no packet,
// or one for which answer awaits imports.
func lacksDimension(answer *client.Answer, step client.Profile) bool {
	isCriterionUnrecorded := !answer.Profile.IsRegimenLevel() && hasWarning(answer, client.WarningDimensionNotRecorded)
	return (isCriterionUnrecorded && len(answer.Included) == 0 || awaitsImports(answer)) && step.After+step.ECOG != ""
}

// awaitsImports reports whether answer escalates mainly for sites that are online and cannot match its earlier therapy or
// performance status, as after an upgrade until their next import. A profile without that criterion hears them, so it hides no patients.
func awaitsImports(answer *client.Answer) bool {
	unavailableCount := 0
	for _, site := range answer.Missing {
		if isAwaitingImport(site, answer) {
			unavailableCount++
		}
	}
	hasCriterion := !answer.Profile.IsRegimenLevel() && answer.Profile.After+answer.Profile.ECOG != ""
	return hasCriterion && hasUnheardEvidence(answer) && 2*unavailableCount > len(answer.Missing)
}

// isAwaitingImport reports whether site cannot match a criterion of the answer lacking. Method 4 has one reason for that and for a failing disk.
func isAwaitingImport(site client.UnheardSite, lacking *client.Answer) bool {
	if precedesMethod5(lacking) {
		return site.Reason == evidence.ReasonUnavailable.String()
	}
	return site.Reason == evidence.ReasonDimensionNeedsImport.String()
}

func precedesMethod5(saved *client.Answer) bool {
	version, _ := saved.Method["version"].(float64)
	return version <= answer.MethodVersion4
}
