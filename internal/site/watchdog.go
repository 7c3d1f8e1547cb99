package site

import (
	"sync"
	"time"

	"tolvera.example/oncopool/internal/site/ledger"
)

// watchdogIntervalCount divides a timeout into consecutive timers. A pause of the process ends only
// one of them, so an operation that completed during the pause can still return in time.
const watchdogIntervalCount = int(ledger.CommitTimeout / ledger.DeferralInterval)

// startWatchdog calls expire once the process has run for timeout, unless stop has returned before. It calls
// onInterval after each earlier timer. afterFunc is time.AfterFunc.
func startWatchdog(afterFunc func(time.Duration, func()) *time.Timer, timeout time.Duration, onInterval, expire func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // nil after stop
	interval, remainingCount := timeout/time.Duration(watchdogIntervalCount), watchdogIntervalCount
	mutex.Lock()
	defer mutex.Unlock()
	timer = afterFunc(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch remainingCount--; {
		case timer == nil:
		case remainingCount > 0:
			onInterval()
			timer.Reset(interval)
		default:
			expire()
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
