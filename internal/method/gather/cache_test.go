package gather_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// gatherReplies sends the replies of source through a gather, which uses cache unless that is nil.
func gatherReplies(cache *gather.PacketCache, source *answer.Inputs) *answer.Record {
	inputs, newGather := *source, gather.New
	if inputs.Sites = slices.Clone(source.Sites); cache != nil {
		newGather = cache.NewGather
	}
	g := newGather(&inputs, func(_, index int) int32 { return source.Sites[index].Bound })
	for index, site := range source.Sites {
		if reply := &site.Reply; site.IsHeard() {
			if cache != nil {
				reply = require.Value(g.ParseReply(0, index, evidence.AppendReply(nil, reply)))
			}
			g.Merge(index, reply)
		}
	}
	_, closedBy := g.TryClose(true)
	return g.NewRecord(closedBy)
}

func TestCacheAndReusedMemoryChangeNoRecord(t *testing.T) {
	var cache gather.PacketCache
	random, hitCount := rand.New(rand.NewPCG(1, 1)), 0
	retained := map[*answer.Record][]byte{}
	queried := answergen.DrawInputs(random, answergen.DrawShape(random)).Profile
	for range 60 { // each with another roster and other therapies
		shape := answergen.DrawShape(random)
		shape.SiteCount++
		source, imported := answergen.DrawInputs(random, shape), answergen.DrawInputs(random, shape)
		if random.IntN(2) == 0 {
			source.Profile = queried
		}
		for range 6 {
			index := random.IntN(shape.SiteCount)
			source.Sites[index].Reply = imported.Sites[index].Reply
			expected, actual := gatherReplies(nil, source), gatherReplies(&cache, source)
			decoded := require.Value(answer.DecodeRecord(actual.Encode()))
			if !bytes.Equal(actual.AnswerJSON(), expected.AnswerJSON()) || !bytes.Equal(decoded.AnswerJSON(), expected.AnswerJSON()) {
				t.Fatalf("the answer is %s, expected %s", actual.AnswerJSON(), expected.AnswerJSON())
			}
			if slices.ContainsFunc(actual.Inputs.Sites, func(site evidence.SiteResult) bool { return site.Packet.Rendered != nil }) {
				hitCount++
			}
			if random.IntN(4) == 0 {
				retained[actual] = expected.PacketsJSON()
			} else {
				actual.Release()
			}
		}
	}
	for record, expected := range retained {
		if !bytes.Equal(record.PacketsJSON(), expected) {
			t.Fatal("a later gather changed a record that was not released")
		}
	}
	if hitCount < 100 {
		t.Errorf("only %d answers used the cache", hitCount)
	}
}

func TestConcurrentGathersOfOneProfileShareTheCache(t *testing.T) {
	var cache gather.PacketCache
	var gathers sync.WaitGroup
	shape := answergen.Shape{SiteCount: 60, TherapyCount: 12, MaxPatientCount: 12, FilterFactor: 1}
	first := answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), shape)
	table := answer.NewSiteTable(first.Sites)
	for seed := range uint64(4) { // Each has other replies, so it replaces the cached packets of the others.
		source := answergen.DrawInputs(rand.New(rand.NewPCG(1, seed)), shape)
		source.Profile, source.Therapies, source.SiteTable = first.Profile, first.Therapies, table
		gathers.Go(func() {
			expected := gatherReplies(nil, source).AnswerJSON()
			for range 20 {
				actual := gatherReplies(&cache, source)
				if !bytes.Equal(actual.AnswerJSON(), expected) {
					t.Errorf("the answer is %s, expected %s", actual.AnswerJSON(), expected)
					return
				}
				actual.Release()
			}
		})
	}
	gathers.Wait()
}

func TestCachedRulesFollowWhatTheProfileKeyOmits(t *testing.T) {
	var cache gather.PacketCache
	source := answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{SiteCount: 20, TherapyCount: 12, MaxPatientCount: 300, FilterFactor: 1})
	for _, therapy := range source.Therapies {
		source.Profile.PriorTherapies = []string{therapy.Name}
		if expected, actual := gatherReplies(nil, source), gatherReplies(&cache, source); !bytes.Equal(actual.AnswerJSON(), expected.AnswerJSON()) {
			t.Fatalf("after %s the answer is %s, expected %s", therapy.Name, actual.AnswerJSON(), expected.AnswerJSON())
		}
	}
}

func TestCachedPacketIsValidatedAgainUnderOtherTherapies(t *testing.T) {
	var cache gather.PacketCache
	source := answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{SiteCount: 20, TherapyCount: 12, MaxPatientCount: 300, FilterFactor: 1})
	for range 4 {
		gatherReplies(&cache, source)
	}
	index := slices.IndexFunc(source.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Included })
	data := evidence.AppendReply(nil, &source.Sites[index].Reply)
	source.Therapies = source.Therapies[1:]
	_, err := cache.NewGather(source, nil).ParseReply(0, index, data)
	require.ErrorContains(t, err, "12 therapies, expected 11")
}

// BenchmarkAnswer measures a query of 400 sites from their encoded replies to the stored record, and the read of that record.
func BenchmarkAnswer(b *testing.B) {
	for _, therapyCount := range []int{12, 40} {
		source := answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{SiteCount: 400, TherapyCount: therapyCount, MaxPatientCount: 300, FilterFactor: 1})
		source.SiteTable = answer.NewSiteTable(source.Sites)
		var replies [][]byte
		for index := range source.Sites {
			replies = append(replies, evidence.AppendReply(nil, &source.Sites[index].Reply))
		}
		encodeAnswer := func(cache *gather.PacketCache) ([]byte, [][]byte) {
			g := cache.NewGather(new(*source), nil)
			for index, data := range replies {
				g.Merge(index, require.Value(g.ParseReply(0, index, data)))
			}
			_, closedBy := g.TryClose(true)
			record := g.NewRecord(closedBy)
			defer record.Release()
			return record.Encode()
		}
		var cache gather.PacketCache
		body, chunks := encodeAnswer(&cache)
		for name, run := range map[string]func(){
			"uncached": func() { encodeAnswer(&gather.PacketCache{}) },
			"cached":   func() { encodeAnswer(&cache) },
			"read":     func() { require.Value(answer.DecodeRecord(body, chunks)) },
		} {
			b.Run(fmt.Sprintf("therapies=%d/%s", therapyCount, name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					run()
				}
			})
		}
	}
}
