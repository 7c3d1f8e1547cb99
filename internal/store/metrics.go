package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/store/protocol"
)

type metrics struct {
	requests       map[protocol.Operation]prometheus.Counter
	refusals       prometheus.Counter
	deniedWrites   prometheus.Counter
	fetchedRecords prometheus.Counter
	backlog        *prometheus.GaugeVec
	syncSeconds    prometheus.Histogram
}

// newMetrics registers the metrics of server with registerer, which may be nil.
func newMetrics(registerer prometheus.Registerer, server *Server) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "oncopool_store_recovered", Help: "1 if the node has caught up and votes."}, func() float64 {
		if server.acceptor.IsRecovered() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "oncopool_store_disk_bytes", Help: "Size of the database."}, func() float64 {
		return float64(server.getDiskBytes())
	})
	requests := factory.NewCounterVec(prometheus.CounterOpts{Name: "oncopool_store_requests_total", Help: "Client requests."}, []string{"operation"})
	return &metrics{
		requests: map[protocol.Operation]prometheus.Counter{
			protocol.OperationRead:          requests.WithLabelValues("read"),
			protocol.OperationPrepare:       requests.WithLabelValues("prepare"),
			protocol.OperationAccept:        requests.WithLabelValues("accept"),
			protocol.OperationPublish:       requests.WithLabelValues("publish"),
			protocol.OperationSyncDirectory: requests.WithLabelValues("sync_directory"),
		},
		refusals:       factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_overload_refusals_total", Help: "Calls refused because a queue was full."}),
		deniedWrites:   factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_denied_writes_total", Help: "Writes of keys that the client's certificate does not cover."}),
		fetchedRecords: factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_fetched_records_total", Help: "Records fetched from peers."}),
		backlog:        factory.NewGaugeVec(prometheus.GaugeOpts{Name: "oncopool_store_backlog_entries", Help: "Entries of a peer's log that the node has yet to compare."}, []string{"peer"}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "oncopool_store_sync_seconds", Help: "Duration of a group fsync.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}
