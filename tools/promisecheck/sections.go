package main

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"iter"
	"regexp"
	"slices"
	"strings"
)

const blockFloor = 10

var cancerTypePattern = regexp.MustCompile(`^[A-Z0-9_/-]{1,64}$`)

// packetCounts holds the members that a packet shares with its blocks and its earlier packet.
type packetCounts struct {
	PatientCount       int `json:"patient_count"`
	Responders         []int
	NonResponders      []int `json:"non_responders"`
	Excess, Overlap    []int
	CombinationCourses []int `json:"combination_courses"`
}

// packetSections holds the members that method version 4 adds to a packet.
type packetSections struct {
	Blocks []struct {
		CancerType string `json:"cancer_type"`
		packetCounts
	}
	Earlier *struct {
		EvidenceVersion uint16 `json:"evidence_version"`
		ReleaseID       string `json:"release_id"`
		packetCounts
	}
	Partners      [][]int
	Excluded      []int
	MostlyAltered []int `json:"mostly_altered"`
	UnsentBound   int   `json:"unsent_bound"`
	// UnpaidSections needs method version 5.
	UnpaidSections []string `json:"unpaid_sections"`
}

// arePossible reports whether some patients can have the counts.
func (c *packetCounts) arePossible(therapyCount int) bool {
	if len(c.Responders) != therapyCount || len(c.NonResponders) != therapyCount {
		return false
	}
	for _, column := range [][]int{c.Excess, c.Overlap, c.CombinationCourses} {
		for index, value := range column {
			if index >= therapyCount || max(value, -value) > 16*(c.Responders[index]+c.NonResponders[index]) {
				return false
			}
		}
	}
	for index, responderCount := range c.Responders {
		if min(responderCount, c.NonResponders[index]) < 0 || responderCount+c.NonResponders[index] > c.PatientCount {
			return false
		}
	}
	return true
}

// hasValidSections reports whether the sections hold only counts that agree with the packet's own, which must be possible.
func (p *sitePacket) hasValidSections() bool {
	therapyCount := len(p.Responders)
	for _, block := range p.Blocks {
		if !cancerTypePattern.MatchString(block.CancerType) || block.PatientCount < blockFloor || !block.arePossible(therapyCount) {
			return false
		}
	}
	isNoTherapy := func(index int) bool { return index < 0 || index >= therapyCount }
	for _, triple := range p.Partners {
		if len(triple) != 3 || slices.ContainsFunc(triple[:2], isNoTherapy) || triple[2] > p.Responders[triple[0]]+p.NonResponders[triple[0]] {
			return false
		}
	}
	isEarlierValid := p.Earlier == nil || releaseIDPattern.MatchString(p.Earlier.ReleaseID) && p.Earlier.arePossible(therapyCount)
	return isEarlierValid && p.computeRemainder().arePossible(therapyCount) && !slices.ContainsFunc(slices.Concat(p.Excluded, p.MostlyAltered), isNoTherapy)
}

// computeRemainder returns the patients and outcomes of the packet less those of its blocks, which must have its therapies.
func (p *sitePacket) computeRemainder() *packetCounts {
	remainder := &packetCounts{PatientCount: p.PatientCount, Responders: slices.Clone(p.Responders), NonResponders: slices.Clone(p.NonResponders)}
	for _, block := range p.Blocks {
		remainder.PatientCount -= block.PatientCount
		for index := range remainder.Responders {
			remainder.Responders[index] -= block.Responders[index]
			remainder.NonResponders[index] -= block.NonResponders[index]
		}
	}
	return remainder
}

// listReleases returns the packet and, if its sections are valid, the further releases in them.
func (p *sitePacket) listReleases(therapies []string) (releases []release) {
	addRelease := func(id string, counts *packetCounts) {
		releases = append(releases, release{
			Site: p.Site, ID: id, PatientCount: counts.PatientCount, Therapies: therapies, Responders: counts.Responders, NonResponders: counts.NonResponders,
			CountsDigest: computeDigest(fmt.Append(nil, counts.PatientCount, counts.Responders, counts.NonResponders)),
		})
	}
	addRelease(p.ReleaseID, &p.packetCounts)
	if !p.hasValidSections() {
		return releases
	}
	if p.Earlier != nil {
		addRelease(p.Earlier.ReleaseID, &p.Earlier.packetCounts)
	}
	for index := range p.Blocks {
		addRelease("", &p.Blocks[index].packetCounts)
	}
	if remainder := p.computeRemainder(); len(p.Blocks) > 0 && remainder.PatientCount > 0 {
		addRelease("", remainder)
	}
	return releases
}

// formatContent describes the counts of r in a way that no change of the therapy list alters.
func (r *release) formatContent() string {
	var pairs []string
	for index, responderCount := range r.Responders {
		if responderCount+r.NonResponders[index] > 0 {
			pairs = append(pairs, fmt.Sprint(responderCount, r.NonResponders[index]))
		}
	}
	slices.Sort(pairs)
	return fmt.Sprintln(r.Site, r.PatientCount, pairs)
}

// identifyParts gives an id to each block and remainder, which the documents show without one. A part gets the id of a packet
// with its counts, or of one that only the traces show and that has its size. So the distinct ids never overstate the cost.
func identifyParts(releases, tracedReleases []*release) {
	idByContent, isIdentified, tracedIDsBySize := map[string]string{}, map[string]bool{}, map[string][]string{}
	for _, r := range releases {
		if r.ID != "" {
			idByContent[r.formatContent()], isIdentified[r.Site+r.ID] = r.ID, true
		}
	}
	for _, r := range tracedReleases {
		if size := fmt.Sprintln(r.Site, r.PatientCount); !isIdentified[r.Site+r.ID] {
			tracedIDsBySize[size], isIdentified[r.Site+r.ID] = append(tracedIDsBySize[size], r.ID), true
		}
	}
	for _, r := range releases {
		if r.ID != "" {
			continue
		}
		content, size := r.formatContent(), fmt.Sprintln(r.Site, r.PatientCount)
		if tracedIDs := tracedIDsBySize[size]; idByContent[content] == "" && len(tracedIDs) > 0 {
			idByContent[content], tracedIDsBySize[size] = tracedIDs[0], tracedIDs[1:]
		}
		// Like a traced release it has no counts, since an equal content can belong to other therapies.
		*r = release{Site: r.Site, ID: cmp.Or(idByContent[content], content), PatientCount: r.PatientCount, Time: r.Time}
	}
}

func hashSections(partners [][]int, excluded, mostlyAltered []int) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, partners, excluded, mostlyAltered))
}

// therapyByPartnerDrug holds the drugs that a synthetic regimen combines with one of another default therapy.
var therapyByPartnerDrug = map[string]string{
	"carboplatin": "platinum", "oxaliplatin": "platinum", "paclitaxel": "taxane", "docetaxel": "taxane",
	"fluorouracil": "fluoropyrimidine", "capecitabine": "fluoropyrimidine", "cetuximab": "egfr_inhibitor",
	"pembrolizumab": "anti_pd1", "atezolizumab": "anti_pd1", "ramucirumab": "anti_vegf",
}

// countPartners returns the member "partners" for the counted courses, whose therapies must be listed.
func countPartners(counted iter.Seq[*course], therapies []string) (partners [][]int) {
	courseCounts := make([]int, len(therapies)*len(therapies))
	for row := range counted {
		for drug := range strings.SplitSeq(row.regimen, "+") {
			partnerIndex := slices.Index(therapies, therapyByPartnerDrug[drug])
			if partnerIndex >= 0 && therapies[partnerIndex] != row.therapy {
				courseCounts[slices.Index(therapies, row.therapy)*len(therapies)+partnerIndex]++
			}
		}
	}
	for index, courseCount := range courseCounts {
		if courseCount > 0 {
			partners = append(partners, []int{index / len(therapies), index % len(therapies), courseCount})
		}
	}
	return partners
}

// countExclusions returns the members "excluded" and "mostly_altered" for the courses that meet criteria.
func countExclusions(matching []*course, criteria, therapies []string) (excluded, mostlyAltered []int) {
	countPatients := func(isSelected func(*course) bool) int {
		patients := map[string]bool{}
		for _, row := range matching {
			if isSelected(row) {
				patients[row.patientID] = true
			}
		}
		return len(patients)
	}
	for index, therapy := range therapies {
		if namesTarget(criteria, therapy) || countPatients(func(row *course) bool { return row.therapy == therapy && row.hasAlteredTarget }) < patientFloor {
			continue
		}
		excluded = append(excluded, index)
		if 2*countPatients(func(row *course) bool { return namesTarget(row.alteredGenes, therapy) }) > countPatients(func(*course) bool { return true }) {
			mostlyAltered = append(mostlyAltered, index)
		}
	}
	return excluded, mostlyAltered
}
