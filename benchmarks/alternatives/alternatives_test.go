package main

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/localcluster"
)

func buildBinary(t *testing.T, directory string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "binary")
	if output, err := exec.Command("go", "build", "-C", directory, "-o", path, ".").CombinedOutput(); err != nil {
		t.Fatalf("go build in %s: %v\n%s", directory, err, output)
	}
	return path
}

// Stalled replies outlast the deadline, so an answer is complete only if the late sites are asked again.
func TestAlternativesGiveCorrectAnswersWithoutTheProductRelay(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skipf("only Linux has the loopback address %s by default", listenHost)
	}
	t.Setenv("ONCOPOOL", buildBinary(t, "../../cmd/oncopool"))
	executable := buildBinary(t, ".")
	for _, flags := range []string{"-kind grpc -write-interval 5ms", "-kind nats -write-interval 5ms", "-kind grpc -relays 2", "-kind nats -relays 2"} {
		t.Run(flags, func(t *testing.T) {
			t.Setenv("ALTERNATIVE", flags)
			options := localcluster.NewOptions()
			options.SiteCount, options.RegionCount, options.MaxCaseCount, options.StoreCount = 6, 2, 2000, 3
			options.MaxRegionRTT, options.StallProbability = 20*time.Millisecond, 0.1
			cluster, err := localcluster.Start(t.Context(), options, localcluster.StartOptions{Directory: t.TempDir(), Executable: executable, Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			defer cluster.Stop()
			report, err := (&load.Target{Manifest: cluster.Manifest}).Benchmark(t.Context(), load.NewOptions(50, time.Second, 1), 1, time.Second)
			if err != nil {
				t.Fatal(err)
			}
			if err := report.Check.Violations.Err(); err != nil {
				t.Error(err)
			}
			if report.Overall.MissCount > 0 || report.SuggestionCount == 0 {
				t.Errorf("%d suggestions and misses %v (%s); expected suggestions and no miss", report.SuggestionCount, report.Misses, report.FirstError)
			}
			if report.SiteAskCount > 0 {
				t.Errorf("the product's relay sent %v asks; expected 0", report.SiteAskCount)
			}
		})
	}
}

func TestParseTuningRefusesInvalidFlags(t *testing.T) {
	for _, arguments := range [][]string{nil, {"-kind", "http"}, {"-kind", "nats", "-relays", "3"}} {
		if _, err := parseTuning(arguments); err == nil {
			t.Errorf("parseTuning(%q) returned no error", arguments)
		}
	}
}
