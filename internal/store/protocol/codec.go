package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// The kinds of the frames that a store node receives.
const (
	// KindRequest is a call from a client: a Request, with a Reply as result.
	KindRequest = iota
	// KindLearn is a message from a client: the entries that it saw chosen.
	KindLearn
	// KindPull and KindFetch are the calls by which a node copies a peer's log.
	KindPull
	KindFetch
	// KindCheckpoint is the call by which a backup, with the node's own certificate, freezes its files.
	KindCheckpoint
	// KindProbe is an empty call by which a node tests its connection to a peer.
	KindProbe
	// KindFilterPart is the call by which an empty node copies a part of the Bloom filter of a peer's keys.
	KindFilterPart
	// KindOpenCheckpoint and KindCheckpointPart are the calls by which an empty node copies a peer's files.
	KindOpenCheckpoint
	KindCheckpointPart
	// KindStopNotice is the empty call by which a node that was asked to stop learns whether a peer keeps voting.
	KindStopNotice
)

// decoder reads the fields of a message. Every slice that it returns aliases the input.
type decoder struct{ varint.Reader }

func newDecoder(data []byte) decoder { return decoder{varint.NewReader(data)} }

// readCount reads the length of a list whose elements take at least minElementBytes each,
// so that a corrupt length cannot cause a large allocation.
func (d *decoder) readCount(minElementBytes int) int {
	count := d.ReadUint()
	if count > uint64(d.Len()/minElementBytes) {
		d.ReadFixed(uint64(d.Len()) + 1)
		return 0
	}
	return int(count)
}

func appendFlags(buffer []byte, flags ...bool) []byte {
	var packed byte
	for index, isSet := range flags {
		if isSet {
			packed |= 1 << index
		}
	}
	return append(buffer, packed)
}

func appendVector(buffer []byte, vector Vector) []byte {
	buffer = varint.AppendCount(buffer, len(vector))
	for _, element := range vector {
		buffer = binary.AppendUvarint(buffer, element)
	}
	return buffer
}

func (d *decoder) readVector() (vector Vector) {
	if count := d.readCount(1); count > 0 {
		vector = make(Vector, count)
	}
	for index := range vector {
		vector[index] = d.ReadUint()
	}
	return vector
}

func appendBallot(buffer []byte, ballot Ballot) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, ballot.Epoch), ballot.Round), ballot.ProposerID)
}

func (d *decoder) readBallot() Ballot {
	return Ballot{Epoch: d.ReadUint(), Round: d.ReadUint(), ProposerID: d.ReadUint()}
}

func appendPosition(buffer []byte, position Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, position.SessionID), position.Index)
}

func (d *decoder) readPosition() Position {
	return Position{SessionID: d.ReadUint(), Index: d.ReadUint()}
}

// AppendHeader appends the encoding of header.
func AppendHeader(buffer []byte, header Header) []byte {
	return appendFlags(appendBallot(buffer, header.Ballot), header.IsVote, header.IsChosen, header.HasIndexNames)
}

func (d *decoder) readHeader() Header {
	ballot, flags := d.readBallot(), d.ReadUint()
	return Header{Ballot: ballot, IsVote: flags&1 != 0, IsChosen: flags&2 != 0, HasIndexNames: flags&4 != 0}
}

// ParseHeader decodes what AppendHeader wrote.
func ParseHeader(data []byte) (Header, error) {
	d := newDecoder(data)
	header := d.readHeader()
	return header, d.Finish()
}

// AppendValue appends the encoding of value.
func AppendValue(buffer []byte, value *Value) []byte {
	buffer = varint.AppendCount(varint.AppendBytes(buffer, value.Body), len(value.Hashes))
	for index := range value.Hashes {
		buffer = append(buffer, value.Hashes[index][:]...)
	}
	buffer = appendFlags(buffer, value.Chunks != nil)
	for _, chunk := range value.Chunks {
		if chunk == nil {
			buffer = append(buffer, 0)
		} else {
			buffer = append(varint.AppendCount(buffer, len(chunk)+1), chunk...)
		}
	}
	return buffer
}

func (d *decoder) readValue() Value {
	value := Value{Body: d.ReadBytes()}
	if count := d.readCount(len(Hash{})); count > 0 {
		value.Hashes = make([]Hash, count)
	}
	for index := range value.Hashes {
		copy(value.Hashes[index][:], d.ReadFixed(uint64(len(Hash{}))))
	}
	if d.ReadUint() != 0 {
		value.Chunks = make([][]byte, len(value.Hashes))
	}
	for index := range value.Chunks {
		if length := d.ReadUint(); length > 0 {
			value.Chunks[index] = d.ReadFixed(length - 1)
		}
	}
	return value
}

// ParseValue decodes what AppendValue wrote. The result aliases data.
func ParseValue(data []byte) (Value, error) {
	d := newDecoder(data)
	value := d.readValue()
	return value, d.Finish()
}

// AppendEntry appends the encoding of entry. A list of entries is their concatenation.
func AppendEntry(buffer []byte, entry Entry) []byte {
	return appendBallot(varint.AppendBytes(buffer, entry.Key), entry.Ballot)
}

// ParseEntries decodes a list of entries.
func ParseEntries(data []byte) ([]Entry, error) {
	d := newDecoder(data)
	var entries []Entry
	for d.Len() > 0 {
		entry := Entry{Key: Key(d.ReadBytes()), Ballot: d.readBallot()}
		if entry.Key == "" {
			return nil, errors.New("entry has an empty key")
		}
		entries = append(entries, entry)
	}
	return entries, d.Finish()
}

func appendDirectory(buffer []byte, entries []DirectoryEntry) []byte {
	buffer = varint.AppendCount(buffer, len(entries))
	for _, entry := range entries {
		buffer = varint.AppendBytes(binary.AppendUvarint(varint.AppendBytes(buffer, entry.Name), entry.Version), entry.Data)
	}
	return buffer
}

func (d *decoder) readDirectory() (entries []DirectoryEntry) {
	for range d.readCount(3) {
		entries = append(entries, DirectoryEntry{Name: string(d.ReadBytes()), Version: d.ReadUint(), Data: d.ReadBytes()})
	}
	return entries
}

// AppendRequest appends the encoding of request.
func AppendRequest(buffer []byte, request *Request) []byte {
	buffer = appendVector(append(buffer, Version, MinVersion, byte(request.Operation)), request.Vector)
	buffer = appendBallot(varint.AppendBytes(buffer, request.Key), request.Ballot)
	buffer = appendPosition(appendFlags(buffer, request.IsValueRequested, request.IsPromiseRequested), request.Position)
	return appendExtensions(appendDirectory(AppendValue(buffer, &request.Value), request.Directory), extensions{indexNames: request.Value.IndexNames})
}

// ParseRequest decodes and validates a request. Its byte slices alias data.
func ParseRequest(data []byte) (*Request, error) {
	d := newDecoder(data)
	maxVersion, minVersion := d.ReadUint(), d.ReadUint()
	if err := CheckVersions(minVersion, maxVersion); err != nil {
		return nil, err
	}
	request := &Request{Operation: Operation(d.ReadUint()), Vector: d.readVector(), Key: Key(d.ReadBytes()), Ballot: d.readBallot()}
	flags := d.ReadUint()
	request.IsValueRequested, request.IsPromiseRequested = flags&1 != 0, flags&2 != 0
	request.Position, request.Value, request.Directory = d.readPosition(), d.readValue(), d.readDirectory()
	request.Value.IndexNames = d.readExtensions().indexNames
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("request: %w", err)
	}
	return request, request.validate()
}

func (r *Request) validate() error {
	if !isNodeCountValid(r.Vector.GetNodeCount()) {
		return fmt.Errorf("request is for a store of %d nodes, expected 3 or 5", r.Vector.GetNodeCount())
	}
	switch r.Operation {
	case OperationSyncDirectory, OperationPublish:
		for _, entry := range r.Directory {
			if err := CheckLimits(entry.Name, entry.Data, nil); err != nil {
				return err
			}
		}
		return nil
	case OperationPrepare, OperationAccept:
		if r.Ballot.Epoch != r.Vector.Epoch() {
			return fmt.Errorf("ballot has epoch %d, but its vector has epoch %d", r.Ballot.Epoch, r.Vector.Epoch())
		}
	case OperationReadBases:
		if len(r.Value.Body) > MaxFamilyCount*kv.ChunkFamilyBytes {
			return fmt.Errorf("request names more than %d families", MaxFamilyCount)
		}
		return nil
	case OperationRead, OperationListRegisters, OperationListIndex:
	default:
		return fmt.Errorf("request has the unknown operation %d", r.Operation)
	}
	if r.Key == "" || r.Key.Space() != SpaceValue && r.Key.Space() != SpaceRegister {
		return fmt.Errorf("key %q names neither a value nor a register", r.Key)
	}
	err := CheckLimits(r.Key.Name(), r.Value.Body, r.Value.Chunks)
	for _, indexName := range r.Value.IndexNames {
		err = errors.Join(err, CheckLimits(indexName, nil, nil))
	}
	return err
}

// CheckLimits returns an error if a key name or a value is too large for the store.
func CheckLimits(name string, body []byte, chunks [][]byte) error {
	byteCount := len(body)
	for _, chunk := range chunks {
		byteCount += len(chunk)
	}
	switch {
	case len(name) > MaxKeyBytes:
		return fmt.Errorf("key of %d bytes exceeds the limit of %d", len(name), MaxKeyBytes)
	case len(chunks) > MaxChunkCount:
		return fmt.Errorf("value with %d chunks exceeds the limit of %d", len(chunks), MaxChunkCount)
	case byteCount > MaxValueBytes:
		return fmt.Errorf("value of %d bytes exceeds the limit of %d", byteCount, MaxValueBytes)
	}
	return nil
}

// AppendReply appends the encoding of reply.
func AppendReply(buffer []byte, reply *Reply) []byte {
	buffer = appendVector(append(buffer, byte(reply.Status)), reply.Vector)
	buffer = appendPosition(AppendHeader(appendBallot(buffer, reply.Promised), reply.Header), reply.Position)
	buffer = appendFlags(buffer, reply.IsTruncated, reply.Value != nil)
	if reply.Status == StatusStaleVector {
		buffer = varint.AppendBytes(buffer, wire.Marshal(reply.Membership))
	}
	fields := extensions{latestChosen: reply.LatestChosen}
	if reply.Value != nil {
		buffer, fields.indexNames = AppendValue(buffer, reply.Value), reply.Value.IndexNames
	}
	return appendExtensions(binary.AppendUvarint(appendDirectory(buffer, reply.Directory), reply.AcceptRate), fields)
}

// ParseReply decodes a reply. The result aliases data.
func ParseReply(data []byte) (*Reply, error) {
	d := newDecoder(data)
	reply := &Reply{
		Status: Status(d.ReadUint()), Vector: d.readVector(), Promised: d.readBallot(),
		Header: d.readHeader(), Position: d.readPosition(),
	}
	flags := d.ReadUint()
	reply.IsTruncated = flags&1 != 0
	var encodedMembership []byte
	if reply.Status == StatusStaleVector {
		encodedMembership = d.ReadBytes()
	}
	if flags&2 != 0 {
		reply.Value = new(d.readValue())
	}
	reply.Directory, reply.AcceptRate = d.readDirectory(), d.ReadUint()
	fields := d.readExtensions()
	reply.LatestChosen = fields.latestChosen
	if reply.Value != nil {
		reply.Value.IndexNames = fields.indexNames
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("reply: %w", err)
	}
	if reply.Status == StatusStaleVector {
		membership, err := ParseMembership(encodedMembership)
		if err != nil {
			return nil, fmt.Errorf("reply: %w", err)
		}
		reply.Membership = &membership
		if reply.Vector.GetNodeCount() != len(membership.Members) {
			return nil, fmt.Errorf("reply has the vector of a store of %d nodes, expected %d", reply.Vector.GetNodeCount(), len(membership.Members))
		}
	}
	return reply, nil
}
