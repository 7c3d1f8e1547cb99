package coverage

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedCacheDelaysOnlyOneCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, unblocked, startedAt := &Holder{}, make(chan error), time.Now()
		for range 3 {
			if err := holder.runOnDisk(func() error { return <-unblocked }); !errors.Is(err, errDiskBlocked) || time.Since(startedAt) != diskTimeout {
				t.Errorf("got the error %v after %v, expected errDiskBlocked after %v", err, time.Since(startedAt), diskTimeout)
			}
		}
		close(unblocked)
		synctest.Wait()
		if err := holder.runOnDisk(func() error { return nil }); err != nil {
			t.Errorf("got the error %v after the disk has recovered", err)
		}
	})
}
