package evaluation

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// LifetimeOptions sizes the lifetime study.
type LifetimeOptions struct {
	MonthCount, DailyQuestionCount int
	// The lists hold the first export's patient count of each simulated site: with an ordinary
	// panel, with a dense one, and with an ordinary one and a gap in the audit log each year. A 0 is ignored.
	SiteSizes, DenseSiteSizes, CrashingSiteSizes []int
	// The whole network's gathers follow one in SampleInterval of the profiles that are asked once in their first month,
	// and more of the others. With 0 the study has only the single sites.
	SampleInterval int
	// HistoryDirectory, if set, keeps the result of each site. The study simulates only the sites that it lacks.
	HistoryDirectory string
}

// DefaultLifetimeOptions takes about six CPU-hours.
var DefaultLifetimeOptions = LifetimeOptions{
	MonthCount: 60, DailyQuestionCount: 25_000, SampleInterval: 200,
	SiteSizes: []int{2_000, 6_000, 20_000, 60_000, 200_000}, DenseSiteSizes: []int{2_000, 6_000, 20_000, 60_000}, CrashingSiteSizes: []int{20_000},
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
		kinds = append(kinds, siteKind{PatientCount: size})
	}
	for _, size := range o.CrashingSiteSizes {
		kinds = append(kinds, siteKind{PatientCount: size, HasYearlyGap: true})
	}
	for _, size := range o.DenseSiteSizes {
		kinds = append(kinds, siteKind{PatientCount: size, HasDensePanel: true})
	}
	return slices.DeleteFunc(kinds, func(kind siteKind) bool { return kind.PatientCount == 0 || kind.HasDensePanel != hasDensePanel })
}

func (o *LifetimeOptions) validate() error {
	switch {
	case o.MonthCount < 1 || o.MonthCount > synth.MaxMonth:
		return fmt.Errorf("month count %d is outside 1 to %d", o.MonthCount, synth.MaxMonth)
	case o.DailyQuestionCount < 1 || o.DailyQuestionCount > maxCount:
		return fmt.Errorf("daily question count %d is outside 1 to %d", o.DailyQuestionCount, maxCount)
	case o.SampleInterval < 0 || o.SampleInterval > maxCount:
		return fmt.Errorf("sample interval %d is outside 0 to %d", o.SampleInterval, maxCount)
	case len(o.listSiteKinds(false))+len(o.listSiteKinds(true)) == 0:
		return errors.New("every site size is 0")
	}
	return nil
}

// panelStudy is the part of the lifetime study in which the whole network and its questions have one kind of panel.
type panelStudy struct {
	*Options
	network       *synth.Network
	hasDensePanel bool
	reference     *referenceCohort
	histories     []*siteHistory
	// Both are indexed by month. spentPercents holds the results of agingNetwork.listSpentPercents.
	answers       []answerMonth
	spentPercents [][]float64
}

func runLifetimeStudy(outcomes *model, options *Options, report *Report) error {
	if err := options.Lifetime.validate(); err != nil {
		return err
	}
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	studies := []*panelStudy{{Options: options, network: network}, {Options: options, network: network, hasDensePanel: true}}
	if err := errors.Join(mapInParallel(len(studies), func(index int) error { return studies[index].runPanel(outcomes) })...); err != nil {
		return err
	}
	addLifetimeResults(studies, report)
	return nil
}

func (s *panelStudy) runPanel(outcomes *model) (err error) {
	kinds := s.Lifetime.listSiteKinds(s.hasDensePanel)
	if len(kinds) == 0 {
		return nil
	}
	patientCount := 0
	for _, member := range s.network.Sites {
		patientCount += member.CaseCount
	}
	if s.reference, err = newReferenceCohort(s.Seed, patientCount/patientsPerReference, s.hasDensePanel, definition.DefaultDefinition()); err != nil {
		return err
	}
	if err := s.collectHistories(kinds); err != nil {
		return err
	}
	if histories := s.listUninterrupted(); len(histories) > 0 && s.Lifetime.SampleInterval > 0 {
		traffic, network := s.newTraffic(), newAgingNetwork(s.network.Sites, histories, outcomes, s.Seed, s.Lifetime.SampleInterval)
		for month := range s.Lifetime.MonthCount {
			answers := network.runMonth(month, traffic.drawMonth(month))
			s.answers, s.spentPercents = append(s.answers, answers), append(s.spentPercents, network.listSpentPercents())
			s.reportProgress(month, fmt.Sprintf("%s: %.3f%% of the queries escalate for budget", s.formatName(), 100*answers[eventBudgetEscalation]))
		}
	}
	return nil
}

func (s *panelStudy) formatName() string {
	if s.hasDensePanel {
		return "dense panels"
	}
	return "ordinary panels"
}

// listUninterrupted returns the histories that stand for the network's sites, in ascending order of size.
func (s *panelStudy) listUninterrupted() []*siteHistory {
	histories := slices.DeleteFunc(slices.Clone(s.histories), func(history *siteHistory) bool { return history.HasYearlyGap })
	slices.SortFunc(histories, func(a, b *siteHistory) int { return a.PatientCount - b.PatientCount })
	return histories
}

// newTraffic returns the same months on every call.
func (s *panelStudy) newTraffic() *lifetimeTraffic {
	return &lifetimeTraffic{
		seed: s.Seed, monthlyQuestionCount: s.Lifetime.DailyQuestionCount * daysPerYear / monthsPerYear,
		hasDensePanel: s.hasDensePanel, reference: s.reference, recurring: map[string]*[profile.EndpointCount]profileState{},
	}
}

func (s *panelStudy) reportProgress(month int, text string) {
	if s.OnProgress != nil {
		s.OnProgress(fmt.Sprintf("month %d, %s", month+1, text))
	}
}

// collectHistories sets s.histories to the stored or simulated history of each of kinds.
func (s *panelStudy) collectHistories(kinds []siteKind) (err error) {
	s.histories = make([]*siteHistory, len(kinds))
	var sites []*lifetimeSite
	var indexes []int
	for index, kind := range kinds {
		if s.histories[index], err = s.readHistory(kind); err != nil {
			return err
		} else if s.histories[index] != nil {
			continue
		}
		site, err := newLifetimeSite(kind, s.Seed, definition.DefaultDefinition())
		if err != nil {
			return err
		}
		sites, indexes = append(sites, site), append(indexes, index)
	}
	if err := s.simulateSites(sites); err != nil {
		return err
	}
	for position, index := range indexes {
		s.histories[index] = sites[position].finishHistory()
		err = errors.Join(err, s.writeHistory(s.histories[index]))
	}
	return err
}

// simulateSites runs each site through the same months of traffic.
func (s *panelStudy) simulateSites(sites []*lifetimeSite) error {
	traffic := s.newTraffic()
	for month := 0; month < s.Lifetime.MonthCount && len(sites) > 0; month++ {
		queries, model := traffic.drawMonth(month), newNetworkModel(s.network.Sites, s.Seed, month)
		if err := errors.Join(mapInParallel(len(sites), func(index int) error { return sites[index].runMonth(queries, model) })...); err != nil {
			return fmt.Errorf("month %d: %w", month+1, err)
		}
		for _, site := range sites {
			m := &site.Months[month]
			s.reportProgress(month, fmt.Sprintf("%s: %d of %d points, %d of %d queries refused (%d rare), %d of %d patients retained",
				site.formatName(), m.Spent, m.Limit, m.RefusedCount, m.QueryCount, m.RefusedRareCount, m.FewRetainedCount, m.FewMatchedCount))
		}
	}
	return nil
}
