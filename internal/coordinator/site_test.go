package coordinator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster/rostertest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

// attachRetryDelay is within the backoff of a real site whose attach calls keep failing.
const attachRetryDelay = time.Second

var (
	networkDefinition = definition.DefaultDefinition()
	definitionDigest  = networkDefinition.Digest()
	catalogKey        = []byte("catalog key")

	// commonProfile has a clear leader that no small site can change.
	commonProfile = profile.Profile{CancerType: "LUAD"}
	// rareProfile is held by the first site of each region, and needs all three.
	rareProfile = profile.Profile{CancerType: "PAAD"}
	// tiedProfile has two equal therapies and a worse one, so any site can change the leader.
	tiedProfile = profile.Profile{CancerType: "COAD"}

	// patientCountsByIndex holds the patients of each site of a region: two large sites, a small one and an empty one.
	patientCountsByIndex = [sitesPerRegion]map[string]int{
		{"LUAD": 200, "COAD": 200, "PAAD": 24}, {"LUAD": 200, "COAD": 200}, {"LUAD": 4, "COAD": 60}, {},
	}
)

// receivedAsk is an ask at a scripted site.
type receivedAsk struct {
	conn  *transport.Conn
	id    uint64
	token evidence.Token
	// attempt counts the earlier asks of the same query, over every stream.
	attempt int
	reply   evidence.Reply
}

func (a receivedAsk) sendBytes(encoded []byte) {
	_ = a.conn.Send(wire.KindReply, wire.AppendReplyPrefix(nil, a.id, len(a.token)+len(encoded)), a.token[:], encoded)
}

func (a receivedAsk) sendReply() { a.sendBytes(evidence.AppendReply(nil, &a.reply)) }

func (a receivedAsk) sendReplyAfter(delay time.Duration) { time.AfterFunc(delay, a.sendReply) }

func TestMain(m *testing.M) {
	config.RaiseNetworkVersion(transport.NewestVersion)
	m.Run()
}

func ignoreAsk(receivedAsk) {}

// scriptedSite keeps streams as a site does, and passes each ask to a function that the test sets.
type scriptedSite struct {
	*testNode
	// routes holds the coordinators of the site's region, and then its standby.
	routes   []*testCoordinator
	askCount atomic.Int64

	mutex         sync.Mutex
	incarnation   uint64
	version       uint64
	patientCounts map[string]int
	onAsk         func(receivedAsk)
	attempts      map[wire.QueryHash]int
}

func (s *scriptedSite) setAskHandler(onAsk func(receivedAsk)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onAsk = onAsk
}

// addAskDelay delays each call of the current ask handler.
func (s *scriptedSite) addAskDelay(delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	onAsk := s.onAsk
	s.onAsk = func(ask receivedAsk) { time.AfterFunc(delay, func() { onAsk(ask) }) }
}

// buildReply returns the reply of one evidence version. Each version has its own release id and counts.
func buildReply(siteName string, version uint64, cancerType string, patientCount int) evidence.Reply {
	if patientCount == 0 {
		return evidence.Reply{State: evidence.Abstained}
	}
	digest := sha256.Sum256(fmt.Append(nil, siteName, version, cancerType))
	half := int32(patientCount / 2)
	responders, nonResponders := make([]int32, len(networkDefinition.Therapies)), make([]int32, len(networkDefinition.Therapies))
	responders[0], responders[1] = half*5/6, half/6
	if cancerType == tiedProfile.CancerType {
		responders[1], nonResponders[2] = responders[0], half
	}
	nonResponders[0], nonResponders[1] = half-responders[0], half-responders[1]-int32(version%2)
	responders[1] += int32(version % 2)
	packet := answergen.NewPacket(answergen.Stratum{Responders: responders, NonResponders: nonResponders})
	packet.EvidenceVersion, packet.ReleaseID, packet.PatientCount = version, evidence.ReleaseID(digest[:]), 2*half
	return evidence.Reply{State: evidence.Included, Packet: packet}
}

// register publishes the site's state after change, directly in the store.
func (s *scriptedSite) register(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	counts := map[evidence.CatalogKey]int{}
	builder := evidence.TableBuilder{CatalogKey: catalogKey, MaxKeyCount: evidence.MaxTableKeyCount}
	addPacket, total := builder.NewVisitor(), 0
	for cancerType, patientCount := range s.patientCounts {
		addPacket(profile.Profile{CancerType: cancerType}, patientCount)
		addPacket(profile.Profile{CancerType: cancerType, Stage: "IV"}, patientCount)
		total += patientCount
		counts[evidence.CatalogKey{CancerType: cancerType}] = patientCount
	}
	bounds := &evidence.Bounds{Coarse: evidence.BuildCatalog(counts), Total: evidence.RoundUpToBound(total), DefinitionDigest: definitionDigest}
	builder.Finish(bounds, s.version)
	rostertest.Register(s.cluster.t, s.cluster.store.Client, s.identity, wire.RegisterRequest{Incarnation: s.incarnation, EvidenceVersion: s.version}, bounds)
}

func (s *scriptedSite) publishVersion() { s.register(func() { s.version++ }) }

func (s *scriptedSite) getVersion() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version
}

// start runs a new incarnation of the site.
func (s *scriptedSite) start() {
	var incarnation uint64
	s.register(func() { s.incarnation++; incarnation = s.incarnation })
	ctx := s.startProcess()
	for _, route := range s.routes {
		s.endpoint.StartLink(ctx, route.getPeer(), func(conn *transport.Conn) (transport.Handler, error) {
			go s.attach(ctx, conn, incarnation)
			return transport.Handler{OnMessage: func(_ transport.Kind, payload []byte) error { return s.receiveRequest(conn, payload) }}, nil
		})
	}
}

func (s *scriptedSite) attach(ctx context.Context, conn *transport.Conn, incarnation uint64) {
	for {
		request := wire.AttachRequest{Incarnation: incarnation, EvidenceVersion: s.getVersion(), DefinitionDigest: definitionDigest}
		if _, err := wire.Call[wire.Registration](ctx, conn, wire.KindAttach, request); err == nil || !sleepUnlessDone(attachRetryDelay, conn.Done()) {
			return
		}
	}
}

func (s *scriptedSite) receiveRequest(conn *transport.Conn, payload []byte) error {
	ask, err := wire.ParseRequest(payload)
	if err != nil {
		return err
	}
	asked, err := profile.ParseKey(string(ask.Parts[0].ProfileKey))
	if err != nil {
		return err
	}
	s.askCount.Add(1)
	s.mutex.Lock()
	received := receivedAsk{
		conn: conn, id: ask.ID, token: evidence.NewTokenizer(catalogKey).ComputeToken(ask.Parts[0].ProfileKey), attempt: s.attempts[ask.QueryHash],
		reply: buildReply(s.identity.Name, s.version, asked.CancerType, s.patientCounts[asked.CancerType]),
	}
	s.attempts[ask.QueryHash]++
	onAsk := s.onAsk
	s.mutex.Unlock()
	onAsk(received)
	return nil
}
