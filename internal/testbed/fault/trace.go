package fault

import (
	"fmt"
	"os"
	"sync"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// releaseTrace records each distinct packet that reaches a coordinator, also the
// late and the unsaved ones, so that a test can count budget without the sites'
// ledgers. A line is "SITE RELEASE_ID PATIENT_COUNT". Blocks have no id, and get no line.
type releaseTrace struct {
	therapyCount int

	mutex  sync.Mutex
	file   *os.File
	isSeen map[evidence.ReleaseID]bool
}

// openReleaseTrace appends to the file at path, which stays open until the process exits.
func openReleaseTrace(path string, therapyCount int) (*releaseTrace, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return &releaseTrace{therapyCount: therapyCount, file: file, isSeen: map[evidence.ReleaseID]bool{}}, err
}

// wrapHandler returns handler with each packet of site recorded before it is handled.
func (t *releaseTrace) wrapHandler(site string, handler transport.Handler) transport.Handler {
	onMessage := handler.OnMessage
	handler.OnMessage = func(kind transport.Kind, payload []byte) error {
		for _, message := range listReplies(kind, payload) {
			if err := t.recordReply(site, message); err != nil {
				return err
			}
		}
		return onMessage(kind, payload)
	}
	return handler
}

// listReplies leaves out the references of a batch, whose bytes the stream has carried before.
func listReplies(kind transport.Kind, payload []byte) (messages [][]byte) {
	switch kind {
	case wire.KindReply:
		if _, message, err := wire.SplitReply(payload); err == nil {
			messages = append(messages, message)
		}
	case wire.KindBatchReply:
		batch, err := wire.ParseBatchReply(payload)
		for index := 0; err == nil && index < batch.RequestCount; index++ {
			if batch.GetCode(index) == wire.CodeChanged {
				messages = append(messages, batch.ReadReply())
			}
		}
	}
	return messages
}

// recordReply tries each number of parts, because only the request has it. With a wrong one no packet is valid.
func (t *releaseTrace) recordReply(site string, message []byte) error {
	for partCount := 1; partCount <= profile.MaxStratumCount; partCount++ {
		parts := make([][]byte, partCount)
		if wire.SplitParts(message, parts) != nil {
			continue
		}
		for _, part := range parts {
			_, encoded := wire.SplitToken(part)
			reply, err := evidence.ParseReply(encoded, t.therapyCount)
			if err != nil || reply.State != evidence.Included {
				continue
			}
			for packet := &reply.Packet; packet != nil; packet = packet.Earlier {
				if err := t.recordPacket(site, packet); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// recordPacket writes without a buffer, so that a killed coordinator loses no line.
func (t *releaseTrace) recordPacket(site string, packet *evidence.Packet) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isSeen[packet.ReleaseID] {
		return nil
	}
	if _, err := fmt.Fprintf(t.file, "%s %x %d\n", site, packet.ReleaseID[:], packet.PatientCount); err != nil {
		return fmt.Errorf("release trace: %w", err)
	}
	t.isSeen[packet.ReleaseID] = true
	return nil
}
