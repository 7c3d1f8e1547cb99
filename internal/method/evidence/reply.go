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
	// MaxTherapyCount bounds the length of a packet's arrays, so that a set of therapies fits in 64 bits.
	MaxTherapyCount = 64
	// MaxNoiseVariance bounds Packet.NoiseVariance.
	MaxNoiseVariance = 100
	// StratumScale is the number of units of Packet.Excess and Packet.Overlap in one course.
	StratumScale = 16
	// UnknownBound is the SiteResult.Bound of a site that may hold any number of patients. It exceeds every other bound.
	UnknownBound = MaxPatientCount + 1
)

// ReleaseID is a keyed hash of the set of courses in a packet.
type ReleaseID [16]byte

// Packet is one site's outcome counts for one profile. Nobody modifies a released packet.
type Packet struct {
	PatientCount int32
	// NoiseVariance is the variance of the noise in each count, and 0 for exact counts.
	NoiseVariance int32
	// UnsentBound is 0 unless the packet is outdated: the site replays it because it has not paid for its current one.
	// At most that many patients have a course in the current one that this one lacks.
	UnsentBound int32
	// UnpaidSections holds the sections that the request named and the current packet has, but that the site has not paid for. It needs network version 5.
	UnpaidSections  SectionSet
	EvidenceVersion uint64
	ReleaseID       ReleaseID
	// Responders and NonResponders follow the network's therapy order. With noise they can be negative.
	Responders    []int32
	NonResponders []int32
	// The remaining arrays also follow the therapy order. An empty one stands for zeros, and with noise all are zero.
	//
	// Excess and Overlap compare therapies within strata of cancer type, stage and line. With c courses and r successes
	// of a therapy, and N and R of all therapies in a stratum, they are StratumScale times the sums over the strata of
	// r − c·R/N and of c·(N−c)/N, rounded half up.
	Excess  []int32
	Overlap []int32
	// CombinationCourses counts the courses whose regimen has several drugs.
	CombinationCourses []int32

	// The next fields, UnsentBound and UnpaidSections are the sections of network version 4. Each is optional, and a packet with noise has only Earlier and UnsentBound.
	//
	// Blocks holds disjoint parts of the packet's patients, sorted by cancer type.
	Blocks []Block
	// Earlier is nil or, under alive_12m, the packet of the same profile under no_next_treatment_6m, without sections.
	Earlier *Packet
	// Partners is sorted by therapy and then by partner. Pairs without a course are absent.
	Partners []Partner
	// Excluded has a bit for each therapy of which the target rule left out at least the site's floor of patients.
	Excluded uint64
	// MostlyAltered has the bits of Excluded whose target the profile does not name, and over half of the matching patients have altered.
	MostlyAltered uint64
	// LifeTable is empty, or has a row for each therapy. It needs network version 6 and a request for it.
	// Its courses are among those of Responders and NonResponders.
	LifeTable []LifeTableRow

	// Rendered is nil, or what document.PrerenderPacket has derived from the other fields.
	Rendered []byte
	// encoding is what a ReplyParser decoded the packet from, or nil. sectionEncoding followed it.
	encoding, sectionEncoding []byte
}

// State is a site's part in an answer.
type State byte

// The states of a site. A reply is Missing only with a reason for which IsMissingReplyReason holds.
const (
	Missing State = iota
	Included
	Abstained
	Refused
)

// Reason says why a site refused, abstained or is missing. The values are stored, so new ones go at the end.
type Reason byte

// The reasons of a refusal, a missing site and an abstention.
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
	// ReasonDuplicate marks a refused site whose records copy another site's. Coordinators set it.
	// The site coverage ignores the site, and its bound is only what the other site does not cover.
	ReasonDuplicate
	// ReasonUnavailable marks a missing site that replied that it cannot answer.
	ReasonUnavailable
	// ReasonShed marks a missing site that was not asked because of overload.
	ReasonShed
	// ReasonEndpointNotRecorded marks an abstention by a site that can release no outcome of the endpoint, for any profile.
	ReasonEndpointNotRecorded
	// ReasonDimensionNotRecorded marks an abstention by a site whose records lack the regimens, earlier lines or ECOG that the profile needs.
	ReasonDimensionNotRecorded
	// ReasonWithheld marks an abstention by a site with an unpaid packet of at most MaxWithheldBound patients that the query did not need.
	ReasonWithheld
	// ReasonDimensionNeedsImport marks a missing site whose evidence is from a release without regimens, earlier lines and ECOG.
	// Before network version 5 such a site sends ReasonUnavailable.
	ReasonDimensionNeedsImport
)

// ReasonNames holds the name of each Reason in answers.
var ReasonNames = [...]string{
	"", "budget_exhausted", "paused", "requester_limit", "offline", "late", "invalid_reply", "duplicate", "unavailable", "shed",
	"endpoint_not_recorded", "dimension_not_recorded", "withheld", "dimension_needs_import",
}

func (r Reason) String() string { return ReasonNames[r] }

// IsMissingReplyReason reports whether a site itself gives r as the reason why it is missing.
func (r Reason) IsMissingReplyReason() bool {
	return r == ReasonUnavailable || r == ReasonDimensionNeedsImport
}

// IsAbstentionReason reports whether r explains an abstention.
func (r Reason) IsAbstentionReason() bool {
	return r == ReasonEndpointNotRecorded || r == ReasonDimensionNotRecorded || r == ReasonWithheld
}

// Reply is a site's response to one profile.
type Reply struct {
	State State
	// Reason is set for Refused and Missing. For Abstained it is ReasonNone, or IsAbstentionReason holds.
	Reason Reason
	// Retry is set for ReasonWithheld and ReasonBudgetExhausted, and by the entry for a partial packet. No document has it.
	Retry Retry
	// WithheldBound is set for ReasonWithheld, to the result of RoundUpWithheld.
	WithheldBound int32
	// Packet is set for Included.
	Packet Packet
}

// IsWithheld reports whether the site has a packet that it did not send because the query did not need it.
func (r *Reply) IsWithheld() bool { return r.State == Abstained && r.Reason == ReasonWithheld }

// IsOutdated reports whether the site has replayed a paid packet instead of its current one.
func (r *Reply) IsOutdated() bool { return r.Packet.UnsentBound > 0 }

// GetUnsentBound returns the most patients that a heard site has not sent, in a withheld packet or beyond an outdated one.
func (r *Reply) GetUnsentBound() int32 { return r.WithheldBound + r.Packet.UnsentBound }

// Retry says for which second request a site would pay for the packet that it has withheld or refused.
type Retry byte

// The values of Retry.
const (
	RetryNever Retry = iota
	// RetryIfRare means that only the site's reserve for rare profiles is left.
	RetryIfRare
	// RetryIfDecisive means that the site also pays if the answer would otherwise lack its coverage, or is likely to change.
	RetryIfDecisive
	RetryAlways
)

// MaxWithheldBound is the largest patient count of a withheld packet.
const MaxWithheldBound = 10

// RoundUpWithheld returns the bound of a withheld packet of patientCount: that of the catalog, but at most MaxWithheldBound.
func RoundUpWithheld(patientCount int32) int32 {
	return min(RoundUpToStep(int(patientCount)), MaxWithheldBound)
}

// SiteResult is one enrolled site's part in a gather.
type SiteResult struct {
	Name   string
	Region string
	// ImportedAt is the Unix time, in seconds, of the site's registered evidence version.
	ImportedAt int64
	// Bound is at least the PatientCount of the packet that a Missing or Refused site would send: 0 to
	// MaxPatientCount, or UnknownBound. The current method ignores it for every other site.
	Bound int32
	// CanReply is set for a site that may still reply before the deadline: a Missing or duplicate one, or one that is asked again after a partial packet.
	CanReply bool
	// IsRequestShed is set if that further request was shed.
	IsRequestShed bool
	// IsHeardDuplicate is set for a site with ReasonDuplicate that sent a packet or abstained. A record stores it from method version 5 on.
	IsHeardDuplicate bool
	// Reply is last, so that the fields of an Account are adjacent. A decision reads them several times for every site.
	Reply
}

// IsHeard reports whether the site sent a packet or abstained.
func (s *SiteResult) IsHeard() bool { return s.State == Included || s.State == Abstained }

// GetUnheardBound returns the most patients that an answer of methodVersion lacks because of the site.
func (s *SiteResult) GetUnheardBound(methodVersion int) int32 {
	switch {
	case s.IsHeard():
		return s.countHeardPatients().UnsentBound
	case s.Reason == ReasonDuplicate && methodVersion < 3:
		return 0
	}
	return s.Bound
}

// ListPackets returns the packets of the included sites, in order.
func ListPackets(sites []SiteResult) []*Packet {
	packets := make([]*Packet, 0, len(sites))
	for index := range sites {
		if sites[index].State == Included {
			packets = append(packets, &sites[index].Packet)
		}
	}
	return packets
}

// Validate returns an error if no set of patients can have the packet's counts.
func (p *Packet) Validate() error {
	if p.EvidenceVersion == 0 {
		return errors.New("evidence_version is 0")
	}
	if err := p.validateCounts(); err != nil {
		return err
	}
	return p.validateSections()
}

func (p *Packet) validateCounts() error {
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
	return p.validateCaseMix()
}

// GetCount returns counts[therapy] of an array of a Packet, which is 0 if the array is empty.
func GetCount(counts []int32, therapy int) int32 {
	if therapy < len(counts) {
		return counts[therapy]
	}
	return 0
}

func (p *Packet) validateCaseMix() error {
	for _, counts := range [...][]int32{p.Excess, p.Overlap, p.CombinationCourses} {
		if len(counts) != 0 && len(counts) != len(p.Responders) {
			return fmt.Errorf("excess, overlap or combination_courses has %d counts, expected %d", len(counts), len(p.Responders))
		}
	}
	for therapy := range p.Responders {
		var courseCount int64
		if p.NoiseVariance == 0 {
			courseCount = int64(p.Responders[therapy]) + int64(p.NonResponders[therapy])
		}
		excess, overlap := int64(GetCount(p.Excess, therapy)), int64(GetCount(p.Overlap, therapy))
		combinationCount := int64(GetCount(p.CombinationCourses, therapy))
		// In every stratum |r − c·R/N| is at most c·(N−c)/N. Rounding can add one unit.
		if overlap < 0 || overlap > StratumScale*courseCount || max(excess, -excess) > overlap+min(overlap, 1) ||
			combinationCount < 0 || combinationCount > courseCount {
			return fmt.Errorf("therapy %d has excess %d, overlap %d and combination_courses %d among %d courses without noise",
				therapy, excess, overlap, combinationCount, courseCount)
		}
	}
	return nil
}
