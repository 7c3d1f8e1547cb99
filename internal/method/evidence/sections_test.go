package evidence

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/platform/varint"
)

func newReplyWithSections() Reply {
	return Reply{State: Included, Packet: Packet{
		EvidenceVersion: 4, ReleaseID: ReleaseID{7}, PatientCount: 25,
		Responders: []int32{10, 0, 6}, NonResponders: []int32{9, 0, 4},
		Excess: []int32{-16, 0, 16}, Overlap: []int32{90, 0, 90}, CombinationCourses: []int32{5, 0, 4},
		Blocks: []Block{
			{"LUAD", Packet{
				PatientCount: 12, Responders: []int32{5, 0, 3}, NonResponders: []int32{4, 0, 2},
				Excess: []int32{-9, 0, 9}, Overlap: []int32{51, 0, 51}, CombinationCourses: []int32{3, 0, 2},
			}},
			{"LUSC", Packet{
				PatientCount: 10, Responders: []int32{3, 0, 3}, NonResponders: []int32{4, 0, 2},
				Excess: []int32{-8, 0, 8}, Overlap: []int32{40, 0, 40}, CombinationCourses: []int32{2, 0, 2},
			}},
		},
		Earlier:  new(newValidReply().Packet),
		Partners: []Partner{{0, 1, 1}, {0, 2, 4}, {2, 0, 4}},
		Excluded: 0b110, MostlyAltered: 0b010,
	}}
}

// drawReplyWithSections returns a packet that is the sum of its blocks and of remainder.
func drawReplyWithSections(random *rand.Rand, therapyCount int) (reply Reply, remainder Packet) {
	drawExactPacket := func() Packet {
		for {
			if p := drawReply(random, therapyCount).Packet; p.NoiseVariance == 0 && p.PatientCount >= MinBlockPatientCount && p.PatientCount < 1<<20 {
				return p
			}
		}
	}
	total := Packet{EvidenceVersion: 1, Excluded: random.Uint64() >> (64 - therapyCount)}
	total.MostlyAltered = total.Excluded & random.Uint64()
	total.UnsentBound = random.Int32N(2) * random.Int32N(200)
	total.setArrays(make([]int32, packetArrayCount*therapyCount))
	for index := range 1 + random.IntN(MaxBlockCount+1) {
		part := drawExactPacket()
		part.EvidenceVersion, part.ReleaseID = 0, ReleaseID{}
		total.PatientCount += part.PatientCount
		for array, counts := range part.getArrays() {
			for therapy, count := range counts {
				total.getArrays()[array][therapy] += count
			}
		}
		if index == 0 {
			remainder = part
		} else {
			total.Blocks = append(total.Blocks, Block{fmt.Sprint("TYPE", index), part})
		}
	}
	for pair := range therapyCount * therapyCount {
		therapy, partner := pair/therapyCount, pair%therapyCount
		if count := random.Int32N(2) * random.Int32N(total.CombinationCourses[therapy]+1); count > 0 && therapy != partner {
			total.Partners = append(total.Partners, Partner{uint8(therapy), uint8(partner), count})
		}
	}
	if random.IntN(2) == 0 {
		total.Earlier = new(drawExactPacket())
	}
	return Reply{State: Included, Packet: total}, remainder
}

func TestRandomSectionsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parser ReplyParser
	for index := range 10 * MaxTherapyCount {
		therapyCount := 1 + index%MaxTherapyCount
		expected, remainder := drawReplyWithSections(random, therapyCount)
		message, record := AppendReply(nil, &expected), AppendPacketWithSections(nil, &expected.Packet)
		if parsed, err := ParseReply(message, therapyCount); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Fatalf("parsed %+v, error %v, expected %+v", parsed, err, expected)
		}
		var stored Packet
		reader := varint.NewReader(record)
		if err := ReadPacketWithSections(&reader, &stored, therapyCount); err != nil || reader.Finish() != nil || !reflect.DeepEqual(stored, expected.Packet) {
			t.Fatalf("read %+v, error %v, expected %+v", stored, err, expected.Packet)
		}
		if actual := stored.ComputeRemainder(); !reflect.DeepEqual(actual, remainder) {
			t.Fatalf("the remainder is %+v, expected %+v", actual, remainder)
		}
		// A packet from a reused parser copies its encodings.
		parser.Reset()
		parsed, err := parser.Parse(message, therapyCount)
		if err != nil || !bytes.Equal(AppendPacketWithSections(nil, &parsed.Packet), record) || !reflect.DeepEqual(parsed.Packet.Blocks, stored.Blocks) {
			t.Fatalf("the reused parser gives %+v, error %v, expected %+v", parsed, err, expected)
		}
		stored.Blocks, stored.Earlier, stored.Partners, stored.Excluded, stored.MostlyAltered, stored.UnsentBound = nil, nil, nil, 0, 0, 0
		if !bytes.Equal(AppendPacket(nil, &parsed.Packet), AppendPacket(nil, &stored)) {
			t.Fatal("AppendPacket depends on the sections")
		}
	}
}

func TestStoredSectionsKeepTheirBytes(t *testing.T) {
	const expected = "04070000000000000000000000000000003204059a46061f0808b4b4048a52012502044c554144180305e5040551020766330326044c555343140305" +
		"e304050f020750280324021d04010200000000000000000000000000000a020539061f0806300c020a030605060101040404020602"
	if actual := hex.EncodeToString(AppendPacketWithSections(nil, new(newReplyWithSections().Packet))); actual != expected {
		t.Errorf("the encoding is %s, expected %s", actual, expected)
	}
}

func TestTruncatedStoredPacketIsRejected(t *testing.T) {
	record := AppendPacketWithSections(nil, new(newReplyWithSections().Packet))
	for length := range record {
		reader := varint.NewReader(record[:length])
		if err := ReadPacketWithSections(&reader, &Packet{}, 3); err == nil && reader.Finish() == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(record))
		}
	}
}

func TestParseReplyRejectsImpossibleSections(t *testing.T) {
	for expected, modify := range map[string]func(*Packet){
		"block 1 is invalid, repeated":      func(p *Packet) { p.Blocks[1].CancerType = "LUAD" },
		"unsent_bound 16777216 is outside":  func(p *Packet) { p.UnsentBound = MaxPatientCount },
		"block 0 is invalid":                func(p *Packet) { p.Blocks[0].CancerType = "" },
		"fewer than 10 patients":            func(p *Packet) { p.Blocks[1].Packet.PatientCount = 9 },
		`block "LUAD": therapy 0`:           func(p *Packet) { p.Blocks[0].Packet.Excess[0] = 60 },
		"block count 9":                     func(p *Packet) { p.Blocks = append(p.Blocks, make([]Block, 7)...) },
		"with -1 responders":                func(p *Packet) { p.Blocks[0].Packet.Responders[2]++ },
		"leave 4 patients with 3 courses":   func(p *Packet) { p.PatientCount++ },
		"leave 2 patients with 2 courses":   func(p *Packet) { p.PatientCount, p.Responders[0] = 24, 9 },
		"section 2: patient_count 2":        func(p *Packet) { p.Earlier.PatientCount = 2 },
		"partner 0 of therapy 0 is invalid": func(p *Packet) { p.Partners[0].Partner = 0 },
		"partner 3 of therapy 2 is invalid": func(p *Packet) { p.Partners[2].Partner = 3 },
		"in 11 of 10 courses":               func(p *Packet) { p.Partners[2].CourseCount = 11 },
		"excluded 0xa":                      func(p *Packet) { p.Excluded = 0b1010 },
		"mostly_altered 0x1":                func(p *Packet) { p.MostlyAltered = 1 },
		"a packet with noise has blocks":    func(p *Packet) { p.NoiseVariance, p.Excess, p.Overlap, p.CombinationCourses = 1, nil, nil, nil },
		"another noise_variance": func(p *Packet) {
			*p = Packet{EvidenceVersion: 1, PatientCount: 9, NoiseVariance: 1, Responders: p.Responders, NonResponders: p.NonResponders, Earlier: p.Earlier}
		},
	} {
		reply := newReplyWithSections()
		modify(&reply.Packet)
		if _, err := ParseReply(AppendReply(nil, &reply), 3); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
	for expected, section := range map[string][]byte{
		"tag 4 does not exceed 4": {tagExclusions, 2, 0, 0}, "expected a tag up to": {127, 0},
		"unpaid_sections 0x1": {tagUnpaidSections, 1, 1}, "unpaid_sections 0x40": {tagUnpaidSections, 1, 64},
	} {
		if _, err := ParseReply(append(AppendReply(nil, new(newReplyWithSections())), section...), 3); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}

// Every count of this packet is at least as long as a valid one.
func TestLargestReplyIsWithinTheLimit(t *testing.T) {
	var counts Packet
	counts.setArrays(slices.Repeat([]int32{StratumScale * MaxPatientCount}, packetArrayCount*MaxTherapyCount))
	counts.PatientCount = MaxPatientCount
	reply := Reply{State: Included, Packet: counts}
	reply.Packet.Earlier = &counts
	reply.Packet.Blocks = slices.Repeat([]Block{{strings.Repeat("X", MaxCancerTypeLength), counts}}, MaxBlockCount)
	for pair := range MaxTherapyCount * MaxTherapyCount {
		reply.Packet.Partners = append(reply.Packet.Partners, Partner{uint8(pair / MaxTherapyCount), uint8(pair % MaxTherapyCount), MaxPatientCount})
	}
	if length := len(Token{}) + len(AppendReply(nil, &reply)); length > MaxReplyBytes {
		t.Errorf("the reply has %d bytes, above MaxReplyBytes %d", length, MaxReplyBytes)
	}
}
