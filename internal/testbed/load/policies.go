package load

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tolvera.example/oncopool/internal/platform/config"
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
func readPolicies(sites []localSite) (policies map[string]history.SitePolicy, notes []string) {
	policies = map[string]history.SitePolicy{}
	for _, local := range sites {
		policy, err := local.readPolicy()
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

func (s *localSite) readPolicy() (history.SitePolicy, error) {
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
	for _, version := range versionPolicies {
		policy.Versions = append(policy.Versions, history.VersionPolicy{Floor: version.Floor, IsWithdrawn: version.IsWithdrawn, Stored: version.Stored})
	}
	return policy, nil
}
