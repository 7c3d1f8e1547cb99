package history

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// costNumerator makes the first release of a packet of n patients cost costNumerator / n points.
const costNumerator = 30

// SentPackets maps a site to the patient count of each packet that it sent, by release id.
type SentPackets map[string]map[[16]byte]uint64

// ReadReleaseTraces merges the files that fault.ReleaseTrace wrote.
func ReadReleaseTraces(paths []string) (SentPackets, error) {
	sent := SentPackets{}
	for _, path := range paths {
		if err := sent.readTrace(path); err != nil {
			return nil, fmt.Errorf("release trace %s: %w", path, err)
		}
	}
	return sent, nil
}

func (sent SentPackets) readTrace(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	for scanner.Scan() {
		site, rest, _ := strings.Cut(scanner.Text(), " ")
		idText, countText, _ := strings.Cut(rest, " ")
		id, idErr := hex.DecodeString(idText)
		patientCount, countErr := strconv.ParseUint(countText, 10, 32)
		if idErr != nil || countErr != nil || len(id) != 16 || patientCount == 0 {
			return fmt.Errorf("line %q is not SITE RELEASE_ID PATIENT_COUNT", scanner.Text())
		}
		if sent[site] == nil {
			sent[site] = map[[16]byte]uint64{}
		}
		sent[site][[16]byte(id)] = patientCount
	}
	return scanner.Err()
}

// ComputeCost returns the points that the packets of site cost.
func (sent SentPackets) ComputeCost(site string) (points uint64) {
	for _, patientCount := range sent[site] {
		points += costNumerator / patientCount
	}
	return points
}

// Budget is a site's response to GET /v1/budget.
type Budget struct {
	Limit uint64 `json:"limit"`
	Spent uint64 `json:"spent"`
}

// SiteBudget is what a site reports about itself.
type SiteBudget struct {
	// Readings holds the site's budget over time. The last was read after the traces.
	Readings []Budget
	// Logged holds the release ids in the site's log. It is nil for a site
	// whose disk was wiped, restored or cloned, which may lose records.
	Logged map[[16]byte]bool
}

// CheckBudget compares what site sent with what it reports.
func CheckBudget(site string, sent SentPackets, reported SiteBudget, violations *Violations) {
	var last Budget
	for _, reading := range reported.Readings {
		if reading.Spent < last.Spent {
			violations.Addf(PromiseBudget, site, "spent decreased from %d to %d", last.Spent, reading.Spent)
		}
		last = reading
	}
	if cost := sent.ComputeCost(site); cost > last.Limit || cost > last.Spent {
		violations.Addf(PromiseBudget, site, "the packets sent cost %d points, but spent is %d and the limit is %d", cost, last.Spent, last.Limit)
	}
	if reported.Logged == nil {
		return
	}
	for id := range sent[site] {
		if !reported.Logged[id] {
			violations.Addf(PromiseBudget, site, "packet %x was sent, but its charge is not in the site's log", id)
		}
	}
}
