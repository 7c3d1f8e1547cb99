package evaluation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// LifetimeOptions sizes the lifetime study.
type LifetimeOptions struct {
	MonthCount, DailyQuestionCount int
	// The lists hold the first export's patient count of each simulated site: with an ordinary
	// panel, with a dense one, and with an ordinary one and a gap in the audit log each year. A 0 is ignored.
	SiteSizes, DenseSiteSizes, CrashingSiteSizes []int
}

// DefaultLifetimeOptions takes about four CPU-hours, mostly for the largest site and the larger dense one.
var DefaultLifetimeOptions = LifetimeOptions{
	MonthCount: 60, DailyQuestionCount: 25_000,
	SiteSizes: []int{2_000, 6_000, 20_000, 200_000}, DenseSiteSizes: []int{2_000, 20_000}, CrashingSiteSizes: []int{20_000},
}

// The targets of the lifetime study, in percent.
const (
	maxBudgetEscalationPercent = 0.1
	minRetainedPercent         = 85
)

// patientsPerReference is the number of the network's patients for whom one of the referenceCohort stands.
const patientsPerReference = 40

// listSiteKinds returns the sites of the network with ordinary panels, or of that with dense ones.
func (o *LifetimeOptions) listSiteKinds(hasDensePanel bool) (kinds []siteKind) {
	for _, size := range o.SiteSizes {
		kinds = append(kinds, siteKind{patientCount: size})
	}
	for _, size := range o.CrashingSiteSizes {
		kinds = append(kinds, siteKind{patientCount: size, hasYearlyGap: true})
	}
	for _, size := range o.DenseSiteSizes {
		kinds = append(kinds, siteKind{patientCount: size, hasDensePanel: true})
	}
	return slices.DeleteFunc(kinds, func(kind siteKind) bool { return kind.patientCount == 0 || kind.hasDensePanel != hasDensePanel })
}

func runLifetimeStudy(options *Options, report *Report) error {
	if o := &options.Lifetime; o.MonthCount < 1 || o.MonthCount > synth.MaxMonth || o.DailyQuestionCount < 1 || o.DailyQuestionCount > maxCount {
		return fmt.Errorf("month count %d must be 1 to %d, and daily question count %d must be 1 to %d", o.MonthCount, synth.MaxMonth, o.DailyQuestionCount, maxCount)
	}
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	var sitesByPanel [2][]*lifetimeSite
	if err := errors.Join(mapInParallel(len(sitesByPanel), func(index int) (err error) {
		sitesByPanel[index], err = simulateLifetime(options, network, index == 1)
		return err
	})...); err != nil {
		return err
	}
	sites := slices.Concat(sitesByPanel[:]...)
	if len(sites) == 0 {
		return errors.New("every site size is 0")
	}
	addLifetimeTables(sites, report)
	addLifetimeChecks(sites, network, report)
	return nil
}

// simulateLifetime runs each site through the same months of traffic. hasDensePanel applies to the whole network and to its questions.
func simulateLifetime(options *Options, network *synth.Network, hasDensePanel bool) ([]*lifetimeSite, error) {
	lifetime, networkDefinition := &options.Lifetime, definition.DefaultDefinition()
	var sites []*lifetimeSite
	for _, kind := range lifetime.listSiteKinds(hasDensePanel) {
		site, err := newLifetimeSite(kind, options.Seed, networkDefinition)
		if err != nil {
			return nil, err
		}
		sites = append(sites, site)
	}
	if len(sites) == 0 {
		return nil, nil
	}
	patientCount := 0
	for _, member := range network.Sites {
		patientCount += member.CaseCount
	}
	reference, err := newReferenceCohort(options.Seed, patientCount/patientsPerReference, hasDensePanel, networkDefinition)
	if err != nil {
		return nil, err
	}
	traffic := &lifetimeTraffic{
		seed: options.Seed, monthlyQuestionCount: lifetime.DailyQuestionCount * daysPerYear / monthsPerYear,
		hasDensePanel: hasDensePanel, definition: networkDefinition, reference: reference, recurring: map[string][]monthlyQuery{},
	}
	for month := range lifetime.MonthCount {
		queries, err := traffic.drawMonth(month)
		if err != nil {
			return nil, err
		}
		model := newNetworkModel(network.Sites, options.Seed, month)
		if err := errors.Join(mapInParallel(len(sites), func(index int) error { return sites[index].runMonth(queries, model) })...); err != nil {
			return nil, fmt.Errorf("month %d: %w", month+1, err)
		}
		if options.OnProgress != nil {
			options.OnProgress(describeMonth(sites, month))
		}
	}
	return sites, nil
}

func describeMonth(sites []*lifetimeSite, month int) string {
	text := fmt.Sprintf("month %d", month+1)
	for _, site := range sites {
		m := &site.months[month]
		text += fmt.Sprintf("; %s: %d of %d points, %d of %d queries refused (%d rare), %d of %d patients retained",
			site.formatName(), m.spent, m.limit, m.refusedCount, m.queryCount, m.refusedRareCount, m.fewRetainedCount, m.fewMatchedCount)
	}
	return text
}

// addLifetimeTables shows the first month, the last one of each year, and the last of all.
func addLifetimeTables(sites []*lifetimeSite, report *Report) {
	header, shownMonths := []string{"patients at the first import"}, []int{}
	for month := range sites[0].months {
		if month == 0 || (month+1)%monthsPerYear == 0 || month+1 == len(sites[0].months) {
			header, shownMonths = append(header, fmt.Sprint("month ", month+1)), append(shownMonths, month)
		}
	}
	addMonthlyTable := func(title string, formatCell func(*siteMonth) string) {
		table := report.addTable(title, header...)
		for _, site := range sites {
			row := []string{site.formatName()}
			for _, month := range shownMonths {
				row = append(row, formatCell(&site.months[month]))
			}
			table.addRow(row...)
		}
	}
	addMonthlyTable("Points spent, % of the limit", func(m *siteMonth) string { return fmt.Sprintf("%.1f", 100*float64(m.spent)/float64(m.limit)) })
	addMonthlyTable("Queries refused for budget, %: all; rare profiles", func(m *siteMonth) string {
		return fmt.Sprintf("%.3f; %.3f", 100*float64(m.refusedCount)/float64(m.queryCount), 100*float64(m.refusedRareCount)/float64(m.queryCount))
	})
	addMonthlyTable("Patients retained where the answer asks for 3 to 9 matches: % of the matches in all queries", func(m *siteMonth) string {
		return fmt.Sprintf("%.1f of %d", m.computeRetainedPercent(), m.fewMatchedCount)
	})
	table := report.addTable("Points per patient at the end: a packet's cost, divided among its patients", header[0], "median", "mean", "99th percentile", "most exposed")
	for _, site := range sites {
		patientCount := site.version.PatientCount()
		exposures := slices.Sorted(maps.Values(site.exposures))
		exposures = append(make([]float64, patientCount), exposures...)[len(exposures):]
		table.addRow(site.formatName(), fmt.Sprintf("%.1f", exposures[patientCount/2]), fmt.Sprintf("%.1f", computeMean(exposures)),
			fmt.Sprintf("%.0f", exposures[patientCount*99/100]), fmt.Sprintf("%.0f", exposures[patientCount-1]))
	}
}

func addLifetimeChecks(sites []*lifetimeSite, network *synth.Network, report *Report) {
	var ordinarySites []*lifetimeSite
	for _, site := range sites {
		var refusedCount, refusedRareCount int
		for _, m := range site.months {
			refusedCount, refusedRareCount = refusedCount+m.refusedCount, refusedRareCount+m.refusedRareCount
		}
		if site.hasDensePanel {
			report.requireAtMost(site.formatName()+": rare profiles refused", float64(refusedRareCount), 0)
		} else {
			report.requireAtMost(site.formatName()+": queries refused", float64(refusedCount), 0)
		}
		if site.siteKind == (siteKind{patientCount: site.patientCount}) {
			ordinarySites = append(ordinarySites, site)
		}
	}
	if len(ordinarySites) == 0 {
		return
	}
	// refusedPercent is a union bound. The modelled sites never run short, so StudyWithholding has the escalations if all do.
	refusedPercent, retainedPercent := 0.0, 100.0
	for _, m := range sumOverNetwork(ordinarySites, network) {
		refusedPercent = max(refusedPercent, 100*float64(m.refusedCount*len(network.Sites))/float64(m.queryCount))
		retainedPercent = min(retainedPercent, m.computeRetainedPercent())
	}
	report.requireAtMost("queries that some site refuses in the worst month, %", min(refusedPercent, 100), maxBudgetEscalationPercent)
	report.requireAtLeast("patients retained at sites with 3 to 9 matches in the worst month, %", retainedPercent, minRetainedPercent)
}

// sumOverNetwork returns the counts of each month if every site of network has those of the simulated one of the nearest size.
func sumOverNetwork(sites []*lifetimeSite, network *synth.Network) []siteMonth {
	sums := make([]siteMonth, len(sites[0].months))
	for _, member := range network.Sites {
		getDistance := func(site *lifetimeSite) float64 {
			return math.Abs(math.Log(float64(site.patientCount) / float64(member.CaseCount)))
		}
		nearest := slices.MinFunc(sites, func(a, b *lifetimeSite) int { return cmp.Compare(getDistance(a), getDistance(b)) })
		for month, m := range nearest.months {
			sum := &sums[month]
			sum.queryCount, sum.refusedCount = sum.queryCount+m.queryCount, sum.refusedCount+m.refusedCount
			sum.fewMatchedCount, sum.fewRetainedCount = sum.fewMatchedCount+m.fewMatchedCount, sum.fewRetainedCount+m.fewRetainedCount
		}
	}
	return sums
}
