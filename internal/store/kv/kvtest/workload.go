package kvtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"tolvera.example/oncopool/internal/store/kv"
)

const (
	workersPerClient = 2
	operationTimeout = 3 * time.Second
	operationSpacing = 2 * time.Millisecond
)

var registerKeys = []string{"workload-register", kv.DirectoryPrefix + "workload-0", kv.DirectoryPrefix + "workload-1"}

// state is a register. A write-once key is a register that is only swapped at version 0.
type state struct {
	version uint64
	data    string
}

type request struct {
	key             string
	isWrite         bool
	expectedVersion uint64
	data            string
}

type response struct {
	isUnknown, isSwapped bool
	current              state
}

var registerModel = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(previous, input, output any) (bool, any) {
		next, sent, received := previous.(state), input.(request), output.(response)
		isSwapped := sent.isWrite && sent.expectedVersion == next.version
		if isSwapped {
			next = state{version: next.version + 1, data: sent.data}
		}
		return received.isUnknown || received.isSwapped == isSwapped && received.current == next, next
	},
}

// Workload runs concurrent reads and writes while a test injects faults, and
// records their history.
type Workload struct {
	test       testing.TB
	clients    []kv.Client
	startedAt  time.Time
	stop       func()
	writeCount atomic.Int64

	mutex sync.Mutex
	// history holds the operations by key.
	history map[string][]porcupine.Operation
}

// StartWorkload starts a workload on a store that has not run one before.
func StartWorkload(test testing.TB, clients []kv.Client) *Workload {
	w := &Workload{test: test, clients: clients, startedAt: time.Now(), history: map[string][]porcupine.Operation{}}
	ctx, cancel := context.WithCancel(test.Context())
	var workers sync.WaitGroup
	for index := range workersPerClient * len(clients) {
		workers.Go(func() { w.runWorker(ctx, index) })
	}
	w.stop = func() { cancel(); workers.Wait() }
	test.Cleanup(w.stop)
	return w
}

func (w *Workload) runWorker(ctx context.Context, workerIndex int) {
	client := w.clients[workerIndex%len(w.clients)]
	versions := map[string]uint64{}
	for step := 0; ctx.Err() == nil; step++ {
		time.Sleep(operationSpacing)
		data := fmt.Sprintf("%d-%d", workerIndex, step)
		// Workers contend for the newest keys, and sometimes return to an older one.
		keyIndex := w.writeCount.Load()/2 + rand.Int64N(3)
		if rand.IntN(4) == 0 {
			keyIndex = rand.Int64N(keyIndex + 1)
		}
		valueKey, registerKey := fmt.Sprint("workload-value-", keyIndex), registerKeys[rand.IntN(len(registerKeys))]
		switch rand.IntN(6) {
		case 0, 1:
			w.record(ctx, request{key: valueKey, isWrite: true, data: data}, func(ctx context.Context) (response, error) {
				saved, err := Put(ctx, client, valueKey, NewValue(data))
				return response{isSwapped: string(saved.Body) == data, current: describeValue(saved)}, err
			})
		case 2:
			_ = w.readKey(ctx, client, valueKey)
		case 3:
			sent := request{key: registerKey, isWrite: true, expectedVersion: versions[registerKey], data: data}
			w.record(ctx, sent, func(ctx context.Context) (response, error) {
				current, isSwapped, err := client.CompareAndSwap(ctx, sent.key, sent.expectedVersion, []byte(data))
				if err == nil {
					versions[sent.key] = current.Version
				}
				return response{isSwapped: isSwapped, current: describeRegister(current)}, err
			})
		case 4:
			_ = w.readKey(ctx, client, registerKey)
		default:
			w.record(ctx, request{key: registerKeys[1]}, func(ctx context.Context) (response, error) {
				directory, err := client.SyncDirectory(ctx)
				if err != nil {
					return response{}, err
				}
				return response{current: describeRegister(directory.Registers[registerKeys[1]])}, nil
			})
		}
	}
}

func describeRegister(register kv.Register) state {
	return state{version: register.Version, data: string(register.Data)}
}

func describeValue(value kv.Value) state {
	if !value.Equal(NewValue(string(value.Body))) {
		return state{version: 1, data: fmt.Sprintf("corrupt: %q", value)}
	}
	return state{version: 1, data: string(value.Body)}
}

func (w *Workload) readKey(ctx context.Context, client kv.Client, key string) (isAnswered bool) {
	return w.record(ctx, request{key: key}, func(ctx context.Context) (response, error) {
		if slices.Contains(registerKeys, key) {
			register, err := client.ReadRegister(ctx, key)
			return response{current: describeRegister(register)}, err
		}
		value, err := client.Get(ctx, key)
		if errors.Is(err, kv.ErrNotFound) {
			return response{}, nil
		}
		return response{current: describeValue(value)}, err
	})
}

func (w *Workload) record(ctx context.Context, sent request, send func(context.Context) (response, error)) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	calledAt := time.Since(w.startedAt)
	received, err := send(ctx)
	operation := porcupine.Operation{Input: sent, Output: received, Call: int64(calledAt), Return: int64(time.Since(w.startedAt))}
	switch {
	case err != nil && !sent.isWrite:
		return false
	case err != nil:
		// The write may take effect at any later time, or never.
		operation.Output, operation.Return = response{isUnknown: true}, math.MaxInt64
	case received.isSwapped:
		w.writeCount.Add(1)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history[sent.key] = append(w.history[sent.key], operation)
	return err == nil
}

// AwaitWrites returns after count further writes have succeeded.
func (w *Workload) AwaitWrites(count int64) {
	w.test.Helper()
	target := w.writeCount.Load() + count
	for deadline := time.Now().Add(testTimeout); w.writeCount.Load() < target; time.Sleep(operationSpacing) {
		if time.Now().After(deadline) {
			w.test.Fatalf("%d of %d writes are outstanding after %v", target-w.writeCount.Load(), count, testTimeout)
		}
	}
}

// StopAndCheck stops the workload, reads every key again, and fails the test unless
// the history of each key is linearizable. The store must be available.
func (w *Workload) StopAndCheck() {
	w.test.Helper()
	w.stop()
	ctx, cancel := context.WithTimeout(w.test.Context(), testTimeout)
	defer cancel()
	for keys := range slices.Chunk(slices.Collect(maps.Keys(w.history)), 64) {
		var readers sync.WaitGroup
		for _, key := range keys {
			readers.Go(func() {
				for !w.readKey(ctx, w.clients[0], key) && ctx.Err() == nil {
					time.Sleep(operationSpacing)
				}
			})
		}
		readers.Wait()
		if ctx.Err() != nil {
			w.test.Fatalf("the final reads did not finish within %v", testTimeout)
		}
	}
	for key, operations := range w.history {
		if result := porcupine.CheckOperationsTimeout(registerModel, operations, testTimeout); result != porcupine.Ok {
			w.test.Errorf("history of %s is %s; its last operations: %+v", key, result, operations[max(0, len(operations)-20):])
		}
	}
}
