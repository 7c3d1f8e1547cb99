package mcode

import (
	"encoding/json"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// DraftOrder is a MedicationRequest of a CDS Hooks call that can be one for a systemic anticancer drug.
type DraftOrder struct {
	// Product can lack a translation.
	Product *Medication
	// Setting is the qualifier "adjuvant" or "neoadjuvant", or "".
	Setting    string
	IsSelected bool

	// hasOtherReason is set if its reasonCode names only diseases that are no cancer.
	hasOtherReason bool
	reasonKeys     []string
}

// CountOrders returns the number of MedicationRequests. It must precede TakeExport.
func (c *Collector) CountOrders() (count int) {
	for _, item := range c.records.records {
		if item.hasType("MedicationRequest") {
			count++
		}
	}
	return count
}

// ListDraftOrders returns the orders of draftOrders, which must have passed AddDocument, except the canceled ones and those with a local route.
func (c *Collector) ListDraftOrders(draftOrders json.RawMessage, selections []string) (orders []DraftOrder) {
	isSelected, resourcesByKey := map[string]bool{}, map[string]*resource{}
	for _, selection := range selections {
		isSelected[c.resolveReference(selection)] = true
	}
	for _, entry := range listBundleEntries(draftOrders) {
		item := &entry.Resource
		resourcesByKey[c.resolveReference(entry.FullURL)], resourcesByKey[item.ResourceType+"/"+item.ID] = item, item
	}
	for _, record := range c.records.records {
		order := DraftOrder{Product: c.FindOrderedMedication(record.key), IsSelected: isSelected[record.key]}
		if item := resourcesByKey[record.key]; order.Product != nil && (item == nil || c.readDraftOrder(&order, item)) {
			orders = append(orders, order)
		}
	}
	return orders
}

// readDraftOrder sets the setting and the reasons of order, and reports whether item asks for a systemic treatment.
func (c *Collector) readDraftOrder(order *DraftOrder, item *resource) bool {
	read := c.readDose(item)
	if read.dose.IsAdjuvant {
		order.Setting = "adjuvant"
	} else if read.dose.IsNeoadjuvant {
		order.Setting = "neoadjuvant"
	}
	order.hasOtherReason = read.reason != storedTerm{} && !read.hasCancerReason && !read.dose.HasUnresolvedReason && order.Setting == "" &&
		c.resolveDiagnosis(read.reason).CancerType == ""
	for _, target := range item.ReasonReference {
		order.reasonKeys = append(order.reasonKeys, c.resolveReference(target.Reference))
	}
	return read.exclusion != reasonLocalRoute && !item.DoNotPerform && !slices.Contains([]string{"cancelled", "entered-in-error", "stopped"}, item.Status)
}

// CanTreat reports whether the reasons of order leave open that it is for cancer, which is one of c.
func (c *Chart) CanTreat(order DraftOrder, cancer *Cancer) bool {
	isCancerDrug := slices.ContainsFunc(order.Product.Drugs, mapping.TreatsOnlyCancer)
	return len(order.reasonKeys) == 0 && (isCancerDrug || !order.hasOtherReason) || slices.ContainsFunc(order.reasonKeys, func(key string) bool {
		if named := c.cancersByKey[key]; len(named) > 0 {
			return slices.Contains(named, cancer)
		}
		other, isPresent := c.otherConditions[key]
		return isCancerDrug || other.isCancerRelated || !order.hasOtherReason && (!isPresent || other.statesNoDisease || other.nameItem != "")
	})
}
