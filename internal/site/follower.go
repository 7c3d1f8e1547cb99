package site

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/platform/wire"
)

// follower is the site's end of one stream. It collects the replies to the open wire.KindBatch for one
// wire.KindBatchReply, and sends every other reply by itself.
//
// It compares a reply only after the responder has produced, charged and logged it for this request. So an import,
// a withdrawal, a pause or a refusal needs no invalidation: the reply then has other bytes, or there is none.
type follower struct {
	sender    wire.Sender
	relayName string

	// mutex guards the remaining fields, because a reply that has waited for the ledger comes from another goroutine.
	mutex      sync.Mutex
	slots      []followerSlot
	encoder    wire.BatchReplyEncoder
	message    wire.MessageBuffer
	replyParts [2][]byte
	// batch holds the requests of the open batch, from firstID on. While isHeld is set, its next change closes it.
	firstID uint64
	batch   []batchEntry
	isHeld  bool
	// owesReply is set from a wire.CodeWaiting until the next reply outside a batch.
	owesReply bool
	// waiting holds the latest requests with wire.CodeWaiting, at their id modulo its length.
	waiting [wire.MaxLateRequestAge]waitingRequest
	// lastID is that of the newest request.
	lastID uint64
}

type followerSlot struct {
	template []byte
	// lastDigest is that of the reply that the relay holds, or zero.
	lastDigest replyDigest
	// definedAtID is the last request with a definition that a wire.KindBatchReply has covered.
	definedAtID uint64
}

type waitingRequest struct {
	id   uint64
	slot uint32
}

// batchEntry is a request of the open batch.
type batchEntry struct {
	slot                    uint32
	isDefinition, isWaiting bool
	// reply is nil until the responder has written it.
	reply []byte
}

func (e batchEntry) isReady() bool { return e.reply != nil || !e.isWaiting }

// replyDigest is 128 bits of a hash whose seeds never leave the process. Keeping the bytes
// instead would cost a copy and several cache misses for each request.
type replyDigest [2]uint64

var digestSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func computeReplyDigest(reply []byte) replyDigest {
	return replyDigest{maphash.Bytes(digestSeeds[0], reply), maphash.Bytes(digestSeeds[1], reply)}
}

// addRequest adds the next request of a wire.KindBatch to the open batch. It returns the template of its slot,
// which stays valid after a later definition, or nil if that slot is undefined or its template is too long.
func (f *follower) addRequest(requestID uint64, request *wire.BatchRequest) (template []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isHeld {
		f.sendBatchReply()
	}
	if missingCount := int(request.Slot) + 1 - len(f.slots); missingCount > 0 {
		f.slots = append(f.slots, make([]followerSlot, missingCount)...)
	}
	slot := &f.slots[request.Slot]
	if len(request.Template) > maxTemplateSize {
		slot.template = nil
	} else if len(request.Template) > 0 {
		slot.template = bytes.Clone(request.Template)
	}
	f.lastID = requestID
	if len(f.batch) == 0 {
		f.firstID = requestID
	}
	f.batch = append(f.batch, batchEntry{slot: request.Slot, isDefinition: len(request.Template) > 0})
	return slot.template
}

// findEntry returns nil unless the open batch has the request. The caller holds the mutex.
func (f *follower) findEntry(requestID uint64) *batchEntry {
	if index := requestID - f.firstID; index < uint64(len(f.batch)) {
		return &f.batch[index]
	}
	return nil
}

// WriteReply implements ReplyWriter. The relay repeats the request of a reply that a full stream drops.
func (f *follower) WriteReply(requestID uint64, encoded []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	entry := f.findEntry(requestID)
	if entry != nil {
		entry.reply = encoded
	}
	if f.isHeld {
		f.sendBatchReply()
	}
	if entry == nil {
		f.sendLateReply(requestID, encoded)
	}
}

// sendLateReply uses the slot of a request that has waited, unless the slot has been defined again since.
// Many requests for one profile can wait for the same sync.
func (f *follower) sendLateReply(requestID uint64, encoded []byte) {
	f.owesReply = false
	waiting := &f.waiting[requestID%wire.MaxLateRequestAge]
	isRecent := requestID != 0 && waiting.id == requestID && f.lastID-requestID < wire.MaxLateRequestAge
	if isRecent && f.slots[waiting.slot].definedAtID <= requestID {
		waiting.id = 0
		f.encoder.Start(requestID, 1)
		f.encoder.Add(f.slots[waiting.slot].applyEntry(requestID, &batchEntry{reply: encoded}), encoded)
		f.message.SendOrClose(f.sender, wire.KindBatchReply, f.encoder.Payload)
		return
	}
	f.replyParts = [...][]byte{wire.AppendReplyPrefix(f.replyParts[0][:0], requestID, len(encoded)), encoded}
	_ = f.sender.Send(wire.KindReply, f.replyParts[:]...)
	f.replyParts[1] = nil
}

// WriteDeferral implements deferralWriter.
func (f *follower) WriteDeferral(requestID uint64) {
	f.markWaiting(requestID)
	_ = f.sender.Send(wire.KindDeferral, wire.Marshal(requestID))
}

func (f *follower) markWaiting(requestID uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if entry := f.findEntry(requestID); entry != nil {
		entry.isWaiting = true
	}
	if f.isHeld {
		f.sendBatchReply()
	}
}

// closeBatch sends the reply to the open batch, if there is one. A batch in which every request waits stays open
// until the stream's next reply, deferral or batch, and so shares its write. While an earlier request
// still waits, the disk may be slow, and the relay would take further holds for a queue.
func (f *follower) closeBatch() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isHeld = !f.owesReply && len(f.batch) > 0 && !slices.ContainsFunc(f.batch, batchEntry.isReady)
	if !f.isHeld {
		f.sendBatchReply()
	}
}

// sendBatchReply closes the stream if it cannot send, because the slots of the two ends would then differ.
func (f *follower) sendBatchReply() {
	f.isHeld = false
	if len(f.batch) == 0 {
		return
	}
	f.encoder.Start(f.firstID, len(f.batch))
	for index, entry := range f.batch {
		requestID := f.firstID + uint64(index)
		f.encoder.Add(f.slots[entry.slot].applyEntry(requestID, &entry), entry.reply)
		if !entry.isReady() {
			f.owesReply = true
			f.waiting[requestID%wire.MaxLateRequestAge] = waitingRequest{requestID, entry.slot}
		}
	}
	clear(f.batch) // The replies would keep a replaced arena from being freed.
	f.batch = f.batch[:0]
	f.message.SendOrClose(f.sender, wire.KindBatchReply, f.encoder.Payload)
}

// applyEntry returns the code of entry, and changes s as that code will change the relay's slot.
func (s *followerSlot) applyEntry(requestID uint64, entry *batchEntry) wire.ReplyCode {
	if entry.isDefinition {
		s.lastDigest = replyDigest{}
		s.definedAtID = requestID
	}
	if entry.reply == nil && entry.isWaiting {
		return wire.CodeWaiting
	} else if entry.reply == nil {
		return wire.CodeSkipped
	}
	digest := computeReplyDigest(entry.reply)
	if digest == s.lastDigest {
		return wire.CodeUnchanged
	}
	s.lastDigest = digest
	return wire.CodeChanged
}

// CheckInvariants returns an error unless the stream is idle or holds only waiting requests.
// It applies whenever the handler has drained its input.
func (f *follower) CheckInvariants() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isHeld != (len(f.batch) > 0) || slices.ContainsFunc(f.batch, batchEntry.isReady) {
		return fmt.Errorf("the open batch is %+v, and isHeld is %v", f.batch, f.isHeld)
	}
	return nil
}
