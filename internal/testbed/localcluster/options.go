// Package localcluster runs a whole network as child processes, for tests,
// benchmarks and the demo.
package localcluster

import (
	"errors"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	maxSiteCount      = synth.MaxSiteCount
	maxRequesterCount = 200_000
)

// Topology holds the options that are fixed when a cluster is created.
type Topology struct {
	// CasesDir holds REGION/SITE.csv. When it is empty, cases are synthetic.
	CasesDir       string `json:"cases"`
	SiteCount      int    `json:"sites"`
	RegionCount    int    `json:"regions"`
	Seed           uint64 `json:"seed"`
	MaxCaseCount   int    `json:"max-cases"`
	HasTestResults bool   `json:"test-results"`
	HasDensePanel  bool   `json:"dense-panel"`
	StoreCount     int    `json:"stores"`
	// RequesterCount is the number of ordinary clinician tokens.
	RequesterCount int `json:"requesters"`
	// These files are copied into the cluster directory.
	TherapiesFile   string `json:"therapies"`
	OncoTreeFile    string `json:"oncotree"`
	GeneAliasesFile string `json:"gene-aliases"`
	RegimensFile    string `json:"regimens"`
}

// Options describes a cluster. The fields outside Topology can change on a resume.
type Options struct {
	Topology
	// Budget is every site's limit in points, if HasBudget is set.
	Budget           int64         `json:"budget"`
	HasBudget        bool          `json:"has-budget"`
	StallProbability float64       `json:"stall-probability"`
	StallDuration    time.Duration `json:"stall-duration"`
	MaxRegionRTT     time.Duration `json:"max-region-rtt"`
	// OfflineShare is the share of sites that are stopped after they register.
	OfflineShare float64 `json:"offline-share"`
	// TraceReleases makes each coordinator list the packets that it receives, for the budget check of fault tests.
	TraceReleases bool `json:"trace-releases"`
	// The Go processor count of each role's processes.
	SiteProcs        int `json:"site-procs"`
	CoordinatorProcs int `json:"coordinator-procs"`
	StoreProcs       int `json:"store-procs"`
	// IsUnpinned leaves the placement of processes on cores to the operating system.
	IsUnpinned bool `json:"unpinned"`
}

// NewOptions returns the defaults. The caller must set CasesDir, or SiteCount and RegionCount.
func NewOptions() Options {
	return Options{
		Topology:      Topology{Seed: 1, StoreCount: 5},
		StallDuration: 5 * time.Second, SiteProcs: 1, CoordinatorProcs: 1, StoreProcs: 2,
	}
}

func (o *Options) validate() error {
	isSynthetic := o.SiteCount != 0 || o.RegionCount != 0
	switch {
	case isSynthetic == (o.CasesDir != ""):
		return errors.New("give either --cases, or --sites and --regions")
	case isSynthetic && (o.SiteCount < 1 || o.SiteCount > maxSiteCount):
		return fmt.Errorf("--sites %d must be between 1 and %d", o.SiteCount, maxSiteCount)
	case isSynthetic && (o.RegionCount < 1 || o.RegionCount > o.SiteCount):
		return fmt.Errorf("--regions %d must be between 1 and --sites %d", o.RegionCount, o.SiteCount)
	case !isSynthetic && (o.MaxCaseCount != 0 || o.HasTestResults || o.HasDensePanel):
		return errors.New("--max-cases, --test-results and --dense-panel apply to synthetic sites, not to --cases")
	case o.StoreCount != 3 && o.StoreCount != 5:
		return fmt.Errorf("--stores %d must be 3 or 5", o.StoreCount)
	case o.RequesterCount < 0 || o.RequesterCount > maxRequesterCount:
		return fmt.Errorf("--requesters %d must be between 0 and %d", o.RequesterCount, maxRequesterCount)
	case o.Budget < 0:
		return fmt.Errorf("--budget %d must not be negative", o.Budget)
	case !(o.StallProbability >= 0 && o.StallProbability <= 1):
		return fmt.Errorf("--stall-probability %v must be between 0 and 1", o.StallProbability)
	case !(o.OfflineShare >= 0 && o.OfflineShare <= 1):
		return fmt.Errorf("--offline-share %v must be between 0 and 1", o.OfflineShare)
	case o.StallDuration < 0 || o.MaxRegionRTT < 0:
		return fmt.Errorf("--stall-duration %v and --max-region-rtt %v must not be negative", o.StallDuration, o.MaxRegionRTT)
	case min(o.SiteProcs, o.CoordinatorProcs, o.StoreProcs) < 0:
		return errors.New("--site-procs, --coordinator-procs and --store-procs must not be negative")
	}
	return nil
}

func (o *Options) hasFaults() bool {
	return o.StallProbability > 0 || o.MaxRegionRTT > 0 || o.TraceReleases
}
