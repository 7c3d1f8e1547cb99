package eligibility

import (
	"slices"

	"tolvera.example/oncopool/internal/method/drug"
)

// Order is an order rule.
type Order = rule

func ListOrders() []*Order { return loadRules().Orders }

// ListConditions returns the qualifiers of the negative predictors about the patient's condition.
func ListConditions() (conditions []string) {
	for _, r := range loadRules().NegativePredictors {
		if r.IsAboutPatient {
			conditions = append(conditions, r.Qualifiers...)
		}
	}
	slices.Sort(conditions)
	return slices.Compact(conditions)
}

// RateCondition reports whether a negative predictor and a caution hold against d for the qualifier condition.
func RateCondition(condition string, d drug.Drug) (isBarred, hasCaution bool) {
	namesBoth := func(r *rule) bool {
		return r.coversDrug(d) && slices.Contains(r.Qualifiers, condition) && len(r.CancerTypes) == 0
	}
	return slices.ContainsFunc(loadRules().NegativePredictors, namesBoth), slices.ContainsFunc(loadRules().Cautions, namesBoth)
}
