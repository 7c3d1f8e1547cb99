package status

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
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
	History      *History
	Prober       *probe.Prober
	Store        kv.Client
	Logger       *slog.Logger

	mutex    sync.Mutex
	results  probe.Results
	probedAt time.Time
}

// GetLocalView uses only what this coordinator has measured, and sends nothing.
func (m *Monitor) GetLocalView() client.NetworkStatus {
	view := m.GetEntryView()
	m.History.MarkLateSites(view.Sites, time.Now())
	addSiteMeasurements(view.Sites, map[string]probe.Report{m.Prober.Name: m.Prober.NewReport(probe.Request{IncludesHistory: true})}, time.Now())
	return view
}

// GetNetworkView uses the measurements of every node that responds within probe.Timeout.
func (m *Monitor) GetNetworkView(ctx context.Context) client.NetworkStatus {
	m.mutex.Lock()
	if time.Since(m.probedAt) > maxViewAge {
		m.results = m.Prober.ProbeNodes(ctx, probe.Request{IncludesHistory: true}, func(string) bool { return true })
		m.probedAt = time.Now()
	}
	results := m.results
	m.mutex.Unlock()
	view := m.GetEntryView()
	view.Coordinator = m.Prober.Name
	addSiteMeasurements(view.Sites, results.Coordinators, time.Now())
	addNodeMeasurements(&view, results)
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
