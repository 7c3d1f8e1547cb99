package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// A state string has one of these characters for each site of the manifest, in the order of their names.
const (
	stateUnlisted       = '.'
	stateRepeated       = '2'
	stateIncluded       = 'i'
	stateAbstained      = 'a'
	stateRefused        = 'r'
	stateDuplicate      = 'd' // refused because another site has its records
	stateMissingHolder  = 'M' // may_hold_cases is true
	stateMissingNoCases = 'm'
)

// digestLength is the number of hexadecimal digits of SHA-256 that a history keeps.
const digestLength = 12

func computeDigest(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:digestLength/2])
}

type tumorProfile struct {
	CancerType string `json:"cancer_type"`
	Biomarkers []struct{ Gene, Variant string }
	Context    []struct{ Gene, Variant string }
	Stage      string
	Line       int
	Endpoint   string

	After, ECOG  string
	TherapyLevel string `json:"therapy_level"`

	// These members select no patients.
	Qualifiers        []string
	PriorTherapies    []string `json:"prior_therapies"`
	ContextCancerType string   `json:"context_cancer_type"`
}

func (p *tumorProfile) formatKey() string {
	var biomarkers []string
	for _, biomarker := range p.Biomarkers {
		biomarkers = append(biomarkers, biomarker.Gene+":"+biomarker.Variant)
	}
	slices.Sort(biomarkers)
	key := fmt.Sprintf("%s|%s|%s|%d|%s", p.CancerType, strings.Join(biomarkers, ";"), p.Stage, p.Line, cmp.Or(p.Endpoint, "response"))
	level := cmp.Or(p.TherapyLevel, "class")
	if level == "class" && p.After == "" && p.ECOG == "" {
		return key
	}
	return fmt.Sprintf("%s|%s|%s|%s", key, p.After, p.ECOG, level)
}

type rankedTherapy struct {
	Therapy      string `json:"therapy"`
	PatientCount int    `json:"patient_count"`
	SiteCount    int    `json:"site_count"`
}

// An answerSummary holds what the checks need of one distinct answer body.
type answerSummary struct {
	QueryID           string
	Digest            string
	BodyQueryID       string
	Profile           string
	Criteria          tumorProfile
	Status            string
	Message           string // of an escalation
	Reasons           []string
	LeadingSet        []string // nil before method version 4
	Ranking, Unranked []rankedTherapy
	SiteCoverage      float64
	EvidenceCoverage  float64
	States            string
	UnknownSiteCount  int
	WithheldSiteCount int
	RefreshedSites    map[int]int // evidence versions above 1, by site index
	ExhaustedSites    []int       // indexes of sites that refused with "budget_exhausted"
	PacketsDigest     string
	ClosedBy          string
	LateHolderCount   int // missing sites with reason "late" and may_hold_cases
}

// beginsWithLeadingSet accepts an empty leading set only with an empty ranking.
func (a *answerSummary) beginsWithLeadingSet() bool {
	leaders := a.Ranking[:min(max(len(a.LeadingSet), 1), len(a.Ranking))]
	return slices.EqualFunc(leaders, a.LeadingSet, func(row rankedTherapy, name string) bool { return row.Therapy == name })
}

// A packetsSummary holds what the checks need of one distinct packets document.
type packetsSummary struct {
	QueryID      string
	Digest       string
	States       string // stateIncluded for each packet
	Courses      map[string]int
	PatientCount int
	// IncompletePatientCount is the part of PatientCount in packets that lack a needed section.
	IncompletePatientCount int
	HeardBound             int
	UnheardBound           int
	UnreachableBound       int // the part of UnheardBound at sites that no wait and no payment would have brought
	UnreachableCount       int
	WithheldBounds         map[int]int // by site index; UnheardBound includes them
	UnreachedBounds        map[int]int // see listUnreachedBounds; only for the probe profile
	StaleSites             []int       // indexes of the sites whose packet has an unsent bound
	SitePatientCounts      []int32     // by site index
	SiteCountsHashes       []uint32    // hashCounts of each packet, by site index
	SiteSectionsHashes     []uint32    // hashSections of each packet, by site index; nil before method version 4
	Therapies              []string
	SchemaError            string
}

type stateBuilder struct {
	sites        []string
	states       []byte
	unknownCount int
}

func newStateBuilder(sites []string) *stateBuilder {
	return &stateBuilder{sites: sites, states: bytes.Repeat([]byte{stateUnlisted}, len(sites))}
}

func (b *stateBuilder) setState(site string, state byte) (index int) {
	index, isKnown := slices.BinarySearch(b.sites, site)
	switch {
	case !isKnown:
		b.unknownCount++
	case b.states[index] != stateUnlisted:
		b.states[index] = stateRepeated
	default:
		b.states[index] = state
	}
	return index
}

func summarizeAnswer(queryID string, body []byte, sites []string) (*answerSummary, error) {
	var document struct {
		QueryID                    string `json:"query_id"`
		Profile                    tumorProfile
		Status, Message            string
		ClosedBy                   string   `json:"closed_by"`
		LeadingSet                 []string `json:"leading_set"`
		Reasons, Abstained         []string
		WithheldSiteCount          int `json:"withheld_site_count"`
		Ranking, Unranked          []rankedTherapy
		Coverage                   struct{ Site, Evidence float64 }
		PacketsSHA256              string `json:"packets_sha256"`
		Included, Refused, Missing []struct {
			Site, Reason    string
			EvidenceVersion int  `json:"evidence_version"`
			MayHoldCases    bool `json:"may_hold_cases"`
		}
	}
	if err := json.Unmarshal(body, &document); err != nil {
		return nil, err
	}
	summary := &answerSummary{
		QueryID: queryID, BodyQueryID: document.QueryID, Profile: document.Profile.formatKey(), Status: document.Status, ClosedBy: document.ClosedBy,
		Reasons: document.Reasons, Ranking: document.Ranking, Unranked: document.Unranked, SiteCoverage: document.Coverage.Site, RefreshedSites: map[int]int{},
		EvidenceCoverage: document.Coverage.Evidence, PacketsDigest: fmt.Sprintf("%.*s", digestLength, document.PacketsSHA256), Digest: computeDigest(body),
	}
	summary.Criteria, summary.LeadingSet, summary.WithheldSiteCount = document.Profile, document.LeadingSet, document.WithheldSiteCount
	if document.Status != statusSuggestion {
		summary.Message = document.Message
	}
	builder := newStateBuilder(sites)
	for _, site := range document.Included {
		if index := builder.setState(site.Site, stateIncluded); site.EvidenceVersion > 1 {
			summary.RefreshedSites[index] = site.EvidenceVersion
		}
	}
	for _, site := range document.Abstained {
		builder.setState(site, stateAbstained)
	}
	for _, site := range document.Refused {
		if site.Reason == "duplicate" {
			builder.setState(site.Site, stateDuplicate)
		} else if index := builder.setState(site.Site, stateRefused); site.Reason == "budget_exhausted" {
			summary.ExhaustedSites = append(summary.ExhaustedSites, index)
		}
	}
	for _, site := range document.Missing {
		if site.MayHoldCases {
			builder.setState(site.Site, stateMissingHolder)
			if site.Reason == "late" {
				summary.LateHolderCount++
			}
		} else {
			builder.setState(site.Site, stateMissingNoCases)
		}
	}
	summary.States, summary.UnknownSiteCount = string(builder.states), builder.unknownCount
	return summary, nil
}

func summarizePackets(queryID string, body []byte, sites []string) (*packetsSummary, []release, error) {
	document, schemaErr, err := decodePackets(body, sites)
	if err != nil {
		return nil, nil, err
	}
	summary := &packetsSummary{QueryID: queryID, Digest: computeDigest(body), Courses: map[string]int{}, SitePatientCounts: make([]int32, len(sites))}
	summary.Therapies, summary.SiteCountsHashes = document.Therapies, make([]uint32, len(sites))
	if document.MethodVersion >= 4 {
		summary.SiteSectionsHashes = make([]uint32, len(sites))
	}
	if schemaErr != nil {
		summary.SchemaError = schemaErr.Error()
	}
	for _, site := range document.Sites {
		if site.State == "included" || site.State == "abstained" {
			summary.HeardBound += site.CatalogBound
		} else if site.Reason != "duplicate" || document.MethodVersion >= 3 {
			summary.UnheardBound += site.CatalogBound
			if !slices.Contains([]string{"late", "shed", "budget_exhausted"}, site.Reason) {
				summary.UnreachableBound += site.CatalogBound
				summary.UnreachableCount++
			}
		}
	}
	if document.Profile.formatKey() == probeProfileKey {
		summary.UnreachedBounds = document.listUnreachedBounds(sites)
	}
	summary.WithheldBounds = map[int]int{}
	for _, withheld := range document.Withheld {
		if index, isKnown := slices.BinarySearch(sites, withheld.Site); isKnown {
			summary.WithheldBounds[index] = withheld.Bound
		}
		summary.UnheardBound += withheld.Bound
	}
	builder := newStateBuilder(sites)
	var releases []release
	for _, packet := range document.Packets {
		if len(packet.Responders) != len(document.Therapies) || len(packet.NonResponders) != len(document.Therapies) {
			return nil, nil, fmt.Errorf("packet of %s does not have %d therapies", packet.Site, len(document.Therapies))
		}
		if index := builder.setState(packet.Site, stateIncluded); index < len(sites) && sites[index] == packet.Site {
			summary.SitePatientCounts[index] = int32(packet.PatientCount)
			summary.SiteCountsHashes[index] = hashCounts(packet.Responders, packet.NonResponders)
			if packet.UnsentBound > 0 {
				summary.StaleSites = append(summary.StaleSites, index)
			}
			if summary.SiteSectionsHashes != nil {
				summary.SiteSectionsHashes[index] = hashSections(packet.Partners, packet.Excluded, packet.MostlyAltered)
			}
		}
		summary.PatientCount += packet.PatientCount
		summary.UnheardBound += packet.UnsentBound
		if slices.Contains(packet.UnpaidSections, "blocks") || slices.Contains(packet.UnpaidSections, "earlier") {
			summary.IncompletePatientCount += packet.PatientCount
		}
		for index, therapy := range document.Therapies {
			summary.Courses[therapy] += packet.Responders[index] + packet.NonResponders[index]
		}
		releases = append(releases, packet.listReleases(document.Therapies)...)
	}
	summary.States = string(builder.states)
	return summary, releases, nil
}
