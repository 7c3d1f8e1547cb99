package evaluation

import (
	"testing"

	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// newMonthlyQuery returns a profile that is asked for the first time, and that matchCount of 17 million patients match.
func newMonthlyQuery(matchCount float64, requestCount int) monthlyQuery {
	state := &profileState{}
	state.once.Do(func() { state.matches = networkMatches{matchCount / 17e6, matchCount / 17e6} })
	return monthlyQuery{profile: stratifiedProfile, count: requestCount, isNew: true, state: state}
}

// newSpentNetwork returns the default network, in which each site of up to maxCaseCount patients has spent spentPercent of its first limit.
func newSpentNetwork(maxCaseCount int, spentPercent float64) *agingNetwork {
	sites := require.Value((&Options{Seed: 1, MaxCaseCount: synth.DefaultMaxCaseCount}).newNetwork(400)).Sites
	n := newAgingNetwork(sites, []*siteHistory{{siteKind: siteKind{PatientCount: 2000}, Months: make([]siteMonth, monthsPerYear+1)}}, newHeldOutModel(), 1, 1)
	for index, site := range sites {
		if site.CaseCount <= maxCaseCount {
			n.budgets[index].spent += spentPercent / 100 * float64(computeDefaultLimit(site.CaseCount))
		}
	}
	return n
}

func listNewQueries(matchCount float64, requestCount int) (queries []monthlyQuery) {
	for range 10 {
		queries = append(queries, newMonthlyQuery(matchCount, requestCount))
	}
	return queries
}

func (n *agingNetwork) sumSpent() (spent float64) {
	for _, budget := range n.budgets {
		spent += budget.spent / sitesPerBudget
	}
	return spent
}

func TestSitesNearTheirLimitsPayForWhatIsDecisive(t *testing.T) {
	t.Parallel()
	for _, matchCount := range []float64{500, 3000, 15_000} {
		fresh, near := newSpentNetwork(0, 0), newSpentNetwork(60_000, 92)
		spentBefore := near.sumSpent()
		if result := fresh.runMonth(0, listNewQueries(matchCount, 1)); result[eventRefusal]+result[eventBudgetEscalation] > 0 {
			t.Errorf("%v matches: unspent sites give the shares %v, expected no refusal", matchCount, result)
		}
		result, spent := near.runMonth(0, listNewQueries(matchCount, 1)), near.sumSpent()-spentBefore
		if result[eventBudgetEscalation]+result[eventRareRefusal] > 0 {
			t.Errorf("%v matches: sites near their limits give the shares %v, expected no escalation", matchCount, result)
		}
		if isRare := matchCount < 1000; spent <= 0 || !isRare && (spent >= fresh.sumSpent() || result[eventSecondRound] == 0) {
			t.Errorf("%v matches: they spent %v points with the shares %v, expected some but under %v, after second requests", matchCount, spent, result, fresh.sumSpent())
		}
	}
}

func TestSitesAtTheirReserveReplayWhatTheyHavePaidFor(t *testing.T) {
	t.Parallel()
	n, queries := newSpentNetwork(0, 0), listNewQueries(8000, 4)
	n.runMonth(0, queries)
	for index := range queries {
		queries[index].isNew = false
	}
	for _, budget := range n.budgets {
		budget.spent = 0.97 * float64(budget.limit) * (1 + 3*monthlyGrowth)
	}
	if result := n.runMonth(3, queries); result[eventBudgetEscalation] > 0.2 {
		t.Errorf("paid profiles have the shares %v, expected few escalations", result)
	}
	if result := n.runMonth(3, listNewQueries(500, 1)); result[eventRefusal] > 0 {
		t.Errorf("new rare profiles have the shares %v, expected no refusal", result)
	}
}

// With dense panels, the sites of up to about 45,000 patients reach their reserve within five years.
func TestKnownIssueNewProfilesEscalateAtTheReserve(t *testing.T) {
	t.Parallel()
	result := newSpentNetwork(45_000, 95).runMonth(0, listNewQueries(8000, 1))
	require.KnownIssue(t, result[eventBudgetEscalation] > 0, false, true)
}

func TestKnownIssueSitesNearTheirLimitsNeedASecondRoundTrip(t *testing.T) {
	t.Parallel()
	result := newSpentNetwork(45_000, withholding.NearLimitPercent).runMonth(0, listNewQueries(3000, 1))
	require.KnownIssue(t, result[eventSecondRound] > 0, false, true)
}
