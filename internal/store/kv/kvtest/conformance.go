// Package kvtest checks implementations of kv.Client: a conformance suite, a
// workload whose history is checked for linearizability, and a load generator.
package kvtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = time.Minute

// Run checks the contract of kv.Client. It calls startStore once for an empty
// store; each call of the returned function connects another client to it.
func Run(t *testing.T, startStore func(t *testing.T) (newClient func() kv.Client)) {
	newClient := startStore(t)
	clients := []kv.Client{newClient(), newClient(), newClient()}
	for _, test := range []struct {
		name  string
		check func(context.Context, *testing.T, []kv.Client)
	}{
		{"ValuesRoundTrip", checkValuesRoundTrip},
		{"FirstWriteWins", checkFirstWriteWins},
		{"AbandonedWriteSavesNothing", checkAbandonedWrite},
		{"ConcurrentWritersAgree", checkConcurrentWritersAgree},
		{"CompareAndSwap", checkCompareAndSwap},
		{"ConcurrentUpdatesCountOnce", checkConcurrentUpdates},
		{"DirectoryIsFresh", checkDirectoryIsFresh},
		{"RegistersAreListed", checkListRegisters},
		{"IndexNamesAreListed", checkListIndex},
		{"HistoryIsLinearizable", checkHistory},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			test.check(ctx, t, clients)
		})
	}
}

// Put writes value under key and returns the saved value.
func Put(ctx context.Context, client kv.Client, key string, value kv.Value) (kv.Value, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return client.Begin(ctx, key).Commit(ctx, value)
}

// NewValue returns a value with a chunk of its own and one that all values share.
func NewValue(text string) kv.Value {
	return kv.Value{Body: []byte(text), Chunks: [][]byte{[]byte("shared"), []byte("chunk of " + text)}}
}

func expectValue(t *testing.T, expected kv.Value) func(kv.Value, error) {
	return func(actual kv.Value, err error) {
		t.Helper()
		if err != nil || !actual.Equal(expected) {
			t.Fatalf("got value %.40q with error %v, expected %.40q", actual, err, expected)
		}
	}
}

func checkValuesRoundTrip(ctx context.Context, t *testing.T, clients []kv.Client) {
	chunk := []byte("repeated")
	for key, value := range map[string]kv.Value{
		"empty":           {},
		"body only":       {Body: []byte("body")},
		"empty chunk":     {Chunks: [][]byte{{}, chunk, nil}},
		"repeated chunks": {Body: []byte{0}, Chunks: [][]byte{chunk, []byte("other"), chunk}},
		"binary\x00key":   NewValue("binary"),
		"large":           {Body: bytes.Repeat([]byte("b"), 1<<20), Chunks: [][]byte{bytes.Repeat([]byte("c"), 1<<20)}},
	} {
		if _, err := clients[0].Get(ctx, key); !errors.Is(err, kv.ErrNotFound) {
			t.Fatalf("Get of the unwritten key %q returned %v, expected ErrNotFound", key, err)
		}
		expectValue(t, value)(Put(ctx, clients[0], key, value))
		for _, client := range clients {
			expectValue(t, value)(client.Get(ctx, key))
		}
	}
}

func checkFirstWriteWins(ctx context.Context, t *testing.T, clients []kv.Client) {
	first, second := NewValue("first"), NewValue("second")
	early := clients[1].Begin(ctx, "once")
	if _, err := early.AwaitExisting(ctx); !errors.Is(err, kv.ErrNotFound) {
		t.Fatalf("AwaitExisting returned %v, expected ErrNotFound", err)
	}
	expectValue(t, first)(Put(ctx, clients[0], "once", first))
	expectValue(t, first)(early.Commit(ctx, second))
	expectValue(t, first)(clients[2].Begin(ctx, "once").AwaitExisting(ctx))
	// The chunks of the value that lost must still be usable.
	expectValue(t, second)(Put(ctx, clients[1], "once-more", second))
	expectValue(t, second)(clients[2].Get(ctx, "once-more"))
}

func checkAbandonedWrite(ctx context.Context, t *testing.T, clients []kv.Client) {
	abandoned, abandon := context.WithCancel(ctx)
	_, err := clients[0].Begin(abandoned, "abandoned").AwaitExisting(ctx)
	abandon()
	if _, getErr := clients[1].Get(ctx, "abandoned"); !errors.Is(err, kv.ErrNotFound) || !errors.Is(getErr, kv.ErrNotFound) {
		t.Fatalf("AwaitExisting returned %v and Get returned %v, expected ErrNotFound", err, getErr)
	}
	expectValue(t, NewValue("later"))(Put(ctx, clients[1], "abandoned", NewValue("later")))
}

func checkConcurrentWritersAgree(ctx context.Context, t *testing.T, clients []kv.Client) {
	saved, errs := make([]kv.Value, 100), make([]error, 100)
	var writers sync.WaitGroup
	for index := range saved {
		writers.Go(func() {
			saved[index], errs[index] = Put(ctx, clients[index%len(clients)], "contended", NewValue(strconv.Itoa(index)))
		})
	}
	writers.Wait()
	expected := NewValue(string(saved[0].Body))
	for index := range saved {
		expectValue(t, expected)(saved[index], errs[index])
	}
	expectValue(t, expected)(clients[0].Get(ctx, "contended"))
}

func checkCompareAndSwap(ctx context.Context, t *testing.T, clients []kv.Client) {
	if register, err := clients[0].ReadRegister(ctx, "swap"); err != nil || register.Version != 0 || len(register.Data) != 0 {
		t.Fatalf("unwritten register is %+v with error %v", register, err)
	}
	for index, step := range []struct {
		expectedVersion uint64
		data            string
		isSwapped       bool
		current         kv.Register
	}{
		{0, "a", true, kv.Register{Version: 1, Data: []byte("a")}},
		{0, "a", false, kv.Register{Version: 1, Data: []byte("a")}},
		{1, "", true, kv.Register{Version: 2}},
		{2, "c", true, kv.Register{Version: 3, Data: []byte("c")}},
		{1, "d", false, kv.Register{Version: 3, Data: []byte("c")}},
	} {
		current, isSwapped, err := clients[index%2].CompareAndSwap(ctx, "swap", step.expectedVersion, []byte(step.data))
		read, readErr := clients[2].ReadRegister(ctx, "swap")
		for _, actual := range []kv.Register{current, read} {
			if err != nil || readErr != nil || isSwapped != step.isSwapped || actual.Version != step.current.Version || !bytes.Equal(actual.Data, step.current.Data) {
				t.Fatalf("step %d: register %+v, isSwapped %v, errors %v and %v; expected %+v", index, actual, isSwapped, err, readErr, step)
			}
		}
	}
	if _, err := clients[0].Get(ctx, "swap"); !errors.Is(err, kv.ErrNotFound) {
		t.Fatalf("Get of a register's key returned %v, expected ErrNotFound", err)
	}
}

func checkConcurrentUpdates(ctx context.Context, t *testing.T, clients []kv.Client) {
	const updateCount = 10
	var updaters sync.WaitGroup
	for _, client := range clients {
		updaters.Go(func() {
			for range updateCount {
				if _, err := kv.UpdateRegister(ctx, client, "counter", func(data []byte) ([]byte, error) { return append(slices.Clone(data), 'x'), nil }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	updaters.Wait()
	register, err := clients[0].ReadRegister(ctx, "counter")
	if expected := updateCount * len(clients); err != nil || len(register.Data) != expected || register.Version != uint64(expected) {
		t.Fatalf("register is %+v with error %v, expected %d updates", register, err, expected)
	}
}

func checkDirectoryIsFresh(_ context.Context, t *testing.T, clients []kv.Client) {
	// A step takes seconds under the race detector, so each gets its own testTimeout.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	timeout := time.AfterFunc(testTimeout, cancel)
	defer timeout.Stop()
	// Background calls make the checked calls share their round trips.
	var isDone atomic.Bool
	var background sync.WaitGroup
	background.Go(func() {
		for !isDone.Load() {
			_, _ = clients[1].SyncDirectory(ctx)
			time.Sleep(time.Millisecond)
		}
	})
	defer background.Wait()
	defer isDone.Store(true)
	var previous *kv.Directory
	for step := range uint64(24) {
		key, version := fmt.Sprint(kv.DirectoryPrefix, "site-", step%8), step/8
		data := bytes.Repeat([]byte{byte(step)}, 400_000)
		if _, isSwapped, err := clients[0].CompareAndSwap(ctx, key, version, data); err != nil || !isSwapped {
			t.Fatalf("swap of %s: isSwapped %v, error %v", key, isSwapped, err)
		}
		directory, err := clients[1].SyncDirectory(ctx)
		if err != nil || directory.Registers[key].Version != version+1 || !bytes.Equal(directory.Registers[key].Data, data) {
			t.Fatalf("directory lacks version %d of %s; error %v", version+1, key, err)
		}
		if previous != nil && previous.Registers[key].Version != version {
			t.Fatalf("an earlier directory was modified at %s", key)
		}
		previous = directory
		timeout.Reset(testTimeout)
	}
	if _, _, err := clients[0].CompareAndSwap(ctx, "outside", 0, []byte("x")); err != nil {
		t.Fatal(err)
	}
	if directory, err := clients[1].SyncDirectory(ctx); err != nil || directory != previous {
		t.Fatalf("an unchanged directory has a new pointer; error %v", err)
	}
	directory, err := clients[2].SyncDirectory(ctx)
	if err != nil || len(directory.Registers) != 8 {
		t.Fatalf("a client's first directory does not hold the 8 registers; error %v", err)
	}
}

func checkHistory(_ context.Context, t *testing.T, clients []kv.Client) {
	workload := StartWorkload(t, clients)
	workload.AwaitWrites(200)
	workload.StopAndCheck()
}

func checkListRegisters(ctx context.Context, t *testing.T, clients []kv.Client) {
	expected := []string{"listed/A", "listed/a/b", "listed/é"}
	for _, key := range append([]string{"listed", "listed0"}, expected...) {
		if _, _, err := clients[0].CompareAndSwap(ctx, key, 0, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	if keys, err := clients[1].ListRegisters(ctx, "listed/"); err != nil || !slices.Equal(keys, expected) {
		t.Errorf("ListRegisters returned %q and the error %v, expected %q", keys, err, expected)
	}
}

func checkListIndex(ctx context.Context, t *testing.T, clients []kv.Client) {
	for _, indexNames := range []string{"index/c index/a", "index", "", "index0", "index/b index/c"} {
		value := NewValue(indexNames)
		write := clients[0].Begin(ctx, "indexed/"+indexNames)
		write.SetIndexNames(strings.Fields(indexNames)...)
		expectValue(t, value)(write.Commit(ctx, value))
	}
	expected := []string{"index/a", "index/b", "index/c"}
	for _, maxCount := range []int{2, 3, 60} {
		if names, err := clients[1].ListIndex(ctx, "index/", maxCount); err != nil || !slices.Equal(names, expected[:min(maxCount, len(expected))]) {
			t.Errorf("ListIndex returned %q and the error %v, expected the first %d of %q", names, err, maxCount, expected)
		}
	}
}
