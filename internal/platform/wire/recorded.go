package wire

import "tolvera.example/oncopool/internal/method/profile"

// Recording says whether a site's evidence has a field for at least its floor of patients.
type Recording uint8

// The values of Recording. Any other is read as RecordingUnknown.
const (
	RecordingUnknown Recording = iota
	NotRecorded
	Recorded
)

// NewRecording returns Recorded or NotRecorded.
func NewRecording(isRecorded bool) Recording {
	if isRecorded {
		return Recorded
	}
	return NotRecorded
}

// RecordedFields lets an entry choose the level and the endpoints of a consultation before it asks.
// It holds for every profile, and discloses what the reason of any abstention does.
type RecordedFields struct {
	Regimens Recording
	// Endpoints is indexed by profile.Endpoint.Index.
	Endpoints [profile.EndpointCount]Recording
}
