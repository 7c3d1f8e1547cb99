package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/client"
)

// GetStatus returns this coordinator's view of the network.
func (e *Entry) GetStatus() client.NetworkStatus {
	current := e.Mirror.GetRoster()
	status := client.NetworkStatus{Sites: make([]client.SiteStatus, len(current.Sites))}
	status.Definition, status.NextDefinition = current.DefinitionState.Active.FormatHex(), current.DefinitionState.Next.FormatHex()
	isReachable := map[string]bool{}
	e.runStep(func(now time.Duration) {
		for index, site := range current.Sites {
			relays := e.machine.getSite(site.Name, now).relays
			isTimely := slices.ContainsFunc(relays, func(relay *RelayConn) bool {
				return !slices.Contains(relay.presence.LateSites, site.Name) && relay.Region == site.Region
			})
			isLate := !isTimely && slices.ContainsFunc(relays, func(relay *RelayConn) bool { return slices.Contains(relay.presence.LateSites, site.Name) })
			status.Sites[index] = client.SiteStatus{
				Name: site.Name, Region: site.Region, EvidenceVersion: site.EvidenceVersion, ImportedAt: time.Unix(site.ImportedAt, 0).UTC(),
				Online: len(relays) > 0, Paused: site.IsPaused, Late: isLate, PatientBound: int(site.PatientBound),
				Prepared: site.IsPrepared(current.DefinitionState.Next),
			}
			addSiteHealth(&status.Sites[index], relays)
		}
		for _, relay := range e.machine.relays {
			isReachable[relay.Name] = relay.isReachable()
		}
	})
	for index, duplicates := range current.DuplicatesBySite {
		for _, other := range duplicates {
			status.Sites[index].Duplicates = append(status.Sites[index].Duplicates, status.Sites[other].Name)
		}
	}
	for _, peer := range e.listPeers() {
		status.Coordinators = append(status.Coordinators, client.NodeStatus{Name: peer.Name, Region: peer.Region, Reachable: isReachable[peer.Name]})
	}
	for _, store := range e.Store.GetNodeStatus() {
		status.Stores = append(status.Stores, client.NodeStatus{Name: store.Name, Region: e.StoreRegions[store.Name], Reachable: store.IsReachable})
	}
	return status
}

// addSiteHealth adds what the site has reported to any of its relays.
func addSiteHealth(site *client.SiteStatus, relays []*RelayConn) {
	if len(relays) > 0 {
		site.Budget = client.BudgetOK
	}
	for _, relay := range relays {
		for _, impaired := range relay.presence.ImpairedSites {
			if impaired.Name != site.Name {
				continue
			}
			site.NeedsImport = site.NeedsImport || impaired.NeedsImport
			site.LacksDefinition = site.LacksDefinition || impaired.LacksDefinition
			site.DiskFailing = site.DiskFailing || impaired.IsDiskFailing
			if impaired.IsBudgetSpent {
				site.Budget = client.BudgetSpent
			} else if impaired.IsBudgetLow && site.Budget == client.BudgetOK {
				site.Budget = client.BudgetLow
			}
		}
	}
}

// HasHiddenSites reports whether the network may hide a healthy site from this entry.
func (e *Entry) HasHiddenSites() bool {
	return callMachine(e, func(now time.Duration) bool {
		return slices.ContainsFunc(e.machine.trackedSites, func(site *siteTracker) bool { return e.machine.observeSite(site, now) == siteUnknown })
	})
}
