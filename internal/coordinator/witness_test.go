package coordinator

import (
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/liveness"
)

// storeWitness is the liveness.Witness of a cluster's store.
type storeWitness struct {
	mutex sync.Mutex
	liveness.Witness
}

func (w *storeWitness) recordResponse(name string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.RecordResponse(name, false)
}

// witnessingStore is a store of one node, whose probes reach every coordinator that is neither killed nor paused.
type witnessingStore struct {
	*remoteStore
	cluster *cluster
}

func (s witnessingStore) AskWitnesses(names []string, onReport func(liveness.Report)) {
	go func() {
		report, err := callRemote(s.cluster.ctx, s.remoteStore, func() (liveness.Report, error) {
			witness := &s.cluster.witness
			witness.mutex.Lock()
			defer witness.mutex.Unlock()
			return liveness.Report{NodeCount: 1, SilentNames: witness.ListSilent(names, time.Since(time.Unix(0, 0)), s.sendProbe)}, nil
		})
		if err == nil {
			onReport(report)
		}
	}()
}

func (s witnessingStore) sendProbe(name string) time.Duration {
	probed := &s.cluster.findCoordinator(name).host
	if listener := probed.listener.Load(); listener != nil {
		go func() {
			if sleepUnlessDone(storeRoundTrip, listener.closed) && probed.awaitResume(listener.closed) {
				s.cluster.witness.recordResponse(name)
			}
		}()
	}
	return storeRoundTrip
}
