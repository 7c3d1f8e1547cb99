// Command recordmodel times the entry's work and models stored sizes. replies.dump holds, per profile, the
// query as JSON and 400 replies in the earlier varint encoding, each with its length.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"tolvera.example/oncopool/internal/answer"
	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/gather"
	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/testbed/synth"
	"tolvera.example/oncopool/internal/varint"
)

var dump = map[string][]byte{}
var firstSeen []synth.Query

func load() {
	f, _ := os.Open("replies.dump")
	st, _ := f.Stat()
	data, _ := syscall.Mmap(int(f.Fd()), 0, int(st.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	r := varint.NewReader(data)
	for r.Len() > 0 {
		var q synth.Query
		if err := json.Unmarshal(r.ReadBytes(), &q); err != nil {
			panic(err)
		}
		start := len(data) - r.Len()
		for range 400 {
			r.ReadBytes()
		}
		dump[q.Profile.Key()] = data[start : len(data)-r.Len()]
		if q.Class == synth.ClassFirstSeen {
			firstSeen = append(firstSeen, q)
		}
	}
}

func parseDump(data []byte) []evidence.Reply {
	out := make([]evidence.Reply, 400)
	all := varint.NewReader(data)
	counts := make([]int32, 24*400)
	for i := range out {
		r := varint.NewReader(all.ReadBytes())
		o := &out[i]
		o.State = evidence.State(r.ReadUint())
		o.CatalogBound = int32(1) << r.ReadUint() >> 1
		if o.State != evidence.Included {
			continue
		}
		p := &o.Packet
		p.EvidenceVersion = r.ReadUint()
		copy(p.ReleaseID[:], r.ReadFixed(16))
		p.PatientCount = int32(r.ReadInt())
		r.ReadInt()
		r.ReadUint()
		mask := r.ReadUint()
		p.Responders, p.NonResponders, counts = counts[:12], counts[12:24], counts[24:]
		for t := range 12 {
			if mask>>t&1 != 0 {
				p.Responders[t], p.NonResponders[t] = int32(r.ReadInt()), int32(r.ReadInt())
			}
		}
	}
	return out
}

var mode = flag.String("mode", "cpu", "")
var count = flag.Int("n", 3000, "")
var siteCount = flag.Int("sites", 400, "")
var prof = flag.String("prof", "", "")
var evictMB = flag.Int("evict", 4, "")
var modes = map[string]func(){}

func main() { flag.Parse(); load(); modes["cpu"] = cpu; modes[*mode]() }

func now() time.Time {
	var t syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 3, uintptr(unsafe.Pointer(&t)), 0)
	return time.Unix(t.Sec, t.Nsec)
}
func cpu() {
	runtime.LockOSThread()
	network, _ := synth.NewNetwork(synth.Options{SiteCount: 400, RegionCount: 30, Seed: 1})
	var empty []evidence.SiteResult
	for _, s := range network.Sites {
		empty = append(empty, evidence.SiteResult{Name: s.Name, Region: s.Region, ImportedAt: 1800000000})
	}
	setup(empty)
	def := profile.DefaultDefinition()
	traffic := synth.NewTraffic(1)
	evict := make([]byte, *evictMB<<20)
	ballast := make([]byte, 100<<20)
	var total [6]time.Duration
	var sizes [5]int
	if *prof != "" {
		f, _ := os.Create(*prof)
		pprof.StartCPUProfile(f)
		defer pprof.StopCPUProfile()
	}
	digest := sha256.New()
	random := rand.New(rand.NewPCG(1, 1))
	for n := 0; n < *count; n++ {
		q := traffic.DrawQuery()
		replies := parseDump(dump[q.Profile.Key()])
		encoded := make([][]byte, 400)
		buf := make([]byte, 0, 40000)
		for i := range replies {
			s := len(buf)
			buf = evidence.AppendReply(buf, &replies[i])
			encoded[i] = buf[s:]
			if replies[i].State == evidence.Included {
				sizes[4]++
			}
		}
		for i := 0; i < len(evict); i += 64 {
			evict[i]++
		}
		_ = random
		t := [6]time.Time{now()}
		inputs := &answer.Inputs{QueryID: "0123456789abcdef0123456789abcdef", Hospital: "h", CreatedAt: time.Unix(1800000000, 0), Profile: q.Profile, Therapies: def.Therapies, Sites: slices.Clone(empty)}
		g := gather.New(inputs, func(i int) int32 { return replies[i].CatalogBound })
		t[1] = now()
		merge(inputs, g, encoded)
		t[2] = now()
		d, c := g.TryClose(gather.Timing{}, 0)
		t[3] = now()
		r := answer.NewRecord(inputs, d, c)
		t[4] = now()
		body, chunks := r.Encode()
		for _, c := range chunks {
			sha256.Sum256(c)
			sizes[0] += len(c)
		}
		t[5] = now()
		for i := range 5 {
			total[i] += t[i+1].Sub(t[i])
			total[5] += t[i+1].Sub(t[i])
		}
		sizes[1] += len(body)
		sizes[2] += len(chunks)
		if *prof == "" {
			sizes[3] += len(r.PacketsJSON())
			digest.Write(r.AnswerJSON())
		}
	}
	for i, name := range []string{"start", "parse", "decide", "record", "encode+hash", "total"} {
		fmt.Printf("%s %.1f  ", name, total[i].Seconds()*1e6/float64(*count))
	}
	fmt.Printf("| chunkB %d body %d chunks %d doc %d included %d %x\n", sizes[0] / *count, sizes[1] / *count, sizes[2] / *count, sizes[3] / *count, sizes[4] / *count, digest.Sum(nil)[:4])
	ballast[0] = 1
}
