package status

import (
	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/client"
)

var (
	siteCoverageMetric = prometheus.NewDesc("oncopool_site_coverage_ratio",
		"Share of the sites that are not offline, paused or late. Absent while no site is registered.", nil, nil)
	patientCoverageMetric = prometheus.NewDesc("oncopool_patient_coverage_ratio",
		"Share of the patients at those sites, by the sites' rounded totals.", nil, nil)
	unavailableSiteMetric = prometheus.NewDesc("oncopool_site_unavailable",
		"1 if the site is offline, paused or late, otherwise 0.", []string{"site"}, nil)
)

// CoverageCollector exports the coverage of the view that it returns. Sites accept
// no connections, so the network's operator can observe them only through coordinators.
type CoverageCollector func() client.NetworkStatus

// Describe implements prometheus.Collector.
func (CoverageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- siteCoverageMetric
	descriptions <- patientCoverageMetric
	descriptions <- unavailableSiteMetric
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
	}
	if len(sites) > 0 {
		metrics <- prometheus.MustNewConstMetric(siteCoverageMetric, prometheus.GaugeValue, float64(availableSiteCount)/float64(len(sites)))
	}
	if patientCount > 0 {
		metrics <- prometheus.MustNewConstMetric(patientCoverageMetric, prometheus.GaugeValue, float64(availablePatientCount)/float64(patientCount))
	}
}
