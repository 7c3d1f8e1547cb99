package client

import "tolvera.example/oncopool/internal/method/profile"

// This file has the parts of an Answer that only a consultation of method version 6 has.

// Values of Stratum.Role.
const (
	RoleOwn           = profile.RoleOwn
	RoleAdjacentLine  = profile.RoleAdjacentLine
	RoleAnyLine       = profile.RoleAnyLine
	RoleBorrowed      = profile.RoleBorrowed
	RoleOtherEndpoint = profile.RoleOtherEndpoint
)

// Stratum says what one of a consultation's profiles contributed, and what it lacks.
type Stratum struct {
	Role                  profile.Role `json:"role" enum:"own,adjacent_line,any_line,borrowed,other_endpoint"`
	Line                  int          `json:"line,omitempty"`
	Endpoint              Endpoint     `json:"endpoint"`
	Used                  bool         `json:"used" doc:"False without figures, and below the required coverage."`
	SiteCount             int          `json:"site_count"`
	PatientCount          int          `json:"patient_count" doc:"Rounded to 5. It is 0 below 3 packets."`
	UnsentSiteCount       int          `json:"unsent_site_count" doc:"Sites that may hold patients whom the answer lacks."`
	SitesWithoutLifeTable int          `json:"sites_without_life_table" doc:"Sites that sent only the binary outcome."`
	EvidenceCoverage      float64      `json:"evidence_coverage" doc:"That of the stratum's group."`
	Profile               Profile      `json:"profile" doc:"What the sites matched."`
}

// Figures holds the observed success rate of some courses, with a random offset that protects patients.
type Figures struct {
	ResponseRate float64 `json:"response_rate"`
	Lower        float64 `json:"lower"`
	Upper        float64 `json:"upper"`
	PatientCount int     `json:"patient_count" doc:"Rounded to 5."`
	SiteCount    int     `json:"site_count"`
	CountOnly    bool    `json:"count_only" doc:"Show no rate: the courses are so few that the offset dominates it."`
}

// Column is the figures of one therapy in one group of patients.
type Column struct {
	Figures
	Curve        []CurvePoint `json:"curve,omitempty" doc:"Absent unless enough of the courses are in life tables."`
	MedianMonths float64      `json:"median_months,omitempty" doc:"When the curve reaches one half. Absent if it does not."`
}

// CurvePoint is the share of the patients who are alive and without a next treatment after Month months.
type CurvePoint struct {
	Month int     `json:"month"`
	Rate  float64 `json:"rate"`
}

// EndpointFigures is a therapy's figures under an endpoint that does not decide, among the patients of the own strata.
type EndpointFigures struct {
	Endpoint Endpoint `json:"endpoint"`
	Figures
}

// StratumPackets holds the packets of a further profile of a consultation.
type StratumPackets struct {
	_        struct{}         `additionalProperties:"true"`
	Role     profile.Role     `json:"role"`
	Profile  Profile          `json:"profile"`
	Withheld []WithheldPacket `json:"withheld"`
	Packets  []Packet         `json:"packets"`
}

// HasStrata reports whether the answer is a whole consultation, as from method version 6 on.
func (a *Answer) HasStrata() bool { return len(a.Strata) > 0 }
