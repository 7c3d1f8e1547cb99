package entry

import (
	"slices"
	"time"
)

// isAttachDelayed reports whether a responding relay says that site is running, and that the store keeps it from attaching.
func (d *detector) isAttachDelayed(site *siteTracker, now time.Duration) bool {
	isReporting := func(peer *peerTracker) bool {
		relay := peer.conn
		return relay != nil && relay.presence != nil && slices.Contains(relay.presence.DelayedSites, site.name) && relay.isResponding(now)
	}
	region := d.regions[site.region]
	return slices.ContainsFunc(region.home, isReporting) || slices.ContainsFunc(region.backup, isReporting)
}
