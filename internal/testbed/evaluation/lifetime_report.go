package evaluation

import (
	"cmp"
	"fmt"
	"slices"
)

const siteColumn = "patients at the first import"

func addLifetimeResults(studies []*panelStudy, report *Report) {
	var histories []*siteHistory
	for _, study := range studies {
		histories = append(histories, study.histories...)
	}
	addSiteTables(histories, report)
	for _, study := range studies {
		study.addAnswerResults(report)
		study.addSiteChecks(report)
	}
}

// listShownMonths returns the first month, the last one of each year and the last of all, and the header of a table by site and those months.
func listShownMonths(monthCount int) (months []int, header []string) {
	header = []string{siteColumn}
	for month := range monthCount {
		if month == 0 || (month+1)%monthsPerYear == 0 || month+1 == monthCount {
			header, months = append(header, fmt.Sprint("month ", month+1)), append(months, month)
		}
	}
	return months, header
}

func addSiteTables(histories []*siteHistory, report *Report) {
	shownMonths, header := listShownMonths(len(histories[0].Months))
	addMonthlyTable := func(title string, formatCell func(*siteMonth) string) {
		table := report.addTable(title, header...)
		for _, history := range histories {
			row := []string{history.formatName()}
			for _, month := range shownMonths {
				row = append(row, formatCell(&history.Months[month]))
			}
			table.addRow(row...)
		}
	}
	addMonthlyTable("Points spent, % of the limit", func(m *siteMonth) string { return fmt.Sprintf("%.1f", 100*float64(m.Spent)/float64(m.Limit)) })
	addMonthlyTable("Patients retained where the answer asks for 3 to 9 matches: % of the matches in all queries", func(m *siteMonth) string {
		if m.FewMatchedCount == 0 {
			return "n/a"
		}
		return fmt.Sprintf("%.1f of %d", m.computeRetainedPercent(), m.FewMatchedCount)
	})
	refusals := report.addTable("Queries refused for budget", siteColumn, "first month with a refusal", "most in a month", "queries in a month")
	exposures := report.addTable("Points per patient at the end: a packet's cost, divided among its patients", siteColumn, "median", "mean", "99th percentile", "most exposed")
	for _, history := range histories {
		firstMonth := "none"
		if month := slices.IndexFunc(history.Months, func(m siteMonth) bool { return m.RefusedCount > 0 }); month >= 0 {
			firstMonth = fmt.Sprint(month + 1)
		}
		worst, e := slices.MaxFunc(history.Months, func(a, b siteMonth) int { return a.RefusedCount - b.RefusedCount }), &history.Exposure
		refusals.addRow(history.formatName(), firstMonth, fmt.Sprint(worst.RefusedCount), fmt.Sprint(worst.QueryCount))
		exposures.addRow(history.formatName(), fmt.Sprintf("%.1f", e.Median), fmt.Sprintf("%.1f", e.Mean), fmt.Sprintf("%.0f", e.Percentile99), fmt.Sprintf("%.0f", e.Max))
	}
}

// summarizeMonths returns the mean and the maximum of each event, in percent.
func summarizeMonths(months []answerMonth) (mean, worst answerMonth) {
	for _, month := range months {
		for event, share := range month {
			mean[event], worst[event] = mean[event]+100*share/float64(len(months)), max(worst[event], 100*share)
		}
	}
	return mean, worst
}

func (s *panelStudy) addAnswerResults(report *Report) {
	if len(s.answers) == 0 {
		return
	}
	shownMonths, header := listShownMonths(len(s.answers))
	spending := report.addTable("Points spent in the whole network with "+s.formatName()+", % of the limit", header...)
	for index, history := range s.listUninterrupted() {
		row := []string{fmt.Sprint(history.PatientCount)}
		for _, month := range shownMonths {
			row = append(row, fmt.Sprintf("%.1f", s.spentPercents[month][index]))
		}
		spending.addRow(row...)
	}
	answers := report.addTable("Answers of the whole network with "+s.formatName()+", % of the queries: the mean; the worst month",
		"year", "second round trip", "a site refuses", "the same, for a rare profile", "escalates for budget",
		"further second round trips with outcomes", "further escalations with outcomes", "the leader of all packets is outside the set")
	addRow := func(name string, months []answerMonth) {
		mean, worst := summarizeMonths(months)
		row := []string{name}
		for event := range eventCount {
			row = append(row, fmt.Sprintf("%.3f", mean[event]))
			if event < eventFurtherSecondRound {
				row[len(row)-1] += fmt.Sprintf("; %.3f", worst[event])
			}
		}
		answers.addRow(row...)
	}
	for year, months := range slices.Collect(slices.Chunk(s.answers, monthsPerYear)) {
		addRow(fmt.Sprint(year+1), months)
	}
	addRow("all", s.answers)
	mean, worst := summarizeMonths(s.answers)
	report.requireAtMost(s.formatName()+": queries that escalate for budget in the worst month, %", worst[eventBudgetEscalation]+mean[eventFurtherEscalation], maxBudgetEscalationPercent)
	report.requireAtMost(s.formatName()+": rare profiles that a site of the network refuses, %", mean[eventRareRefusal], 0)
	report.requireAtMost(s.formatName()+": the leader of all packets is outside the set, %", mean[eventOutsideLeader], maxOutsideLeaderPercent)
}

func (s *panelStudy) addSiteChecks(report *Report) {
	for _, history := range s.histories {
		var refusedCount, refusedRareCount int
		for _, m := range history.Months {
			refusedCount, refusedRareCount = refusedCount+m.RefusedCount, refusedRareCount+m.RefusedRareCount
		}
		if s.hasDensePanel {
			report.requireAtMost(history.formatName()+": rare profiles refused", float64(refusedRareCount), 0)
		} else {
			report.requireAtMost(history.formatName()+": queries refused", float64(refusedCount), 0)
		}
	}
	histories := s.listUninterrupted()
	if len(histories) == 0 {
		return
	}
	// Every site of the network has the counts of the simulated one of the nearest size.
	retainedPercent := 100.0
	for month := range s.Lifetime.MonthCount {
		var sum siteMonth
		for _, member := range s.network.Sites {
			m := &findNearestHistory(histories, member.CaseCount).Months[month]
			sum.FewMatchedCount, sum.FewRetainedCount = sum.FewMatchedCount+m.FewMatchedCount, sum.FewRetainedCount+m.FewRetainedCount
		}
		retainedPercent = min(retainedPercent, sum.computeRetainedPercent())
	}
	report.requireAtLeast(s.formatName()+": patients retained at sites with 3 to 9 matches in the worst month, %", retainedPercent, minRetainedPercent)
}

// findNearestHistory returns the one of histories whose size has the ratio nearest to 1 with patientCount.
func findNearestHistory(histories []*siteHistory, patientCount int) *siteHistory {
	return slices.MinFunc(histories, func(a, b *siteHistory) int {
		return cmp.Compare(computeSizeDistance(a.PatientCount, patientCount), computeSizeDistance(b.PatientCount, patientCount))
	})
}
