package mcode

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// The latest days after an order's start on which a dose is its first, for a drug that is taken at home and for another one.
const (
	maxFirstHomeDoseDelay = 28
	maxFirstDoseDelay     = 90
)

// findOrderReference returns the request of an administration, or the first basedOn of a statement.
func (r *resource) findOrderReference() string {
	if r.ResourceType != "MedicationAdministration" && r.ResourceType != "MedicationStatement" {
		return ""
	}
	if targets := append(decodeList[reference](r.Request), decodeList[reference](r.BasedOn)...); len(targets) > 0 {
		return targets[0].Reference
	}
	return ""
}

// findOrder returns the order in the chart to which item refers, or nil.
func (b *chartBuilder) findOrder(item *record) *record {
	target := item.references.Value().order
	if target == "" {
		return nil
	}
	index, isPresent := slices.BinarySearchFunc(b.sortedRecords, b.resolveReference(target), func(other *record, key string) int { return strings.Compare(other.key, key) })
	if !isPresent || b.sortedRecords[index].content.Value().kind != kindDose {
		return nil
	}
	return b.sortedRecords[index]
}

// inheritFromOrder gives read, the content of item, the reason and the setting of its order unless it states its own.
// It returns the record whose reasonReference applies.
func (b *chartBuilder) inheritFromOrder(item *record, read *content) (reasonSource *record) {
	order := b.findOrder(item)
	if order == nil {
		return item
	}
	ordered, dose := order.content.Value(), &read.dose
	hasOwnReason := item.references.Value().focus != "" || read.reason != (storedTerm{}) || dose.HasUnresolvedReason
	if !dose.IsAdjuvant && !dose.IsAdvanced {
		dose.IsAdjuvant, dose.IsAdvanced, dose.IsNeoadjuvant = ordered.dose.IsAdjuvant, ordered.dose.IsAdvanced, ordered.dose.IsNeoadjuvant
	}
	if hasOwnReason {
		return item
	}
	read.reason, read.hasCancerReason, read.condition.siteCode = ordered.reason, ordered.hasCancerReason, ordered.condition.siteCode
	dose.hasSymptomReason, dose.HasUnresolvedReason = ordered.dose.hasSymptomReason, ordered.dose.HasUnresolvedReason
	return order
}

// dateOrdersByDoses starts an order that has only the day on which it was written with its first administration.
// That refers to it, or else is the next record of its drug, within maxDoseIntervalDayCount.
func (b *chartBuilder) dateOrdersByDoses() {
	if !slices.ContainsFunc(b.Doses, func(dose Dose) bool { return dose.IsStartEstimated }) {
		return
	}
	firstDates, previousByDrug := map[string]timeline.Date{}, map[string]*Dose{} // by the key of an order, and of a drug
	for _, dose := range sortDoses(b.Doses) {
		orderKey, previous := dose.orderKey, previousByDrug[dose.Medication.Drugs[0].Key]
		if orderKey == "" && previous != nil && len(previous.Medication.Drugs) == 1 && !previous.canStartOn(dose.Start) &&
			dose.Start.IsAtOrBefore(previous.Start.AddDays(maxDoseIntervalDayCount)) {
			orderKey = previous.Key
		}
		if orderKey != "" && dose.Kind == Administered {
			firstDates[orderKey] = timeline.SelectEarlier(firstDates[orderKey], dose.Start)
		}
		previousByDrug[dose.Medication.Drugs[0].Key] = dose
	}
	for index := range b.Doses {
		if order := &b.Doses[index]; order.IsStartEstimated && order.Start.IsBefore(firstDates[order.Key]) && !order.End.IsBefore(firstDates[order.Key]) {
			order.Start = firstDates[order.Key]
		}
	}
}

// removeWithheldOrders excludes each order whose first dose is recorded as not given, unless a later dose was given.
func (b *chartBuilder) removeWithheldOrders() {
	isWithheld := map[string]bool{} // by the key of an order
	for _, item := range b.sortedRecords {
		if !item.content.Value().isWithheld {
			continue
		}
		date, product, linked := toRange(b.cleanDate(item.dates.Value().start)), b.getMedication(item), b.findOrder(item)
		orders := slices.DeleteFunc(slices.Clone(b.Doses), func(dose Dose) bool { return dose.Kind != Ordered || !product.hasAnyDrug(dose.Medication) })
		var latestStart timeline.Date // A dose without a request belongs to the latest order before it, and not to those of earlier cycles.
		for _, order := range orders {
			if order.canStartOn(date) {
				latestStart = timeline.SelectLater(latestStart, order.Start)
			}
		}
		for _, order := range orders {
			// A dose that a ward omitted says nothing about a prescription for the home.
			isLinked := linked != nil && linked.key == order.Key
			isImplied := linked == nil && date.IsKnown && !order.Start.IsBefore(latestStart) && (order.IsStartEstimated || item.hasType("MedicationStatement"))
			if isLinked && !date.IsKnown || (isLinked || isImplied) && order.canStartOn(date) {
				isWithheld[order.Key] = true
			}
		}
	}
	if len(isWithheld) == 0 {
		return
	}
	givenDoses := slices.DeleteFunc(slices.Clone(b.Doses), func(dose Dose) bool { return dose.Kind == Ordered })
	b.Doses = slices.DeleteFunc(b.Doses, func(order Dose) bool {
		isExcluded := isWithheld[order.Key] && !slices.ContainsFunc(givenDoses, func(dose Dose) bool {
			return dose.Medication.hasAnyDrug(order.Medication) && order.canStartOn(dose.Start)
		})
		if isExcluded {
			note := Note{Key: order.Key, Reason: "the ordered dose is recorded as not given, and no other dose of the order as given"}
			b.ExcludedDoses = append(b.ExcludedDoses, ExcludedDose{Note: note, Medication: order.Medication})
		}
		return isExcluded
	})
}

// canStartOn reports whether a dose on date can be the first of the order d.
func (d *Dose) canStartOn(date timeline.Date) bool {
	delay := int32(maxFirstHomeDoseDelay)
	if d.IsStartEstimated {
		delay = maxFirstDoseDelay
	}
	return !date.IsBefore(d.Start) && !d.Start.AddDays(delay).IsBefore(date)
}

func (m *Medication) hasAnyDrug(other *Medication) bool {
	return slices.ContainsFunc(m.Drugs, func(own timeline.Drug) bool { return slices.Contains(other.Drugs, own) })
}

// FindStopDate returns the first day on which stopped, a dose of c with HasNoResponse, can have ended.
// An order without an end lasts through the doses that follow it.
func (c *Chart) FindStopDate(stopped *Dose) timeline.Date {
	stop := timeline.SelectLater(timeline.NewDay(stopped.Start.Last+1), stopped.End)
	if stopped.End.IsKnown || stopped.Kind == Administered {
		return stop
	}
	for _, dose := range sortDoses(c.Doses) {
		if dose.Kind != Ordered && stopped.Start.IsBefore(dose.Start) && dose.Medication.hasAnyDrug(stopped.Medication) && !stop.AddDays(maxFirstDoseDelay).IsBefore(dose.Start) {
			stop = timeline.SelectLater(stop, timeline.SelectLater(dose.Start, dose.End))
		}
	}
	return stop
}

// sortDoses returns doses in order of their start. On one day, an order precedes its administration.
func sortDoses(doses []Dose) []*Dose {
	sorted := make([]*Dose, len(doses))
	for index := range doses {
		sorted[index] = &doses[index]
	}
	slices.SortStableFunc(sorted, func(a, b *Dose) int {
		return cmp.Or(cmp.Compare(a.Start.First, b.Start.First), cmp.Compare(b.Kind, a.Kind))
	})
	return sorted
}
