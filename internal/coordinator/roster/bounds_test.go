package roster

import (
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
)

func TestSiteWithoutRecordedFieldsCountsAsUnknown(t *testing.T) {
	newSite := func(name string, patientBound int32, recorded wire.RecordedFields) *Site {
		description := wire.CatalogDescription{PatientBound: patientBound, Recorded: recorded}
		return &Site{Name: name, Registration: wire.Registration{CatalogDescription: description}}
	}
	updated := NewEmpty()
	updated.replaceSites(NewEmpty(), []*Site{
		newSite("a", 100, wire.RecordedFields{Regimens: wire.Recorded, Endpoints: [...]wire.Recording{0, wire.NotRecorded, 0}}),
		newSite("b", 20, wire.RecordedFields{Regimens: wire.NotRecorded}),
		newSite("c", 3, wire.RecordedFields{}),
	})
	if expected := (RecordingBounds{Recorded: 100, NotRecorded: 20, Unknown: 3}); updated.RegimenBounds != expected {
		t.Errorf("got the regimen bounds %+v, expected %+v", updated.RegimenBounds, expected)
	}
	if expected := (RecordingBounds{NotRecorded: 100, Unknown: 23}); updated.EndpointBounds[1] != expected {
		t.Errorf("got the bounds %+v of endpoint 1, expected %+v", updated.EndpointBounds[1], expected)
	}
}
