package evaluation

import (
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
	answers := report.addTable("Answers of the whole network, % of the queries: in all months; in the worst",
		"network", "second round trip", "a site refuses", "escalates for budget", "the leader of all packets is outside the set, % of the suggestions")
	for _, study := range studies {
		study.addAnswerResults(answers, report)
		study.addSiteChecks(report)
	}
}

// addSiteTables shows the first month, the last one of each year, and the last of all.
func addSiteTables(histories []*siteHistory, report *Report) {
	header, shownMonths := []string{siteColumn}, []int{}
	for month := range histories[0].Months {
		if month == 0 || (month+1)%monthsPerYear == 0 || month+1 == len(histories[0].Months) {
			header, shownMonths = append(header, fmt.Sprint("month ", month+1)), append(shownMonths, month)
		}
	}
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

func (s *panelStudy) addAnswerResults(table *Table, report *Report) {
	if len(s.answers) == 0 {
		return
	}
	var mean, worst answerMonth
	var worstOutsidePercent float64
	for _, month := range s.answers {
		for event, share := range month {
			mean[event], worst[event] = mean[event]+share/float64(len(s.answers)), max(worst[event], share)
		}
		worstOutsidePercent = max(worstOutsidePercent, month.computeOutsideLeaderPercent())
	}
	formatEvent := func(event int) string { return fmt.Sprintf("%.3f; %.3f", 100*mean[event], 100*worst[event]) }
	table.addRow(s.formatName(), formatEvent(eventSecondRound), formatEvent(eventRefusal), formatEvent(eventBudgetEscalation),
		fmt.Sprintf("%.3f; %.3f", mean.computeOutsideLeaderPercent(), worstOutsidePercent))
	report.requireAtMost(s.formatName()+": queries that escalate for budget in the worst month, %", 100*worst[eventBudgetEscalation], maxBudgetEscalationPercent)
	report.requireAtMost(s.formatName()+": the leader of all packets is outside the set, %", mean.computeOutsideLeaderPercent(), maxOutsideLeaderPercent)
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
