package relay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// maxScatterCount bounds the gathers that a relay accepts while an earlier one is still open, and so its memory.
const maxScatterCount = 1 << 15

// Never is the wake time of a machine that has nothing to do.
const Never = time.Duration(1<<63 - 1)

// Settings are the fixed parameters of a Machine.
type Settings struct {
	// Definitions changes with SetDefinitions.
	Definitions *definitions.Set
	// MinRoundInterval is the time between the writes to a site while nothing queues.
	MinRoundInterval time.Duration
	// SecondPathRate is the number of gathers a second up to which the relay has spare credit.
	SecondPathRate float64
	// SlotCount replaces wire.SlotCount unless it is 0. It must not be larger.
	SlotCount int
	// OnUnrequestedReply reports a site's reply to a request that it was not sent.
	OnUnrequestedReply func(siteName string)
	// Trace is nil while the trace of queries is off. The machine only writes to it, so it changes no message.
	Trace *querytrace.Writer
}

// Machine is the relay's logic. It has no I/O, clock, randomness or goroutine: equal calls cause equal
// messages. It is not safe for concurrent use. Its owner calls Tick at GetWakeTime, which any call can lower.
type Machine struct {
	Settings
	// RequestCount counts the requests to sites, and RetransmissionCount those among them that repeat one.
	RequestCount, RetransmissionCount uint64

	sites    map[string]*site
	catalogs map[coverage.Key]*coverage.Catalog
	entries  []*EntryConn
	// presence is the last one that the entries were sent.
	presence []byte

	// scatters holds each open scatter at its id modulo the length. None is older than oldestID.
	scatters         []*scatter
	oldestID, lastID uint64
	// active holds the scatters that have a timer, oldest first. free holds closed ones, for their buffers.
	active, free []*scatter
	slots        slotTable
	// numberedSites holds the sites that have ever attached.
	numberedSites []*site
	// openBatches holds the streams that have a batch to send at the end of the current call.
	openBatches []*Stream
	rounds
	deferredResponses
	recovery
	// prefetchSum keeps the compiler from removing the loads of prefetchRequests.
	prefetchSum byte
	// The remaining fields are buffers.
	message, batchMessage wire.MessageBuffer
	request               wire.Request
	reply                 wire.RelayedReply
}

// EntryConn is a connection from an entry.
type EntryConn struct {
	sender wire.Sender
	// plans holds the Targets of each slot, and boundPlans its BoundTargets.
	plans, boundPlans [wire.PlanSlotCount][]target
	// rosterSizes holds the RosterSize of each slot.
	rosterSizes [wire.PlanSlotCount]uint32
	// roundInterval is that of the sender's pacing.
	roundInterval time.Duration
}

// target is a site of a plan.
type target struct {
	*site
	incarnation   uint64
	catalogDigest string
}

// NewMachine returns a relay without connections.
func NewMachine(settings Settings) *Machine {
	return &Machine{
		Settings: settings, sites: map[string]*site{}, presence: wire.Marshal(wire.Presence{Definition: settings.Definitions.GetRequiredID()}),
		slots:    newSlotTable(cmp.Or(settings.SlotCount, wire.SlotCount)),
		scatters: make([]*scatter, maxScatterCount), oldestID: 1, deferredResponses: deferredResponses{flushAt: Never},
		rounds: rounds{sendAt: Never, passAt: Never, wakeAt: Never, roundSchedule: roundSchedule{roundInterval: settings.MinRoundInterval}, spareCredit: settings.SecondPathRate},
	}
}

// AddEntry starts to serve an entry.
func (m *Machine) AddEntry(sender wire.Sender) *EntryConn {
	added := &EntryConn{sender: sender}
	m.entries = append(m.entries, added)
	wire.SendOrClose(sender, wire.KindPresence, m.presence)
	return added
}

// RemoveEntry forgets a closed connection.
func (m *Machine) RemoveEntry(removed *EntryConn) {
	m.entries = slices.DeleteFunc(m.entries, func(other *EntryConn) bool { return other == removed })
}

// SetCatalogs replaces the catalogs from which the relay gives bounds.
func (m *Machine) SetCatalogs(catalogs map[coverage.Key]*coverage.Catalog) { m.catalogs = catalogs }

// SetDefinitions replaces Definitions, and prompts the sites to follow a new state.
func (m *Machine) SetDefinitions(set *definitions.Set, now time.Duration) {
	isChanged := set.State != m.Definitions.State
	m.Definitions = set
	if !isChanged {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.sites)) {
		m.sendDefinitionState(m.sites[name].stream)
	}
	m.updatePresence(now)
}

func (m *Machine) sendDefinitionState(stream *Stream) {
	if state := m.Definitions.State; stream != nil && !state.Active.IsZero() {
		wire.SendOrClose(stream.sender, wire.KindDefinitionState, wire.Marshal(state))
	}
}

// ReceiveFromEntry handles a message. After an error, the caller must close the connection.
func (m *Machine) ReceiveFromEntry(source *EntryConn, kind transport.Kind, payload []byte, now time.Duration) error {
	switch kind {
	case wire.KindPlan:
		var plan wire.Plan
		if err := wire.Unmarshal(payload, &plan); err != nil || plan.Slot >= wire.PlanSlotCount {
			return err
		}
		source.plans[plan.Slot], source.boundPlans[plan.Slot] = m.resolveTargets(plan.Targets), m.resolveTargets(plan.BoundTargets)
		source.rosterSizes[plan.Slot] = plan.RosterSize
	case wire.KindGather:
		gather, err := wire.ParseGather(payload)
		if err != nil || gather.Slot >= wire.PlanSlotCount {
			return err
		}
		if err := m.request.ParseBody(gather.Body); err != nil {
			return fmt.Errorf("a request is malformed: %w", err)
		}
		m.startScatter(source, &gather, &m.request, now)
	case wire.KindWait:
		var wait wire.Wait
		if err := wire.Unmarshal(payload, &wait); err != nil {
			return err
		}
		if s := m.findScatter(wait.ScatterID); s != nil && s.entry == source {
			s.mode = wire.ModeWait
			m.activate(s, now)
		}
	}
	return nil
}

func (m *Machine) resolveTargets(planned []wire.Target) []target {
	targets := make([]target, len(planned))
	for position, site := range planned {
		targets[position] = target{m.getSite(site.Name), site.Incarnation, site.CatalogDigest}
	}
	return targets
}

func (m *Machine) findScatter(id uint64) *scatter {
	if s := m.scatters[id%maxScatterCount]; s != nil && s.id == id {
		return s
	}
	return nil
}
