package acceptor

import (
	"strings"

	"tolvera.example/oncopool/internal/store/protocol"
)

// handleList executes protocol.OperationListRegisters. It scans outside the mutex.
func (a *Acceptor) handleList(request *protocol.Request) *protocol.Reply {
	a.mutex.Lock()
	refusal := a.admit(request.Vector)
	a.mutex.Unlock()
	if refusal != nil {
		return refusal
	}
	prefix := protocol.NewKey(protocol.SpaceRegister, string(request.Value.Body))
	reply, entryCount := &protocol.Reply{Status: protocol.StatusOK, Value: &protocol.Value{}}, 0
	a.storage.Scan(encodeHeaderKey(max(prefix, request.Key)), []byte{PrefixHeader, byte(protocol.SpaceValue)}, func(storageKey, _ []byte) bool {
		key := protocol.Key(storageKey[1:])
		if !strings.HasPrefix(string(key), string(prefix)) {
			return false
		}
		if reply.IsTruncated = entryCount == a.options.Limits.PageEntryCount; !reply.IsTruncated {
			reply.Value.Body, entryCount = protocol.AppendEntry(reply.Value.Body, protocol.Entry{Key: key}), entryCount+1
		}
		return !reply.IsTruncated
	})
	return reply
}
