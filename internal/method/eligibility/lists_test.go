package eligibility_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/regimen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests apply the rules to every row of the built-in regimen lists.

func listListedDrugs() (drugs []drug.Drug) {
	for _, list := range regimen.LoadBuiltin().All {
		for _, row := range list.Rows {
			drugs = append(drugs, slices.DeleteFunc(slices.Concat(row.Slots...), drug.Drug.IsUnspecified)...)
		}
	}
	slices.SortFunc(drugs, func(a, b drug.Drug) int { return strings.Compare(a.Class+" "+a.Name, b.Class+" "+b.Name) })
	return slices.Compact(drugs)
}

// A new drug or condition changes the table, and so has to be checked against each of the others.
func TestEachConditionIsCheckedAgainstEachListedDrug(t *testing.T) {
	var table strings.Builder
	for _, d := range listListedDrugs() {
		var barring, cautioning []string
		for _, condition := range eligibility.ListConditions() {
			if isBarred, hasCaution := eligibility.RateCondition(condition, d); isBarred {
				barring = append(barring, condition)
			} else if hasCaution {
				cautioning = append(cautioning, condition)
			}
		}
		fmt.Fprintln(&table, strings.TrimSpace(fmt.Sprintf("%s | %s | %s", d.Name, strings.Join(barring, ", "), strings.Join(cautioning, ", "))))
	}
	_, expected, _ := strings.Cut(string(require.Value(os.ReadFile("testdata/conditions.txt"))), "\n\n")
	if table.String() != expected {
		t.Errorf("testdata/conditions.txt differs from the rules, which give:\n%s", &table)
	}
}

// A drug that an order allows after a prior one must not fail because its term has another drug, unless that is the prior one.
func TestEachOrderHoldsInEachList(t *testing.T) {
	network, checkCount := definition.DefaultDefinition(), 0
	for _, order := range eligibility.ListOrders() {
		for _, cancerType := range order.CancerTypes {
			for _, priorName := range order.After {
				p := profile.Profile{CancerType: cancerType, After: priorName, TherapyLevel: profile.LevelRegimen}
				for _, finding := range order.Beside[:min(len(order.Beside), 1)] {
					p.Biomarkers = append(p.Biomarkers, finding.Biomarker)
				}
				checkCount += checkSuccessors(t, p, order, network.ListRegimens(cancerType))
			}
		}
	}
	require.Equal(t, checkCount > 0, true)
}

// checkSuccessors compares each term that lacks p.After with its drugs that order lists, and returns the number of terms that it compared.
func checkSuccessors(t *testing.T, p profile.Profile, order *eligibility.Order, rows []eligibility.Therapy) (termCount int) {
	t.Helper()
	hasFailed := func(slot ...drug.Drug) bool {
		row := eligibility.NewRegimen("row", [][]drug.Drug{slot}, make([][]string, 1))
		return eligibility.AssessTherapies(p, []eligibility.Therapy{row})[0].Standing == eligibility.StandingFailed
	}
	for _, row := range rows {
		for _, slot := range row.Slots {
			isPrior := func(d drug.Drug) bool { return d.Name == p.After }
			canFollow := func(d drug.Drug) bool { return slices.Contains(order.Drugs, d.Name) && !hasFailed(d) }
			if len(slot) == 1 || slices.ContainsFunc(slot, isPrior) || !slices.ContainsFunc(slot, canFollow) {
				continue
			}
			if termCount++; hasFailed(slot...) {
				t.Errorf("%s: the term %v of %q has failed, although one of its drugs can follow", p, slot, row.Name)
			}
		}
	}
	return termCount
}
