package oracle

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

type outcome int8

const (
	noOutcome outcome = iota
	failure
	success
)

var responseOutcomes = map[string]outcome{"CR": success, "PR": success, "SD": failure, "PD": failure, "NE": noOutcome, "": noOutcome}

// decideOutcomes returns the outcomes of a row, in the order of profile.Endpoints.
func decideOutcomes(fields []string) (outcomes [profile.EndpointCount]outcome, err error) {
	response, isKnown := responseOutcomes[fields[outcomeColumn]]
	if !isKnown {
		return outcomes, fmt.Errorf("unknown outcome %q", fields[outcomeColumn])
	}
	// NaN is an unknown day, for which every comparison is false.
	getDay := func(column int) float64 {
		day, parseErr := strconv.Atoi(fields[column])
		if fields[column] == "" {
			return math.NaN()
		} else if parseErr != nil {
			err = fmt.Errorf("%s: %w", columnNames[column], parseErr)
		}
		return float64(day)
	}
	start := getDay(startColumn)
	nextTreatment, death, lastContact, report := getDay(nextTreatmentColumn)-start, getDay(deathColumn)-start, getDay(lastContactColumn)-start, getDay(reportColumn)-start
	if death < 0 || fields[settingColumn] == "adjuvant" {
		return outcomes, err
	}
	decideAtLandmark := func(landmark int, events ...float64) outcome {
		events = slices.DeleteFunc(events, math.IsNaN)
		switch {
		case report > 91 || len(events) > 0 && slices.Min(events) < 0:
			return noOutcome
		case len(events) > 0 && slices.Min(events) <= float64(landmark):
			return failure
		case len(events) > 0 || lastContact >= float64(landmark/2):
			return success
		}
		return noOutcome
	}
	return [...]outcome{response, decideAtLandmark(182, nextTreatment, death), decideAtLandmark(365, death)}, err
}

// isOpenAtSixMonths reports whether a death on the day after the row's last contact would change no_next_treatment_6m to a failure.
func isOpenAtSixMonths(fields []string) bool {
	deathDay, _ := strconv.Atoi(fields[startColumn])
	if lastContact, err := strconv.Atoi(fields[lastContactColumn]); err == nil {
		deathDay = max(deathDay, lastContact+1)
	}
	deceased := slices.Clone(fields)
	deceased[deathColumn] = strconv.Itoa(deathDay)
	recorded, _ := decideOutcomes(fields) // addRow reports the errors.
	assumed, _ := decideOutcomes(deceased)
	index := profile.EndpointNoNextTreatment.Index()
	return recorded[index] != failure && assumed[index] == failure
}

// listTherapies returns the indexes of the row's stated therapy, or else of the therapies in its regimen.
func (c *Cases) listTherapies(stated, regimen string) ([]int, error) {
	key := [2]string{stated, regimen}
	indexes, isCached := c.therapyIndexes[key]
	if isCached {
		return indexes, nil
	}
	drugs, _ := drug.ParseRegimen(regimen)
	for index, therapy := range c.definition.Therapies {
		if stated == therapy.Name ||
			stated == "" && slices.ContainsFunc(drugs, func(given drug.Drug) bool { return given.BelongsTo(therapy.Name) }) {
			indexes = append(indexes, index)
		}
	}
	if stated != "" && indexes == nil {
		return nil, fmt.Errorf("unknown therapy %q", stated)
	}
	c.therapyIndexes[key] = indexes
	return indexes, nil
}
