package evaluation

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// repeatsCounts reports whether several packets of inputs have the outcome counts of packet.
func repeatsCounts(inputs *answer.Inputs, packet *evidence.Packet) bool {
	return len(slices.DeleteFunc(evidence.ListPackets(inputs.Sites), func(other *evidence.Packet) bool {
		return !slices.Equal(other.Responders, packet.Responders) || !slices.Equal(other.NonResponders, packet.NonResponders)
	})) > 1
}

// runSharedPatientAlarms counts the warnings of shared patients in n, whose sites share none.
// The exposures of targets are rare profiles, whose small packets are most often equal.
func runSharedPatientAlarms(n *policyNetwork, planted []synth.PlantedVariant, targets []target, options *Options, report *Report) {
	var exposedProfiles []profile.Profile
	for _, t := range targets {
		for _, e := range t.exposures {
			exposedProfiles = append(exposedProfiles, e.profile)
		}
	}
	// The generator gives a planted variant equal counts at all its sites, so a warning about those is not false.
	var plantedPackets []*evidence.Packet
	for _, variant := range planted {
		plantedPackets = append(plantedPackets, evidence.ListPackets(n.askSites(variant.Profile).Sites)...)
	}
	table := report.addTable("False warnings of shared patients", "profiles", "distinct answers with figures", "warned")
	addRow := func(name string, profiles []profile.Profile) {
		slices.SortFunc(profiles, func(a, b profile.Profile) int { return strings.Compare(a.Key(), b.Key()) })
		profiles = slices.CompactFunc(profiles, func(a, b profile.Profile) bool { return a.Key() == b.Key() })
		type result struct{ hasFigures, isWarned bool }
		var warned average
		for _, r := range mapInParallel(len(profiles), func(index int) result {
			inputs := n.askSites(profiles[index])
			if slices.ContainsFunc(plantedPackets, func(packet *evidence.Packet) bool { return repeatsCounts(inputs, packet) }) {
				return result{}
			}
			record := answer.NewRecord(inputs, answer.Decide(inputs), gather.ClosedByComplete)
			return result{record.Decision.HasFigures(), bytes.Contains(record.AnswerJSON(), []byte(strconv.Quote(inspect.WarningSharedPatients)))}
		}) {
			if r.hasFigures {
				warned.addEvent(r.isWarned)
			}
		}
		table.addRow(name, fmt.Sprint(warned.count), warned.formatPercent(2))
		report.requireAtMost("false warnings of shared patients, "+name+", %", warned.computePercent(), 1)
	}
	addRow("traffic", drawTrafficProfiles(options))
	addRow("profiles of single patients", exposedProfiles)
}
