package answer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// DecodeRecord is the inverse of Record.Encode. It renders the stored decision without recomputing
// it, and fails unless the documents are the ones that were first returned.
func DecodeRecord(body []byte, chunks [][]byte) (*Record, error) {
	record, err := decodeRecord(body, chunks)
	if err != nil {
		return nil, fmt.Errorf("decode stored answer: %w", err)
	}
	return record, nil
}

func decodeRecord(body []byte, chunks [][]byte) (*Record, error) {
	reader := varint.NewReader(body)
	if format, version := reader.ReadUint(), reader.ReadUint(); format != recordFormat || version != MethodVersion {
		return nil, fmt.Errorf("format %d with method version %d is unknown to this release", format, version)
	}
	if len(chunks) == 0 || slices.ContainsFunc(chunks, func(chunk []byte) bool { return len(chunk) < familyBytes }) {
		return nil, errors.New("the roster chunk is absent, or a chunk is truncated")
	}
	inputs := &Inputs{QueryID: readText(&reader), Hospital: readText(&reader)}
	closedBy := readText(&reader)
	inputs.CreatedAt = time.Unix(reader.ReadInt(), 0).UTC()
	inputs.Profile = profile.Profile{
		CancerType: readText(&reader), Stage: readText(&reader), Line: int(reader.ReadUint()),
		Biomarkers: readList(&reader, readBiomarker), Context: readList(&reader, readBiomarker),
		PriorTherapies: readList(&reader, readText),
	}
	decision := readDecision(&reader)
	if decision.Status == StatusSuggestion && len(decision.Ranking) == 0 || decision.IsReorderedWithinSites && len(decision.Ranking) < 2 {
		return nil, fmt.Errorf("ranking of %d therapies is too short", len(decision.Ranking))
	}
	if err := decodeRoster(chunks[0][familyBytes:], inputs); err != nil {
		return nil, fmt.Errorf("roster: %w", err)
	}
	if err := readReplies(&reader, chunks[1:], inputs); err != nil {
		return nil, err
	}
	checksum := reader.ReadFixed(8)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	record := NewRecord(inputs, decision, closedBy)
	if xxhash.Sum64(record.answerJSON) != binary.BigEndian.Uint64(checksum) {
		return nil, fmt.Errorf("answer %q does not match its stored checksum", inputs.QueryID)
	}
	return record, nil
}

func readDecision(reader *varint.Reader) *Decision {
	return &Decision{
		guidance: guidance{excluded: therapySet(reader.ReadUint()), targeted: therapySet(reader.ReadUint()), offTarget: therapySet(reader.ReadUint())},
		Warnings: readList(reader, func(reader *varint.Reader) profile.Warning {
			return profile.Warning{Code: readText(reader), Therapy: readText(reader), Gene: readText(reader), Message: readText(reader)}
		}),
		Status: readText(reader), Separation: readText(reader),
		Reasons: readList(reader, readText), ReversalPossible: readList(reader, readText), Withheld: readList(reader, readText),
		IsReorderedWithinSites: reader.ReadUint() != 0, MissingCouldChangeTop: reader.ReadUint() != 0,
		SiteCoverage: readRate(reader), EvidenceCoverage: readRate(reader),
		Ranking: readList(reader, func(reader *varint.Reader) RankedTherapy {
			return RankedTherapy{
				Therapy: readText(reader), ResponseRate: readRate(reader), Lower: readRate(reader), Upper: readRate(reader),
				PatientCount: reader.ReadInt(), SiteCount: reader.ReadInt(), IsTiedWithLeader: reader.ReadUint() != 0,
			}
		}),
	}
}

func decodeRoster(chunk []byte, inputs *Inputs) error {
	reader := varint.NewReader(chunk)
	inputs.Therapies = readList(&reader, func(reader *varint.Reader) profile.Therapy {
		return profile.Therapy{Name: readText(reader)}
	})
	regions := readList(&reader, readText)
	var err error
	inputs.Sites = readList(&reader, func(reader *varint.Reader) evidence.SiteResult {
		site := evidence.SiteResult{Name: readText(reader), Reply: evidence.Reply{State: evidence.Abstained}}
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

// readReplies reads the unheard sites and the segments into inputs.Sites.
func readReplies(reader *varint.Reader, chunks [][]byte, inputs *Inputs) error {
	sites := inputs.Sites
	type unheardSite struct{ index, state, reason uint64 }
	unheardSites := readList(reader, func(reader *varint.Reader) unheardSite {
		return unheardSite{reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
	})
	sitesPerSegment := reader.ReadUint()
	if sitesPerSegment == 0 {
		return errors.New("segment site count is 0")
	}
	for remaining := sites; len(remaining) > 0; {
		var segment []byte
		switch {
		case reader.ReadUint() == segmentInBody:
			segment = reader.ReadBytes()
		case len(chunks) == 0:
			return errors.New("a segment chunk is absent")
		default:
			segment, chunks = chunks[0][familyBytes:], chunks[1:]
		}
		siteCount := min(sitesPerSegment, uint64(len(remaining)))
		if err := evidence.ParseSegment(segment, remaining[:siteCount], len(inputs.Therapies)); err != nil {
			return err
		}
		remaining = remaining[siteCount:]
	}
	for _, site := range unheardSites {
		if site.index >= uint64(len(sites)) || site.reason >= uint64(len(evidence.ReasonNames)) ||
			site.state != uint64(evidence.Missing) && site.state != uint64(evidence.Refused) {
			return fmt.Errorf("site index %d, state %d or reason %d is out of range", site.index, site.state, site.reason)
		}
		sites[site.index].State, sites[site.index].Reason = evidence.State(site.state), evidence.Reason(site.reason)
	}
	return nil
}

// readList stops at the end of the input, so a corrupt length cannot exhaust memory.
func readList[T any](reader *varint.Reader, readItem func(*varint.Reader) T) []T {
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

func readText(reader *varint.Reader) string { return string(reader.ReadBytes()) }

func readRate(reader *varint.Reader) float64 { return fromMillionths(reader.ReadInt()) }

func readBiomarker(reader *varint.Reader) profile.Biomarker {
	return profile.Biomarker{Gene: readText(reader), Variant: readText(reader)}
}
