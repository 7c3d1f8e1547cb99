package followup

import (
	"sync"
	"time"

	"tolvera.example/oncopool/client"
)

// siteState is the part of a site's status whose change can end its absence.
type siteState struct {
	isUnavailable, isLate, isDiskFailing bool
	// availableCopyCount counts the available duplicates, whose return can end the absence too.
	availableCopyCount int
	evidenceVersion    uint64
}

// siteObservation is a siteState, and when this coordinator first saw it.
type siteObservation struct {
	siteState
	changedAt time.Time
}

// siteView is immutable. A site that has left the network has the zero state, so that nothing waits for it.
type siteView map[string]siteObservation

func (v siteView) isAvailable(siteName string) bool { return !v[siteName].isUnavailable }

func isAvailable(site *client.SiteStatus) bool {
	return site.Online && !site.Paused && !site.NeedsImport && !site.LacksDefinition
}

// siteWatcher shares one view among the shards. It reads the status only while a follow-up is pending.
type siteWatcher struct {
	listSites func() []client.SiteStatus

	mutex  sync.Mutex
	view   siteView
	readAt time.Time
}

func (w *siteWatcher) getView(now time.Time) siteView {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.readAt) < idleInterval {
		return w.view
	}
	view := make(siteView, len(w.view))
	sites, availableCopyCounts := w.listSites(), map[string]int{}
	for index := range sites {
		for _, name := range sites[index].Duplicates {
			if isAvailable(&sites[index]) {
				availableCopyCounts[name]++
			}
		}
	}
	for _, site := range sites {
		observed := siteObservation{changedAt: now, siteState: siteState{
			isUnavailable: !isAvailable(&site) && availableCopyCounts[site.Name] == 0, availableCopyCount: availableCopyCounts[site.Name],
			isLate: site.Late, isDiskFailing: site.DiskFailing, evidenceVersion: site.EvidenceVersion,
		}}
		if earlier, isKnown := w.view[site.Name]; isKnown && earlier.siteState == observed.siteState {
			observed = earlier
		}
		view[site.Name] = observed
	}
	w.view, w.readAt = view, now
	return view
}
