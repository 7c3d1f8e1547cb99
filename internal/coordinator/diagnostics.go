package coordinator

import (
	"context"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/status"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/store/storeclient"
)

// monitoredBackend keeps the history of a backend's answers, and adds it and the nodes' measurements to its status.
type monitoredBackend struct {
	backend.Backend
	monitor *status.Monitor
}

// startDiagnostics starts what `status` and `explain` need. The caller calls saveState after the last query, and before ctx is done.
func (s *services) startDiagnostics(ctx context.Context, backend backend.Backend, store *storeclient.Client, runtime node.Runtime) (monitored backend.Backend, saveState func(context.Context)) {
	getEntryView := func() client.NetworkStatus {
		if !s.mesh.HasRelayLinks() {
			return client.NetworkStatus{}
		}
		return backend.GetStatus()
	}
	monitor := &status.Monitor{
		GetEntryView: getEntryView, ListSiteNames: func() []string { return s.mirror.GetRoster().Names },
		History: &status.History{}, SiteReports: &s.siteReports, Prober: s.prober, Store: store, Logger: runtime.Logger,
	}
	s.prober.ListStoreLinks = store.ListLinks
	s.prober.MapSiteRoundTrips, s.prober.NewStatusReport = s.relay.MapRoundTrips, monitor.NewStatusReport
	runtime.Metrics.MustRegister(status.CoverageCollector(monitor.GetLocalView), status.ConnectionCollector{MapRoundTrips: s.relay.MapRoundTrips, Reports: &s.siteReports})
	go s.prober.Run(ctx, s.endpoint.AlignDelay)
	go s.entry.Timings.Run(ctx)
	monitorContext, stopMonitor := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		monitor.Run(monitorContext)
	}()
	return monitoredBackend{backend, monitor}, func(ctx context.Context) {
		stopMonitor()
		s.entry.Timings.WaitUntilSaved(ctx)
		<-done
	}
}

func (b monitoredBackend) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	b.monitor.Prober.RecordQuery()
	submittedAt := time.Now()
	record, err := b.Backend.Submit(ctx, query)
	if err == nil && record.Inputs.CreatedAt.Unix() >= submittedAt.Unix() { // otherwise it repeats a saved query
		b.monitor.History.RecordAnswer(record.Inputs.Sites, backend.ListCoverageReasons(record), submittedAt)
	}
	return record, err
}

func (b monitoredBackend) GetStatus() client.NetworkStatus {
	return b.monitor.GetNetworkView(context.Background())
}
