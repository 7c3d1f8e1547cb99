package relay

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	siteRoundTrip = 100 * time.Millisecond
	roundInterval = 10 * time.Millisecond
	gatherTime    = 2 * time.Second
)

var definitionSet = definitions.NewSet(definition.DefaultDefinition())

// fixture is a Machine between one scripted entry and scripted sites, on a manual clock.
type fixture struct {
	*Machine
	t     *testing.T
	now   time.Duration
	entry *EntryConn
	// pending holds the sites' messages in flight, earliest first.
	pending []delivery
	// gathers is indexed by query id.
	gathers      []*sentGather
	lastPresence wire.Presence
	// parts, slack, networkDelay and rosterSize are those of later gathers.
	parts               []wire.Part
	rosterSize          uint32
	slack, networkDelay time.Duration
}

type delivery struct {
	arrivalAt time.Duration
	run       func()
}

// sentGather holds the last status of each target, and when it arrived after sentAt.
type sentGather struct {
	sentAt    time.Duration
	responses []wire.Response
	statuses  []wire.ItemKind
	latencies []time.Duration
}

// fakeSender implements wire.Sender.
type fakeSender struct {
	onSend     func(kind transport.Kind, payload []byte)
	closeCause error
}

func (s *fakeSender) Send(kind transport.Kind, parts ...[]byte) error {
	s.onSend(kind, slices.Concat(parts...))
	return nil
}

func (s *fakeSender) SetPacing(transport.Pacing) {}

func (s *fakeSender) Close(cause error) { s.closeCause = cause }

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Second, parts: []wire.Part{{}}, Machine: NewMachine(Settings{
		Definitions: definitionSet, MinRoundInterval: roundInterval, SecondPathRate: 600,
		OnUnrequestedReply: func(name string) { t.Errorf("unrequested reply of %s", name) },
	})}
	f.entry = f.AddEntry(&fakeSender{onSend: f.recordMessage})
	return f
}

func (f *fixture) recordMessage(kind transport.Kind, payload []byte) {
	if kind == wire.KindPresence {
		f.lastPresence = wire.Presence{}
		require.NoError(f.t, wire.Unmarshal(payload, &f.lastPresence))
		return
	}
	response := require.Value(wire.ParseResponse(payload))
	sent := f.gathers[response.QueryID]
	sent.responses = append(sent.responses, response)
	require.NoError(f.t, wire.VisitItems(response.Items, len(sent.statuses), func(position int, status wire.ItemKind, _ []byte) {
		if status >= wire.ItemToken {
			return
		}
		if isFinal(sent.statuses[position]) {
			f.t.Errorf("status %d follows the final status %d", status, sent.statuses[position])
		}
		sent.statuses[position], sent.latencies[position] = status, f.now-sent.sentAt
	}))
}

func (f *fixture) sendGather(slot wire.PlanSlot, mode wire.GatherMode, siteNames ...string) *sentGather {
	plan := wire.Plan{Slot: slot, RosterSize: f.rosterSize}
	for _, name := range siteNames {
		plan.Targets = append(plan.Targets, wire.Target{Name: name, Incarnation: 1})
	}
	body := wire.AppendRequestBody(nil, &wire.Request{Definition: definitionSet.GetRequiredID(), Parts: f.parts})
	request := wire.Gather{QueryID: uint64(len(f.gathers)), Slot: slot, Mode: mode, Remaining: gatherTime, Slack: f.slack, Body: body, NetworkQueueingDelay: f.networkDelay}
	sent := &sentGather{sentAt: f.now, statuses: make([]wire.ItemKind, len(siteNames)), latencies: make([]time.Duration, len(siteNames))}
	f.gathers = append(f.gathers, sent)
	require.NoError(f.t, f.ReceiveFromEntry(f.entry, wire.KindPlan, wire.Marshal(plan), f.now))
	require.NoError(f.t, f.ReceiveFromEntry(f.entry, wire.KindGather, wire.AppendGather(nil, &request), f.now))
	return sent
}

// sendLoad sends gatherCount gathers that wait for the site, one after each interval.
func (f *fixture) sendLoad(siteName string, gatherCount int, interval time.Duration) (sent []*sentGather) {
	for range gatherCount {
		sent = append(sent, f.sendGather(wire.SlotFirstPath, wire.ModeWait, siteName))
		f.advanceTime(interval)
	}
	return sent
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; ; {
		switch wakeAt := f.GetWakeTime(); {
		case len(f.pending) > 0 && f.pending[0].arrivalAt <= min(wakeAt, end):
			next := f.pending[0]
			f.now, f.pending = max(f.now, next.arrivalAt), f.pending[1:]
			next.run()
			require.NoError(f.t, f.CheckInvariants())
		case wakeAt <= end:
			f.now = max(f.now, wakeAt)
			f.Tick(f.now)
		default:
			f.now = end
			return
		}
	}
}

func (f *fixture) requireStatus(sent *sentGather, position int, expected wire.ItemKind, maxLatency time.Duration) {
	f.t.Helper()
	if sent.statuses[position] != expected || sent.latencies[position] > maxLatency {
		f.t.Fatalf("the gather at %v has status %d after %v, expected %d within %v", sent.sentAt, sent.statuses[position], sent.latencies[position], expected, maxLatency)
	}
}

// fakeSite calls onRequest for each request, which by default replies after siteRoundTrip.
type fakeSite struct {
	fakeSender
	fixture      *fixture
	stream       *Stream
	onRequest    func(requestID uint64)
	requestTimes []time.Duration
}

func ignoreRequest(uint64) {}

func (f *fixture) attachSite(name string, incarnation uint64) *fakeSite {
	s := &fakeSite{fixture: f}
	s.onRequest = func(requestID uint64) { s.sendReply(requestID, siteRoundTrip) }
	s.onSend = func(_ transport.Kind, payload []byte) {
		s.requestTimes = append(s.requestTimes, f.now)
		s.onRequest(require.Value(wire.ParseRequest(payload)).ID)
	}
	s.stream = require.Value(f.Attach(name, &wire.AttachRequest{Incarnation: incarnation}, s, f.now))
	s.stream.SetRoundTrip(siteRoundTrip)
	return s
}

func (s *fakeSite) sendMessage(kind transport.Kind, payload []byte, delay time.Duration) {
	f := s.fixture
	index, _ := slices.BinarySearchFunc(f.pending, f.now+delay+1, func(other delivery, limit time.Duration) int { return cmp.Compare(other.arrivalAt, limit) })
	f.pending = slices.Insert(f.pending, index, delivery{f.now + delay, func() { require.NoError(f.t, f.ReceiveFromSite(s.stream, kind, payload, f.now)) }})
}

func (s *fakeSite) sendReply(requestID uint64, delay time.Duration) {
	message := evidence.AppendReply(make([]byte, len(evidence.Token{})), &evidence.Reply{State: evidence.Abstained})
	s.sendMessage(wire.KindReply, append(wire.AppendReplyPrefix(nil, requestID, len(message)), message...), delay)
}
