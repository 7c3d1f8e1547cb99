package wire

import (
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/varint"
)

// The messages that replace KindRequest on a stream whose AttachRequest has AcceptsBatches.
//
// A request names a slot, which holds its template: all of it but the query's hash and the requester. For each
// slot both ends keep the site's last reply in a KindBatchReply, and a definition of the slot erases that reply.
// No other message changes a slot, and each end applies a definition with the code of its request, so both
// ends apply the same changes in the same order.
// The site decides, charges and logs each request, and only then compares the bytes.
const (
	// KindBatch is a message from the relay: the id of its first request as a varint, and then results of
	// AppendBatchRequest. The ids of a stream's requests are consecutive.
	KindBatch transport.Kind = iota + 16
	// KindBatchReply is the site's message for the next requests of one or more batches: the result of
	// BatchReplyEncoder. The reply to a request with CodeWaiting may follow in one of its own, unless the request is
	// MaxLateRequestAge behind the newest or its slot has been defined again. Any other reply is a KindReply.
	KindBatchReply
)

// SlotCount is the number of slots of a stream.
const SlotCount = 1 << 13

// MaxLateRequestAge counts requests.
const MaxLateRequestAge = 512

// BatchRequest is one request of a KindBatch. After VisitBatch, its slices alias the payload.
type BatchRequest struct {
	Slot uint32
	// Template is empty, or defines Slot for this request and the later ones. It is a result of AppendTemplate.
	Template  []byte
	QueryHash QueryHash
	Requester []byte
}

// AppendTemplate appends the body of request without its query's hash, and with an empty requester.
func AppendTemplate(buffer []byte, request *Request) []byte {
	return appendFields(buffer, request, nil)
}

// ParseTemplate sets the fields of r that AppendTemplate encodes. It reuses the capacity of r.Parts.
func (r *Request) ParseTemplate(template []byte) error {
	reader := varint.NewReader(template)
	return r.readFields(&reader)
}

// AppendBatchRequest appends the encoding of request.
func AppendBatchRequest(buffer []byte, request *BatchRequest) []byte {
	isDefinition := len(request.Template) > 0
	buffer = binary.AppendUvarint(buffer, uint64(request.Slot)<<1|encodeFlag(isDefinition))
	if isDefinition {
		buffer = varint.AppendBytes(buffer, request.Template)
	}
	return varint.AppendBytes(append(buffer, request.QueryHash[:]...), request.Requester)
}

// VisitBatch calls visit for each request of a KindBatch payload, until it returns an error.
func VisitBatch(payload []byte, visit func(requestID uint64, request BatchRequest) error) error {
	reader := varint.NewReader(payload)
	for requestID := reader.ReadUint(); reader.Len() > 0; requestID++ {
		field := reader.ReadUint()
		request := BatchRequest{Slot: uint32(field >> 1)}
		if field&1 != 0 {
			request.Template = reader.ReadBytes()
		}
		copy(request.QueryHash[:], reader.ReadFixed(uint64(len(QueryHash{}))))
		request.Requester = reader.ReadBytes()
		if request.Requester == nil || field>>1 >= SlotCount {
			return fmt.Errorf("request %d is truncated, or its slot %d is not below %d", requestID, field>>1, SlotCount)
		}
		if err := visit(requestID, request); err != nil {
			return err
		}
	}
	return reader.Finish()
}

// ReplyCode is what a KindBatchReply says about one request.
type ReplyCode uint8

const (
	// CodeSkipped says that the site has no reply now, and promises none.
	CodeSkipped ReplyCode = iota
	// CodeWaiting says that the reply waits for the ledger or the store.
	CodeWaiting
	// CodeUnchanged says that the reply has the bytes of the slot's last one.
	CodeUnchanged
	// CodeChanged says that the reply is in this message, and becomes the slot's last one.
	CodeChanged
)

const codeBitCount, codesPerByte = 2, 4

// BatchReplyEncoder builds a KindBatchReply: the id of the first request, the number of requests,
// a bitmap with each one's ReplyCode, and the bytes of each reply with CodeChanged.
type BatchReplyEncoder struct {
	// Payload is complete once each request has been added.
	Payload      []byte
	bitmapOffset int
	addedCount   int
}

// Start reuses the capacity of Payload.
func (e *BatchReplyEncoder) Start(firstRequestID uint64, requestCount int) {
	e.Payload = varint.AppendCount(binary.AppendUvarint(e.Payload[:0], firstRequestID), requestCount)
	e.bitmapOffset = len(e.Payload)
	e.addedCount = 0
	e.Payload = append(e.Payload, make([]byte, (requestCount+codesPerByte-1)/codesPerByte)...)
}

// Add sets the code of the next request. It reads reply only with CodeChanged.
func (e *BatchReplyEncoder) Add(code ReplyCode, reply []byte) {
	e.Payload[e.bitmapOffset+e.addedCount/codesPerByte] |= byte(code) << (e.addedCount % codesPerByte * codeBitCount)
	e.addedCount++
	if code == CodeChanged {
		e.Payload = varint.AppendBytes(e.Payload, reply)
	}
}

// BatchReply is a parsed KindBatchReply. It aliases the payload.
type BatchReply struct {
	FirstRequestID uint64
	RequestCount   int
	bitmap         []byte
	replies        varint.Reader
}

// ParseBatchReply validates the whole payload.
func ParseBatchReply(payload []byte) (BatchReply, error) {
	reader := varint.NewReader(payload)
	parsed := BatchReply{FirstRequestID: reader.ReadUint()}
	requestCount := reader.ReadUint()
	if requestCount == 0 || requestCount > uint64(reader.Len())*codesPerByte {
		return BatchReply{}, fmt.Errorf("a batch reply of %d bytes cannot have %d requests", len(payload), requestCount)
	}
	parsed.RequestCount = int(requestCount)
	parsed.bitmap = reader.ReadFixed((requestCount + codesPerByte - 1) / codesPerByte)
	parsed.replies = reader
	for index := range parsed.RequestCount {
		if parsed.GetCode(index) == CodeChanged {
			reader.ReadBytes()
		}
	}
	return parsed, skipUnknownFields(&reader)
}

// GetCode returns the code of the request at index in the batch.
func (r *BatchReply) GetCode(index int) ReplyCode {
	return ReplyCode(r.bitmap[index/codesPerByte] >> (index % codesPerByte * codeBitCount) % (1 << codeBitCount))
}

// ReadReply returns the reply of the next request with CodeChanged.
func (r *BatchReply) ReadReply() []byte { return r.replies.ReadBytes() }
