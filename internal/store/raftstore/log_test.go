package raftstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"tolvera.example/oncopool/internal/wire"
)

var testMembers = []string{"a", "b", "c"}

func newTestDisk(fileSystem vfs.FS) *disk {
	return &disk{fileSystem: fileSystem, directory: "data", logger: slog.New(slog.DiscardHandler), fail: func(err error) { panic(err) }}
}

func TestLogMatchesMemoryStorageAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		fileSystem, model, term := vfs.NewCrashableMem(), raft.NewMemoryStorage(), uint64(0)
		log, err := openLog(newTestDisk(fileSystem), testMembers)
		check(err)
		defer func() { check(log.database.Close()) }()
		getBounds := func(storage raft.Storage) (first, last uint64) {
			first, _ = storage.FirstIndex()
			last, _ = storage.LastIndex()
			return first, last
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				var messages []*raftpb.Message
				for range rapid.IntRange(1, 3).Draw(t, "messageCount") {
					term++
					first, last := getBounds(model)
					message := &raftpb.Message{Term: new(term), Vote: new(term%3 + 1)}
					start := rapid.Uint64Range(first, last+1).Draw(t, "start")
					for offset := range rapid.Uint64Range(1, 5).Draw(t, "entryCount") {
						message.Entries = append(message.Entries, &raftpb.Entry{Term: new(term), Index: new(start + offset), Data: fmt.Append(nil, term, offset)})
					}
					check(model.Append(message.Entries))
					messages = append(messages, message)
				}
				check(log.save(messages))
			},
			"compact": func(t *rapid.T) {
				first, last := getBounds(model)
				if index := rapid.Uint64Range(first-1, last).Draw(t, "index"); index >= first {
					check(errors.Join(model.Compact(index), log.compact(index)))
				}
			},
			"reset": func(t *rapid.T) {
				first, last := getBounds(model)
				start := position{Term: term, Index: rapid.Uint64Range(first, last+3).Draw(t, "index")}
				check(errors.Join(model.ApplySnapshot(log.describeSnapshot(start)), log.reset(start, 0)))
			},
			"power loss": func(*rapid.T) {
				fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
				check(log.database.Close())
				log, err = openLog(newTestDisk(fileSystem), testMembers)
				check(err)
			},
			"evict": func(*rapid.T) {
				for index := range log.entries {
					log.entries[index].cached = nil
				}
			},
			"": func(t *rapid.T) {
				first, last := getBounds(model)
				metadata := log.getMetadata()
				if actualFirst, actualLast := getBounds(log); actualFirst != first || actualLast != last || metadata.Term != term || term > 0 && metadata.Vote != term%3+1 {
					t.Fatalf("log spans %d to %d with %+v, expected %d to %d in term %d", actualFirst, actualLast, metadata, first, last, term)
				}
				for index := range last + 2 {
					expected, expectedErr := model.Term(index)
					if actual, err := log.Term(index); actual != expected || !errors.Is(err, expectedErr) {
						t.Fatalf("Term(%d) is %d, %v; expected %d, %v", index, actual, err, expected, expectedErr)
					}
				}
				expected, _ := model.Entries(first, last+1, math.MaxUint64)
				actual, err := log.Entries(first, last+1, math.MaxUint64)
				if err != nil || !proto.Equal(&raftpb.Message{Entries: actual}, &raftpb.Message{Entries: expected}) {
					t.Fatalf("entries are %v, %v; expected %v", actual, err, expected)
				}
			},
		})
	})
}

func TestOpenRefusesOtherFormatOrMembers(t *testing.T) {
	for cause, metadata := range map[string]logMetadata{
		"format version is 2":  {FormatVersion: 2, Members: testMembers},
		"belongs to the store": {FormatVersion: formatVersion, Members: []string{"a", "b", "x"}},
		"does not contain":     {FormatVersion: formatVersion, Members: testMembers, Compacted: position{Term: 1, Index: 9}},
	} {
		disk := newTestDisk(vfs.NewMem())
		log, err := openLog(disk, testMembers)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(log.database.Set(metadataKey, wire.Marshal(metadata), pebble.Sync), log.database.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := openStorage(disk, testMembers); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got error %v, expected %q", err, cause)
		}
	}
}

// The test runs itself in a child process, which the failure must end.
func TestFailedFsyncEndsProcess(t *testing.T) {
	t.Parallel()
	const childVariable = "RAFTSTORE_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "fatal commit error: "+syscall.EIO.Error()) {
			t.Fatalf("the child ended with error %v and output %s", err, output)
		}
		return
	}
	var isBroken atomic.Bool
	log, err := openLog(newTestDisk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBroken.Load() && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}))), testMembers)
	if err != nil {
		t.Fatal(err)
	}
	isBroken.Store(true)
	_ = log.save([]*raftpb.Message{{Term: new(uint64(1))}})
}
