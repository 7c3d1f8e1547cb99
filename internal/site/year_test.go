package site

import (
	"context"
	"errors"
	"flag"

	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var (
	yearQueryCount   = flag.Int("year-queries", 120_000, "queries in the simulated year")
	yearSiteCount    = flag.Int("year-sites", 3, "sites in the simulated year")
	yearMaxCaseCount = flag.Int("year-max-cases", 3000, "patients at the largest site in the simulated year")
)

const monthCount = 12

// monthlyQuery is a profile and how often one month requests for it.
type monthlyQuery struct {
	profile profile.Profile
	count   int
}

// drawYear lists each month's profiles in the order of their first query. A later
// query in that month has the same outcome: a replay, or a refusal at the same cost.
func drawYear(t *testing.T, queryCount int) (months [monthCount][]monthlyQuery) {
	traffic := synth.NewTraffic(1)
	for month := range months {
		indexByKey := map[string]int{}
		for range queryCount / monthCount {
			drawn := traffic.DrawQuery().Profile
			index, isListed := indexByKey[drawn.Key()]
			if !isListed {
				canonical, err := testDefinition().NormalizeProfile(drawn, nil)
				require.NoError(t, err)
				index, indexByKey[drawn.Key()] = len(months[month]), len(months[month])
				months[month] = append(months[month], monthlyQuery{profile: canonical})
			}
			months[month][index].count++
		}
	}
	return months
}

// reliableStorage is a ledger's journal and register without faults.
type reliableStorage struct{ value ledger.Reservation }

func (*reliableStorage) Append([]byte) error { return nil }
func (*reliableStorage) Sync() error         { return nil }
func (s *reliableStorage) Load(context.Context) (ledger.Reservation, uint64, error) {
	return s.value, 1, nil
}

func (s *reliableStorage) CompareAndSwap(_ context.Context, _ uint64, value ledger.Reservation) (uint64, error) {
	s.value = value
	return 1, nil
}

type siteYear struct {
	status ledger.Status
	// refused holds, by month, the indexes of the queries that the site refused.
	refused [monthCount][]int
}

// simulateSiteYear runs a site's real evidence versions and ledger through months.
func simulateSiteYear(ctx context.Context, hospital *synth.Site, cfg *config.Site, months *[monthCount][]monthlyQuery) (year siteYear, err error) {
	storage := &reliableStorage{}
	budget := ledger.New(ledger.Options{
		History: ledger.NewHistory(), Journal: storage, Register: storage, Owner: [16]byte{1}, Now: func() time.Time { return time.Time{} },
	})
	if err := budget.Acquire(ctx); err != nil {
		return year, err
	}
	var version *disclosure.Version
	var current control.Settings
	for month, queries := range months {
		if version, err = disclosure.Build(disclosure.BuildInput{
			Number: uint64(month + 1), Courses: hospital.ListCourses(month), Previous: version, Definition: testDefinition(), Key: make([]byte, 32),
		}); err != nil {
			return year, err
		}
		current.MaxPatientCount = max(current.MaxPatientCount, uint64(version.PatientCount()))
		budget.SetLimits(current.ComputeLimits(cfg))
		for index, query := range queries {
			packet, hasPacket := version.Release(query.profile)
			if !hasPacket {
				continue
			}
			outcome := ledger.Unavailable
			budget.Submit(&ledger.Charge{
				Release: audit.Release{ID: packet.ReleaseID, PatientCount: uint64(packet.PatientCount)},
				Done:    func(decided ledger.Outcome) { outcome = decided },
			})
			if err := errors.Join(budget.Reserve(ctx), budget.Commit()); err != nil {
				return year, err
			}
			if outcome != ledger.Released && outcome != ledger.Replayed {
				year.refused[month] = append(year.refused[month], index)
			}
		}
	}
	year.status, err = budget.GetStatus()
	return year, err
}

// measureRefusedShare returns the share of queries that at least one site refused.
// No other query can be escalated for budget.
func measureRefusedShare(t *testing.T, sites []synth.Site, cfg *config.Site, months *[monthCount][]monthlyQuery) float64 {
	years := make([]siteYear, len(sites))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range sites {
		group.Go(func() (err error) {
			years[index], err = simulateSiteYear(t.Context(), &sites[index], cfg, months)
			return err
		})
	}
	require.NoError(t, group.Wait())
	var refusedCount, queryCount int
	for month, queries := range months {
		isRefused := make([]bool, len(queries))
		for _, year := range years {
			for _, index := range year.refused[month] {
				isRefused[index] = true
			}
		}
		for index, query := range queries {
			queryCount += query.count
			if isRefused[index] {
				refusedCount += query.count
			}
		}
	}
	for index, year := range years {
		t.Logf("%6d patients: %7d of %7d points spent", sites[index].CaseCount, year.status.Spent, year.status.SitePoints)
	}
	t.Logf("%d of %d queries met a refusal", refusedCount, queryCount)
	return float64(refusedCount) / float64(queryCount)
}

func TestDefaultBudgetServesAYearOfHonestQueries(t *testing.T) {
	t.Parallel()
	network, err := synth.NewNetwork(synth.Options{SiteCount: *yearSiteCount, RegionCount: 1, Seed: 1, MaxCaseCount: *yearMaxCaseCount})
	require.NoError(t, err)
	sites := slices.SortedFunc(slices.Values(network.Sites), func(a, b synth.Site) int { return a.CaseCount - b.CaseCount })
	months := drawYear(t, *yearQueryCount)
	if share := measureRefusedShare(t, sites, &config.Site{}, &months); share >= 0.001 {
		t.Errorf("%.3f%% of queries met a refusal at the default limit", 100*share)
	}
	if share := measureRefusedShare(t, sites[:1], &config.Site{BudgetLimit: new(int64(sites[0].CaseCount))}, &months); share < 0.001 {
		t.Errorf("only %.3f%% of queries met a refusal at 1 point per patient", 100*share)
	}
}
