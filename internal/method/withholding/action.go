package withholding

import "tolvera.example/oncopool/internal/method/evidence"

// Shares of a site's limit. What lies above maxCommonPercent is the reserve for rare profiles.
const (
	// Beyond NearLimitPercent a site counts as minor for every common profile, and prefers a replay to paying.
	NearLimitPercent = 70
	// A site pays for a common profile up to maxSmallPercent if it could withhold the packet, and otherwise up to maxCommonPercent.
	// A larger packet costs 1 or 2 points, and its refusal would lower the site coverage.
	maxSmallPercent  = 80
	maxCommonPercent = 90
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

func (s *Site) getRetry() evidence.Retry {
	isSmall := s.PatientCount <= evidence.MaxWithheldBound
	switch {
	case s.isWithin(maxSmallPercent), !isSmall && s.isWithin(maxCommonPercent):
		return evidence.RetryAlways
	case s.isWithin(100):
		return evidence.RetryIfRare
	}
	return evidence.RetryNever
}

// ChooseAction returns the action of site, and its reply for ActionWithhold and ActionRefuse.
func (d Demand) ChooseAction(site *Site) (Action, evidence.Reply) {
	if site.Cost == 0 {
		return ActionSend, evidence.Reply{}
	}
	retry, isNearLimit := site.getRetry(), !site.isWithin(NearLimitPercent)
	canPay := retry == evidence.RetryAlways || retry == evidence.RetryIfRare && !d.IsCommon
	isMinor := isNearLimit || site.TotalBound <= d.MaxTotalBound || site.CoarseBound <= d.MaxCoarseBound
	switch prefersReplay := !canPay || isNearLimit && d.IsCommon; {
	case prefersReplay && site.HasPaidPacket():
		return ActionReplay, evidence.Reply{}
	case isMinor && site.PatientCount < min(d.Floor, evidence.MaxWithheldBound+1):
		bound := evidence.RoundUpWithheld(site.PatientCount)
		return ActionWithhold, evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: bound, Retry: retry}
	case canPay:
		return ActionSend, evidence.Reply{}
	}
	return ActionRefuse, evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted, Retry: retry}
}
