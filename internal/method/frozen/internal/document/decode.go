package document

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

// DecisionReader reads a method version's own part of a stored body, which includes q.Warnings.
// The therapies and the sites' names are set in q.
type DecisionReader func(reader *varint.Reader, q *Query) (Renderer, error)

// Decode is the inverse of Encode, for every method version. It renders the stored decision without
// recomputing it, and fails unless the documents are the ones that were first returned.
func (q *Query) Decode(body []byte, chunks [][]byte, readDecision DecisionReader) (renderer Renderer, answerJSON []byte, err error) {
	reader := varint.NewReader(body)
	format := reader.ReadUint()
	if format < recordFormat || format > recordFormatWithDimensions {
		return nil, nil, fmt.Errorf("format %d is unknown to this release", format)
	}
	if len(chunks) == 0 || slices.ContainsFunc(chunks, func(chunk []byte) bool { return len(chunk) < familyBytes }) {
		return nil, nil, errors.New("the roster chunk is absent, or a chunk is truncated")
	}
	q.readHeader(&reader)
	if format >= recordFormatWithDigest {
		q.RequestDigest = ReadText(&reader)
	}
	if format == recordFormatWithDimensions {
		q.Profile.After, q.Profile.ECOG, q.Profile.TherapyLevel = ReadText(&reader), ReadText(&reader), ReadText(&reader)
	}
	if err := q.decodeRoster(chunks[0][familyBytes:]); err != nil {
		return nil, nil, fmt.Errorf("roster: %w", err)
	}
	if renderer, err = readDecision(&reader, q); err != nil {
		return nil, nil, err
	}
	if err := q.readReplies(&reader, chunks[1:]); err != nil {
		return nil, nil, err
	}
	checksum := reader.ReadFixed(8)
	if err := reader.Finish(); err != nil {
		return nil, nil, err
	}
	q.SiteTable = NewSiteTable(q.Sites)
	answerJSON = q.RenderAnswer(renderer)
	if xxhash.Sum64(answerJSON) != binary.BigEndian.Uint64(checksum) {
		return nil, nil, fmt.Errorf("answer %q does not match its stored checksum", q.QueryID)
	}
	return renderer, answerJSON, nil
}

func (q *Query) readHeader(reader *varint.Reader) {
	q.MethodVersion, q.QueryID, q.Hospital, q.ClosedBy = int(reader.ReadUint()), ReadText(reader), ReadText(reader), ReadText(reader)
	q.CreatedAt = time.Unix(reader.ReadInt(), 0).UTC()
	q.Profile = Profile{
		CancerType: ReadText(reader), Stage: ReadText(reader), Line: int(reader.ReadUint()),
		Biomarkers: ReadList(reader, readBiomarker), Context: ReadList(reader, readBiomarker),
		PriorTherapies: ReadList(reader, ReadText),
	}
	if q.hasVersion4Layout() {
		q.Profile.Qualifiers, q.Profile.ContextCancerType = ReadList(reader, ReadText), ReadText(reader)
	}
	if !q.isVersion1() {
		q.Profile.Endpoint, q.Requester = ReadText(reader), ReadText(reader)
	}
}

func (q *Query) decodeRoster(chunk []byte) error {
	reader := varint.NewReader(chunk)
	q.Therapies = ReadList(&reader, ReadText)
	for index := 0; q.hasDrugs() && index < len(q.Therapies); index++ {
		q.Drugs = append(q.Drugs, ReadList(&reader, ReadText))
	}
	regions := ReadList(&reader, ReadText)
	var err error
	q.Sites = ReadList(&reader, func(reader *varint.Reader) evidence.SiteResult {
		site := evidence.SiteResult{Name: ReadText(reader), Reply: evidence.Reply{State: evidence.Abstained}}
		if regionIndex := reader.ReadUint(); regionIndex < uint64(len(regions)) {
			site.Region = regions[regionIndex]
		} else {
			err = fmt.Errorf("region index %d is out of range", regionIndex)
		}
		site.ImportedAt = reader.ReadInt()
		return site
	})
	return errors.Join(err, reader.Finish())
}

// readReplies reads the unheard sites and the segments into q.Sites.
func (q *Query) readReplies(reader *varint.Reader, chunks [][]byte) error {
	sites := q.Sites
	type unheardSite struct{ index, state, reason, bound uint64 }
	unheardSites := ReadList(reader, func(reader *varint.Reader) unheardSite {
		site := unheardSite{index: reader.ReadUint(), state: reader.ReadUint(), reason: reader.ReadUint()}
		if !q.isVersion1() {
			site.bound = min(reader.ReadUint(), evidence.UnknownBound)
		}
		return site
	})
	var unpayableIndexes []uint64
	if q.hasUnsentAccount() {
		unpayableIndexes = ReadList(reader, (*varint.Reader).ReadUint)
	}
	sitesPerSegment := reader.ReadUint()
	if sitesPerSegment == 0 {
		return errors.New("segment site count is 0")
	}
	for remaining := sites; len(remaining) > 0; {
		var segment []byte
		location := reader.ReadUint()
		switch {
		case location == segmentInBody:
			segment = reader.ReadBytes()
		case len(chunks) == 0:
			return errors.New("a segment chunk is absent")
		default:
			segment, chunks = chunks[0][familyBytes:], chunks[1:]
		}
		siteCount := min(sitesPerSegment, uint64(len(remaining)))
		err := q.parseSegment(segment, remaining[:siteCount])
		if err == nil && location == segmentPatched {
			err = q.applyPatch(reader, remaining[:siteCount])
		}
		if err != nil {
			return err
		}
		remaining = remaining[siteCount:]
	}
	for _, site := range unheardSites {
		isUnheard := site.state == uint64(evidence.Missing) || site.state == uint64(evidence.Refused)
		hasValidState := isUnheard || isAbstentionWithReason(evidence.State(site.state), evidence.Reason(site.reason))
		if site.index >= uint64(len(sites)) || site.reason >= uint64(len(evidence.ReasonNames)) || !hasValidState {
			return fmt.Errorf("site index %d, state %d or reason %d is out of range", site.index, site.state, site.reason)
		}
		result := &sites[site.index]
		result.State, result.Reason = evidence.State(site.state), evidence.Reason(site.reason)
		if result.IsWithheld() {
			result.WithheldBound = int32(site.bound)
		} else {
			result.Bound = max(result.Bound, int32(site.bound))
		}
	}
	if q.hasUnsentAccount() {
		q.setRetries(unpayableIndexes)
	}
	return nil
}

// parseSegment sets the packets of sites, and marks those with a packet as Included.
func (q *Query) parseSegment(segment []byte, sites []evidence.SiteResult) error {
	reader := varint.NewReader(segment)
	for reader.Len() > 0 {
		header := reader.ReadUint()
		skipCount := header
		if q.isVersion1() {
			skipCount >>= version1SkipOffset
		}
		if skipCount >= uint64(len(sites)) {
			return fmt.Errorf("segment skips %d of %d sites", skipCount, len(sites))
		}
		site := &sites[skipCount]
		sites = sites[skipCount+1:]
		var err error
		if q.isVersion1() {
			err = readVersion1Entry(&reader, header, site, len(q.Therapies))
		} else {
			site.State, err = evidence.Included, q.readStoredPacket(&reader, &site.Packet)
		}
		if err != nil {
			return fmt.Errorf("packet of site %q: %w", site.Name, err)
		}
	}
	return reader.Finish()
}

func (q *Query) readStoredPacket(reader *varint.Reader, packet *evidence.Packet) error {
	if q.hasVersion4Layout() {
		return evidence.ReadPacketWithSections(reader, packet, len(q.Therapies))
	}
	return evidence.ReadPacket(reader, packet, len(q.Therapies))
}

// In method version 1, a site with a packet or a positive bound has a segment entry. Its first varint
// holds, from the low bits up: the bit length of the bound, whether a packet follows, and the skip count.
const (
	version1BoundMask  = 1<<5 - 1
	version1HasPacket  = 1 << 5
	version1SkipOffset = 6
)

func readVersion1Entry(reader *varint.Reader, header uint64, site *evidence.SiteResult, therapyCount int) error {
	site.Bound = int32(uint32(1) << (header & version1BoundMask) >> 1)
	if header&version1HasPacket == 0 {
		return nil
	}
	site.State = evidence.Included
	return cmp.Or(evidence.ReadOutcomes(reader, &site.Packet, make([]int32, 2*therapyCount)), site.Packet.Validate())
}

// ReadWarning reads what AppendWarning wrote.
func ReadWarning(reader *varint.Reader) Warning {
	return Warning{Code: ReadText(reader), Therapy: ReadText(reader), Gene: ReadText(reader), Message: ReadText(reader)}
}

// ReadFigures reads what appendFigures wrote.
func (q *Query) ReadFigures(reader *varint.Reader) Figures {
	return Figures{
		Therapy: q.ReadWord(reader), ResponseRate: ReadRate(reader), Lower: ReadRate(reader), Upper: ReadRate(reader),
		PatientCount: reader.ReadInt(), SiteCount: reader.ReadInt(), IsTiedWithLeader: reader.ReadUint() != 0,
	}
}

// ReadList reads what AppendList wrote. It stops at the end of the input, so a corrupt length cannot exhaust memory.
func ReadList[T any](reader *varint.Reader, readItem func(*varint.Reader) T) []T {
	count := min(reader.ReadUint(), uint64(reader.Len()))
	if count == 0 {
		return nil
	}
	items := make([]T, count)
	for index := range items {
		items[index] = readItem(reader)
	}
	return items
}

// ReadText reads one text of AppendTexts.
func ReadText(reader *varint.Reader) string { return string(reader.ReadBytes()) }

// ReadRate reads one rate of AppendMillionths.
func ReadRate(reader *varint.Reader) float64 { return FromMillionths(reader.ReadInt()) }

func readBiomarker(reader *varint.Reader) Biomarker {
	return Biomarker{Gene: ReadText(reader), Variant: ReadText(reader)}
}
