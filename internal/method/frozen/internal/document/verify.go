package document

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
)

// ErrMismatch reports well-formed documents that the method does not reproduce.
var ErrMismatch = evidence.ErrMismatch

// Compare returns nil only if both documents are those of q and renderer, apart from whitespace between JSON tokens.
func (q *Query) Compare(renderer Renderer, answerJSON, packetsJSON []byte) error {
	if err := compareDocuments("packets", packetsJSON, q.AppendPackets(nil, renderer)); err != nil {
		return err
	}
	return compareDocuments("answer", answerJSON, q.RenderAnswer(renderer))
}

// compareDocuments names the members in which the actual document differs from the expected one.
func compareDocuments(name string, actual, expected []byte) error {
	if bytes.Equal(actual, expected) {
		return nil
	}
	var compacted bytes.Buffer
	if err := json.Compact(&compacted, actual); err != nil {
		return fmt.Errorf("%s document: %w", name, err)
	}
	if bytes.Equal(compacted.Bytes(), expected) {
		return nil
	}
	var actualMembers, expectedMembers map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(compacted.Bytes(), &actualMembers), json.Unmarshal(expected, &expectedMembers)); err != nil {
		return fmt.Errorf("%s document: %w", name, err)
	}
	maps.DeleteFunc(expectedMembers, func(key string, value json.RawMessage) bool { return bytes.Equal(value, actualMembers[key]) })
	if len(expectedMembers) == 0 {
		return fmt.Errorf("%w: the %s document has additional or reordered members", ErrMismatch, name)
	}
	return fmt.Errorf("%w: the %s document differs from the recomputed one in %q", ErrMismatch, name, slices.Sorted(maps.Keys(expectedMembers)))
}

type siteEntry struct {
	Site         string `json:"site"`
	Region       string `json:"region"`
	ImportedAt   int64  `json:"imported_at"`
	State        string `json:"state"`
	Reason       string `json:"reason"`
	CatalogBound int32  `json:"catalog_bound"`
}

// ParsePackets reads a packets document, apart from the members of Renderer.AppendGuidance.
func ParsePackets(packetsJSON []byte) (*Query, error) {
	var d struct {
		Query
		SiteEntries []siteEntry     `json:"sites"`
		Withheld    []withheldEntry `json:"withheld"`
		Packets     []packetEntry   `json:"packets"`
	}
	if err := json.Unmarshal(packetsJSON, &d); err != nil {
		return nil, err
	}
	if len(d.Therapies) > MaxTherapyCount {
		return nil, fmt.Errorf("%d therapies exceed the limit of %d", len(d.Therapies), MaxTherapyCount)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(d.Therapies)))) != len(d.Therapies) {
		return nil, errors.New("therapies has a repeated name")
	}
	if _, isKnown := endpointNotes[d.Profile.Endpoint]; !isKnown && !d.isVersion1() {
		return nil, fmt.Errorf("endpoint %q is unknown", d.Profile.Endpoint)
	}
	if d.CreatedAt.Year() < 1 || slices.ContainsFunc(d.SiteEntries, func(e siteEntry) bool { return e.ImportedAt < (time.Time{}).Unix() }) {
		return nil, errors.New("created_at or an imported_at is before the year 1")
	}
	if d.hasDrugs() && len(d.Drugs) != len(d.Therapies) {
		return nil, fmt.Errorf("drugs has %d items, expected %d", len(d.Drugs), len(d.Therapies))
	}
	packets := d.Packets
	for index, entry := range d.SiteEntries {
		if index > 0 && entry.Site <= d.SiteEntries[index-1].Site {
			return nil, fmt.Errorf("site %q is repeated or out of order", entry.Site)
		}
		site, err := entry.parse()
		if err == nil && site.State == evidence.Included {
			if len(packets) == 0 || packets[0].Site != entry.Site {
				return nil, fmt.Errorf("the packet of included site %q is absent or out of order", entry.Site)
			}
			site.Packet, err = packets[0].parse(len(d.Therapies))
			packets = packets[1:]
			if site.Packet.UnpaidSections != 0 && !d.hasUnsentAccount() {
				err = fmt.Errorf("method version %d has no unpaid_sections", d.MethodVersion)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("site %q: %w", entry.Site, err)
		}
		d.Sites = append(d.Sites, site)
	}
	if len(packets) > 0 {
		return nil, fmt.Errorf("the packet of site %q is repeated or its site is not included", packets[0].Site)
	}
	d.SiteTable = NewSiteTable(d.Sites)
	return &d.Query, d.setWithheldBounds(d.Withheld)
}

func (e *siteEntry) parse() (evidence.SiteResult, error) {
	state, reason := slices.Index(stateNames[:], e.State), slices.Index(evidence.ReasonNames[:], e.Reason)
	if state < 0 || reason < 0 || e.CatalogBound < 0 {
		return evidence.SiteResult{}, fmt.Errorf("state %q, reason %q or catalog_bound %d is invalid", e.State, e.Reason, e.CatalogBound)
	}
	reply := evidence.Reply{State: evidence.State(state), Reason: evidence.Reason(reason)}
	return evidence.SiteResult{Name: e.Site, Region: e.Region, ImportedAt: e.ImportedAt, Reply: reply, Bound: e.CatalogBound}, nil
}

type countsEntry struct {
	PatientCount       int32   `json:"patient_count"`
	Responders         []int32 `json:"responders"`
	NonResponders      []int32 `json:"non_responders"`
	Excess             []int32 `json:"excess"`
	Overlap            []int32 `json:"overlap"`
	CombinationCourses []int32 `json:"combination_courses"`
}

func (e *countsEntry) newPacket() evidence.Packet {
	return evidence.Packet{
		PatientCount: e.PatientCount, Responders: e.Responders, NonResponders: e.NonResponders,
		Excess: e.Excess, Overlap: e.Overlap, CombinationCourses: e.CombinationCourses,
	}
}

type releaseEntry struct {
	EvidenceVersion uint64 `json:"evidence_version"`
	ReleaseID       string `json:"release_id"`
	countsEntry
}

func (e *releaseEntry) parse(noiseVariance int32) (evidence.Packet, error) {
	packet := e.newPacket()
	packet.EvidenceVersion, packet.NoiseVariance = e.EvidenceVersion, noiseVariance
	releaseID, err := hex.DecodeString(e.ReleaseID)
	if err != nil || len(releaseID) != len(packet.ReleaseID) {
		return packet, fmt.Errorf("release_id %q is not %d bytes of hexadecimal", e.ReleaseID, len(packet.ReleaseID))
	}
	copy(packet.ReleaseID[:], releaseID)
	return packet, nil
}

type packetEntry struct {
	Site          string `json:"site"`
	NoiseVariance int32  `json:"noise_variance"`
	releaseEntry
	sectionsEntry
}

func (e *packetEntry) parse(therapyCount int) (evidence.Packet, error) {
	packet, err := e.releaseEntry.parse(e.NoiseVariance)
	if err := errors.Join(err, e.parseInto(&packet)); err != nil {
		return packet, err
	}
	if len(e.Responders) != therapyCount || len(e.NonResponders) != therapyCount {
		return packet, fmt.Errorf("responders and non_responders have %d and %d counts, expected %d", len(e.Responders), len(e.NonResponders), therapyCount)
	}
	return packet, packet.Validate()
}
