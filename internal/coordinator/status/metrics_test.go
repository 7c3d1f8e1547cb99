package status

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/require"
)

var unevenView = client.NetworkStatus{Sites: []client.SiteStatus{
	{Name: "offline", PatientBound: 700},
	{Name: "paused", Online: true, Paused: true, PatientBound: 50},
	{Name: "late", Online: true, Late: true, Budget: client.BudgetLow, RoundTripMS: 250, HeardLastWeek: new(0.5), LastSeenAt: time.Unix(1e9, 0), PatientBound: 50},
	{Name: "east", Online: true, PatientBound: 100, Duplicates: []string{"west"}},
	{Name: "west", Online: true, PatientBound: 100, Duplicates: []string{"east"}},
}}

func TestCoverageMetricsWeighSitesByPatients(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(CoverageCollector(func() client.NetworkStatus { return unevenView }))
	sums := map[string]float64{}
	for _, family := range require.Value(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			sums[family.GetName()] += metric.GetGauge().GetValue()
		}
	}
	expected := map[string]float64{
		"oncopool_site_coverage_ratio": 0.4, "oncopool_patient_coverage_ratio": 0.2, "oncopool_site_unavailable": 3, "oncopool_site_condition": 1,
		"oncopool_site_round_trip_seconds": 0.25, "oncopool_site_heard_ratio": 0.5, "oncopool_site_last_seen_timestamp_seconds": 1e9,
	}
	if !maps.Equal(sums, expected) {
		t.Errorf("metrics = %v; expected %v", sums, expected)
	}
}

func TestTableNamesDuplicatesAndLateSites(t *testing.T) {
	var table strings.Builder
	AssessView(&unevenView)
	rows := ListRows(&unevenView)
	require.NoError(t, WriteTable(&table, rows, nil))
	if CountProblems(rows) != 3 || rows[2].Problem != "late" || !strings.Contains(table.String(), "ok; duplicate of west, counted once") {
		t.Errorf("unexpected table:\n%s", &table)
	}
}
