package entryload

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The timing of a busy relay. A stalled reply arrives retransmissionDelay later.
const (
	siteRoundTrip, roundInterval, linkInterval = 20 * time.Millisecond, 60 * time.Millisecond, 15 * time.Millisecond
	retransmissionDelay, stallProbability      = 60 * time.Millisecond, 0.01
)

// siteModel is a site as its relay sees it.
type siteModel struct {
	cohortIndex int
	// status is wire.ItemOffline, wire.ItemSuspected for a paused site, or wire.ItemReply.
	status wire.ItemKind
}

// pendingResponse is a response that a relay sends at dueAt.
type pendingResponse struct {
	wire.Response
	receivedAt, dueAt time.Time
	targets           []siteModel
	replies           *[cohortCount]cohortReply
	// stalledPositions is nil in the first response to a gather.
	stalledPositions []int
	// isFinal marks the response with the timeouts of the paused sites, which follows the gather by remaining.
	isFinal   bool
	remaining time.Duration
}

// modelRelay responds to gathers with recorded replies. It implements mesh.Conn.
type modelRelay struct {
	roundTrip   time.Duration
	sitesByName map[string]siteModel
	handler     transport.Handler

	mutex     sync.Mutex
	plans     [wire.PlanSlotCount][]siteModel
	pending   []pendingResponse
	scatterID uint64
	// recent holds the first responses of the latest gathers.
	recent [128]pendingResponse
}

func (*modelRelay) SetPacing(transport.Pacing) {}
func (*modelRelay) SetQueueLimit(int)          {}
func (*modelRelay) Close(cause error)          { panic(cause) }
func (r *modelRelay) RoundTrip() time.Duration { return r.roundTrip }
func (r *modelRelay) CheckLiveness() transport.Liveness {
	return transport.Liveness{RoundTrip: r.roundTrip}
}

func (r *modelRelay) Send(kind transport.Kind, parts ...[]byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch kind {
	case wire.KindPlan:
		var plan wire.Plan
		require.Value(0, wire.Unmarshal(parts[0], &plan))
		r.plans[plan.Slot] = make([]siteModel, len(plan.Targets))
		for position, target := range plan.Targets {
			r.plans[plan.Slot][position] = r.sitesByName[target.Name]
		}
	case wire.KindGather:
		gather, now := require.Value(wire.ParseGather(parts[0])), time.Now()
		request, holdTime := require.Value(wire.ParseRequestBody(gather.Body)), rand.N(roundInterval)
		r.scatterID++
		accepted := &r.recent[r.scatterID%uint64(len(r.recent))]
		*accepted = pendingResponse{
			Response: wire.Response{
				QueryID: gather.QueryID, RequestIndex: gather.RequestIndex, ScatterID: r.scatterID, IsSufficient: true, RoundInterval: roundInterval, HoldTime: holdTime,
			},
			receivedAt: now.Add(r.roundTrip), dueAt: now.Add(r.roundTrip + holdTime + siteRoundTrip),
			targets: r.plans[gather.Slot], replies: getTraffic().repliesByKey[string(request.Parts[0].ProfileKey)], remaining: gather.Remaining,
		}
		r.pending = append(r.pending, *accepted)
	case wire.KindWait:
		var wait wire.Wait
		require.Value(0, wire.Unmarshal(parts[0], &wait))
		if final := r.recent[wait.ScatterID%uint64(len(r.recent))]; final.ScatterID == wait.ScatterID {
			final.dueAt, final.isFinal = final.receivedAt.Add(final.remaining), true
			r.pending = append(r.pending, final)
		}
	}
	return nil
}

// runReader delivers the due responses as the reader of a paced connection would, until ctx is done.
func (r *modelRelay) runReader(ctx context.Context) {
	var due []pendingResponse
	var items, message []byte
	for time.Sleep(rand.N(linkInterval)); ctx.Err() == nil; time.Sleep(linkInterval) {
		now := time.Now()
		r.mutex.Lock()
		due, r.pending = due[:0], slices.DeleteFunc(r.pending, func(response pendingResponse) bool { return response.dueAt.IsZero() })
		for index := range r.pending {
			if response := &r.pending[index]; response.dueAt.Before(now) {
				due, response.dueAt = append(due, *response), time.Time{}
			}
		}
		r.mutex.Unlock()
		for _, response := range due {
			items = r.appendItems(items[:0], &response)
			response.Items, response.Elapsed = items, response.dueAt.Sub(response.receivedAt)
			message = wire.AppendResponse(message[:0], &response.Response)
			require.Value(0, r.handler.OnMessage(wire.KindResponse, message))
		}
	}
}

// appendItems also schedules the response with the stalled replies.
func (r *modelRelay) appendItems(items []byte, response *pendingResponse) []byte {
	if response.isFinal {
		for position, site := range response.targets {
			if site.status == wire.ItemSuspected {
				items = wire.AppendItem(items, position, wire.ItemTimeout, nil)
			}
		}
		return items
	}
	if response.stalledPositions != nil {
		for _, position := range response.stalledPositions {
			items = wire.AppendItem(items, position, wire.ItemReply, response.replies[response.targets[position].cohortIndex].data)
		}
		return items
	}
	retransmission := *response
	for position, site := range response.targets {
		reply := &response.replies[site.cohortIndex]
		switch {
		case site.status != wire.ItemReply:
			items = wire.AppendItem(items, position, site.status, nil)
		case rand.Float64() < stallProbability:
			retransmission.stalledPositions = append(retransmission.stalledPositions, position)
		default:
			items = wire.AppendItem(items, position, wire.ItemReply, reply.data)
			continue
		}
		var bound [binary.MaxVarintLen32]byte
		items = wire.AppendItem(items, position, wire.ItemBound, binary.AppendUvarint(bound[:0], uint64(reply.bound)))
	}
	if retransmission.stalledPositions != nil {
		retransmission.dueAt = response.dueAt.Add(retransmissionDelay)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pending = append(r.pending, retransmission)
	}
	return items
}
