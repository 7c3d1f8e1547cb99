package mcode

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// qualifiedResult is a test whose value states more than its findings. qualifiers is that of testResult.
type qualifiedResult struct {
	Origin
	qualifiers stringList
}

// ListResultQualifiers returns the qualifiers, such as "cps under 10", of the results that still describe cancer. A marker's next result outdates one.
// The absence of a variant holds unless the variant was found, or the first treatment, which can select for it, followed the sample.
func (c *Chart) ListResultQualifiers(cancer *Cancer) (terms []string) {
	for _, result := range c.qualifiedResults {
		if !result.belongsTo(cancer) {
			continue
		}
		date := toRange(result.Date)
		isTreatedSince := slices.ContainsFunc(c.Doses, func(dose Dose) bool { return date.IsAtOrBefore(dose.Start) }) &&
			!slices.ContainsFunc(c.Doses, func(dose Dose) bool { return dose.Start.IsBefore(date) })
		for items := range slices.Chunk(result.qualifiers.listItems(), 3) {
			tested := profile.Biomarker{Gene: items[0], Variant: items[1]}
			outdatesResult := func(other finding) bool {
				if isMarker(tested) {
					return other.belongsTo(cancer) && other.isMarkerResult && other.biomarker.Gene == tested.Gene && date.IsBefore(toRange(other.Date))
				}
				return other.belongsTo(cancer) && !other.hasNoFinding && other.biomarker == tested && other.Key != result.Key
			}
			if !slices.ContainsFunc(c.findings, outdatesResult) && (isMarker(tested) || !isTreatedSince) {
				terms = appendDistinct(terms, items[2])
			}
		}
	}
	return terms
}
