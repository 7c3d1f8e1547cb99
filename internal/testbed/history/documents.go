package history

import (
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/oracle"
)

// The types of this file are written from the documented JSON formats, apart
// from the product's own, so that a wrong field name fails the check.

const (
	statusSuggestion  = "suggestion"
	statusEscalation  = "insufficient_evidence"
	escalationMessage = "insufficient evidence, escalate"
)

// Answer is the documented part of an answer.
type Answer struct {
	QueryID               string                `json:"query_id"`
	Profile               profile.Profile       `json:"profile"`
	Status                string                `json:"status"`
	Message               string                `json:"message"`
	Reasons               []string              `json:"reasons"`
	Ranking               []Row                 `json:"ranking"`
	Unranked              []Row                 `json:"unranked"`
	LeadingSet            []string              `json:"leading_set"`
	Options               []string              `json:"options"`
	Strata                []Stratum             `json:"strata"`
	LeadingProbability    float64               `json:"leading_probability"`
	IsTentative           bool                  `json:"tentative"`
	Separation            string                `json:"separation"`
	Method                struct{ Version int } `json:"method"`
	MissingCouldChangeTop bool                  `json:"missing_could_change_top"`
	Coverage              struct {
		Site     float64 `json:"site"`
		Evidence float64 `json:"evidence"`
	} `json:"coverage"`
	ClosedBy string `json:"closed_by"`
	Included []struct {
		Site            string `json:"site"`
		EvidenceVersion uint64 `json:"evidence_version"`
	} `json:"included"`
	Abstained         []string     `json:"abstained"`
	WithheldSiteCount int          `json:"withheld_site_count"`
	Refused           []AbsentSite `json:"refused"`
	Missing           []AbsentSite `json:"missing"`
	PacketsSHA256     string       `json:"packets_sha256"`
}

// Row is an element of Answer.Ranking or Answer.Unranked.
type Row struct {
	Therapy      string  `json:"therapy"`
	ResponseRate float64 `json:"response_rate"`
	Lower        float64 `json:"lower"`
	Upper        float64 `json:"upper"`
	PatientCount int     `json:"patient_count"`
	SiteCount    int     `json:"site_count"`
}

// AbsentSite is an element of Answer.Refused or Answer.Missing.
type AbsentSite struct {
	Site         string `json:"site"`
	Reason       string `json:"reason"`
	MayHoldCases bool   `json:"may_hold_cases"`
}

// PacketsDocument is the documented part of the packets of an answer.
type PacketsDocument struct {
	QueryID       string      `json:"query_id"`
	MethodVersion int         `json:"method_version"`
	Sites         []SiteState `json:"sites"`
	// StratumLists is that of a query's profile, or of a consultation's first stratum.
	StratumLists
	Strata []StratumPackets `json:"strata"`
}

// SiteState is a site's part in an answer, or in one of its strata.
type SiteState struct{ Site, State, Reason string }

// StratumLists holds what the sites sent for one profile. Only a consultation has Reasons.
type StratumLists struct {
	Reasons  []SiteState      `json:"reasons"`
	Withheld []WithheldPacket `json:"withheld"`
	Packets  []Packet         `json:"packets"`
}

// StratumPackets is a further stratum of a consultation.
type StratumPackets struct {
	Stratum
	StratumLists
}

// WithheldPacket is the bound that a site sent instead of its packet.
type WithheldPacket struct {
	Site  string `json:"site"`
	Bound int    `json:"bound"`
}

// Packet is one site's counts.
type Packet struct {
	Site            string `json:"site"`
	EvidenceVersion uint64 `json:"evidence_version"`
	ReleaseID       string `json:"release_id"`
	Counts
	// Details is in the packets of a consultation.
	Details       [][]int32 `json:"details"`
	Blocks        []Block   `json:"blocks"`
	Earlier       *Packet   `json:"earlier"`
	Partners      [][3]int  `json:"partners"`
	Excluded      []int     `json:"excluded"`
	MostlyAltered []int     `json:"mostly_altered"`
}

// Block is the part of a packet that has one cancer type.
type Block struct {
	CancerType string `json:"cancer_type"`
	Counts
}

// Counts holds the members that a packet shares with a block.
type Counts struct {
	PatientCount  int32   `json:"patient_count"`
	Responders    []int32 `json:"responders"`
	NonResponders []int32 `json:"non_responders"`
}

func (c *Counts) hasCounts(expected *oracle.Counts) bool {
	return expected.Equal(oracle.Counts{PatientCount: c.PatientCount, Responders: c.Responders, NonResponders: c.NonResponders})
}

// IsSuggestion reports whether the answer ranks therapies.
func (a *Answer) IsSuggestion() bool { return a.Status == statusSuggestion }

// HasFigures reports whether the answer shows any therapy.
func (a *Answer) HasFigures() bool { return len(a.Ranking)+len(a.Unranked) > 0 }

// GetLeader returns the best therapy, or "" for an escalation.
func (a *Answer) GetLeader() string {
	if len(a.Ranking) == 0 {
		return ""
	}
	return a.Ranking[0].Therapy
}
