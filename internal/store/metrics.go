package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/store/protocol"
)

type metrics struct {
	// registry holds every metric, so that the next Server of the process can replace them all.
	registry          *prometheus.Registry
	scrubbedBytes     prometheus.Counter
	requests          map[protocol.Operation]prometheus.Counter
	refusals          prometheus.Counter
	deniedWrites      prometheus.Counter
	fetchedRecords    prometheus.Counter
	backlog           *prometheus.GaugeVec
	checkpointBacklog prometheus.Gauge
	syncSeconds       prometheus.Histogram
}

func newMetrics(server *Server) *metrics {
	registry, damage := prometheus.NewRegistry(), server.database.damage
	factory := promauto.With(registry)
	addBooleanGauge := func(name, help string, isSet func() bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addBooleanGauge("oncopool_store_recovered", "1 if the node has caught up and votes.", server.acceptor.IsRecovered)
	addBooleanGauge("oncopool_store_serving", "1 if the node votes, at least on the keys on which it has caught up.", server.acceptor.IsServing)
	addBooleanGauge("oncopool_store_damaged", "1 if the node has a corrupt file, and waits for enough peers to repair it.", func() bool { return damage.Err() != nil })
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("oncopool_store_disk_bytes", "Size of the database.", server.getDiskBytes)
	addGauge("oncopool_store_disk_free_bytes", "Free space on the volume of data_dir.", func() uint64 { return server.diskSpace.Load().FreeBytes })
	addGauge("oncopool_store_disk_required_free_bytes", "Free space below which the node warns.", func() uint64 {
		return server.diskSpace.Load().RequiredFreeBytes
	})
	addGauge("oncopool_store_last_backup_timestamp_seconds", "End of the node's latest verified backup, or 0.", func() uint64 {
		return uint64(max(0, server.lastBackupUnixSeconds.Load()))
	})
	requests := factory.NewCounterVec(prometheus.CounterOpts{Name: "oncopool_store_requests_total", Help: "Client requests."}, []string{"operation"})
	return &metrics{
		registry:      registry,
		scrubbedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_scrubbed_bytes_total", Help: "Bytes whose checksums the scrub has verified."}),
		requests: map[protocol.Operation]prometheus.Counter{
			protocol.OperationRead:          requests.WithLabelValues("read"),
			protocol.OperationPrepare:       requests.WithLabelValues("prepare"),
			protocol.OperationAccept:        requests.WithLabelValues("accept"),
			protocol.OperationPublish:       requests.WithLabelValues("publish"),
			protocol.OperationReadBases:     requests.WithLabelValues("read_bases"),
			protocol.OperationListRegisters: requests.WithLabelValues("list_registers"),
			protocol.OperationListIndex:     requests.WithLabelValues("list_index"),
			protocol.OperationSyncDirectory: requests.WithLabelValues("sync_directory"),
		},
		refusals:          factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_overload_refusals_total", Help: "Calls refused because a queue was full."}),
		deniedWrites:      factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_denied_writes_total", Help: "Writes of keys that the client's certificate does not cover."}),
		fetchedRecords:    factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_store_fetched_records_total", Help: "Records fetched from peers."}),
		backlog:           factory.NewGaugeVec(prometheus.GaugeOpts{Name: "oncopool_store_backlog_entries", Help: "Entries of a peer's log that the node has yet to compare."}, []string{"peer"}),
		checkpointBacklog: factory.NewGauge(prometheus.GaugeOpts{Name: "oncopool_store_backlog_bytes", Help: "Bytes of a peer's files that the node has yet to copy."}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "oncopool_store_sync_seconds", Help: "Duration of a group fsync.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}
