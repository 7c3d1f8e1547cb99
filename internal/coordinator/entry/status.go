package entry

import (
	"time"

	"tolvera.example/oncopool/client"
)

// GetStatus returns this coordinator's view of the network.
func (e *Entry) GetStatus() client.NetworkStatus {
	current := e.router.getRoutes(e.mirror.GetRoster(), e.readClock())
	status := client.NetworkStatus{Sites: make([]client.SiteStatus, len(current.roster.Sites))}
	for index, site := range current.roster.Sites {
		status.Sites[index] = client.SiteStatus{
			Name: site.Name, Region: site.Region, EvidenceVersion: site.EvidenceVersion,
			ImportedAt: time.Unix(site.ImportedAt, 0).UTC(), Online: len(current.candidates[index]) > 0, Paused: site.IsPaused,
			Late: current.isSilent[index], PatientBound: int(site.PatientBound),
		}
	}
	for _, group := range current.roster.DuplicateGroups {
		for _, index := range group {
			for _, other := range group {
				if other != index {
					status.Sites[index].Duplicates = append(status.Sites[index].Duplicates, status.Sites[other].Name)
				}
			}
		}
	}
	for _, peer := range e.peers {
		status.Coordinators = append(status.Coordinators, client.NodeStatus{Name: peer.Name, Region: peer.Region, Reachable: e.links[peer.Name].Conn() != nil})
	}
	for _, store := range e.store.GetNodeStatus() {
		status.Stores = append(status.Stores, client.NodeStatus{Name: store.Name, Region: e.storeRegions[store.Name], Reachable: store.IsReachable})
	}
	return status
}
