package entryload

import (
	"sync"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// The sites of a network repeat cohortCount cohorts, and its queries repeat queryCount profiles.
const cohortCount, maxCaseCount, queryCount = 97, 10_000, 6000

// cohortReply is the encoded reply of one cohort to one profile.
type cohortReply struct {
	data  []byte
	bound int32
}

// traffic is the synthetic query stream with 30% first-seen profiles, and the replies of the sites' real evidence.
type traffic struct {
	profiles []profile.Profile
	// repliesByKey holds a reply for each cohort, by profile key.
	repliesByKey map[string]*[cohortCount]cohortReply
	totalBounds  [cohortCount]int32
}

var getTraffic = sync.OnceValue(func() *traffic {
	t := &traffic{repliesByKey: map[string]*[cohortCount]cohortReply{}}
	stream, profilesByKey := synth.NewTraffic(1), map[string]profile.Profile{}
	stream.FirstSeenShare = 0.3
	for range queryCount {
		canonical := require.Value(definition.DefaultDefinition().NormalizeProfile(stream.DrawQuery().Profile, nil))
		key := string(canonical.AppendKey(nil))
		t.profiles, profilesByKey[key], t.repliesByKey[key] = append(t.profiles, canonical), canonical, new([cohortCount]cohortReply)
	}
	var builds sync.WaitGroup
	network := require.Value(synth.NewNetwork(synth.Options{SiteCount: cohortCount, RegionCount: 1, Seed: 1, MaxCaseCount: maxCaseCount}))
	for index, site := range network.Sites {
		builds.Go(func() {
			version := require.Value(disclosure.Build(disclosure.BuildInput{
				Number: 1, Courses: synth.KeepClassLevel(site.ListCourses(0)), Definition: definition.DefaultDefinition(), Key: make([]byte, 32),
			}))
			var scratch disclosure.Scratch
			for key, queried := range profilesByKey {
				reply := version.ComputeReply(queried, &scratch)
				t.repliesByKey[key][index] = cohortReply{evidence.AppendReply(nil, &reply), evidence.RoundUpToStep(int(reply.Packet.PatientCount))}
			}
			t.totalBounds[index] = version.GetTotalBound()
		})
	}
	builds.Wait()
	return t
})
