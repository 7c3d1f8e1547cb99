package raftstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (n *Node) registerMetrics() {
	addGauge := func(name, help string, read func() uint64) {
		promauto.With(n.options.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "oncopool_store_" + name, Help: help},
			func() float64 { return float64(read()) })
	}
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() uint64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("is_leader", "1 if this node is the Raft leader.", n.IsLeader)
	addFlag("is_recovered", "1 once this node has caught up after its start.", func() bool { return n.view.Load().recoveryErr == nil })
	addGauge("term", "Current Raft term.", func() uint64 { return n.view.Load().term })
	addGauge("last_index", "Index of the last durable log entry.", func() uint64 { return n.storage.log.getLastPosition().Index })
	addGauge("applied_index", "Index of the last applied log entry.", func() uint64 {
		index, _ := n.storage.getAppliedIndex()
		return index
	})
	promauto.With(n.options.Metrics).NewCounterFunc(
		prometheus.CounterOpts{Name: "oncopool_store_overload_rejections_total", Help: "Client calls refused because too many were in progress."},
		func() float64 { return float64(n.service.rejectionCount.Load()) })
}
