package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/backend/backendtest"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

// fakeBackend pools fixed packets and saves the first record of each id.
type fakeBackend struct {
	capacityErr error
	mutex       sync.Mutex
	records     map[string]*answer.Record
	scattered   []backend.Query // the queries that would have reached the sites
	deadlines   []time.Time     // of the contexts of scattered
	failure     error
	// store takes the index entries.
	store kv.Client
}

func (b *fakeBackend) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	record := buildRecord(query)
	_ = backendtest.SaveIndexNames(ctx, b.store, query, record) // only b.failure fails a query
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failure == nil && b.records[query.ID] == nil {
		deadline, _ := ctx.Deadline()
		b.scattered, b.deadlines = append(b.scattered, query), append(b.deadlines, deadline)
		b.records[query.ID] = record
	}
	return b.records[query.ID], b.failure
}

func (b *fakeBackend) Get(_ context.Context, queryID string) (*answer.Record, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failure == nil && b.records[queryID] == nil {
		return nil, backend.ErrNotFound
	}
	return b.records[queryID], b.failure
}

func (b *fakeBackend) CheckCapacity() error { return b.capacityErr }

func (b *fakeBackend) IsKnownGene(_ context.Context, gene string) (bool, error) {
	return gene == "CATALOGED1", b.failure
}

func (*fakeBackend) GetStatus() client.NetworkStatus {
	return client.NetworkStatus{Sites: []client.SiteStatus{{Name: "s00", Online: true, EscalationsLastWeek: new(uint64(7))}}}
}

// buildRecord returns a record with a site in each state, so that it has every optional member.
func buildRecord(query backend.Query) *answer.Record {
	inputs := &answer.Inputs{
		QueryID: query.ID, Hospital: query.Principal.Hospital, Requester: query.Principal.Requester(), CreatedAt: time.Now(), Profile: query.Profile, Therapies: eligibility.DefaultTherapies(),
		RequestDigest: query.RequestDigest,
	}
	packet := evidence.Packet{EvidenceVersion: 1, PatientCount: 40, Responders: make([]int32, len(inputs.Therapies)), NonResponders: make([]int32, len(inputs.Therapies))}
	packet.Responders[0], packet.NonResponders[0], packet.Responders[1], packet.NonResponders[1] = 15, 5, 2, 18
	replies := []evidence.Reply{
		{State: evidence.Abstained}, {State: evidence.Missing, Reason: evidence.ReasonOffline}, {State: evidence.Refused, Reason: evidence.ReasonPaused},
	}
	for range 10 {
		replies = append(replies, evidence.Reply{State: evidence.Included, Packet: packet})
	}
	for index, reply := range replies {
		inputs.Sites = append(inputs.Sites, evidence.SiteResult{Name: fmt.Sprintf("s%02d", index), Region: "r", ImportedAt: 1e9, Reply: reply})
	}
	return answer.NewRecord(inputs, answer.Decide(inputs), "complete")
}

// fixture is two coordinators on one store. Requests alternate between them.
type fixture struct {
	t            testing.TB
	store        *kvmemory.Store
	backend      *fakeBackend
	handlers     [2]http.Handler
	requestCount int

	clinician, colleague, outsider, auditor, gateway string // tokens
}

func newFixture(t testing.TB, network config.Network) *fixture {
	f := &fixture{t: t, store: kvmemory.New(), backend: &fakeBackend{records: map[string]*answer.Record{}}}
	f.backend.store = f.store
	for token, principal := range map[*string]auth.Principal{
		&f.clinician: {Subject: "a", Hospital: "north", Role: auth.RoleClinician},
		&f.colleague: {Subject: "b", Hospital: "north", Role: auth.RoleClinician},
		&f.outsider:  {Subject: "a", Hospital: "south", Role: auth.RoleClinician},
		&f.auditor:   {Subject: "c", Hospital: "west", Role: auth.RoleAuditor},
		&f.gateway:   {Subject: "d", Hospital: "north", Role: auth.RoleClinician, Unlimited: true},
	} {
		var err error
		if *token, _, err = auth.IssueToken(t.Context(), f.store, principal, time.Now(), 1000*time.Hour); err != nil {
			t.Fatal(err)
		}
	}
	for index := range f.handlers {
		var err error
		if f.handlers[index], err = NewHandler(t.Context(), Options{
			Name: fmt.Sprint("c", index), Backend: f.backend, GetDefinitions: getDefaultDefinitions, Store: f.store,
			Network: &network, Logger: slog.New(slog.DiscardHandler),
		}); err != nil {
			t.Fatal(err)
		}
	}
	for index, handler := range f.handlers {
		holder := f.handlers[1-index].(*Handler).server.limiter
		handler.(*Handler).server.limiter.Recall = func(_ context.Context, request quota.SurrenderRequest, onSurrender func(quota.Surrender)) {
			onSurrender(holder.SurrenderLease(request))
		}
	}
	return f
}

// send issues route, which is "METHOD /path".
func (f *fixture) send(token, route, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // curl's default
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	recorder := httptest.NewRecorder()
	f.requestCount++
	f.handlers[f.requestCount%len(f.handlers)].ServeHTTP(recorder, request)
	return recorder
}

// expect is send, and checks the status, the content type and parts of the body.
func (f *fixture) expect(status int, token, route, body string, expectedParts ...string) *httptest.ResponseRecorder {
	f.t.Helper()
	response, contentType := f.send(token, route, body), problemContentType
	if status == http.StatusOK {
		contentType = "json"
	}
	isExpected := response.Code == status && strings.HasSuffix(response.Header().Get("Content-Type"), contentType)
	for _, part := range expectedParts {
		isExpected = isExpected && strings.Contains(response.Body.String(), part)
	}
	if !isExpected {
		f.t.Errorf("%s %.200s: response is %d %s %.600s; expected %d with %q",
			route, body, response.Code, response.Header().Get("Content-Type"), response.Body, status, expectedParts)
	}
	return response
}

const postQuery = "POST /v1/queries"

func formatQuery(queryID, variant string) string {
	return fmt.Sprintf(`{"query_id": %q, "profile": {"cancer_type": "LUAD", "biomarkers": [{"gene": "BRAF", "variant": %q}]}}`, queryID, variant)
}

var getDefaultDefinitions = sync.OnceValue(func() *definitions.Set { return definitions.NewSet(definition.DefaultDefinition()) })
