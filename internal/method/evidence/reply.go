// Package evidence defines what a site releases: packets, replies and catalogs.
package evidence

import (
	"errors"
	"fmt"
)

const (
	// MinPatientCount is the lowest floor: no packet holds fewer patients.
	MinPatientCount = 3
	// MaxPatientCount bounds a packet, so that sums of squared counts fit in 64 bits.
	MaxPatientCount = 1 << 24
	// MaxNoiseVariance bounds Packet.NoiseVariance.
	MaxNoiseVariance = 100
)

// ReleaseID is a keyed hash of the set of courses in a packet.
type ReleaseID [16]byte

// Packet is one site's outcome counts for one profile. Nobody modifies a released packet.
type Packet struct {
	EvidenceVersion uint64
	ReleaseID       ReleaseID
	PatientCount    int32
	// NoiseVariance is the variance of the noise in each count, and 0 for exact counts.
	NoiseVariance int32
	// Responders and NonResponders follow the network's therapy order. With noise they can be negative.
	Responders    []int32
	NonResponders []int32
}

// State is a site's part in an answer.
type State byte

// The states of a site. A reply has any state but Missing.
const (
	Missing State = iota
	Included
	Abstained
	Refused
)

// Reason says why a site refused or is missing. The values are stored, so new ones go at the end.
type Reason byte

// The reasons of a refusal, and of a missing site.
const (
	ReasonNone Reason = iota
	// ReasonBudgetExhausted is a refusal because the site's disclosure budget is spent.
	ReasonBudgetExhausted
	// ReasonPaused is a refusal because the site's privacy officer has paused it.
	ReasonPaused
	// ReasonRequesterLimit is a refusal because the requester has used its share of the budget.
	ReasonRequesterLimit
	// ReasonOffline marks a missing site that has no stream to a reachable coordinator.
	ReasonOffline
	// ReasonLate marks a missing site that had not replied when the gather closed.
	ReasonLate
	// ReasonInvalidReply marks a missing site whose reply failed validation.
	ReasonInvalidReply
)

// ReasonNames holds the name of each Reason in answers.
var ReasonNames = [...]string{"", "budget_exhausted", "paused", "requester_limit", "offline", "late", "invalid_reply"}

func (r Reason) String() string { return ReasonNames[r] }

// Reply is a site's response to one profile.
type Reply struct {
	State State
	// Reason is set for Refused and Missing.
	Reason Reason
	// CatalogBound is Catalog.Bound of the site's catalog for the profile: 0 or a power of two.
	CatalogBound int32
	// Packet is set for Included.
	Packet Packet
}

// SiteResult is one enrolled site's part in a gather.
type SiteResult struct {
	Name   string
	Region string
	// ImportedAt is the Unix time, in seconds, of the site's registered evidence version.
	ImportedAt int64
	Reply
	// CanReply is set for a Missing site that may still reply before the deadline.
	CanReply bool
}

// Validate returns an error if no set of patients can have the packet's counts.
func (p *Packet) Validate() error {
	if p.EvidenceVersion == 0 {
		return errors.New("evidence_version is 0")
	}
	if p.PatientCount < MinPatientCount || p.PatientCount > MaxPatientCount {
		return fmt.Errorf("patient_count %d is outside %d to %d", p.PatientCount, MinPatientCount, MaxPatientCount)
	}
	if p.NoiseVariance < 0 || p.NoiseVariance > MaxNoiseVariance {
		return fmt.Errorf("noise_variance %d is outside 0 to %d", p.NoiseVariance, MaxNoiseVariance)
	}
	// Noise moves a count by far less than this tolerance, which is 0 for exact counts.
	tolerance := 50 * int64(p.NoiseVariance)
	var courseCount int64
	for index := range p.Responders {
		responders, nonResponders := int64(p.Responders[index]), int64(p.NonResponders[index])
		if min(responders, nonResponders) < -tolerance || responders+nonResponders > int64(p.PatientCount)+tolerance {
			return fmt.Errorf("therapy %d has %d responders and %d non-responders among %d patients",
				index, responders, nonResponders, p.PatientCount)
		}
		courseCount += responders + nonResponders
	}
	if p.NoiseVariance == 0 && courseCount < int64(p.PatientCount) {
		return fmt.Errorf("%d courses cannot cover %d patients", courseCount, p.PatientCount)
	}
	return nil
}
