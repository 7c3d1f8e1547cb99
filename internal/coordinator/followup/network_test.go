package followup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/backend/backendtest"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	siteCount = 20
	// The sites from holderCount on have no matching patient.
	holderCount   = 6
	unrelatedSite = siteCount - 1
	tumor         = `{"cancer_type": "LUAD", "prior_therapies": ["house_protocol"]}`
)

// fakeSite gives half of its patients platinum, to which 3 in 4 respond, and the others a taxane.
type fakeSite struct {
	patientCount int32
	// absence is ReasonNone for a site that replies. The status shows only ReasonOffline and ReasonPaused.
	absence evidence.Reason
	// isTied gives the taxane the response rate of platinum.
	isTied bool
	// A site with ReasonDuplicate is offline unless isHeardDuplicate is set, and duplicates cover coveredCount of its patients.
	coveredCount     int32
	duplicates       []string
	isHeardDuplicate bool
	// isOneStratum makes the therapies comparable within the site.
	isOneStratum, hasLeft bool
}

func (s fakeSite) buildResult(query backend.Query) evidence.SiteResult {
	if query.Profile.Line != 0 { // no site records lines
		s.patientCount = 0
	}
	result := evidence.SiteResult{Region: "r", ImportedAt: 1e9, Bound: s.patientCount - s.coveredCount, IsHeardDuplicate: s.isHeardDuplicate}
	switch {
	case s.absence == evidence.ReasonPaused || s.absence == evidence.ReasonBudgetExhausted || s.absence == evidence.ReasonDuplicate:
		result.Reply = evidence.Reply{State: evidence.Refused, Reason: s.absence}
	case s.absence != evidence.ReasonNone:
		result.Reply = evidence.Reply{State: evidence.Missing, Reason: s.absence}
	case s.patientCount == 0:
		result.State = evidence.Abstained
	default:
		eighth, others := s.patientCount/8, make([]int32, len(query.Definition.Therapies)-2)
		result.State, result.Packet = evidence.Included, evidence.Packet{
			EvidenceVersion: 1, PatientCount: s.patientCount,
			Responders: append([]int32{3 * eighth, eighth}, others...), NonResponders: append([]int32{eighth, 3 * eighth}, others...),
		}
		if s.isTied {
			result.Packet.Responders[1], result.Packet.NonResponders[1] = 3*eighth, eighth
		}
		if s.isOneStratum {
			excess, overlap := evidence.StratumScale*(3*eighth-result.Packet.Responders[1])/2, evidence.StratumScale*2*eighth
			result.Packet.Excess, result.Packet.Overlap = append([]int32{excess, -excess}, others...), append([]int32{overlap, overlap}, others...)
		}
	}
	return result
}

// countingStore counts the reads of the index.
type countingStore struct {
	*kvmemory.Store
	listCount atomic.Int64
}

func (s *countingStore) ListIndex(ctx context.Context, prefix string, maxCount int) ([]string, error) {
	s.listCount.Add(1)
	return s.Store.ListIndex(ctx, prefix, maxCount)
}

type coordinator struct {
	handler   *api.Handler
	kill      context.CancelFunc
	isUnready bool
	// hasFailedPath hides the first site from the coordinator.
	hasFailedPath bool
}

// network is real API handlers and workers on fake sites, in virtual time. It implements backend.Backend and followup.Peers.
type network struct {
	t           *testing.T
	store       *countingStore
	token       string
	clockOffset atomic.Int64
	definitions atomic.Pointer[definitions.Set]

	mutex        sync.Mutex
	sites        [siteCount]fakeSite
	coordinators map[string]*coordinator
	records      map[string]*answer.Record
	// attempts holds the background queries that reached the sites.
	attempts     []backend.Query
	isOverloaded bool
	// errorAfterSave replaces the result of Submit.
	errorAfterSave error
}

func newDefinitions(addedTherapyNames ...string) *definitions.Set {
	therapies := eligibility.DefaultTherapies()
	for _, name := range addedTherapyNames {
		therapies = append(therapies, eligibility.Therapy{Name: name})
	}
	return definitions.NewSet(definition.NewDefinition(therapies, vocabulary.BuiltinVocabulary(), client.EndpointResponse))
}

var getInitialDefinitions = sync.OnceValue(func() *definitions.Set { return newDefinitions("house_protocol") })

// runNetwork starts with site 0, a holder, and unrelatedSite offline.
func runNetwork(t *testing.T, coordinatorCount int, test func(*testing.T, *network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, store: &countingStore{Store: kvmemory.New()}, coordinators: map[string]*coordinator{}, records: map[string]*answer.Record{}}
		n.definitions.Store(getInitialDefinitions())
		for index := range holderCount {
			n.sites[index].patientCount = 80
		}
		n.setAbsence(evidence.ReasonOffline, 0, unrelatedSite)
		n.token = n.issueToken(auth.Principal{Hospital: "north", Subject: "lee", Role: auth.RoleClinician})
		for index := range coordinatorCount {
			n.startCoordinator(fmt.Sprint("c", index))
		}
		test(t, n)
	})
}

func (n *network) runLocked(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *network) issueToken(principal auth.Principal) string {
	token, _, err := auth.IssueToken(n.t.Context(), n.store, principal, time.Now(), time.Hour)
	require.NoError(n.t, err)
	return token
}

func (n *network) setAbsence(absence evidence.Reason, siteIndexes ...int) {
	for _, index := range siteIndexes {
		n.runLocked(func() { n.sites[index].absence = absence })
	}
}

func (n *network) startCoordinator(name string) {
	ctx, cancel := context.WithCancel(n.t.Context())
	logger := slog.New(slog.DiscardHandler)
	handler := require.Value(api.NewHandler(ctx, api.Options{
		Name: name, Backend: n, GetDefinitions: n.definitions.Load, Store: n.store, Network: &config.Network{}, Logger: logger,
		GetTime: func() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) },
	}))
	started := &coordinator{handler: handler, kill: cancel}
	n.runLocked(func() { n.coordinators[name] = started })
	go handler.RunFollowUps(ctx, followup.WorkerOptions{
		Name: name, Peers: n, Logger: logger,
		CanSave: func() (canSave bool) {
			n.runLocked(func() { canSave = !started.isUnready })
			return canSave
		},
		ListSites: func() []client.SiteStatus {
			sites := n.GetStatus().Sites
			n.runLocked(func() { sites[0].Online = sites[0].Online && !started.hasFailedPath })
			return sites
		},
	})
}

func (n *network) killCoordinator(name string) {
	n.runLocked(func() {
		n.coordinators[name].kill()
		delete(n.coordinators, name)
	})
}

func (n *network) ListConnected() (names []string) {
	n.runLocked(func() { names = slices.Sorted(maps.Keys(n.coordinators)) })
	return names
}

func (n *network) IsReady(_ context.Context, name string) (isReady bool) {
	n.runLocked(func() {
		isReady = n.coordinators[name] != nil && !n.coordinators[name].isUnready && !n.coordinators[name].hasFailedPath
	})
	return isReady
}

func formatSiteName(index int) string { return fmt.Sprintf("s%02d", index) }

func (n *network) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if query.IsBackground && n.isOverloaded {
		return nil, backend.ErrOverloaded
	}
	if saved := n.records[query.ID]; saved != nil {
		return saved, nil
	}
	if query.IsBackground {
		n.attempts = append(n.attempts, query)
	}
	inputs := &answer.Inputs{
		QueryID: query.ID, Hospital: query.Principal.Hospital, Requester: query.Principal.Requester(), RequestDigest: query.RequestDigest,
		CreatedAt: time.Now(), Profile: query.Profile, Therapies: query.Definition.Therapies, MethodVersion: answer.MethodVersion,
	}
	if strings.HasPrefix(query.ID, "version-3") {
		inputs.MethodVersion = answer.MethodVersion3
	}
	for index, site := range n.sites {
		if result := site.buildResult(query); !site.hasLeft {
			result.Name = formatSiteName(index)
			inputs.Sites = append(inputs.Sites, result)
		}
	}
	record := answer.NewRecord(inputs, answer.Decide(inputs), "complete")
	n.mutex.Unlock() // The index names can depend on a call of Get.
	err := backendtest.SaveIndexNames(ctx, n.store, query, record)
	n.mutex.Lock()
	if saved := n.records[query.ID]; saved != nil || err != nil {
		return saved, err
	}
	n.records[query.ID] = require.Value(answer.DecodeRecord(record.Encode()))
	return record, n.errorAfterSave
}

func (n *network) Get(_ context.Context, queryID string) (record *answer.Record, _ error) {
	n.runLocked(func() { record = n.records[queryID] })
	if record == nil {
		return nil, backend.ErrNotFound
	}
	return record, nil
}

func (*network) CheckCapacity() error { return nil }

func (*network) IsKnownGene(context.Context, string) (bool, error) { return false, nil }

func (n *network) GetStatus() (status client.NetworkStatus) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, site := range n.sites {
		status.Sites = append(status.Sites, client.SiteStatus{
			Name: formatSiteName(index), Online: site.absence != evidence.ReasonOffline && (site.absence != evidence.ReasonDuplicate || site.isHeardDuplicate),
			Paused: site.absence == evidence.ReasonPaused, Duplicates: site.duplicates,
		})
	}
	return status
}

// sendRequest sends route, which is "METHOD /path", to the first coordinator, and returns the body.
func (n *network) sendRequest(expectedStatus int, token, route, body string) []byte {
	n.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, recorder := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	n.coordinators[n.ListConnected()[0]].handler.ServeHTTP(recorder, request)
	if recorder.Code != expectedStatus {
		n.t.Fatalf("%s: status is %d, expected %d: %s", route, recorder.Code, expectedStatus, recorder.Body)
	}
	return recorder.Body.Bytes()
}

func formatQuery(queryID string, hasFollowUp bool) string {
	return fmt.Sprintf(`{"query_id": %q, "follow_up": %t, "profile": %s}`, queryID, hasFollowUp, tumor)
}

func (n *network) submitQuery(queryID string, hasFollowUp bool) []byte {
	n.t.Helper()
	return n.sendRequest(http.StatusOK, n.token, "POST /v1/queries", formatQuery(queryID, hasFollowUp))
}

func decodeBody[T any](t *testing.T, body []byte) (decoded T) {
	require.NoError(t, json.Unmarshal(body, &decoded))
	return decoded
}

func (n *network) expectState(queryID, expectedState string) client.FollowUp {
	n.t.Helper()
	state := decodeBody[client.FollowUp](n.t, n.sendRequest(http.StatusOK, n.token, "GET /v1/queries/"+queryID+"/follow-up", ""))
	if state.State != expectedState {
		n.t.Fatalf("the follow-up of %q is %+v, expected the state %q", queryID, state, expectedState)
	}
	return state
}

// expectStateAfterAMinute allows the time that the network promises.
func (n *network) expectStateAfterAMinute(queryID, expectedState string) client.FollowUp {
	n.t.Helper()
	time.Sleep(time.Minute)
	return n.expectState(queryID, expectedState)
}

func (n *network) expectAttemptCount(minCount, maxCount int) {
	n.t.Helper()
	var count int
	n.runLocked(func() { count = len(n.attempts) })
	if count < minCount || count > maxCount {
		n.t.Fatalf("follow-ups asked the sites %d times, expected %d to %d", count, minCount, maxCount)
	}
}
