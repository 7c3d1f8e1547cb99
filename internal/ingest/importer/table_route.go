package importer

import (
	"errors"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
)

// noDrugs stands for a row that is certainly no systemic treatment.
var noDrugs = &drugCell{}

// parseRoute follows parseTreatment. A drug with an unresolved route counts as an infusion.
func (t *courseTable) parseRoute(row *tableRow, text string) {
	if text == "" || row.drugs == nil || len(row.drugs.drugs) == 0 {
		return
	}
	route, err := t.resolveRoute(text)
	if item, isUnresolved := errors.AsType[*review.Item](err); isUnresolved {
		t.result.Review.Add(item, t.getLocation(int(row.number)), "")
	}
	row.isOral = route == mapping.RouteOral
	if route == mapping.RouteLocal {
		row.drugs = noDrugs
		row.dropIf(true, "the route is local, so the drug is no systemic treatment")
	}
}
