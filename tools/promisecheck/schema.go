package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"time"
)

var (
	releaseIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)
	// siteStatePattern matches "STATE/REASON".
	siteStatePattern = regexp.MustCompile(`^(included/|abstained/((endpoint|dimension)_not_recorded|withheld)?|(refused|missing)/[a-z_]{1,24})$`)
)

// A packetsDocument has exactly the members that the specifications in tools/answer_verifier list.
type packetsDocument struct {
	QueryID         string    `json:"query_id"`
	MethodVersion   int       `json:"method_version"`
	CreatedAt       time.Time `json:"created_at"`
	ClosedBy        string    `json:"closed_by"`
	Standings       []string
	TherapyNotes    []string `json:"therapy_notes"`
	IsSingleStratum bool     `json:"single_stratum"`
	RulesVersion    string   `json:"rules_version"`
	NotMatched      []string `json:"not_matched"`
	PatientBlock    string   `json:"patient_block"`
	// Assessments come from the request and the clinical rules, and hold nothing from a site.
	Assessments []map[string]any
	Hospital    string
	Profile     tumorProfile
	Therapies   []string
	Drugs       [][]string
	Warnings    []struct{ Code, Message, Therapy, Gene string }
	Packets     []sitePacket
	Withheld    []struct {
		Site  string
		Bound int
	}
	Sites []struct {
		Site, Region, State, Reason string
		ImportedAt                  int64 `json:"imported_at"`
		CatalogBound                int   `json:"catalog_bound"`
	}
}

type sitePacket struct {
	Site            string
	EvidenceVersion uint16    `json:"evidence_version"`
	ReleaseID       string    `json:"release_id"`
	StandardErrors  []float64 `json:"std_error"`
	NoiseVariance   float64   `json:"noise_variance"`
	packetCounts
	packetSections
}

// decodePackets returns err for a body that cannot be summarized, and schemaErr for one that holds more than the documented counts.
func decodePackets(body []byte, sites []string) (document packetsDocument, schemaErr, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if schemaErr = decoder.Decode(&document); schemaErr != nil || decoder.More() {
		err = json.Unmarshal(body, &document)
		return document, schemaErr, err
	}
	for _, site := range document.Sites {
		_, isKnown := slices.BinarySearch(sites, site.Site)
		// A site that withheld keeps the bound that it sent if it then refuses, or misses the second request.
		isUnheard := site.State == "refused" || site.State == "missing"
		isSentBound := document.MethodVersion >= 4 && isUnheard && slices.Contains(withheldBounds, site.CatalogBound)
		isBoundValid := isRoundedBound(site.CatalogBound) || isSentBound
		if site.Reason == "duplicate" {
			isBoundValid = site.State == "refused" && document.isDuplicateBound(site.CatalogBound)
		}
		if !isKnown || !siteStatePattern.MatchString(site.State+"/"+site.Reason) || !isBoundValid {
			return document, fmt.Errorf("site entry %+v needs a known site, a known state and a catalog_bound that the method allows", site), nil
		}
	}
	for _, withheld := range document.Withheld {
		if _, isKnown := slices.BinarySearch(sites, withheld.Site); !isKnown || !slices.Contains(withheldBounds, withheld.Bound) {
			return document, fmt.Errorf("withheld entry %+v needs a known site and one of the bounds %v", withheld, withheldBounds), nil
		}
	}
	for _, packet := range document.Packets {
		if _, isKnown := slices.BinarySearch(sites, packet.Site); !isKnown || !packet.holdsOnlyCounts() {
			return document, fmt.Errorf("packet %+v holds more than exact counts of a known site", packet), nil
		}
	}
	return document, nil, nil
}

// isDuplicateBound applies the table under "Coverage" in tools/answer_verifier/method-3.md. A positive bound is at most the patient count
// of a packet that counts, or what a rounded bound has beyond that of an unheard site that counts, which is at least half of it.
func (d *packetsDocument) isDuplicateBound(bound int) bool {
	if bound <= 0 || d.MethodVersion < 3 {
		return bound == 0
	}
	for _, site := range d.Sites {
		if total := site.CatalogBound + bound; site.Reason != "" && site.Reason != "duplicate" && bound <= site.CatalogBound && total < unknownBound && isRoundedBound(total) {
			return true
		}
	}
	return slices.ContainsFunc(d.Packets, func(packet sitePacket) bool { return bound <= packet.PatientCount })
}

const unknownBound = 1<<24 + 1

// isRoundedBound accepts a multiple of 4 with at most three significant bits, and the bound of an unknown catalog.
func isRoundedBound(bound int) bool {
	return bound == unknownBound || bound%4 == 0 && bits.Len(uint(bound))-bits.TrailingZeros(uint(bound)) <= 3
}

// holdsOnlyCounts requires std_error to follow from the counts, so that it carries no further information.
func (p *sitePacket) holdsOnlyCounts() bool {
	hasPossibleCounts := p.arePossible(len(p.StandardErrors)) && p.hasValidSections()
	if !releaseIDPattern.MatchString(p.ReleaseID) || p.NoiseVariance != 0 || !hasPossibleCounts {
		return false
	}
	for index, responderCount := range p.Responders {
		alpha, beta := float64(responderCount+1), float64(p.NonResponders[index]+1)
		expected := math.Sqrt(alpha*beta/(alpha+beta+1)) / (alpha + beta)
		if math.Abs(p.StandardErrors[index]-expected) > 1e-6 {
			return false
		}
	}
	return true
}
