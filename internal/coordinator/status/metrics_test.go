package status

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

var unevenView = client.NetworkStatus{Sites: []client.SiteStatus{
	{Name: "offline", PatientBound: 700, EscalationsLastHour: new(uint64(0)), EscalationsLastWeek: new(uint64(7)), EvidenceVersion: 1, ImportedAt: time.Unix(2e9, 0)},
	{Name: "paused", Online: true, Paused: true, PatientBound: 50},
	{Name: "late", Online: true, Late: true, Budget: client.BudgetLow, RoundTripMS: 250, HeardLastWeek: new(0.5), LastSeenAt: time.Unix(1e9, 0), PatientBound: 50},
	{Name: "east", Online: true, PatientBound: 100, Duplicates: []string{"west"}},
	{Name: "west", Online: true, PatientBound: 100, Duplicates: []string{"east"}},
}}

func TestCoverageMetricsWeighSitesByPatients(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	var reports SiteReports
	handler := reports.WrapHandler("late", transport.Handler{})
	require.NoError(t, handler.OnMessage(wire.KindSiteReport, wire.Marshal(wire.SiteReport{Release: "v2", BackedUpAt: 3e9, HasRefreshFailed: true})))
	registry.MustRegister(CoverageCollector(func() client.NetworkStatus { return unevenView }), ConnectionCollector{
		MapRoundTrips: func() map[string]time.Duration {
			return map[string]time.Duration{"late": 250 * time.Millisecond, "east": 0}
		}, Reports: &reports,
	})
	sums := map[string]float64{}
	for _, family := range require.Value(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			sums[family.GetName()] += metric.GetGauge().GetValue()
		}
	}
	expected := map[string]float64{
		"oncopool_site_coverage_ratio": 0.4, "oncopool_patient_coverage_ratio": 0.2, "oncopool_site_unavailable": 3, "oncopool_site_condition": 1,
		"oncopool_site_round_trip_seconds": 0.25, "oncopool_site_heard_ratio": 0.5, "oncopool_site_last_seen_timestamp_seconds": 1e9,
		"oncopool_site_escalations": 7, "oncopool_site_imported_timestamp_seconds": 2e9, "oncopool_site_release_info": 2,
		"oncopool_site_reported_backup_timestamp_seconds": 3e9, "oncopool_site_reported_refresh_failed": 1,
	}
	if !maps.Equal(sums, expected) {
		t.Errorf("metrics = %v; expected %v", sums, expected)
	}
}

func TestTableNamesDuplicatesAndLateSites(t *testing.T) {
	var table strings.Builder
	AssessView(&unevenView, time.Now())
	rows := ListRows(&unevenView)
	require.NoError(t, WriteTable(&table, rows, nil, time.Now()))
	if CountProblems(rows) != 3 || rows[2].Problem != "late" || !strings.Contains(table.String(), "ok; duplicate of west, counted once") {
		t.Errorf("unexpected table:\n%s", &table)
	}
}

func TestSiteReportIsPlainTextAndEndsWithItsConnection(t *testing.T) {
	var reports SiteReports
	var handlers [2]transport.Handler
	for index := range handlers {
		handlers[index] = reports.WrapHandler("a", transport.Handler{OnClose: func(error) {}})
		require.NoError(t, handlers[index].OnMessage(wire.KindSiteReport, wire.Marshal(wire.SiteReport{Release: "v1\t\x1b[2J" + strings.Repeat("x", 100)})))
	}
	handlers[0].OnClose(nil)
	if release := reports.MapReports()["a"].Release; release != "v1__[2J"+strings.Repeat("x", maxReleaseLength-7) {
		t.Errorf("the remaining connection has the release %q", release)
	}
	if handlers[1].OnClose(nil); len(reports.MapReports()) > 0 {
		t.Errorf("got %v without a connection", reports.MapReports())
	}
}
