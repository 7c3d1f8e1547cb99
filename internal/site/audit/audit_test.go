package audit

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/varint"
)

var testTime = time.UnixMilli(1_700_000_000_000)

// memoryWriter holds the frames of each segment. Locking it simulates a slow disk.
type memoryWriter struct {
	sync.Mutex
	segments  [][][]byte
	err       error
	syncErr   error
	syncTimes []time.Time
}

func newMemoryWriter() *memoryWriter { return &memoryWriter{segments: make([][][]byte, 1)} }

func (w *memoryWriter) Append(payload []byte) error {
	w.Lock()
	defer w.Unlock()
	if last := len(w.segments) - 1; w.err == nil {
		w.segments[last] = append(w.segments[last], slices.Clone(payload))
	}
	return w.err
}

func (w *memoryWriter) Rotate() error {
	w.Lock()
	defer w.Unlock()
	w.segments = append(w.segments, nil)
	return nil
}

func (w *memoryWriter) SyncWithoutRewind() error {
	w.Lock()
	defer w.Unlock()
	w.syncTimes = append(w.syncTimes, time.Now())
	return w.syncErr
}

func (w *memoryWriter) Close() error { return nil }

func (w *memoryWriter) setError(err error) {
	w.Lock()
	defer w.Unlock()
	w.err = err
}

// visitEvents parses each segment alone, as after the deletion of older ones.
func (w *memoryWriter) visitEvents(t testing.TB, visit func(*Event)) {
	w.Lock()
	defer w.Unlock()
	for _, frames := range w.segments {
		var parser logParser
		for _, frame := range frames {
			require.NoError(t, parser.parseFrame(frame, func(event *Event) error { visit(event); return nil }))
		}
	}
}

func TestReplaysSurviveRotation(t *testing.T) {
	writer := newMemoryWriter()
	log := NewLog(writer)
	releases, references := make([]Release, 300), make([]Reference, 300)
	for index := range releases {
		releases[index] = Release{ID: [16]byte{byte(index)}, EvidenceVersion: 2, PatientCount: uint64(index), Profile: fmt.Sprint("LUAD|", index)}
	}
	requesters := []string{"north/ada", "", "south/bo"}
	getEvent := func(index int) Event {
		request := Request{testTime.Add(time.Duration(index/5) * time.Millisecond), [16]byte{byte(index), byte(index >> 8)}, requesters[index%3]}
		return Event{Kind: KindReplay, Request: request, Release: releases[index*7%300]}
	}
	const eventCount = 900_000
	for index := range eventCount {
		event := getEvent(index)
		if !log.RecordReplay(event.Time, &event.QueryHash, []byte(event.Requester), &references[index*7%300], func() Release { return event.Release }) {
			t.Fatalf("replay %d was refused", index)
		}
		if index%50_000 == 0 {
			require.NoError(t, log.Flush())
		}
	}
	require.NoError(t, log.Close())
	index := 0
	writer.visitEvents(t, func(event *Event) {
		if expected := getEvent(index); *event != expected {
			t.Fatalf("got %+v, expected %+v", event, expected)
		}
		index++
	})
	if index != eventCount || len(writer.segments) != 2 {
		t.Errorf("read %d of %d events from %d segments", index, eventCount, len(writer.segments))
	}
}

func TestReplaysAreSyncedOnlyWhileThereAreNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := newMemoryWriter()
		log := NewLog(writer)
		time.Sleep(time.Minute)
		previous := time.Now()
		for range 600 {
			log.RecordReplay(time.Now(), &[16]byte{}, nil, &Reference{}, getEmptyRelease)
			time.Sleep(100 * time.Millisecond)
		}
		lastRecordTime := time.Now().Add(-100 * time.Millisecond)
		time.Sleep(time.Hour)
		require.NoError(t, log.Close())
		for _, syncTime := range writer.syncTimes {
			if interval := syncTime.Sub(previous); interval < syncDelay || interval > syncDelay+maxSyncJitter+2*flushDelay {
				t.Errorf("a sync came after %v", interval)
			}
			previous = syncTime
		}
		if previous.Before(lastRecordTime) {
			t.Errorf("the last sync was %v before the last record", lastRecordTime.Sub(previous))
		}
	})
}

func TestFailedSyncStartsNewSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, reference := newMemoryWriter(), &Reference{}
		writer.syncErr = errors.New("input/output error")
		log := NewLog(writer)
		log.RecordReplay(time.Now(), &[16]byte{}, nil, reference, getEmptyRelease)
		time.Sleep(time.Minute)
		log.RecordReplay(time.Now(), &[16]byte{}, nil, reference, getEmptyRelease)
		require.NoError(t, log.Close())
		writer.segments = writer.segments[1:]
		eventCount := 0
		writer.visitEvents(t, func(*Event) { eventCount++ })
		if eventCount != 1 {
			t.Errorf("%d events are readable without the failed segment, expected 1", eventCount)
		}
	})
}

func TestFailedDiskStopsReplaysAndLosesNoRecord(t *testing.T) {
	writer := newMemoryWriter()
	log := NewLog(writer)
	record := func() bool { return log.RecordReplay(testTime, &[16]byte{}, nil, &Reference{}, getEmptyRelease) }
	writer.setError(errors.New("no space left"))
	acceptedCount := 0
	for ; record(); acceptedCount++ {
		_ = log.Flush()
	}
	if log.GetError() == nil {
		t.Error("the failure is not reported")
	}
	writer.setError(nil)
	for !record() { // the log retries by itself
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, log.Close())
	writer.visitEvents(t, func(*Event) { acceptedCount-- })
	if acceptedCount != -1 || record() {
		t.Errorf("%d accepted records are missing, or a closed log accepts records", acceptedCount+1)
	}
}

func TestSlowDiskBoundsTheBuffer(t *testing.T) {
	writer := newMemoryWriter()
	writer.Lock()
	log := NewLog(writer)
	var reference Reference
	for count := 0; log.RecordReplay(testTime, &[16]byte{}, nil, &reference, getEmptyRelease); count++ {
		if count > 2*maxBufferSize/16 {
			t.Fatalf("%d records were buffered", count)
		}
	}
	writer.Unlock()
	require.NoError(t, log.Close())
}

func TestActionIsWrittenBeforeItReturns(t *testing.T) {
	directory := t.TempDir()
	writer, err := segment.Create(directory)
	require.NoError(t, err)
	log := NewLog(writer)
	defer log.Close()
	require.NoError(t, log.RecordAction(testTime, "floor 5"))
	var events []Event
	_, err = ReadLog(directory, func(event *Event) error { events = append(events, *event); return nil })
	if expected := (Event{Kind: KindAction, Request: Request{Time: testTime}, Action: "floor 5"}); err != nil || !slices.Equal(events, []Event{expected}) {
		t.Errorf("got %+v and %v", events, err)
	}
}

func TestCSVKeepsTextAsText(t *testing.T) {
	for requester, expected := range map[string]string{
		"north/ada": "north/ada", "a,\"b\"\nc": "a,\"b\"\nc", "=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@A1": "'@A1", "\t=1": "'\t=1",
	} {
		var output strings.Builder
		writer := NewCSVWriter(&output)
		require.NoError(t, writer.WriteEvent(&Event{Kind: KindReplay, Request: Request{Time: testTime, Requester: requester}, Release: Release{Profile: requester}}))
		require.NoError(t, writer.Flush())
		rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
		require.NoError(t, err)
		if row := rows[1]; row[0] != "2023-11-14T22:13:20.000Z" || row[2] != expected || row[4] != expected {
			t.Errorf("got %q, expected %q", row, expected)
		}
	}
}

func FuzzParseRecords(f *testing.F) {
	f.Add(AppendFirstRelease(nil, &Event{Request: Request{Time: testTime, Requester: "north/ada"}, Release: Release{Profile: "LUAD|||"}, Cost: 3}))
	f.Add([]byte{tagReset, tagRequester, 1, 'a', tagReplay, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(logParser).parseFrame(data, func(*Event) error { return nil })
		reader := varint.NewReader(data)
		event, err := ReadFirstRelease(&reader)
		if err != nil {
			return
		}
		reader = varint.NewReader(AppendFirstRelease(nil, &event))
		if again, err := ReadFirstRelease(&reader); err != nil || again != event {
			t.Errorf("got %+v and %v, expected %+v", again, err, event)
		}
	})
}

func getEmptyRelease() Release { return Release{} }
