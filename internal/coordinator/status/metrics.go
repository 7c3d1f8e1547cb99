package status

import (
	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/client"
)

var (
	siteCoverageMetric = prometheus.NewDesc("oncopool_site_coverage_ratio",
		"Share of the sites that have no problem in `oncopool status`. Absent while no site is registered.", nil, nil)
	patientCoverageMetric = prometheus.NewDesc("oncopool_patient_coverage_ratio",
		"Share of the patients at those sites, by the sites' rounded totals.", nil, nil)
	unavailableSiteMetric = prometheus.NewDesc("oncopool_site_unavailable",
		"1 if the site is offline, paused or late, or has a failing disk or a spent budget, otherwise 0.", []string{"site"}, nil)
	siteConditionMetric = prometheus.NewDesc("oncopool_site_condition",
		"1 while the site has the condition disk_failing, budget_low or budget_spent, otherwise 0.", []string{"site", "condition"}, nil)
	siteImportMetric = prometheus.NewDesc("oncopool_site_imported_timestamp_seconds",
		"When the site's registered evidence was imported.", []string{"site"}, nil)
	siteEscalationsMetric = prometheus.NewDesc("oncopool_site_escalations",
		"This coordinator's answers of the last hour or week that escalated for a coverage to which the absent site could have added.",
		[]string{"site", "period"}, nil)
	siteHeardMetric = prometheus.NewDesc("oncopool_site_heard_ratio",
		"Share of this coordinator's answers of the last hour or week that heard the site.", []string{"site", "period"}, nil)
	siteLastSeenMetric = prometheus.NewDesc("oncopool_site_last_seen_timestamp_seconds",
		"When the site was last online.", []string{"site"}, nil)
)

// CoverageCollector exports the coverage and the sites' health in the view that it returns. Sites accept
// no connections, so the network's operator can observe them only through coordinators.
type CoverageCollector func() client.NetworkStatus

// Describe implements prometheus.Collector.
func (CoverageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- siteCoverageMetric
	descriptions <- patientCoverageMetric
	descriptions <- unavailableSiteMetric
	descriptions <- siteConditionMetric
	descriptions <- siteImportMetric
	descriptions <- siteEscalationsMetric
	descriptions <- siteHeardMetric
	descriptions <- siteLastSeenMetric
}

// Collect implements prometheus.Collector.
func (getView CoverageCollector) Collect(metrics chan<- prometheus.Metric) {
	sites := getView().Sites
	var availableSiteCount, availablePatientCount, patientCount int
	for _, site := range sites {
		patientCount += site.PatientBound
		unavailability := 1.0
		if describeSiteProblem(site) == "" {
			unavailability = 0
			availableSiteCount++
			availablePatientCount += site.PatientBound
		}
		metrics <- prometheus.MustNewConstMetric(unavailableSiteMetric, prometheus.GaugeValue, unavailability, site.Name)
		collectSiteHealth(metrics, site)
	}
	if len(sites) > 0 {
		metrics <- prometheus.MustNewConstMetric(siteCoverageMetric, prometheus.GaugeValue, float64(availableSiteCount)/float64(len(sites)))
	}
	if patientCount > 0 {
		metrics <- prometheus.MustNewConstMetric(patientCoverageMetric, prometheus.GaugeValue, float64(availablePatientCount)/float64(patientCount))
	}
}

func collectSiteHealth(metrics chan<- prometheus.Metric, site client.SiteStatus) {
	collectIf := func(isPresent bool, description *prometheus.Desc, value float64, labels ...string) {
		if isPresent {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, append([]string{site.Name}, labels...)...)
		}
	}
	for condition, isActive := range map[string]bool{
		"disk_failing": site.DiskFailing, "budget_low": site.Budget == client.BudgetLow, "budget_spent": site.Budget == client.BudgetSpent,
	} {
		collectIf(true, siteConditionMetric, convertFlag(isActive), condition)
	}
	for period, count := range map[string]*uint64{"hour": site.EscalationsLastHour, "week": site.EscalationsLastWeek} {
		if count != nil {
			collectIf(true, siteEscalationsMetric, float64(*count), period)
		}
	}
	collectIf(site.EvidenceVersion > 0, siteImportMetric, float64(site.ImportedAt.Unix()))
	collectIf(!site.LastSeenAt.IsZero(), siteLastSeenMetric, float64(site.LastSeenAt.Unix()))
	for period, share := range map[string]*float64{"hour": site.HeardLastHour, "week": site.HeardLastWeek} {
		if share != nil {
			collectIf(true, siteHeardMetric, *share, period)
		}
	}
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
