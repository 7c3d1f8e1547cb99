package status

import (
	"fmt"
	"strings"

	"tolvera.example/oncopool/client"
)

// minPreparedShare is the share of the sites, and of their patients, that must serve a definition
// before it becomes active. It equals the evidence coverage that a suggestion needs.
const minPreparedShare = 0.9

// Preparation is the progress toward a proposed definition. It leaves out paused sites, which release nothing.
type Preparation struct {
	SiteCount, PreparedCount int
	// PatientShare is the prepared sites' share of the catalogs' totals, which only a coordinator knows.
	PatientShare float64
	// AwaitedSites are online and not prepared, so a switch would lose their packets.
	AwaitedSites []string
}

// MeasurePreparation summarizes SiteStatus.Prepared.
func MeasurePreparation(sites []client.SiteStatus) (progress Preparation) {
	var patientCount, unpreparedPatientCount int
	for _, site := range sites {
		if site.Paused {
			continue
		}
		progress.SiteCount++
		patientCount += site.PatientBound
		if site.Prepared {
			progress.PreparedCount++
		} else if unpreparedPatientCount += site.PatientBound; site.Online {
			progress.AwaitedSites = append(progress.AwaitedSites, site.Name)
		}
	}
	progress.PatientShare = 1 - float64(unpreparedPatientCount)/float64(max(patientCount, 1))
	return progress
}

// IsSufficient reports whether the network may switch.
func (p Preparation) IsSufficient() bool {
	return len(p.AwaitedSites) == 0 && float64(p.PreparedCount) >= minPreparedShare*float64(p.SiteCount) && p.PatientShare >= minPreparedShare
}

func (p Preparation) String() string {
	text := fmt.Sprintf("%d of %d sites are prepared", p.PreparedCount, p.SiteCount)
	if count := len(p.AwaitedSites); count > 0 {
		text += fmt.Sprintf("; waiting for %d online sites, first %s", count, strings.Join(p.AwaitedSites[:min(count, 5)], ", "))
	}
	return text
}

// DescribeDefinition returns a line about the network's definition, or nothing while the store holds none.
func DescribeDefinition(view *client.NetworkStatus) string {
	switch {
	case view.Definition == "":
		return ""
	case view.NextDefinition == "":
		return fmt.Sprintf("Definition %s is active.\n", view.Definition)
	}
	return fmt.Sprintf("Definition %s is active, and %s is proposed: %s.\n", view.Definition, view.NextDefinition, MeasurePreparation(view.Sites))
}
