package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var seg = flag.Int("seg", 84, "")
var stride = flag.Int("stride", 6, "")
var minDelta = flag.Int("min", 256, "")

func init() { modes["size"] = size }

var gear = func() (t [256]uint64) {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range t {
		t[i] = r.Uint64()
	}
	return
}()

func minHash(b []byte) uint64 {
	var h uint64
	best := ^uint64(0)
	for i, c := range b {
		h = h<<1 + gear[c]
		if i >= 63 {
			best = min(best, h)
		}
	}
	return best
}

type base struct {
	data  []byte
	spent int
	depth int
}
type scheme struct {
	name                      string
	minhash                   bool
	div                       int
	cum                       bool
	chain                     int
	bases                     map[uint64]*base
	bytes, deltas, deltaBytes int
	t                         time.Duration
}

func size() {
	const perMonth, perOutage = 3_750_000, 100_000
	network, _ := synth.NewNetwork(synth.Options{SiteCount: *siteCount, RegionCount: *siteCount * 3 / 40, Seed: 1})
	phases := make([]int, *siteCount)
	for i, s := range network.Sites {
		phases[i] = int(xxhash.Sum64String(s.Name) % perMonth)
	}
	traffic := synth.NewTraffic(1)
	random := rand.New(rand.NewPCG(1, 1))
	type prof struct {
		has  [400]bool
		data []byte
	}
	profs := map[string]*prof{}
	seen := map[uint64]bool{}
	seenContent := map[uint64]bool{}
	schemes := []*scheme{{name: "key/4", div: 4}}
	for _, s := range schemes {
		s.bases = map[uint64]*base{}
	}
	plain, floor, floorFirst, refs, sampled, newChunks, first := 0, 0, 0, 0, 0, 0, 0
	for s := 0; s < *siteCount; s += *seg * *stride {
		sampled += min(*seg, *siteCount-s)
	}
	seenSeg := map[uint64]bool{}
	masks := [2]map[uint64][]int8{{}, {}}
	maskSeen := [2]map[uint64]bool{{}, {}}
	var maskBytes [2]int
	sites := make([]evidence.SiteResult, *seg)
	state := make([]int8, *seg)
	for n := 0; n < *count; n++ {
		q := traffic.DrawQuery()
		salt := uint64(0)
		if q.Class == synth.ClassFirstSeen {
			if first >= 8000 {
				q = firstSeen[first%8000]
				salt = uint64(first)
			}
			first++
		}
		key := q.Profile.Key()
		p := profs[key]
		var replies []evidence.Reply
		if p == nil {
			p = &prof{data: dump[key]}
			profs[key] = p
			replies = parseDump(p.data)
			for i := range replies {
				p.has[i] = replies[i].State == evidence.Included
			}
		}
		coordinator := uint64(random.IntN(200))
		for start := 0; start < *siteCount; start += *seg * *stride {
			family := xxhash.Sum64String(key) + salt*0x9e3779b97f4a7c15 + uint64(start)*0x12345679
			sig := family
			m := min(*seg, *siteCount-start)
			for o := range m {
				i := start + o
				phase := phases[i]
				state[o] = -1
				if p.has[i%400] && (phase+(n+phase)/perOutage)%50 != 0 && random.Float64() >= 0.0004 {
					state[o] = int8((n + phase) / perMonth)
				}
				sig = (sig ^ uint64(state[o]+2)) * 0x9e3779b97f4a7c15
				sig ^= sig >> 29
			}
			refs += 16
			var chunk []byte
			build := func() {
				if chunk != nil {
					return
				}
				if replies == nil {
					replies = parseDump(p.data)
				}
				for o := range m {
					i := start + o
					r := replies[i%400]
					if state[o] < 0 {
						r.State = evidence.Abstained
					} else {
						r.Packet.EvidenceVersion += uint64(state[o])
						b := binary.BigEndian.AppendUint64(r.Packet.ReleaseID[:], uint64(i)<<32|uint64(state[o])+salt<<4)
						binary.BigEndian.PutUint64(r.Packet.ReleaseID[:], xxhash.Sum64(b))
						binary.BigEndian.PutUint64(r.Packet.ReleaseID[8:], xxhash.Sum64(b[1:]))
					}
					sites[o].Reply = r
				}
				chunk = evidence.AppendSegment([]byte{}, sites[:m])
			}
			if *maskFlag {
				for k := range 2 {
					id := family + uint64(k)*coordinator*0x9e3779b1
					old, ok := masks[k][id]
					for o := 0; ok && o < m; o++ {
						ok = state[o] < 0 || old[o] == state[o]
					}
					if !ok {
						masks[k][id] = append(old[:0], state[:m]...)
						if !maskSeen[k][sig] {
							maskSeen[k][sig] = true
							build()
							maskBytes[k] += len(chunk) + 70
						}
					}
				}
			}
			if seen[sig] {
				continue
			}
			seen[sig] = true
			build()
			if !seenSeg[family] {
				seenSeg[family] = true
				floor += len(chunk)
				if q.Class == synth.ClassFirstSeen {
					floorFirst += len(chunk)
				}
			}
			if h := xxhash.Sum64(chunk); seenContent[h] {
				continue
			} else {
				seenContent[h] = true
			}
			plain += len(chunk) + 70
			newChunks++
			if *maskFlag {
				continue
			}
			for _, s := range schemes {
				s.bytes += 70
				if len(chunk) < *minDelta {
					s.bytes += len(chunk)
					continue
				}
				t := time.Now()
				id := family
				if s.minhash {
					id = minHash(chunk)
				}
				if b := s.bases[id]; b != nil {
					d := len(s2.MakeDict(b.data, nil).Encode(nil, chunk))
					s.t += time.Since(t)
					if d < len(chunk)/s.div && (!s.cum || b.spent+d < len(chunk)) && (s.chain == 0 || b.depth < s.chain) {
						s.bytes += d + 4
						b.spent += d
						s.deltas++
						s.deltaBytes += d
						if s.chain > 0 {
							b.depth++
							b.data = chunk
						}
						continue
					}
				}
				s.bases[id] = &base{data: chunk}
				s.bytes += len(chunk) + 25
			}
		}
		if n+1 == 150_000 || n+1 == *count {
			f := float64(*siteCount) / float64(sampled) / float64(n+1)
			fmt.Printf("sites %d seg %d n %d: refs %.0f new %.2f floor %.0f (first-seen %.0f) plain %.0f mask1 %.0f mask200 %.0f", *siteCount, *seg, n+1, float64(refs)*f, float64(newChunks)*f, float64(floor)*f, float64(floorFirst)*f, float64(plain)*f, float64(maskBytes[0])*f, float64(maskBytes[1])*f)
			for _, s := range schemes {
				fmt.Printf(" | %s %.0f (%.2f x %d, %.0fus)", s.name, float64(s.bytes)*f, float64(s.deltas)*f, s.deltaBytes/max(1, s.deltas), s.t.Seconds()*1e6*f)
			}
			fmt.Println()
		}
	}
}

var maskFlag = flag.Bool("mask", false, "")
