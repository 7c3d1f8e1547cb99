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
	monitor := &status.Monitor{GetEntryView: backend.GetStatus, History: &status.History{}, Prober: s.prober, Store: store, Logger: runtime.Logger}
	s.prober.ListStoreLinks = store.ListLinks
	s.prober.MapSiteRoundTrips, s.prober.SummarizeHistory = s.relay.MapRoundTrips, monitor.History.Summarize
	runtime.Metrics.MustRegister(status.CoverageCollector(monitor.GetLocalView))
	go s.prober.Run(ctx)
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
	submittedAt := time.Now()
	record, err := b.Backend.Submit(ctx, query)
	if err == nil && record.Inputs.CreatedAt.Unix() >= submittedAt.Unix() { // otherwise it repeats a saved query
		b.monitor.History.RecordAnswer(record.Inputs.Sites, submittedAt)
	}
	return record, err
}

func (b monitoredBackend) GetStatus() client.NetworkStatus {
	return b.monitor.GetNetworkView(context.Background())
}
