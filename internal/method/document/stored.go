package document

import (
	_ "embed" // for dictionary
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A stored record is a body and chunks. The store keeps each distinct chunk once, so a chunk holds only what repeats
// between answers. It starts with its family. Numbers are varints, and texts and lists start with their length.
//
//	chunk 0  family 0; the method object; the regions; for each site its name, region index and import time
//	chunk 1  family 1; compressed: the therapies, the members of the Guidance, the header of each stratum
//	chunks   those of the segments
//	body     StoredFormat; the digest of the packets document; the xxHash of the answer; compressed:
//	         requester, request digest, the start of the packets document, the start of the answer;
//	         for each stratum its segments, and the list of appendReasons
const (
	// StoredFormat is the first byte of a body. The records of the frozen methods have lower ones.
	StoredFormat   = 4
	guidanceFamily = 1
	// maxStoredBytes exceeds the size of any body or guidance, and bounds the memory for a corrupt one.
	maxStoredBytes = 64 << 20
)

// dictionary holds text that most answers have. It is part of the stored format.
//
//go:embed dictionary.txt
var dictionary []byte

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, dictionary), zstd.WithEncoderCRC(false),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(128<<10))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, dictionary), zstd.WithDecoderMaxMemory(maxStoredBytes))
		return decoder
	})
)

func (t *GuidanceText) encodeChunk() []byte {
	content := appendTexts(varint.AppendBytes(appendTexts(nil, t.Therapies), t.members), t.stratumHeaders)
	return getEncoder().EncodeAll(content, binary.BigEndian.AppendUint64(nil, guidanceFamily))
}

func decodeGuidanceChunk(chunk []byte) (*GuidanceText, error) {
	content, err := getDecoder().DecodeAll(chunk[familyBytes:], nil)
	reader := varint.NewReader(content)
	text := &GuidanceText{Therapies: readTexts[string](&reader), members: reader.ReadBytes()}
	text.stratumHeaders = readTexts[[]byte](&reader)
	text.getChunk = func() []byte { return chunk }
	if len(text.Therapies) > evidence.MaxTherapyCount {
		return nil, fmt.Errorf("%d therapies exceed the limit of %d", len(text.Therapies), evidence.MaxTherapyCount)
	}
	return text, errors.Join(err, reader.Finish())
}

// Encode returns the stored form of r. answerJSON is the result of RenderAnswer.
// getBase returns a stored chunk of a family, or nil. Its content affects only the size of the result.
func (r *Record) Encode(answerJSON []byte, getBase func(family uint64) []byte) (body []byte, chunks [][]byte) {
	roster := append(varint.AppendBytes(make([]byte, familyBytes), r.methodJSON), r.SiteTable.encoded...)
	chunks = [][]byte{roster, r.Guidance.getChunk()}
	content := make([]byte, 0, len(r.answerStart)+2048)
	content = varint.AppendBytes(varint.AppendBytes(content, r.Requester), r.RequestDigest)
	content = varint.AppendBytes(varint.AppendBytes(content, r.packetsStart), r.answerStart)
	for _, stratum := range r.Strata {
		for start := 0; start < len(stratum.Sites); start += segmentSiteCount {
			family := computeFamily(stratum.Profile, start/segmentSiteCount)
			sites := stratum.Sites[start:min(start+segmentSiteCount, len(stratum.Sites))]
			var chunk []byte
			if content, chunk = appendSegment(content, sites, family, getBase(family)); chunk != nil {
				chunks = append(chunks, chunk)
			}
		}
		content = appendReasons(content, stratum.Sites)
	}
	body = append(append(make([]byte, 0, 2048), StoredFormat), r.packetsDigest[:]...)
	return getEncoder().EncodeAll(content, binary.BigEndian.AppendUint64(body, xxhash.Sum64(answerJSON))), chunks
}

// appendReasons appends what the segments lack, for each site that has any of it: its index plus 1, state, reason,
// bound, evidence.Retry and IsHeardDuplicate. The last two are in no document, and tell a follow-up what to await.
// A 0 ends the list.
func appendReasons(buffer []byte, sites []evidence.SiteResult) []byte {
	for index := range sites {
		site := &sites[index]
		if !hasReason(site) && site.Retry == evidence.RetryNever {
			continue
		}
		bound, flags := site.WithheldBound, int(site.Retry)<<1
		if !site.IsHeard() {
			bound = site.Bound
		}
		if site.IsHeardDuplicate {
			flags |= 1
		}
		for _, value := range [...]int{index + 1, int(site.State), int(site.Reason), int(bound), flags} {
			buffer = varint.AppendCount(buffer, value)
		}
	}
	return append(buffer, 0)
}

func readReasons(reader *varint.Reader, sites []evidence.SiteResult) error {
	for number := reader.ReadUint(); number != 0; number = reader.ReadUint() {
		state, reason := reader.ReadUint(), reader.ReadUint()
		if number > uint64(len(sites)) || state >= uint64(len(stateNames)) || reason >= uint64(len(evidence.ReasonNames)) {
			return fmt.Errorf("site number %d, state %d or reason %d is out of range", number, state, reason)
		}
		site := &sites[number-1]
		site.State = evidence.State(state)
		site.Reason = evidence.Reason(reason)
		if bound := int32(min(reader.ReadUint(), evidence.UnknownBound)); site.IsHeard() {
			site.WithheldBound = bound
		} else {
			site.Bound = bound
		}
		flags := reader.ReadUint()
		site.Retry = evidence.Retry(flags >> 1)
		site.IsHeardDuplicate = flags&1 != 0
	}
	return nil
}

// Decoded is the result of Decode.
type Decoded struct {
	*Record
	AnswerJSON []byte
	// Patient and Members are parsed from the answer. The profiles of the strata have only their matched fields.
	Patient profile.Profile
	Members decision.Members
}

// Decode is the inverse of Record.Encode. It fails unless the answer is the one that was first returned.
func Decode(body []byte, chunks [][]byte) (*Decoded, error) {
	if len(chunks) < 2 || slices.ContainsFunc(chunks, func(chunk []byte) bool { return len(chunk) < familyBytes }) {
		return nil, errors.New("a chunk is absent or truncated")
	}
	r := &Record{}
	header, roster := varint.NewReader(body), varint.NewReader(chunks[0][familyBytes:])
	header.ReadUint() // StoredFormat
	copy(r.packetsDigest[:], header.ReadFixed(uint64(len(r.packetsDigest))))
	checksum := header.ReadFixed(8)
	content, contentErr := getDecoder().DecodeAll(header.ReadRest(), nil)
	r.methodJSON = roster.ReadBytes()
	sites, sitesErr := readSites(&roster)
	var guidanceErr error
	r.Guidance, guidanceErr = decodeGuidanceChunk(chunks[1])
	if err := errors.Join(header.Finish(), contentErr, sitesErr, roster.Finish(), guidanceErr); err != nil {
		return nil, err
	}
	reader := varint.NewReader(content)
	start, err := r.readTexts(&reader)
	if err == nil {
		err = r.readStrata(&reader, chunks[2:], sites, start.Strata)
	}
	if err != nil {
		return nil, err
	}
	r.Sites = listSites(r.Strata)
	r.SiteTable = NewSiteTable(sites)
	decoded := &Decoded{Record: r, AnswerJSON: r.RenderAnswer(), Patient: start.Profile.Unwrap(), Members: start.Members}
	if xxhash.Sum64(decoded.AnswerJSON) != binary.BigEndian.Uint64(checksum) {
		return nil, fmt.Errorf("answer %q does not match its stored checksum", r.QueryID)
	}
	return decoded, nil
}

func (r *Record) readTexts(reader *varint.Reader) (*answerStart, error) {
	r.Requester = string(reader.ReadBytes())
	r.RequestDigest = string(reader.ReadBytes())
	r.packetsStart = reader.ReadBytes()
	r.answerStart = reader.ReadBytes()
	start := &answerStart{}
	return start, errors.Join(unmarshalMembers(r.packetsStart, &r.Submission), unmarshalMembers(r.answerStart, start))
}

func unmarshalMembers(members []byte, value any) error {
	return json.Unmarshal(slices.Concat([]byte("{"), members, []byte("}")), value)
}

func (r *Record) readStrata(
	reader *varint.Reader, chunks [][]byte, roster []evidence.SiteResult, summaries []stratumSummary,
) (err error) {
	if count := len(summaries); count == 0 || count > profile.MaxStratumCount || count != len(r.Guidance.stratumHeaders) {
		return fmt.Errorf("the answer has %d strata, and its guidance %d", count, len(r.Guidance.stratumHeaders))
	}
	for _, summary := range summaries {
		sites := slices.Clone(roster)
		for segment := range slices.Chunk(sites, segmentSiteCount) {
			if chunks, err = readSegment(reader, chunks, segment, len(r.Guidance.Therapies)); err != nil {
				return err
			}
		}
		if err := readReasons(reader, sites); err != nil {
			return err
		}
		r.Strata = append(r.Strata, Stratum{profile.Stratum{Role: summary.Role, Profile: summary.Profile.Unwrap()}, sites})
	}
	return reader.Finish()
}

func appendTexts[T string | []byte](buffer []byte, texts []T) []byte {
	buffer = varint.AppendCount(buffer, len(texts))
	for _, text := range texts {
		buffer = varint.AppendBytes(buffer, text)
	}
	return buffer
}

func readTexts[T string | []byte](reader *varint.Reader) []T {
	texts := make([]T, readLength(reader))
	for index := range texts {
		texts[index] = T(reader.ReadBytes())
	}
	return texts
}

// readLength reads the length of a list. It is at most the rest of the input, so a corrupt one cannot exhaust memory.
func readLength(reader *varint.Reader) uint64 { return min(reader.ReadUint(), uint64(reader.Len())) }
