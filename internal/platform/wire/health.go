package wire

import "tolvera.example/oncopool/internal/platform/transport"

// The kinds that serve status displays. No query sends them or depends on them.
const (
	// KindSiteHealth is a message from an attached site, after each change from the zero value: a SiteHealth.
	KindSiteHealth transport.Kind = iota + 64
	// KindProbe is a call between coordinators. Package probe has its request and result.
	KindProbe
)

// SiteHealth is what a site says about itself, whatever it is asked.
type SiteHealth struct {
	IsDiskFailing, IsBudgetLow, IsBudgetSpent bool
	// NeedsImport is set while the site sends no packet, because the active definition reads its export otherwise.
	NeedsImport bool `cbor:",omitempty"`
}

// ImpairedSite is a site whose SiteHealth is not the zero value.
type ImpairedSite struct {
	Name string
	SiteHealth
}
