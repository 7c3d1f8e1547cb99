package withholding

import "tolvera.example/oncopool/internal/method/evidence"

// The shares of its limit up to which a site pays for a profile that is not rare. What lies above the last is the reserve for rare profiles.
const (
	// Beyond NearLimitPercent a first request gets a replay or a bound, where one can stand for the packet.
	NearLimitPercent = 75
	// Beyond maxFirstRequestPercent it gets a refusal where none can, although such a packet costs only 1 or 2 points.
	maxFirstRequestPercent = 90
	// The points up to maxCommonPercent are for the packets that a second request shows to be decisive. See journal/near-limit.md.
	maxCommonPercent = 95
)

// Action is what a site does with a packet that it has not paid for.
type Action uint8

// The values of Action.
const (
	// ActionSend submits the charge. The ledger can still refuse it.
	ActionSend Action = iota
	// ActionReplay sends the last paid packet of the profile instead.
	ActionReplay
	ActionWithhold
	ActionRefuse
)

// Site is what a site knows when it is asked for a packet that it has not paid for.
type Site struct {
	// PatientCount and Cost are those of the packet.
	PatientCount int32
	Cost         uint64
	// TotalBound is evidence.RoundUpToStep of the site's patients, and CoarseBound the profile's bound in its coarse catalog.
	TotalBound, CoarseBound int32
	// Spent and Limit are the site's points.
	Spent, Limit uint64
	// HasPaidPacket reports whether an earlier packet of the profile is paid for and still valid. It is called only near the limit.
	HasPaidPacket func() bool
}

// isWithin reports whether the charge keeps the spending within percent of the limit.
func (s *Site) isWithin(percent uint64) bool {
	return s.Spent+s.Cost <= s.Limit/100*percent+s.Limit%100*percent/100
}

func (s *Site) isSmall() bool { return s.PatientCount <= evidence.MaxWithheldBound }

func (s *Site) getRetry() evidence.Retry {
	switch {
	case s.isWithin(NearLimitPercent):
		return evidence.RetryAlways
	case s.isWithin(maxCommonPercent):
		return evidence.RetryIfDecisive
	case s.isWithin(100):
		return evidence.RetryIfRare
	}
	return evidence.RetryNever
}

// getMinRetry returns the lowest evidence.Retry with which a site pays under d.
func (d Demand) getMinRetry() evidence.Retry {
	switch {
	case !d.IsCommon:
		return evidence.RetryIfRare
	case d.IsRepeated:
		return evidence.RetryIfDecisive
	}
	return evidence.RetryAlways
}

// AllowsWithholding reports whether a site may answer d with the bound of a small packet.
func (d Demand) AllowsWithholding() bool { return d.IsCommon && !d.IsRepeated }

// GetLimitPercent returns the share of its limit up to which a site pays under d for a packet of patientCount, and for its needed sections.
func (d Demand) GetLimitPercent(patientCount int32) uint64 {
	switch {
	case !d.IsCommon:
		return 100
	case d.IsRepeated:
		return maxCommonPercent
	case patientCount > evidence.MaxWithheldBound:
		return maxFirstRequestPercent
	}
	return NearLimitPercent
}

// ChooseAction returns the action of site, and its reply for ActionWithhold and ActionRefuse.
func (d Demand) ChooseAction(site *Site) (Action, evidence.Reply) {
	isMinor := site.TotalBound <= d.MaxTotalBound || site.CoarseBound <= d.MaxCoarseBound
	// A comparison with the count itself would let a coordinator find that count by varying the floor.
	bound := evidence.RoundUpWithheld(site.PatientCount)
	isOptional := isMinor && site.isSmall() && bound < d.Floor
	retry := site.getRetry()
	canPay := retry >= d.getMinRetry()
	switch {
	case site.Cost == 0, canPay && !isOptional:
		return ActionSend, evidence.Reply{}
	case !canPay && site.HasPaidPacket():
		return ActionReplay, evidence.Reply{}
	case site.isSmall() && d.AllowsWithholding():
		return ActionWithhold, evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: bound, Retry: retry}
	case site.isWithin(d.GetLimitPercent(site.PatientCount)):
		return ActionSend, evidence.Reply{}
	}
	return ActionRefuse, evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted, Retry: retry}
}
