package wire

import "tolvera.example/oncopool/internal/platform/transport"

// The kinds that serve status displays. No query sends them or depends on them.
const (
	// KindSiteHealth is a message from an attached site, after each change from the zero value: a SiteHealth.
	KindSiteHealth transport.Kind = iota + 64
	// KindProbe is a call between coordinators. Package probe has its request and result.
	KindProbe
	// KindSiteReport is a message from an attached site, at first and after each change: a SiteReport.
	KindSiteReport
)

// SiteHealth is what a site says about itself, whatever it is asked.
type SiteHealth struct {
	IsDiskFailing, IsBudgetLow, IsBudgetSpent bool
	// NeedsImport is set while the site sends no packet, because the active definition reads its export otherwise.
	NeedsImport bool `cbor:",omitempty"`
	// LacksDefinition is set while the site sends no packet, because it has failed to build its evidence under the active definition.
	LacksDefinition bool `cbor:",omitempty"`
}

// SiteReport describes a site's upkeep. It stays at the relay, because no entry needs it for a query.
type SiteReport struct {
	// Release is the version of the site's program.
	Release string
	// BackedUpAt is the Unix time of the site's last backup, or 0.
	BackedUpAt int64 `cbor:",omitempty"`
	// HasRefreshFailed is set if the last `site refresh` did not succeed.
	HasRefreshFailed bool `cbor:",omitempty"`
}

// ImpairedSite is a site whose SiteHealth is not the zero value.
type ImpairedSite struct {
	Name string
	SiteHealth
}
