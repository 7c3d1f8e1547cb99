package disclosure

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
)

// expiringContext is cancelled at a given call of Err, so that a test reaches each point at which a build checks it.
type expiringContext struct {
	context.Context //nolint:containedctx // It is a context itself.
	countCall       func()
}

func (c expiringContext) Err() error {
	c.countCall()
	return c.Context.Err()
}

func TestCancelledBuildCanBeRepeated(t *testing.T) {
	t.Parallel()
	previous := buildVersion(t, nil, generateExport(t, 400, 0))
	input := BuildInput{Number: 2, Courses: generateExport(t, 400, 3), Previous: previous, Definition: testDefinition, Key: testKey}
	expected, draft := require.Value(Build(input)), require.Value(NewDraft(input))
	errStopped, isUnsent := errors.New("stopped"), func(id evidence.ReleaseID, _ uint64) bool { return id[0] > 100 }
	cancelledCount := 0
	for callLimit := int64(1); ; callLimit *= 2 {
		ctx, cancel := context.WithCancelCause(t.Context())
		var callCount atomic.Int64
		_, err := draft.BuildVersion(expiringContext{ctx, func() {
			if callCount.Add(1) == callLimit {
				cancel(errStopped)
			}
		}}, isUnsent)
		isCancelled := ctx.Err() != nil
		cancel(nil)
		if !errors.Is(err, errStopped) == isCancelled {
			t.Fatalf("cancelled at call %d of %d: the error is %v", callLimit, callCount.Load(), err)
		}
		if !isCancelled {
			break
		}
		cancelledCount++
	}
	actual := require.Value(draft.BuildVersion(t.Context(), nil))
	if cancelledCount < 3 || !reflect.DeepEqual(actual.stored, expected.stored) {
		t.Errorf("after %d cancelled builds, expected at least 3, the version differs from that of a single build", cancelledCount)
	}
}
