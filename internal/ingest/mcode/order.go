package mcode

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// The latest days after an order's start on which a dose is its first, for a drug that is taken at home and for another one.
const (
	maxFirstHomeDoseDelay = 28
	maxFirstDoseDelay     = 90
)

// maxOrderDepth bounds a chain of orders, such as a cycle's order, its prescription and the treatment plan.
const maxOrderDepth = 4

// findOrderReference returns the request of an administration, or the first basedOn that can be a MedicationRequest.
func (r *resource) findOrderReference() string {
	if len(r.containedOrders) > 0 {
		r = r.containedOrders[len(r.containedOrders)-1]
	}
	if !strings.HasPrefix(r.ResourceType, "Medication") {
		return ""
	}
	for _, target := range append(decodeList[reference](r.Request), decodeList[reference](r.BasedOn)...) {
		if target.Reference != "" && !strings.Contains(target.Reference, "CarePlan/") && !strings.Contains(target.Reference, "ServiceRequest/") {
			return target.Reference
		}
	}
	return ""
}

// addContainedOrders sets r.containedOrders from contained, the element of that name.
func (r *resource) addContainedOrders(contained json.RawMessage) {
	for len(contained) > 0 && len(r.containedOrders) < maxOrderDepth {
		id, isContained := strings.CutPrefix(r.findOrderReference(), "#")
		if !isContained {
			return
		}
		order := findContained(contained, id)
		if order.ResourceType != "MedicationRequest" || order.Status == "entered-in-error" {
			return
		}
		order.inlineReasons(contained)
		r.containedOrders = append(r.containedOrders, order)
	}
}

// findOrder returns the order in the chart to which item refers, or nil. That can be a plan or a canceled order.
func (b *chartBuilder) findOrder(item *record) *record {
	target := item.references.Value().getOrder()
	if target == "" {
		return nil
	}
	order := b.findRecord(b.resolveReference(target))
	if order == nil {
		return nil
	}
	if read := order.content.Value(); read.kind != kindDose && !read.isVoidDose {
		return nil
	}
	return order
}

// findRecord returns the record of the chart with key, or nil.
func (b *chartBuilder) findRecord(key string) *record {
	compareKey := func(other *record, key string) int { return strings.Compare(other.key, key) }
	if index, isPresent := slices.BinarySearchFunc(b.sortedRecords, key, compareKey); isPresent {
		return b.sortedRecords[index]
	}
	return nil
}

// inheritFromOrders applies inheritReason to read, the content of item, for each order of its chain. It returns the record whose reasonReference applies.
func (b *chartBuilder) inheritFromOrders(item *record, read *content) (reasonSource *record) {
	reasonSource = item
	canNameDisease := func(target string) bool { return !b.otherConditions[b.resolveReference(target)].statesNoDisease }
	for depth, order := 0, b.findOrder(item); order != nil && depth < maxOrderDepth; depth, order = depth+1, b.findOrder(order) {
		if read.inheritReason(order.content.Value(), slices.ContainsFunc(reasonSource.references.Value().focus.listItems(), canNameDisease)) {
			reasonSource = order
		}
	}
	return reasonSource
}

// inheritFromContainedOrders is inheritFromOrders for item.containedOrders. It returns the reasonReference that applies.
func (c *Collector) inheritFromContainedOrders(item *resource, read *content) []reference {
	reasons := item.ReasonReference
	for _, order := range item.containedOrders {
		var ordered content
		if c.readReasons(&ordered, order); read.inheritReason(ordered, len(reasons) > 0) {
			reasons = order.ReasonReference
		}
	}
	return reasons
}

// inheritReason gives c the reason and the setting of its order, unless it states its own. It reports whether the order's reason applies.
func (c *content) inheritReason(ordered content, hasReasonReference bool) bool {
	dose := &c.dose
	dose.inheritSetting(&ordered.dose)
	if hasReasonReference || c.reason != (storedTerm{}) || dose.HasUnresolvedReason {
		return false
	}
	c.reason, c.hasCancerReason, c.condition.siteCode, c.hasInheritedReason = ordered.reason, ordered.hasCancerReason, ordered.condition.siteCode, true
	dose.hasSymptomReason, dose.HasUnresolvedReason = ordered.dose.hasSymptomReason, ordered.dose.HasUnresolvedReason
	if ordered.kind != kindDose { // An order that is a dose reports its own terms.
		c.reviewItems += ordered.reviewItems
	}
	return true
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
// An order without an end lasts through the doses that follow it. Unless those are all of its doses, it also lasts
// through the responses, given by their dates, that precede the next treatment.
func (c *Chart) FindStopDate(stopped *Dose, responseDates []timeline.Date) timeline.Date {
	stop := timeline.SelectLater(timeline.NewDay(stopped.Start.Last+1), stopped.End)
	if stopped.End.IsKnown || stopped.Kind == Administered {
		return stop
	}
	firstStop, nextStart, regimen := stop, timeline.Date{}, Medication{}
	for _, dose := range sortDoses(c.Doses) {
		if !timeline.IsAfterRegimenWindow(stopped.Start, dose.Start) {
			if !timeline.IsAfterRegimenWindow(dose.Start, stopped.Start) {
				regimen.Drugs = appendDistinct(regimen.Drugs, dose.Medication.Drugs...)
			}
		} else if !dose.Medication.hasAnyDrug(&regimen) {
			nextStart = timeline.SelectEarlier(nextStart, dose.Start)
		}
		if dose.Kind != Ordered && stopped.Start.IsBefore(dose.Start) && dose.Medication.hasAnyDrug(stopped.Medication) && !stop.AddDays(maxFirstDoseDelay).IsBefore(dose.Start) {
			stop = timeline.SelectLater(stop, timeline.SelectLater(dose.Start, dose.End))
		}
	}
	if stop != firstStop && stopped.IsStartEstimated {
		return stop
	}
	for _, date := range responseDates {
		if !nextStart.IsBefore(date) && !date.IsBefore(stopped.Start) {
			stop = timeline.SelectLater(stop, timeline.NewDay(date.Last+1))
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
