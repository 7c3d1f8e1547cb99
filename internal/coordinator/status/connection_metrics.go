package status

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	siteRoundTripMetric = prometheus.NewDesc("oncopool_site_round_trip_seconds",
		"Heartbeat round trip of a site that is connected to this coordinator.", []string{"site"}, nil)
	siteReleaseMetric = prometheus.NewDesc("oncopool_site_release_info",
		"Always 1; version is that of a connected site's program, or unknown if the site does not report it.", []string{"site", "version"}, nil)
	siteBackupMetric = prometheus.NewDesc("oncopool_site_reported_backup_timestamp_seconds",
		"When the last backup of a connected site ended, or 0 if it has none.", []string{"site"}, nil)
	siteRefreshMetric = prometheus.NewDesc("oncopool_site_reported_refresh_failed",
		"1 if the last refresh of a connected site failed, otherwise 0.", []string{"site"}, nil)
)

// ConnectionCollector exports what a relay knows of its own sites, so each site has these series at three coordinators at most.
type ConnectionCollector struct {
	MapRoundTrips func() map[string]time.Duration
	Reports       *SiteReports
}

// Describe implements prometheus.Collector.
func (ConnectionCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- siteRoundTripMetric
	descriptions <- siteReleaseMetric
	descriptions <- siteBackupMetric
	descriptions <- siteRefreshMetric
}

// Collect implements prometheus.Collector.
func (c ConnectionCollector) Collect(metrics chan<- prometheus.Metric) {
	reports := c.Reports.MapReports()
	for name, roundTrip := range c.MapRoundTrips() {
		report, hasReported := reports[name]
		metrics <- prometheus.MustNewConstMetric(siteReleaseMetric, prometheus.GaugeValue, 1, name, cmp.Or(report.Release, "unknown"))
		if roundTrip > 0 {
			metrics <- prometheus.MustNewConstMetric(siteRoundTripMetric, prometheus.GaugeValue, roundTrip.Seconds(), name)
		}
		if hasReported {
			metrics <- prometheus.MustNewConstMetric(siteBackupMetric, prometheus.GaugeValue, float64(report.BackedUpAt), name)
			metrics <- prometheus.MustNewConstMetric(siteRefreshMetric, prometheus.GaugeValue, convertFlag(report.HasRefreshFailed), name)
		}
	}
}
