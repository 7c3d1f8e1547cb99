package client

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// Profile describes one tumor. Sites match on CancerType, Biomarkers (at most two), Stage, Line,
// After and ECOG. TherapyLevel selects the rows. Context and PriorTherapies are only for the clinical rules.
type Profile = profile.Profile

// Biomarker is a gene or marker, and optionally its variant.
type Biomarker = profile.Biomarker

// Endpoint is the outcome that a query counts. An empty one selects the network's default.
type Endpoint = profile.Endpoint

// Values of Profile.Endpoint.
const (
	EndpointResponse        = profile.EndpointResponse
	EndpointNoNextTreatment = profile.EndpointNoNextTreatment
	EndpointAlive           = profile.EndpointAlive
)

// Values of Profile.TherapyLevel. An empty one means LevelClass.
const (
	LevelClass   = profile.LevelClass
	LevelRegimen = profile.LevelRegimen
)

// Values of Profile.ECOG.
const (
	ECOGLow  = profile.ECOGLow
	ECOGHigh = profile.ECOGHigh
)

// Query is a profile to submit.
type Query struct {
	// ID is generated if it is empty. It must match [A-Za-z0-9._:-]{1,128}.
	ID      string
	Profile Profile
	// Timeout covers every attempt. Zero means MaxTimeout.
	Timeout time.Duration
	// FollowUp has the network ask again once missing sites that matter have returned; see Client.GetFollowUp.
	// It needs Session.HasFollowUps.
	FollowUp bool
}

// Values of Answer.Status.
const (
	StatusSuggestion           = "suggestion"
	StatusInsufficientEvidence = "insufficient_evidence"
)

// Answer is the saved result of a query.
type Answer struct {
	QueryID               string           `json:"query_id"`
	CreatedAt             time.Time        `json:"created_at"`
	Profile               Profile          `json:"profile" doc:"The profile in canonical form."`
	Status                string           `json:"status" enum:"suggestion,insufficient_evidence"`
	Message               string           `json:"message"`
	Headline              string           `json:"headline,omitempty" doc:"The result and its main caveats, in sentences for a clinician, for every status. Absent in method version 1."`
	Reasons               []string         `json:"reasons" doc:"Why the evidence is insufficient; empty for a suggestion." enum:"site_coverage,evidence_coverage,budget_exhausted,decisive_site_missing,too_few_sites,too_few_patients,no_clear_benefit"`
	LeadingSet            []string         `json:"leading_set,omitzero" doc:"The therapies that are suggested together, best first; ranking begins with them. Empty in an escalation. Absent before method version 4."`
	Options               []string         `json:"options,omitzero" doc:"The therapies that comparable patients commonly received and this patient can have. It claims no difference. From method version 6 on."`
	Tentative             bool             `json:"tentative,omitempty" doc:"The suggestion of one therapy reaches only the lower probability."`
	LeadingProbability    float64          `json:"leading_probability,omitempty" doc:"The probability that a therapy of leading_set is within 2 points of the best, or from method version 6 on that the leader did better than the usual alternatives, rounded down to 0.05. It assumes no unrecorded confounder. 0 in an escalation. Absent before method version 4."`
	NotMatched            []string         `json:"not_matched,omitzero" doc:"The statements of the request that selected no patients: qualifiers, then 'prior therapy: NAME' and 'context: FINDING'. Absent before method version 4."`
	Ranking               []RankedTherapy  `json:"ranking" doc:"Best first; empty when the evidence is insufficient."`
	Unranked              []RankedTherapy  `json:"unranked,omitzero" doc:"Therapies with enough evidence that are not suggested, each with a reason; empty when a coverage rule fails. Absent in method version 1."`
	Withheld              []string         `json:"withheld" doc:"Therapies that are not ranked although their rate is above the leader's."`
	Separation            string           `json:"separation" doc:"For a suggestion, clear or close: how far the leader is ahead of every rival. It is clear only for a leading set of one."`
	ReorderedWithinSites  bool             `json:"reordered_within_sites" doc:"Only in method version 1: comparisons within sites moved the leader above a therapy with a better pooled rate."`
	ReversalPossible      []string         `json:"reversal_possible" doc:"The factors (sites, stage, line) that could reverse the order."`
	Strata                []Stratum        `json:"strata,omitzero" doc:"The profiles that a consultation asked for. From method version 6 on."`
	MissingCouldChangeTop bool             `json:"missing_could_change_top"`
	Warnings              []Warning        `json:"warnings"`
	Notes                 []string         `json:"notes,omitzero" doc:"How to read the figures: the endpoint, the adjustment, the offset and the omitted patients. Absent in method version 1."`
	Coverage              Coverage         `json:"coverage"`
	ClosedBy              string           `json:"closed_by" enum:"complete,stable,deadline"`
	EvidenceAge           *EvidenceAge     `json:"evidence_age,omitempty"`
	Regions               []RegionCoverage `json:"regions"`
	Included              []IncludedSite   `json:"included"`
	Abstained             []string         `json:"abstained" doc:"Sites with too few matching patients to release a packet, and those of withheld_site_count."`
	WithheldSiteCount     int              `json:"withheld_site_count" required:"false" doc:"Abstaining sites that kept back a packet of under 11 patients, because the query did not need it. They lower the evidence coverage. From method version 4 on."`
	Refused               []UnheardSite    `json:"refused"`
	Missing               []UnheardSite    `json:"missing"`
	Method                map[string]any   `json:"method" doc:"The version and every constant of the pooling method."`
	PacketsSHA256         string           `json:"packets_sha256" doc:"Hex SHA-256 of the packets document."`
}

// OffsetNotice explains the rates of an answer for which HasOffset is true.
const OffsetNotice = "A site that may hold cases was not heard. To protect its patients, each rate has a small random offset, which its interval allows for."

// HasOffset reports whether the rates of a method version 1 answer have a random offset, because a site that may
// hold cases was not heard. Later versions always have an offset, and explain it in Notes.
func (a *Answer) HasOffset() bool {
	return a.Headline == "" && len(a.Ranking) > 0 &&
		slices.ContainsFunc(slices.Concat(a.Refused, a.Missing), func(site UnheardSite) bool { return site.MayHoldCases })
}

// ListLeadingSet returns LeadingSet, or before method version 4 the first therapy and those that are tied with it.
func (a *Answer) ListLeadingSet() (therapies []string) {
	for rank, row := range a.Ranking {
		if rank == 0 || row.TiedWithLeader {
			therapies = append(therapies, row.Therapy)
		}
	}
	return therapies
}

// The codes of the warnings that method version 4 derives from the sites' replies. The headline includes those that explain the result.
const (
	// WarningEndpointNotRecorded reports that over half of the sites abstained because their records lack the endpoint.
	WarningEndpointNotRecorded = "endpoint_not_recorded"
	// WarningEndpointPartlyRecorded reports that fewer sites did so, in an answer without figures.
	WarningEndpointPartlyRecorded = "endpoint_partly_recorded"
	// WarningDimensionNotRecorded reports that over half of the sites abstained because their records lack regimens, earlier lines or ECOG.
	WarningDimensionNotRecorded = "dimension_not_recorded"
	// WarningTherapyNeedsPatients reports that nothing is suggested, whatever the outcomes, because Warning.Therapy has too few courses.
	WarningTherapyNeedsPatients = "therapy_needs_more_patients"
	// WarningFindingNeeded asks for the result of Warning.Gene, without which sites left out courses of Warning.Therapy.
	WarningFindingNeeded = "finding_needed"
	// WarningSharedPatients reports packets that are equal beyond chance.
	WarningSharedPatients = "shared_patients"
	// WarningSingleSiteTherapy reports an eligible therapy that has no row, because only one site gave it.
	WarningSingleSiteTherapy = "single_site_therapy"
)

// RankedTherapy is one therapy's pooled result.
type RankedTherapy struct {
	Therapy        string  `json:"therapy"`
	ResponseRate   float64 `json:"response_rate" doc:"The endpoint's success rate, adjusted for case mix up to method version 5, and observed from 6 on; not a causal effect. It has a random offset that protects patients."`
	Lower          float64 `json:"lower" doc:"Lower bound of the 95% interval."`
	Upper          float64 `json:"upper" doc:"Upper bound of the 95% interval."`
	PatientCount   int     `json:"patient_count" doc:"Rounded, so that a difference between answers does not reveal a patient."`
	SiteCount      int     `json:"site_count"`
	TiedWithLeader bool    `json:"tied_with_leader"`
	// Method version 1 lacks the remaining fields.
	Rank             int      `json:"rank,omitempty" doc:"Only in ranking: 1 for the leader and its ties, and otherwise the row's position."`
	Reason           string   `json:"reason,omitempty" doc:"Only in unranked." enum:"failed,prerequisite_not_met,other_variant,other_cancer,negative_predictor,off_target,few_patients,partner_not_ranked,objection,unlisted_regimens,no_clear_benefit"`
	CombinationShare float64  `json:"combination_share,omitempty" doc:"Share of the courses that had several drugs, rounded to 0.1."`
	Note             string   `json:"note,omitempty" doc:"Sentences to show with the row, such as why it is not ranked."`
	Drugs            []string `json:"drugs,omitzero" doc:"At regimen level, the sorted generic names, with every interchangeable one. Empty in the row other."`
	// The remaining fields need method version 6.
	CountOnly      bool              `json:"count_only,omitempty" doc:"Show no rate: the courses are so few that the offset dominates it."`
	Targeted       bool              `json:"targeted,omitempty" doc:"The therapy is given for a matched finding."`
	Condition      string            `json:"condition,omitempty" doc:"A result that the therapy needs, and that the profile does not state."`
	Basis          string            `json:"basis,omitempty" enum:"with_finding,in_line" doc:"The column that the row's own figures repeat."`
	WithFinding    *Column           `json:"with_finding,omitempty" doc:"The patients with the findings, in the lines of all strata."`
	InLine         *Column           `json:"in_line,omitempty" doc:"The patients of this line, with or without the findings."`
	OtherEndpoints []EndpointFigures `json:"other_endpoints,omitempty"`
}

// Warning is a caveat on an answer.
type Warning = profile.Warning

// Coverage is the share of the network that an answer heard from.
type Coverage struct {
	Site             float64 `json:"site" doc:"Share of the enrolled sites that were included or abstained."`
	Evidence         float64 `json:"evidence" doc:"A lower bound of the share of the releasable patients that were heard, rounded down to 0.05. In method version 1, an estimate."`
	RequiredSite     float64 `json:"required_site"`
	RequiredEvidence float64 `json:"required_evidence"`
}

// EvidenceAge is the range of the included sites' import times.
type EvidenceAge struct {
	Oldest time.Time `json:"oldest"`
	Newest time.Time `json:"newest"`
}

// RegionCoverage counts one region's sites by their part in an answer.
type RegionCoverage struct {
	Region    string `json:"region"`
	Enrolled  int    `json:"enrolled"`
	Included  int    `json:"included"`
	Abstained int    `json:"abstained"`
	Refused   int    `json:"refused"`
	Missing   int    `json:"missing"`
}

// IncludedSite is a site whose packet was pooled.
type IncludedSite struct {
	Site            string `json:"site"`
	EvidenceVersion uint64 `json:"evidence_version"`
}

// UnheardSite is a site that refused or did not reply.
type UnheardSite struct {
	Site         string `json:"site"`
	Region       string `json:"region"`
	Reason       string `json:"reason"`
	MayHoldCases bool   `json:"may_hold_cases"`
}

// Packets is the document that auditors read. The server's document also holds
// every other input of the answer, so verification needs Response.Body.
type Packets struct {
	_         struct{}         `additionalProperties:"true"`
	QueryID   string           `json:"query_id"`
	Therapies []string         `json:"therapies"`
	Drugs     [][]string       `json:"drugs,omitzero" doc:"At regimen level, the generic names of each therapy."`
	Withheld  []WithheldPacket `json:"withheld,omitzero" doc:"From method version 4 on. The bounds total at most 5% of the patients in the packets."`
	Packets   []Packet         `json:"packets"`
	Strata    []StratumPackets `json:"strata,omitzero" doc:"The further profiles of a consultation. Packets and Withheld are those of its first."`
}

// WithheldPacket names a site that kept back its packet, because the query did not need it.
type WithheldPacket struct {
	Site  string `json:"site"`
	Bound int    `json:"bound" doc:"At least the packet's patient count: 4, 8 or 10."`
}

// Packet is one site's release. Its arrays follow Packets.Therapies.
type Packet struct {
	Site            string    `json:"site"`
	EvidenceVersion uint64    `json:"evidence_version"`
	ReleaseID       string    `json:"release_id"`
	PatientCount    int       `json:"patient_count"`
	Responders      []int     `json:"responders"`
	NonResponders   []int     `json:"non_responders"`
	StdError        []float64 `json:"std_error"`
	NoiseVariance   int       `json:"noise_variance"`
	// Method version 1 lacks the remaining fields.
	Excess             []int `json:"excess,omitempty" doc:"Successes above those expected within strata of cancer type, stage and line, in sixteenths."`
	Overlap            []int `json:"overlap,omitempty" doc:"Courses that can be compared with another therapy within those strata, in sixteenths."`
	CombinationCourses []int `json:"combination_courses,omitempty" doc:"Courses that had several drugs."`
	// The remaining fields need method version 4, and a site can omit each.
	Blocks        []Block        `json:"blocks,omitempty" doc:"The counts of single cancer types with at least 10 patients. The totals include them."`
	Earlier       *EarlierPacket `json:"earlier,omitempty" doc:"Under alive_12m, the site's packet for the same profile under no_next_treatment_6m."`
	Partners      [][]int        `json:"partners,omitempty" doc:"Triples: the indexes of a therapy and of a partner, and the number of the therapy's courses that included the partner."`
	Excluded      []int          `json:"excluded,omitempty" doc:"The indexes of the therapies whose courses were left out for an altered target that the profile does not name."`
	MostlyAltered []int          `json:"mostly_altered,omitempty" doc:"Those of excluded whose target is altered in over half of the site's matching patients."`
	UnsentBound   int            `json:"unsent_bound,omitempty" doc:"Present if the site's budget made it replay an earlier packet. At most this many patients have a course that it lacks, and they lower coverage.evidence."`
	// Details needs method version 6, which has no Excess, Overlap, CombinationCourses, Blocks or Earlier.
	Details [][]int `json:"details,omitempty" doc:"For each therapy with a course: its index, excess, overlap and combination courses, and with a life table at_risk and then events for the three intervals."`
	// UnpaidSections needs method version 5.
	UnpaidSections []string `json:"unpaid_sections,omitempty" doc:"Sections that the site has not paid for. With blocks or earlier the query needs them, and the packet's patients lower coverage.evidence. With optional_blocks they only count for missing_could_change_top."`
}

// Counts is the part of a Packet that its blocks and its earlier packet also have.
type Counts struct {
	PatientCount       int   `json:"patient_count"`
	Responders         []int `json:"responders"`
	NonResponders      []int `json:"non_responders"`
	Excess             []int `json:"excess"`
	Overlap            []int `json:"overlap"`
	CombinationCourses []int `json:"combination_courses"`
}

// Block holds the patients of one child of the profile's cancer type, or of one tissue if the profile has no type.
type Block struct {
	CancerType string `json:"cancer_type"`
	Counts
}

// EarlierPacket is a site's release under the earlier endpoint. It has the noise variance of its Packet.
type EarlierPacket struct {
	EvidenceVersion uint64 `json:"evidence_version"`
	ReleaseID       string `json:"release_id"`
	Counts
}

// NetworkStatus is one coordinator's view of the network.
type NetworkStatus struct {
	Coordinator    string       `json:"coordinator,omitempty" doc:"Whose view this is."`
	Sites          []SiteStatus `json:"sites" doc:"Worst first."`
	Coordinators   []NodeStatus `json:"coordinators"`
	Stores         []NodeStatus `json:"stores"`
	SlowLinks      []LinkStatus `json:"slow_links,omitempty" doc:"At most 20 connections of any coordinator with a round trip of 200 ms or more, slowest first."`
	Problem        string       `json:"problem,omitempty" doc:"Why this coordinator fails every query, such as a store without a quorum."`
	Definition     string       `json:"definition,omitempty" doc:"Identifies the active therapies and vocabulary, once the store holds them."`
	NextDefinition string       `json:"next_definition,omitempty" doc:"Identifies the proposed definition that the sites are preparing."`
}

// SiteStatus describes an enrolled site.
type SiteStatus struct {
	Name                string    `json:"name"`
	Region              string    `json:"region"`
	EvidenceVersion     uint64    `json:"evidence_version"`
	ImportedAt          time.Time `json:"imported_at"`
	Prepared            bool      `json:"prepared,omitempty" doc:"The site can answer under next_definition."`
	Online              bool      `json:"online"`
	Paused              bool      `json:"paused" doc:"Whether the site's privacy officer has paused it, so that it refuses every query."`
	Late                bool      `json:"late,omitempty" doc:"Whether the site is connected, but has not replied in time to its recent queries."`
	Duplicates          []string  `json:"duplicates,omitempty" doc:"The other sites that hold nearly the same records. An answer counts the packet of this site or of one of those, never both."`
	DiskFailing         bool      `json:"disk_failing,omitempty" doc:"Whether the site's writes fail or hang, so that it releases no new packet."`
	NeedsImport         bool      `json:"needs_import,omitempty" doc:"Whether the site is missing from answers until it imports its export under the changed definition."`
	LacksDefinition     bool      `json:"lacks_definition,omitempty" doc:"Whether the site is missing from answers, because it has failed to build its evidence under the active definition."`
	Budget              string    `json:"budget,omitempty" enum:"ok,low,spent" doc:"The state of the disclosure budget. Absent while the site is offline."`
	RoundTripMS         int64     `json:"round_trip_ms,omitempty" doc:"To the site's nearest coordinator."`
	HeardLastHour       *float64  `json:"heard_last_hour,omitempty" doc:"Share of the answers to which the site replied in time while it was not paused and its disk worked. Absent without answers."`
	HeardLastWeek       *float64  `json:"heard_last_week,omitempty"`
	LastSeenAt          time.Time `json:"last_seen_at,omitzero" required:"false"`
	Release             string    `json:"release,omitempty" doc:"The version of the site's program. Absent while the site is offline, and for a release that does not report it."`
	LastBackupAt        time.Time `json:"last_backup_at,omitzero" required:"false" doc:"When the site's last backup ended. Absent if it has none, or if release is absent."`
	RefreshFailed       bool      `json:"refresh_failed,omitempty" doc:"Whether the site's last unattended refresh failed."`
	EscalationsLastHour *uint64   `json:"escalations_last_hour,omitempty" doc:"Answers that escalated for a coverage to which this missing or refusing site could have added. Only for auditors."`
	EscalationsLastWeek *uint64   `json:"escalations_last_week,omitempty"`
	Problem             string    `json:"problem,omitempty" doc:"Why answers lack the site."`
	Warning             string    `json:"warning,omitempty"`
	Conditions          []string  `json:"conditions,omitempty" doc:"Every problem and then every warning. problem and warning hold the first of each."`
	// PatientBound is the site's rounded total of patients. It stays within the coordinator, for its metrics.
	PatientBound int `json:"-"`
}

// NodeStatus describes a coordinator or a store node.
type NodeStatus struct {
	Name         string    `json:"name"`
	Region       string    `json:"region"`
	Reachable    bool      `json:"reachable"`
	Unresponsive bool      `json:"unresponsive,omitempty" doc:"Whether the node is connected, but did not respond to a probe within 1 s."`
	Release      string    `json:"release,omitempty" doc:"The version of a coordinator's program."`
	RoundTripMS  int64     `json:"round_trip_ms,omitempty"`
	StallShare   float64   `json:"stall_share,omitempty" doc:"Share of the last 10 s in which a coordinator's process did not run."`
	Recovering   bool      `json:"recovering,omitempty" doc:"The store node runs, but has yet to copy what it lacks from its peers."`
	SyncMS       int64     `json:"sync_ms,omitempty" doc:"How long an fsync takes at a store node."`
	DiskFreeMiB  uint64    `json:"disk_free_mib,omitempty" doc:"Free space on a store node's volume."`
	DiskLow      bool      `json:"disk_low,omitempty" doc:"The store node's volume must be enlarged."`
	LastBackupAt time.Time `json:"last_backup_at,omitzero" doc:"When a store node's latest backup ended."`
	Problem      string    `json:"problem,omitempty"`
	Warning      string    `json:"warning,omitempty"`
	Conditions   []string  `json:"conditions,omitempty" doc:"Every problem and then every warning."`
}

// LinkStatus describes the connection from a coordinator to another node.
type LinkStatus struct {
	From        string `json:"from"`
	To          string `json:"to"`
	RoundTripMS int64  `json:"round_trip_ms"`
}

// The values of SiteStatus.Budget.
const (
	BudgetOK    = "ok"
	BudgetLow   = "low"
	BudgetSpent = "spent"
)

// Session describes the holder of a token.
type Session struct {
	Subject   string    `json:"subject"`
	Hospital  string    `json:"hospital"`
	Role      string    `json:"role" enum:"clinician,auditor"`
	ExpiresAt time.Time `json:"expires_at"`
	// HasFollowUps is false before network version 4, when a coordinator of the earlier release refuses Query.FollowUp.
	HasFollowUps bool `json:"has_follow_ups,omitempty" doc:"Whether every coordinator accepts follow_up."`
}

// Interpretation is how a coordinator reads a profile.
type Interpretation struct {
	Profile        Profile          `json:"profile" doc:"The canonical form, as a query would use it."`
	Description    string           `json:"description" doc:"The matched criteria on one line."`
	CancerTypeName string           `json:"cancer_type_name,omitempty"`
	Warnings       []Warning        `json:"warnings" doc:"The warnings that do not depend on the ranking."`
	Broader        []BroaderProfile `json:"broader" doc:"Profiles with one criterion removed or generalized, to offer after an escalation."`
	Relaxations    []Relaxation     `json:"relaxations" doc:"The cumulative steps of automatic broadening."`
}

// Relaxation is one step of automatic broadening.
type Relaxation = definition.Relaxation

// BroaderProfile relaxes one criterion of a profile.
type BroaderProfile struct {
	Description    string  `json:"description"`
	Profile        Profile `json:"profile"`
	CancerTypeName string  `json:"cancer_type_name,omitempty"`
}
