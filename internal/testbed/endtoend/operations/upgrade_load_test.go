package operations

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/require"
)

const upgradeQueryInterval = time.Second / 25

// upgradeLoad submits upgradeProfiles in turn for as long as an upgrade takes, and keeps every answer. Each failed call fails the test.
type upgradeLoad struct {
	t                  *testing.T
	auditor, clinician *client.Client
	stop               func()

	mutex       sync.Mutex
	answers     map[string][]byte
	maxDuration time.Duration
}

func (n *upgradeNetwork) startLoad() *upgradeLoad {
	load := &upgradeLoad{
		t: n.T, auditor: n.newClient("auditor.token"), clinician: n.newClient("api.token"), answers: map[string][]byte{},
	}
	load.start(true)
	return load
}

// start runs the load until stop. With hasConsultations, a consultation accompanies each round of the profiles.
func (l *upgradeLoad) start(hasConsultations bool) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		ticker := time.NewTicker(upgradeQueryInterval)
		defer ticker.Stop()
		for index := 0; ctx.Err() == nil; index++ {
			// Each profile goes to both coordinators in turn.
			clinician := l.clinician.StartAt(index / len(upgradeProfiles))
			group.Go(func() { l.submitQuery(clinician, upgradeProfiles[index%len(upgradeProfiles)]) })
			if hasConsultations && index%len(upgradeProfiles) == 0 {
				group.Go(func() { l.submitConsultation(clinician) })
			}
			<-ticker.C
		}
	})
	l.stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		l.t.Logf("the load has %d answers, and its slowest call took %v", len(l.answers), l.maxDuration)
	})
	l.t.Cleanup(l.stop)
}

func (l *upgradeLoad) submitConsultation(clinician *client.Client) {
	query := client.Query{ID: client.NewQueryID(), Profile: consultedProfile}
	if _, err := clinician.Consult(context.Background(), query); err != nil {
		l.t.Errorf("a consultation failed at %v: %v", time.Now().Format(time.TimeOnly), err)
	}
}

func (l *upgradeLoad) submitQuery(clinician *client.Client, query client.Profile) {
	id, startedAt := client.NewQueryID(), time.Now()
	response, err := clinician.Submit(context.Background(), client.Query{ID: id, Profile: query})
	if err != nil {
		l.t.Errorf("the submission of %+v at %v failed: %v", query, startedAt.Format(time.TimeOnly), err)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.answers[id], l.maxDuration = response.Body, max(l.maxDuration, time.Since(startedAt))
}

// requireSavedAnswers requires that each answer so far reads identically, with the packets whose digest it states. It returns their number.
func (l *upgradeLoad) requireSavedAnswers() (answerCount int) {
	l.t.Helper()
	l.mutex.Lock()
	answers := maps.Clone(l.answers)
	l.mutex.Unlock()
	for id, expected := range answers {
		answerCount++
		auditor := l.auditor.StartAt(answerCount)
		if actual := require.Value(auditor.GetAnswer(l.t.Context(), id)).Body; !bytes.Equal(actual, expected) {
			l.t.Fatalf("the answer %s is\n%s\nexpected\n%s", id, actual, expected)
		}
		var saved client.Answer
		require.NoError(l.t, json.Unmarshal(expected, &saved))
		if digest := sha256.Sum256(require.Value(auditor.GetPackets(l.t.Context(), id)).Body); hex.EncodeToString(digest[:]) != saved.PacketsSHA256 {
			l.t.Fatalf("the packets of %s have the digest %x, expected %s", id, digest, saved.PacketsSHA256)
		}
	}
	return answerCount
}
