package entry

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/api"
)

const testTimeout = 3 * time.Second

func newTestAdmitter() *admitter {
	startedAt := time.Now()
	return &admitter{readClock: func() time.Duration { return time.Since(startedAt) }}
}

// admitUntilRefused returns the slots that fill the window.
func admitUntilRefused(t *testing.T, a *admitter) (slots []*admissionSlot) {
	t.Helper()
	for {
		slot, err := a.admit(t.Context(), testTimeout)
		if errors.Is(err, api.ErrUnavailable) {
			return slots
		}
		slots = append(slots, slot)
	}
}

func TestQueuedRequestsEnterInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmitter()
		slots := admitUntilRefused(t, a)
		entered := make(chan int, 3)
		for index := range cap(entered) {
			go func() {
				if _, err := a.admit(t.Context(), testTimeout); err == nil {
					entered <- index
				}
			}()
			synctest.Wait()
		}
		for index := range cap(entered) {
			slots[index].release()
			synctest.Wait()
			if len(entered) != 1 || <-entered != index {
				t.Fatalf("release %d did not admit exactly request %d", index, index)
			}
		}
	})
}

func TestFullWindowRefusesAfterABoundedWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmitter()
		slots := admitUntilRefused(t, a)
		requireRefusal := func(ctx context.Context, timeout, expectedWait time.Duration) {
			t.Helper()
			startedAt := time.Now()
			if _, err := a.admit(ctx, timeout); !errors.Is(err, api.ErrUnavailable) || time.Since(startedAt) != expectedWait {
				t.Errorf("admit returned %v after %v, expected ErrUnavailable after %v", err, time.Since(startedAt), expectedWait)
			}
		}
		requireRefusal(t.Context(), testTimeout, maxQueueWait)
		requireRefusal(t.Context(), 400*time.Millisecond, 100*time.Millisecond)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		requireRefusal(canceled, testTimeout, 0)
		a.recordCongestion(causeSlowSites)
		requireRefusal(t.Context(), testTimeout, 0)

		for _, slot := range slots {
			slot.release()
		}
		requireRefusal(t.Context(), minCongestedTimeout-1, 0)
		if a.requestCount != 0 || len(a.queue) != 0 {
			t.Errorf("refusals left %d requests, %d of them queued", a.requestCount, len(a.queue))
		}
		congestedSlots := admitUntilRefused(t, a)
		if len(congestedSlots) == 0 || len(congestedSlots) >= len(slots) {
			t.Errorf("the congested window holds %d requests, and the initial one %d", len(congestedSlots), len(slots))
		}
	})
}

func TestRequestsOutsideTheWindowAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmitter()
		for range maxRequestCount {
			slot, err := a.admit(t.Context(), testTimeout)
			if err != nil {
				t.Fatal(err)
			}
			slot.leaveWindow()
		}
		if _, err := a.admit(t.Context(), testTimeout); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("request %d returned %v, expected ErrUnavailable", maxRequestCount+1, err)
		}
	})
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmitter()
		admitUntilRefused(t, a)
		for index := range maxQueueLength {
			if err := a.checkCapacity(); err != nil {
				t.Fatalf("checkCapacity returned %v with %d queued requests", err, index)
			}
			if _, err := a.enqueue(testTimeout); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := a.enqueue(testTimeout); !errors.Is(err, api.ErrUnavailable) || !errors.Is(a.checkCapacity(), api.ErrUnavailable) {
			t.Errorf("enqueue returned %v and checkCapacity %v, expected ErrUnavailable", err, a.checkCapacity())
		}
	})
}
