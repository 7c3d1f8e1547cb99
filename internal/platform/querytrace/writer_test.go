package querytrace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTraceIsOffWithoutDirectory(t *testing.T) {
	t.Setenv(DirectoryVariable, "")
	w := require.Value(Open("site"))
	if w != nil || w.IsSampled(0) || w.Close() != nil {
		t.Errorf("got %v, expected a nil writer that samples no query", w)
	}
}

func TestOpenRefusesInvalidSettings(t *testing.T) {
	directory := t.TempDir()
	for _, test := range []struct{ directory, interval, expected string }{
		{directory, "0", IntervalVariable}, {directory, "often", IntervalVariable}, {filepath.Join(directory, "absent"), "", DirectoryVariable},
	} {
		t.Setenv(DirectoryVariable, test.directory)
		t.Setenv(IntervalVariable, test.interval)
		if _, err := Open("site"); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestRecordsAreFlushedWithoutClose(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(DirectoryVariable, directory)
	t.Setenv(IntervalVariable, "3")
	synctest.Test(t, func(t *testing.T) {
		w := require.Value(Open("site"))
		if !w.IsSampled(6) || w.IsSampled(7) {
			t.Error("expected the interval 3 to sample the key 6, and not 7")
		}
		for expectedCount := 2; expectedCount <= 3; expectedCount++ {
			w.Write(Record{Key: 6, Call: &Call{}})
			time.Sleep(2 * flushInterval)
			if content := string(require.Value(os.ReadFile(w.file.Name()))); strings.Count(content, "\n") != expectedCount {
				t.Errorf("got %q, expected %d lines", content, expectedCount)
			}
		}
		require.NoError(t, w.Close())
	})
}
