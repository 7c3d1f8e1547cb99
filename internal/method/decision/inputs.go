package decision

import (
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// Inputs is everything that a decision depends on. The packets document records it.
type Inputs struct {
	// Endpoint is that of every stratum without profile.RoleOtherEndpoint.
	Endpoint profile.Endpoint `json:"endpoint"`
	// HasCancerType, HasFindings and HasStage report what the first stratum matches on.
	HasCancerType  bool `json:"has_cancer_type"`
	HasFindings    bool `json:"has_findings"`
	HasStage       bool `json:"has_stage"`
	IsRegimenLevel bool `json:"regimen_level"`
	// Therapies follows the arrays of the packets.
	Therapies []Therapy `json:"therapies"`
	// Strata begins with one of profile.RoleOwn.
	Strata []Stratum `json:"strata"`
	// NotMatched holds the statements of the request that selected no patients.
	NotMatched []string `json:"not_matched"`
}

// Stratum holds the results of all sites for one profile of a consultation.
type Stratum struct {
	Role profile.Role `json:"role"`
	// Line is 0 for profile.RoleAnyLine.
	Line     int              `json:"line"`
	Endpoint profile.Endpoint `json:"endpoint"`
	// Sites holds every enrolled site once, in the same order in each stratum.
	Sites []evidence.SiteResult `json:"-"`
}

// Therapy is one row of the packets, with what the clinical rules say about it for the patient.
type Therapy struct {
	Name string `json:"name"`
	// Drugs holds the sorted generic names at regimen level.
	Drugs []string `json:"drugs,omitempty"`
	// Standing is the value of an eligibility.Standing.
	Standing string `json:"standing"`
	// IsTargetShared reports that the therapy is targeted for a finding that the
	// borrowed strata match too, such as a receptor.
	IsTargetShared bool `json:"target_shared,omitempty"`
	// NeedsMatch forbids borrowing: the rules allow the therapy only on the results of patients with the findings.
	NeedsMatch bool `json:"needs_match,omitempty"`
	// Note and Caution hold sentences for the row.
	Note    string `json:"note,omitempty"`
	Caution string `json:"caution,omitempty"`
	// RequiredFor is "" or a finding. Nothing is suggested unless a therapy with that value is a candidate.
	RequiredFor string `json:"required_for,omitempty"`
	// UnstatedFinding is "" or the therapy's targets, about which the profile says nothing.
	UnstatedFinding string `json:"unstated_finding,omitempty"`
	// UnconfirmedFinding is "" or a result that the therapy needs and the profile does not state.
	// Such a therapy is an option with that condition, and is never suggested.
	UnconfirmedFinding string `json:"unconfirmed_finding,omitempty"`
	// Objection is "" or a clause that says why the therapy is compared, but is no option and is never suggested.
	Objection string `json:"objection,omitempty"`
	// ObjectionPartners, unless empty, limits Objection to the courses with one of the named therapies.
	// The therapy's own name stands for any other drug.
	ObjectionPartners []string `json:"objection_partners,omitempty"`
	// IsAvoidable lets a therapy that is about as good be suggested in spite of Objection.
	IsAvoidable bool `json:"avoidable,omitempty"`
	// IsMajoritySufficient makes an off-target therapy eligible if most matching patients received it.
	IsMajoritySufficient bool `json:"majority_sufficient,omitempty"`
	// IsAddOn marks a therapy that is given only on top of another.
	IsAddOn bool `json:"add_on,omitempty"`
	// IsBackbone marks a therapy that can accompany another although it is not eligible itself.
	IsBackbone bool `json:"backbone,omitempty"`
	// ContinuedPartners names the therapies that count as backbones for this one alone.
	ContinuedPartners []string `json:"continued_partners,omitempty"`
}

// The values of Therapy.Standing to which the method responds. Any other one bars a therapy.
const (
	standingEligible  = "eligible"
	standingTargeted  = "targeted"
	standingOffTarget = "off_target"
	standingFailed    = "failed"
	standingUnlisted  = "unlisted_regimens"
)

// canBorrow reports whether the therapy's results in patients without the finding say anything about those with it.
func (t *Therapy) canBorrow() bool {
	if t.NeedsMatch {
		return false
	}
	return t.Standing == standingEligible || t.Standing == standingFailed || t.Standing == standingUnlisted ||
		t.Standing == standingTargeted && t.IsTargetShared
}

// Validate returns an error unless inputs has the shape that Decide assumes. Call it on inputs from a document.
func (inputs *Inputs) Validate() error {
	therapyCount := len(inputs.Therapies)
	switch {
	case therapyCount > evidence.MaxTherapyCount:
		return fmt.Errorf("therapies has %d items, expected at most %d", therapyCount, evidence.MaxTherapyCount)
	case len(inputs.Strata) == 0 || inputs.Strata[0].Role != profile.RoleOwn:
		return errors.New("strata does not begin with the role own")
	case len(inputs.Strata) > profile.MaxStratumCount:
		return fmt.Errorf("strata has %d items, expected at most %d", len(inputs.Strata), profile.MaxStratumCount)
	}
	siteCount := len(inputs.Strata[0].Sites)
	for index, stratum := range inputs.Strata {
		if !isDeciding(stratum.Role) && stratum.Role != profile.RoleOtherEndpoint {
			return fmt.Errorf("stratum %d has the unknown role %q", index, stratum.Role)
		}
		if len(stratum.Sites) != siteCount {
			return fmt.Errorf("stratum %d has %d sites, expected %d", index, len(stratum.Sites), siteCount)
		}
		for _, packet := range evidence.ListPackets(stratum.Sites) {
			hasOtherTable := hasLifeTable(packet) && len(packet.LifeTable) != therapyCount
			if len(packet.Responders) != therapyCount || len(packet.NonResponders) != therapyCount || hasOtherTable {
				return fmt.Errorf("a packet of stratum %d does not have %d therapies", index, therapyCount)
			}
		}
	}
	return nil
}

func isDeciding(role profile.Role) bool { return role.HasFindings() || role == profile.RoleBorrowed }

// GetListedResult returns the result by which an answer lists the site with siteIndex, and by which the site coverage
// counts it: its first packet, or else its first unheard result in a stratum with the findings, or else its first one.
func (inputs *Inputs) GetListedResult(siteIndex int) *evidence.SiteResult {
	listed := &inputs.Strata[0].Sites[siteIndex]
	for index := range inputs.Strata {
		stratum := &inputs.Strata[index]
		site := &stratum.Sites[siteIndex]
		if site.State == evidence.Included {
			return site
		}
		if listed.IsHeard() && !site.IsHeard() && stratum.Role.HasFindings() {
			listed = site
		}
	}
	return listed
}
