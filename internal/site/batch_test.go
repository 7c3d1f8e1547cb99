package site

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// recordingWriter holds the patient count of each request's reply.
type recordingWriter map[uint64]int32

func (w recordingWriter) WriteReply(requestID uint64, encoded []byte) {
	_, encoded = wire.SplitToken(encoded)
	w[requestID] = evidence.PeekReply(encoded).Packet.PatientCount
}

func TestBatchAnswersEachAskFromAReusedFrameBuffer(t *testing.T) {
	n := newTestNetwork(t)
	n.importCases(formatCases(4, 8, 16))
	versionStore, err := versions.NewStore(n.cfg, testDefinition())
	require.NoError(t, err)
	version, err := versionStore.OpenNewest()
	require.NoError(t, err)
	auditLog := require.Value(audit.OpenLog(t.TempDir()))
	t.Cleanup(func() { require.NoError(t, auditLog.Close()) })
	r := &responder{getTime: time.Now, auditLog: auditLog, metrics: newMetrics(prometheus.NewRegistry())}
	cache := &replyCache{version: &versions.Loaded{Version: version}}
	for group := range 4 {
		// A reply with the state Abstained needs no ledger. The packet after it identifies the group.
		key := getGroupKey(group)
		reply := version.ComputeReply(require.Value(profile.ParseKey(key)), &disclosure.Scratch{})
		encoded := evidence.AppendReply(nil, &reply)
		encoded[0] = byte(evidence.Abstained)
		cache.add([]byte(key), 0, append(make([]byte, len(evidence.Token{})), encoded...), nil)
	}
	r.current.Store(cache)
	patientCounts := recordingWriter{}
	batch := &requestBatch{responder: r, stream: &follower{}, writer: patientCounts}

	const askCount = 2*maxBatchSize + 5
	var payload []byte
	for id := range askCount {
		payload = wire.AppendRequest(payload[:0], &wire.Request{ID: uint64(id), Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(id % 4))}}})
		require.NoError(t, batch.addRequest(payload))
	}
	oversized := wire.Request{ID: askCount, Requester: bytes.Repeat([]byte("r"), maxRequestSize), Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(0))}}}
	require.NoError(t, batch.addRequest(wire.AppendRequest(nil, &oversized)))
	if batch.addRequest(payload[:len(payload)-1]) == nil {
		t.Error("a truncated request was accepted")
	}
	batch.answerRequests()
	if len(patientCounts) != askCount {
		t.Fatalf("got %d replies, expected %d", len(patientCounts), askCount)
	}
	for id, patientCount := range patientCounts {
		if expected := []int32{4, 8, 16, 0}[id%4]; patientCount != expected {
			t.Errorf("request %d has %d patients, expected %d", id, patientCount, expected)
		}
	}
}

// Batches, pending releases and the ledger all reuse their buffers.
func TestConcurrentAsksKeepTheirOwnReplyAndAuditRow(t *testing.T) {
	t.Parallel()
	const groupCount, askCount = 60, 3000
	groupSizes := make([]int, groupCount)
	for group := range groupSizes {
		groupSizes[group] = 31 + group // free of cost
	}
	n := newTestNetwork(t)
	n.importCases(formatCases(groupSizes...))
	n.startSite()
	getGroup := func(index int) int { return index * groupCount / askCount }
	var pending []<-chan []byte
	indexByQueryHash := map[[16]byte]int{}
	for index := range askCount {
		queryID := fmt.Sprint("query-", index)
		digest := sha256.Sum256([]byte(queryID))
		indexByQueryHash[[16]byte(digest[:])] = index
		pending = append(pending, n.startRequest(testRequest{
			coordinator: fmt.Sprint("c", index%2), profileKey: getGroupKey(getGroup(index)), queryID: queryID, requester: fmt.Sprint("clinic/", index),
		}))
	}
	var packets []evidence.Packet
	for _, channel := range pending {
		packets = append(packets, n.awaitReply(channel).Packet)
	}
	releaseCount := 0
	for _, event := range n.listEvents(archive.AuditFilter{})[1:] {
		index, isExpected := indexByQueryHash[event.QueryHash]
		delete(indexByQueryHash, event.QueryHash)
		if group := getGroup(index); !isExpected || event.Requester != fmt.Sprint("clinic/", index) || event.Profile != getGroupKey(group) ||
			event.ID != packets[index].ReleaseID || int(packets[index].PatientCount) != groupSizes[group] {
			t.Fatalf("request %d got %+v and the audit row %+v", index, packets[index], event)
		}
		if event.Kind == audit.KindRelease {
			releaseCount++
		}
	}
	if len(indexByQueryHash) > 0 || releaseCount != groupCount {
		t.Errorf("%d requests have no audit row, and %d are first releases; expected 0 and %d", len(indexByQueryHash), releaseCount, groupCount)
	}
}

func TestStagedRepliesEqualSingleOnes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importSyntheticSite(3000)
	version := require.Value(require.Value(versions.NewStore(n.cfg, testDefinition())).OpenNewest())
	traffic := synth.NewTraffic(1)
	var scratch disclosure.Scratch
	packetCount := 0
	for _, batchSize := range []int{maxBatchSize, 0, 1, 2, maxBatchSize, 50, maxBatchSize} {
		profiles := make([]profile.Profile, batchSize)
		for index := range profiles {
			profiles[index] = traffic.DrawQuery().Profile
		}
		version.StartReplies(profiles, nil, &scratch)
		for index, asked := range profiles {
			staged, expected := version.FinishReply(index, &scratch), version.ComputeReply(asked, &disclosure.Scratch{})
			if !bytes.Equal(evidence.AppendReply(nil, &staged), evidence.AppendReply(nil, &expected)) {
				t.Fatalf("%s: got %+v, expected %+v", asked.Key(), staged, expected)
			}
			if staged.State == evidence.Included {
				packetCount++
			}
		}
	}
	if packetCount < maxBatchSize {
		t.Errorf("only %d replies have a packet", packetCount)
	}
}

// stateWriter holds the state of each request's reply.
type stateWriter map[uint64]evidence.State

func (w stateWriter) WriteReply(requestID uint64, encoded []byte) {
	_, encoded = wire.SplitToken(encoded)
	w[requestID] = evidence.PeekState(encoded)
}

func TestBatchAnswersEachRequestUnderItsOwnDefinition(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(4))
	version := require.Value(require.Value(versions.NewStore(n.cfg, testDefinition())).OpenNewest())
	r := &responder{getTime: time.Now, auditLog: audit.NewMemoryLog(), metrics: newMetrics(nil)}
	r.current.Store(&replyCache{version: &versions.Loaded{Version: version}})
	states, expected := stateWriter{}, stateWriter{}
	batch := &requestBatch{responder: r, stream: &follower{}, writer: states}
	for id := range uint64(20) {
		request := wire.Request{ID: id, Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(1 + int(id%2)))}}}
		switch expected[id] = evidence.Missing; id % 5 {
		case 1:
			request.Definition[0] = 1
		case 3:
			request.Parts[0].ProfileKey = []byte("malformed")
		default:
			expected[id] = evidence.Abstained
		}
		require.NoError(t, batch.addRequest(wire.AppendRequest(nil, &request)))
	}
	if batch.answerRequests(); !maps.Equal(states, expected) {
		t.Errorf("got the states %v, expected %v", states, expected)
	}
}
