package roster

import "tolvera.example/oncopool/internal/platform/wire"

// RecordingBounds sums the sites' PatientBound by their wire.Recording of one field.
type RecordingBounds struct{ Recorded, NotRecorded, Unknown int64 }

func (b *RecordingBounds) addSite(recording wire.Recording, patientBound int32) {
	switch recording {
	case wire.Recorded:
		b.Recorded += int64(patientBound)
	case wire.NotRecorded:
		b.NotRecorded += int64(patientBound)
	default:
		b.Unknown += int64(patientBound)
	}
}

// sumBounds sets PatientBound, RegimenBounds and EndpointBounds.
func (r *Roster) sumBounds() {
	r.PatientBound = 0
	r.RegimenBounds = RecordingBounds{}
	clear(r.EndpointBounds[:])
	for _, site := range r.Sites {
		r.PatientBound += int64(site.PatientBound)
		r.RegimenBounds.addSite(site.Recorded.Regimens, site.PatientBound)
		for index, recording := range site.Recorded.Endpoints {
			r.EndpointBounds[index].addSite(recording, site.PatientBound)
		}
	}
}
