package load

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// localSite is a site whose data_dir is on this host.
type localSite struct {
	name string
	cfg  *config.Site
	// startVersion is its newest evidence version before the load.
	startVersion uint64
}

func listLocalSites(cluster *manifest.Manifest) ([]localSite, error) {
	var sites []localSite
	for _, node := range cluster.ListNodes(manifest.RoleSite) {
		cfg, err := config.LoadSite(node.ConfigFile)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		version, err := versions.ReadNewestVersionNumber(cfg)
		if err != nil {
			return nil, err
		}
		if version > 0 {
			sites = append(sites, localSite{node.Name, cfg, version})
		}
	}
	return sites, nil
}

// readPolicies returns the floors and withdrawals of sites, and a note on each site that
// does not have the defaults. A site that the check cannot follow is held to the defaults.
// The check rebuilds the versions of up to maxRebuiltCount sites, and opens the stored ones of the others.
func readPolicies(sites []localSite, maxRebuiltCount int) (policies map[string]history.SitePolicy, notes []string) {
	policies = map[string]history.SitePolicy{}
	for index, local := range sites {
		policy, err := local.readPolicy(index < maxRebuiltCount)
		if err != nil {
			notes = append(notes, fmt.Sprintf("site %s is held to its case file and the default policy, so its violations may be false: %v", local.name, err))
			continue
		}
		policies[local.name] = policy
		if newest := policy.Versions[len(policy.Versions)-1]; len(policy.Versions) > 1 || newest.Floor != config.MinFloor {
			notes = append(notes, fmt.Sprintf("site %s is checked with its own floor and withdrawals: floor %d in evidence version %d", local.name, newest.Floor, len(policy.Versions)))
		}
	}
	return policies, notes
}

func (s *localSite) readPolicy(canRebuild bool) (history.SitePolicy, error) {
	policy := history.SitePolicy{FirstServedVersion: int(s.startVersion)}
	versionPolicies, err := versions.ListVersionPolicies(s.cfg)
	switch {
	case err != nil:
		return policy, err
	case len(versionPolicies) < policy.FirstServedVersion:
		return policy, fmt.Errorf("its data_dir no longer holds evidence version %d", s.startVersion)
	case slices.ContainsFunc(versionPolicies, func(version versions.VersionPolicy) bool { return version.HasNewExport }):
		return policy, errors.New("it has imported another export")
	case slices.ContainsFunc(versionPolicies[s.startVersion-1:], func(version versions.VersionPolicy) bool { return version.NoiseVariance > 0 }):
		return policy, errors.New("it adds noise")
	}
	store, err := versions.NewStore(s.cfg, nil)
	canRebuild = canRebuild && !slices.ContainsFunc(versionPolicies, func(version versions.VersionPolicy) bool { return version.NeedsStoredCopy })
	for index, version := range versionPolicies {
		policy.Versions = append(policy.Versions, history.VersionPolicy{Floor: version.Floor, IsWithdrawn: version.IsWithdrawn})
		if !canRebuild {
			policy.Versions[index].OpenStored = func() (*disclosure.Version, error) { return store.OpenWithAnyDefinition(uint64(index + 1)) }
		}
	}
	return policy, err
}

// selectEstimatedSites limits the sites whose guard the check rebuilds, because their versions are not on this host,
// to maxRebuiltCount. It prefers those that were missing longest, since they decide the answer of all sites.
func selectEstimatedSites(options *history.CheckOptions, maxRebuiltCount int) map[string]bool {
	downtimes := map[string]time.Duration{}
	for _, downtime := range options.Downtimes {
		downtimes[downtime.Site] += downtime.End - downtime.Start
	}
	for _, site := range options.DownNodes {
		downtimes[site] = math.MaxInt64
	}
	sites := slices.DeleteFunc(slices.Collect(maps.Keys(options.CaseFiles)), func(site string) bool { return options.Policies[site].Versions != nil })
	slices.SortFunc(sites, func(a, b string) int {
		return cmp.Or(cmp.Compare(downtimes[b], downtimes[a]), cmp.Compare(xxhash.Sum64String(a), xxhash.Sum64String(b)))
	})
	isEstimated := map[string]bool{}
	for _, site := range sites[min(max(maxRebuiltCount, 0), len(sites)):] {
		isEstimated[site] = true
	}
	return isEstimated
}

func describeDefinitionChange(result *history.Result) string {
	answerCounts, suggestionCounts := map[bool]int{}, map[bool]int{}
	for _, verdict := range result.Verdicts {
		answerCounts[verdict.HasNextDefinition]++
		if verdict.IsSuggestion {
			suggestionCounts[verdict.HasNextDefinition]++
		}
	}
	return fmt.Sprintf("the therapies changed: %d of %d answers under the earlier list are suggestions, and %d of %d under the new one",
		suggestionCounts[false], answerCounts[false], suggestionCounts[true], answerCounts[true])
}
