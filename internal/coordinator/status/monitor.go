package status

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	historyKeyPrefix = "site-history/"
	viewInterval     = 2 * time.Second
	// saveInterval bounds the history that a crash loses.
	saveInterval = 10 * time.Minute
	storeTimeout = time.Second
	// maxViewAge bounds the rate of probes, however many clients ask.
	maxViewAge = time.Second
)

// Monitor adds measurements and history to an entry's view of the network. Its owner sets the exported fields and calls Run.
type Monitor struct {
	GetEntryView func() client.NetworkStatus
	// ListSiteNames returns those of the roster, in its order.
	ListSiteNames func() []string
	History       *History
	SiteReports   *SiteReports
	Prober        *probe.Prober
	Store         kv.Client
	Logger        *slog.Logger

	mutex    sync.Mutex
	measured *measurements
}

// measurements is the immutable result of one round of probes.
type measurements struct {
	probe.Results
	// indexByName locates the sites of history.
	indexByName map[string]int
	history     *summary
	measuredAt  time.Time
}

// NewStatusReport implements probe.Prober.NewStatusReport.
func (m *Monitor) NewStatusReport(siteNamesDigest uint64) probe.StatusReport {
	return probe.StatusReport{
		Release: node.GetVersion(), Sites: m.SiteReports.MapReports(), History: m.History.NewReport(m.ListSiteNames(), siteNamesDigest, time.Now()),
	}
}

// sumHistories adds the histories in results, which were requested for names, to that of this coordinator.
func (m *Monitor) sumHistories(names []string, results probe.Results, now time.Time) *measurements {
	measured := &measurements{Results: results, indexByName: make(map[string]int, len(names)), measuredAt: now}
	for index, name := range names {
		measured.indexByName[name] = index
	}
	measured.history = m.History.summarizeSites(names, now)
	for name, report := range results.Coordinators {
		if report.Status.History == nil {
			continue
		}
		if err := measured.history.addReport(report.Status.History, measured.indexByName); err != nil {
			m.Logger.Warn("a coordinator's site history is unreadable", "coordinator", name, "error", err)
		}
	}
	return measured
}

// describeSites adds the measurements to sites, whose roster may differ from that of the probes.
func (m *measurements) describeSites(sites []client.SiteStatus, now time.Time) {
	indexByName := make(map[string]int, len(sites))
	for index := range sites {
		indexByName[sites[index].Name] = index
		if historyIndex, isKnown := m.indexByName[sites[index].Name]; isKnown {
			m.history.describeSite(historyIndex, &sites[index], now)
		}
	}
	addSiteConnections(sites, indexByName, m.Coordinators)
}

// GetLocalView has only this coordinator's history, and sends nothing.
func (m *Monitor) GetLocalView() client.NetworkStatus {
	view, now := m.GetEntryView(), time.Now()
	if len(view.Sites) == 0 { // Only an entry has a view.
		return view
	}
	m.History.MarkLateSites(view.Sites, now)
	m.sumHistories(m.ListSiteNames(), probe.Results{}, now).describeSites(view.Sites, now)
	return view
}

// getMeasurements probes the nodes, unless it has done so within maxViewAge.
func (m *Monitor) getMeasurements(ctx context.Context) *measurements {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.measured == nil || time.Since(m.measured.measuredAt) > maxViewAge {
		names := m.ListSiteNames()
		request := probe.Request{IsForStatus: true, SiteNamesDigest: digestNames(names), MinPeerRoundTrip: slowLinkRoundTrip}
		results := m.Prober.ProbeNodes(ctx, request, func(string) bool { return true })
		own := results.Coordinators[m.Prober.Name]
		own.Status = probe.StatusReport{Release: node.GetVersion(), Sites: m.SiteReports.MapReports()}
		results.Coordinators[m.Prober.Name] = own
		m.measured = m.sumHistories(names, results, time.Now())
	}
	return m.measured
}

// GetNetworkView uses the measurements of every node that responds within probe.Timeout.
func (m *Monitor) GetNetworkView(ctx context.Context) client.NetworkStatus {
	measured := m.getMeasurements(ctx)
	view := m.GetEntryView()
	view.Coordinator = m.Prober.Name
	measured.describeSites(view.Sites, time.Now())
	addNodeMeasurements(&view, measured.Results)
	discountStalledCoordinators(&view)
	m.History.MarkLateSites(view.Sites, time.Now())
	return view
}

// Run keeps the history current until ctx is done. It continues the stored history, and saves it at intervals and at the end.
func (m *Monitor) Run(ctx context.Context) {
	isLoaded, saveAt := false, time.Now().Add(saveInterval/2+rand.N(saveInterval/2))
	for ctx.Err() == nil {
		isLoaded = isLoaded || m.loadHistory(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(viewInterval):
		}
		m.History.RecordView(m.GetEntryView().Sites, time.Now())
		if isLoaded && (ctx.Err() != nil || time.Now().After(saveAt)) {
			m.saveHistory(context.WithoutCancel(ctx))
			saveAt = time.Now().Add(saveInterval)
		}
	}
}

// loadHistory returns false if the store did not respond.
func (m *Monitor) loadHistory(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	register, err := m.Store.ReadRegister(ctx, historyKeyPrefix+m.Prober.Name)
	if err == nil && register.Version > 0 {
		if err := m.History.mergeRecords(register.Data); err != nil {
			m.Logger.Warn("the stored site history is unreadable; starting a new one", "error", err)
		}
	}
	return err == nil
}

func (m *Monitor) saveHistory(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	data := m.History.encodeRecords(time.Now())
	if _, err := kv.UpdateRegister(ctx, m.Store, historyKeyPrefix+m.Prober.Name, func([]byte) ([]byte, error) { return data, nil }); err != nil {
		m.Logger.Warn("the site history was not saved", "error", err)
	}
}
