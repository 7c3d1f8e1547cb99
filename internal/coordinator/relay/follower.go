package relay

import (
	"encoding/binary"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxBatchPartCount ends a batch, so that a site reports its progress through a large round.
	maxBatchPartCount = 256
	// maxImmediateRepeatCount is the size of a batch up to which a skipped request is repeated at once. A larger
	// one nearly always has such a request, whose own write would wake most sites a second time in each round.
	maxImmediateRepeatCount = 30
	// maxStoredReplyBytes is above every valid reply. A longer one is truncated, and fails validation at the entry.
	maxStoredReplyBytes = profile.MaxStratumCount * evidence.MaxReplyBytes
	prefetchCount       = 16
	cacheLineBytes      = 64
)

// follower is the state of the batches of one stream.
//
// A slot's reply counts for a request only if the site's wire.KindBatchReply has wire.CodeUnchanged for that request,
// and has had wire.CodeChanged for that slot since its last definition on this stream.
type follower struct {
	// generations holds that of the slot that the stream has last defined at each index, or 0.
	generations []uint64
	// batch is the payload of the open batch, which has batchPartCount parts.
	batch          []byte
	batchPartCount int
	// batchRepliedID is the last request that a wire.KindBatchReply has covered.
	batchRepliedID uint64
}

// writeRequest adds the request of s to the open batch of stream. The caller must call sendBatches.
func (m *Machine) writeRequest(stream *Stream, s *scatter, requestID uint64) {
	if !stream.acceptsBatches {
		query, requester, profiles := wire.SplitRequestBody(s.body)
		head := append(binary.AppendUvarint(m.message.Reset(), requestID), query...)
		m.message.SendOrClose(stream.sender, wire.KindRequest, head, requester, profiles)
		return
	}
	if stream.batchPartCount == 0 {
		stream.batch = binary.AppendUvarint(stream.batch[:0], requestID)
		m.openBatches = append(m.openBatches, stream)
	}
	if missingCount := int(s.slot.index) + 1 - len(stream.generations); missingCount > 0 {
		stream.generations = append(stream.generations, make([]uint64, missingCount)...)
	}
	request := stream.getRequest(requestID)
	request.slot = s.slot
	request.isDefinition = stream.generations[s.slot.index] != s.slot.generation
	stream.generations[s.slot.index] = s.slot.generation
	if request.isDefinition {
		stream.batch = append(stream.batch, s.encoded[s.referenceLength:]...)
	} else {
		stream.batch = append(stream.batch, s.encoded[:s.referenceLength]...)
	}
	stream.batchPartCount += s.partCount
	if stream.batchPartCount >= maxBatchPartCount {
		m.sendBatch(stream)
	}
}

func (m *Machine) sendBatch(stream *Stream) {
	if stream.batchPartCount > 0 {
		m.batchMessage.SendOrClose(stream.sender, wire.KindBatch, stream.batch)
		stream.batchPartCount = 0
	}
}

func (m *Machine) sendBatches() {
	for _, stream := range m.openBatches {
		m.sendBatch(stream)
	}
	clear(m.openBatches)
	m.openBatches = m.openBatches[:0]
}

// addBatchReply applies a wire.KindBatchReply.
func (m *Machine) addBatchReply(source *Stream, payload []byte, now time.Duration) error {
	batch, err := wire.ParseBatchReply(payload)
	if err != nil {
		return fmt.Errorf("batch reply of site %s: %w", source.site.name, err)
	}
	if batch.RequestCount == 1 && source.isWaiting(batch.FirstRequestID) {
		m.acknowledge(source, batch.FirstRequestID, 1, now)
		return m.applyCode(source, &batch, 0, now)
	}
	unansweredCount := source.lastRequestID - source.batchRepliedID
	if !source.acceptsBatches || batch.FirstRequestID != source.batchRepliedID+1 ||
		uint64(batch.RequestCount) > unansweredCount || unansweredCount > requestHistoryCount {
		m.OnUnrequestedReply(source.site.name)
		return fmt.Errorf("site %s replied to %d requests from id %d on, expected at most %d from id %d on",
			source.site.name, batch.RequestCount, batch.FirstRequestID, unansweredCount, source.batchRepliedID+1)
	}
	source.batchRepliedID += uint64(batch.RequestCount)
	// A site that skips everything makes no progress, and so counts as silent.
	handledCount := batch.RequestCount
	for handledCount > 0 && batch.GetCode(handledCount-1) == wire.CodeSkipped {
		handledCount--
	}
	if handledCount > 0 {
		m.acknowledge(source, batch.FirstRequestID+uint64(handledCount)-1, handledCount, now)
	}
	for index := range batch.RequestCount {
		if index%prefetchCount == 0 {
			m.prefetchRequests(source, batch.FirstRequestID+uint64(index), min(prefetchCount, batch.RequestCount-index))
		}
		if err := m.applyCode(source, &batch, index, now); err != nil {
			return err
		}
	}
	// A repeat comes last, because it can take the place of an old request in the history.
	for index := range batch.RequestCount {
		if batch.GetCode(index) == wire.CodeSkipped {
			m.repeatSkipped(source, batch.FirstRequestID+uint64(index), batch.RequestCount, now)
		}
	}
	m.sendBatches()
	return nil
}

// isWaiting reports whether the last code of a request was wire.CodeWaiting.
func (s *Stream) isWaiting(requestID uint64) bool {
	return requestID != 0 && requestID <= s.batchRepliedID && s.lastRequestID-requestID < requestHistoryCount &&
		s.getRequest(requestID).slot != nil
}

// prefetchRequests loads what applyCode will use for requestCount requests from firstID on, so that their cache misses
// overlap. A relay's memory has left the processor's cache since the round. It changes no state.
func (m *Machine) prefetchRequests(source *Stream, firstID uint64, requestCount int) {
	for index := range uint64(requestCount) {
		request := source.getRequest(firstID + index)
		if reply, _ := request.slot.findReply(source.site.number); len(reply) > 0 {
			m.prefetchSum += reply[0] + reply[min(len(reply)-1, cacheLineBytes)]
		}
		if s := m.findScatter(request.scatterID); s != nil {
			m.prefetchSum += byte(s.states[request.position].status)
			if spare := s.items[len(s.items):cap(s.items)]; len(spare) > 0 {
				m.prefetchSum += spare[min(len(spare)-1, cacheLineBytes)]
			}
		}
	}
}

// applyCode updates the slot of the request at index in batch, even if its scatter is closed, and passes its reply on.
func (m *Machine) applyCode(source *Stream, batch *wire.BatchReply, index int, now time.Duration) error {
	requestID := batch.FirstRequestID + uint64(index)
	request := source.getRequest(requestID)
	requested := request.slot
	request.slot = nil
	if request.isDefinition {
		request.isDefinition = false
		requested.eraseReply(source.site.number)
	}
	switch batch.GetCode(index) {
	case wire.CodeChanged:
		reply := batch.ReadReply()
		m.slots.setReply(requested, source.site.number, reply[:min(len(reply), maxStoredReplyBytes)])
		m.addReply(source, requestID, reply, now)
	case wire.CodeUnchanged:
		reply, isFound := requested.findReply(source.site.number)
		if !isFound {
			return fmt.Errorf("site %s referred to a reply that it has not sent in slot %d",
				source.site.name, requested.index)
		}
		m.addReply(source, requestID, reply, now)
	case wire.CodeWaiting:
		request.slot = requested
	case wire.CodeSkipped:
	}
	return nil
}

// repeatSkipped makes the second request due now if the site has skipped the first. Later ones follow their timer.
func (m *Machine) repeatSkipped(source *Stream, requestID uint64, batchSize int, now time.Duration) {
	s, position := m.findRequest(source, requestID)
	if s == nil || s.states[position].requestCount != 1 || now >= s.deadline {
		return
	}
	if batchSize <= maxImmediateRepeatCount {
		m.sendRequest(s, position, now)
	} else {
		s.states[position].isSkipped = true
		m.activate(s, now)
	}
}
