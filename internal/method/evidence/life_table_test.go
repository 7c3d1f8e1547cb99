package evidence

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func newReplyWithLifeTable() Reply {
	return Reply{State: Included, Packet: Packet{
		EvidenceVersion: 4, ReleaseID: ReleaseID{7}, PatientCount: 25,
		Responders: []int32{10, 0, 6}, NonResponders: []int32{9, 0, 4},
		Excess: make([]int32, 3), Overlap: make([]int32, 3), CombinationCourses: make([]int32, 3),
		LifeTable: []LifeTableRow{
			{AtRisk: [...]int32{19, 15, 9}, Events: [...]int32{4, 5, 3}},
			{},
			{AtRisk: [...]int32{10, 9, 6}, Events: [...]int32{1, 3, 0}},
		},
	}}
}

func TestRandomLifeTablesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var parser ReplyParser
	for index := range 5 * MaxTherapyCount {
		therapyCount := 1 + index%MaxTherapyCount
		expected, _ := drawReplyWithSections(random, therapyCount)
		packet := &expected.Packet
		packet.LifeTable = make([]LifeTableRow, therapyCount)
		for therapy := range packet.LifeTable {
			row := &packet.LifeTable[therapy]
			remainingCount := packet.Responders[therapy] + packet.NonResponders[therapy]
			for interval := range IntervalCount {
				row.AtRisk[interval] = remainingCount - random.Int32N(remainingCount/4+1)
				row.Events[interval] = random.Int32N(row.AtRisk[interval] + 1)
				remainingCount = row.AtRisk[interval] - row.Events[interval]
			}
		}
		parser.Reset()
		parsed, err := parser.Parse(AppendReply(nil, &expected), therapyCount)
		if err != nil || !reflect.DeepEqual(parsed.Packet.LifeTable, packet.LifeTable) {
			t.Fatalf("parsed %+v, error %v, expected %+v", parsed, err, expected)
		}
	}
}

func TestLifeTableOnlyAppendsItsSection(t *testing.T) {
	reply := newReplyWithLifeTable()
	encoded := AppendReply(nil, &reply)
	reply.Packet.LifeTable = nil
	section, hasPrefix := bytes.CutPrefix(encoded, AppendReply(nil, &reply))
	const expected = "070a00042800046a02020306"
	if actual := hex.EncodeToString(section); !hasPrefix || actual != expected {
		t.Fatalf("the section is %s, expected %s after the unchanged packet", actual, expected)
	}
}

func TestImpossibleLifeTableIsRejected(t *testing.T) {
	for name, corruptPacket := range map[string]func(*Packet){
		"more at risk than courses":   func(p *Packet) { p.LifeTable[0].AtRisk[0] = 20 },
		"more at risk than survivors": func(p *Packet) { p.LifeTable[0].AtRisk[1] = 16 },
		"more events than at risk":    func(p *Packet) { p.LifeTable[2].Events[2] = 7 },
		"negative events":             func(p *Packet) { p.LifeTable[2].Events[2] = -1 },
		"below the floor":             func(p *Packet) { p.LifeTable = []LifeTableRow{{AtRisk: [...]int32{2, 0, 0}}, {}, {}} },
		"noise":                       func(p *Packet) { p.NoiseVariance = 1 },
	} {
		reply := newReplyWithLifeTable()
		corruptPacket(&reply.Packet)
		_, err := ParseReply(AppendReply(nil, &reply), 3)
		if err == nil || !strings.Contains(err.Error(), "life_table") && !strings.Contains(err.Error(), "at_risk") {
			t.Errorf("%s: error %v, expected one about the life table", name, err)
		}
	}
}
