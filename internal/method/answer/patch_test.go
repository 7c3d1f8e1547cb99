package answer_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// makeSitesLate returns a copy of inputs in which up to lateCount more sites are missing.
func makeSitesLate(random *rand.Rand, inputs *answer.Inputs, lateCount int) *answer.Inputs {
	changed := *inputs
	changed.Sites = slices.Clone(inputs.Sites)
	for range min(lateCount, len(changed.Sites)) {
		changed.Sites[random.IntN(len(changed.Sites))].Reply = evidence.Reply{Reason: evidence.ReasonLate}
	}
	return &changed
}

// reparseReplies returns a copy of inputs with the packets as an entry holds them.
func reparseReplies(inputs *answer.Inputs) *answer.Inputs {
	received := makeSitesLate(nil, inputs, 0)
	for index := range received.Sites {
		if reply := &received.Sites[index].Reply; reply.State == evidence.Included {
			*reply = *require.Value(new(evidence.ReplyParser).Parse(evidence.AppendReply(nil, reply), len(inputs.Therapies)))
		}
	}
	return received
}

func TestReceivedPacketsHaveTheSameStoredForm(t *testing.T) {
	if inputs := newCommonInputs(); !maps.EqualFunc(indexChunks(inputs), indexChunks(reparseReplies(inputs)), bytes.Equal) {
		t.Error("the chunks differ")
	}
}

func indexChunks(inputs *answer.Inputs) map[uint64][]byte {
	_, chunks := newRecord(inputs).Encode()
	byFamily := map[uint64][]byte{}
	for _, chunk := range chunks {
		byFamily[binary.BigEndian.Uint64(chunk)] = chunk
	}
	return byFamily
}

func TestLateSitesCostNoNewChunk(t *testing.T) {
	random, inputs := rand.New(rand.NewPCG(1, 1)), newCommonInputs()
	bases := indexChunks(makeSitesLate(random, inputs, 4))
	var families []uint64
	body, chunks := newRecord(makeSitesLate(random, inputs, 4)).EncodeWithBases(func(family uint64) []byte {
		families = append(families, family)
		return bases[family]
	})
	for index, chunk := range chunks {
		if !bytes.Equal(chunk, bases[binary.BigEndian.Uint64(chunk)]) {
			t.Errorf("chunk %d is new", index)
		}
	}
	if expected := answer.ListChunkFamilies(inputs.Profile, nil, len(inputs.Sites)); len(body) > 2000 || !slices.Equal(families, expected) {
		t.Errorf("the body has %d bytes; families are %x, expected %x", len(body), families, expected)
	}
}

func TestNoBaseChangesARecord(t *testing.T) {
	reusedCount := 0
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		shape := answergen.DrawShape(random)
		inputs := answergen.DrawInputs(random, shape)
		earlier, other := makeSitesLate(random, inputs, random.IntN(3)), answergen.DrawInputs(random, shape)
		for range min(random.IntN(3), shape.SiteCount) { // an import changes, adds or removes a packet
			index := random.IntN(shape.SiteCount)
			earlier.Sites[index].Reply = other.Sites[index].Reply
		}
		if seed%5 == 0 { // another roster and therapy list
			earlier = answergen.DrawInputs(random, answergen.DrawShape(random))
			earlier.Profile = inputs.Profile
		}
		bases, record := indexChunks(earlier), newRecord(makeSitesLate(random, inputs, random.IntN(3)))
		body, chunks := record.EncodeWithBases(func(family uint64) []byte {
			if base := bases[family]; len(base) > 0 && seed%5 == 1 {
				base[random.IntN(len(base))] ^= 1 << random.IntN(8)
			} else if len(base) > 0 && seed%5 == 2 {
				return base[:len(base)-random.IntN(60)]
			}
			return bases[family]
		})
		decoded, err := answer.DecodeRecord(body, chunks)
		if err != nil || !bytes.Equal(decoded.PacketsJSON(), record.PacketsJSON()) {
			t.Fatalf("seed %d: the record changed in storage; error %v", seed, err)
		}
		if _, plainChunks := record.Encode(); !slices.EqualFunc(chunks, plainChunks, bytes.Equal) {
			reusedCount++
		}
	}
	if reusedCount < 200 {
		t.Errorf("only %d records have a patch", reusedCount)
	}
}
