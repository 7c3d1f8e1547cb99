package evaluation

import (
	"math"

	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	earlierLimitPercent = 90
	blocksLimitPercent  = 50
	// maxRarePatientCount is the most matching patients in the network of a rare profile.
	maxRarePatientCount = 1000
	// monthlyGrowth is that of the generator's cohorts.
	monthlyGrowth = 0.01
)

// networkModel stands for the other sites of the network, of which it knows only the sizes.
type networkModel struct {
	sites        []synth.Site
	patientCount int
}

func newNetworkModel(sites []synth.Site) *networkModel {
	n := &networkModel{sites: sites}
	for _, site := range sites {
		n.patientCount += site.CaseCount
	}
	return n
}

func (n *networkModel) isRare(q *monthlyQuery, month int) bool {
	return math.Round(q.getNetworkMatches().share*float64(n.patientCount)*(1+monthlyGrowth*float64(month))) <= maxRarePatientCount
}

// needsPacket reports whether the answer to q asks for a new packet of patientCount.
func (n *networkModel) needsPacket(_ *monthlyQuery, _, _ int) bool { return true }

// sendOutcome is what a site sends in place of a packet that it has not sent before.
type sendOutcome struct {
	patientCount int
	isRefused    bool
}

func (s *lifetimeSite) sendNewPacket(q *monthlyQuery, _ int, total disclosure.Part) (sendOutcome, error) {
	err := s.chargeParts(q.profile, []disclosure.Part{total}, func(charges []*ledger.Charge) { s.ledger.Submit(charges[0]) })
	if !s.isSent[total.ID] {
		return sendOutcome{isRefused: true}, err
	}
	return sendOutcome{patientCount: int(total.PatientCount)}, err
}
