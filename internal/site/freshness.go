package site

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/unattended"
)

// readFreshness reads data_dir, because refreshes and backups run in other processes.
func (s *site) readFreshness() *control.Freshness {
	backedUpAt, err := archive.ReadLastBackupTime(s.cfg)
	freshness := &control.Freshness{BackedUpAt: backedUpAt, LastRefresh: unattended.ReadLastRefresh(s.cfg)}
	if err != nil {
		freshness.BackupError = err.Error()
	}
	if head := s.loadedHead.Load(); head != nil && head.ImportedAt > 0 {
		freshness.ImportedAt = time.Unix(head.ImportedAt, 0)
	}
	return freshness
}

// collectFreshness exports readFreshness. The time of an event that has not occurred is 0.
func (s *site) collectFreshness(output chan<- prometheus.Metric) {
	addGauge := func(name, help string, value int64, labels prometheus.Labels) {
		description := prometheus.NewDesc("oncopool_site_"+name, help, nil, labels)
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(max(value, 0)))
	}
	freshness := s.readFreshness()
	last := freshness.LastRefresh
	addGauge("evidence_timestamp_seconds", "When the evidence last gained new data.", freshness.ImportedAt.Unix(), nil)
	addGauge("last_backup_timestamp_seconds", "When the last backup ended.", freshness.BackedUpAt.Unix(), nil)
	addGauge("last_refresh_timestamp_seconds", "When the last refresh started.", last.StartedAt.Unix(), nil)
	addGauge("review_items", "Unresolved terms in the export of the last refresh.", int64(last.ReviewItemCount), nil)
	values := map[control.RefreshResult]int64{last.Result: 1}
	for _, result := range control.RefreshResults {
		addGauge("last_refresh_result", "1 for the result of the last refresh.", values[result], prometheus.Labels{"result": string(result)})
	}
}
