package acceptor

import (
	"strings"

	"tolvera.example/oncopool/internal/store/protocol"
)

// handleList executes protocol.OperationListRegisters and protocol.OperationListIndex. It scans outside the mutex.
func (a *Acceptor) handleList(request *protocol.Request) *protocol.Reply {
	a.mutex.Lock()
	refusal, isComplete := a.admit(request.Vector), a.recovery.isComplete
	a.mutex.Unlock()
	if refusal != nil {
		return refusal
	}
	space, maxEntryCount := protocol.SpaceRegister, uint64(a.options.Limits.PageEntryCount)
	if request.Operation == protocol.OperationListIndex {
		if !isComplete { // A partial recovery has copied only the registers.
			return &protocol.Reply{Status: protocol.StatusUnavailable}
		}
		space, maxEntryCount = protocol.SpaceValue, min(maxEntryCount, request.Position.Index)
	}
	prefix := protocol.NewKey(space, string(request.Value.Body))
	reply, entryCount := &protocol.Reply{Status: protocol.StatusOK, Value: &protocol.Value{}}, uint64(0)
	a.storage.Scan(encodeHeaderKey(max(prefix, request.Key)), []byte{PrefixHeader, byte(space + 1)}, func(storageKey, _ []byte) bool {
		key := protocol.Key(storageKey[1:])
		if !strings.HasPrefix(string(key), string(prefix)) {
			return false
		}
		reply.IsTruncated = entryCount == maxEntryCount
		if !reply.IsTruncated {
			reply.Value.Body, entryCount = protocol.AppendEntry(reply.Value.Body, protocol.Entry{Key: key}), entryCount+1
		}
		return !reply.IsTruncated
	})
	return reply
}
