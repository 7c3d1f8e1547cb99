// Package probe asks coordinators and store nodes what they have measured about themselves and
// their links. It runs for a status display, after a slow query and for the store's clock, and never within a query.
package probe

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Timeout is how long a node has to respond to a probe.
const Timeout = time.Second

// Request is the payload of a wire.KindProbe call.
type Request struct {
	// IsForStatus adds Report.Status. SiteNamesDigest then identifies the sites of the requester's roster.
	IsForStatus     bool   `cbor:",omitempty"`
	SiteNamesDigest uint64 `cbor:",omitempty"`
	// MinPeerRoundTrip leaves the faster coordinators out of Report.RoundTrips.
	MinPeerRoundTrip time.Duration `cbor:",omitempty"`
}

// Report is one coordinator's result of a probe.
type Report struct {
	Stalls []Stall
	// RoundTrips holds the heartbeat round trip to each connected site, coordinator and store node, by name.
	RoundTrips map[string]time.Duration
	Status     StatusReport `cbor:",omitzero"`
	// CreatedAt is on the receiver's clock.
	CreatedAt time.Time `cbor:"-"`
}

// SumStalls returns how long the coordinator did not run between start and end.
func (r Report) SumStalls(start, end time.Time) (total time.Duration) {
	for _, stall := range r.Stalls {
		total += max(min(stall.StartAge, r.CreatedAt.Sub(start))-max(stall.EndAge, r.CreatedAt.Sub(end)), 0)
	}
	return total
}

// Results holds the responses to one round of probes, by node name. A node that did not respond is absent.
type Results struct {
	Coordinators map[string]Report
	Stores       map[string]protocol.DiskHealth
}

// Prober sends and serves the probes of one coordinator. Its owner sets the exported fields and calls Run.
type Prober struct {
	Name              string
	Mesh              *mesh.Node
	ListStoreLinks    func() []*transport.Link
	MapSiteRoundTrips func() map[string]time.Duration
	NewStatusReport   func(siteNamesDigest uint64) StatusReport

	stalls stallDetector
}

// Run detects the stalls of this process until ctx is done. alignDelay is transport.Endpoint.AlignDelay.
func (p *Prober) Run(ctx context.Context, alignDelay func(time.Duration) time.Duration) {
	p.stalls.run(ctx, alignDelay)
}

// RecordQuery makes the detection of stalls precise, because this process takes part in a query.
func (p *Prober) RecordQuery() { p.stalls.recordQuery() }

// NewReport returns this coordinator's own report.
func (p *Prober) NewReport(request Request) Report {
	now := time.Now()
	report := Report{Stalls: p.stalls.listStalls(now), RoundTrips: p.Mesh.MapRoundTrips(), CreatedAt: now}
	maps.DeleteFunc(report.RoundTrips, func(_ string, roundTrip time.Duration) bool { return roundTrip < request.MinPeerRoundTrip })
	maps.Copy(report.RoundTrips, p.MapSiteRoundTrips())
	for _, link := range p.ListStoreLinks() {
		if conn := link.Conn(); conn != nil {
			report.RoundTrips[link.Peer().Name] = conn.RoundTrip()
		}
	}
	if request.IsForStatus {
		report.Status = p.NewStatusReport(request.SiteNamesDigest)
	}
	return report
}

// ProbeNodes asks the store nodes and the selected coordinators. The results always hold this coordinator's
// report, with all its round trips and without a status.
func (p *Prober) ProbeNodes(ctx context.Context, request Request, isSelected func(coordinator string) bool) Results {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	results := Results{Coordinators: map[string]Report{p.Name: p.NewReport(Request{})}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for name := range p.Mesh.MapRoundTrips() {
		if name != p.Name && isSelected(name) {
			calls.Go(func() {
				var report Report
				if p.Mesh.Call(ctx, name, wire.KindProbe, request, &report) == nil {
					report.CreatedAt = time.Now()
					mutex.Lock()
					defer mutex.Unlock()
					results.Coordinators[name] = report
				}
			})
		}
	}
	results.Stores, _ = p.ProbeStores(ctx)
	calls.Wait()
	return results
}

// ProbeStores returns the responses of the store nodes, by name, and the number of store nodes.
func (p *Prober) ProbeStores(ctx context.Context) (responses map[string]protocol.DiskHealth, nodeCount int) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	responses, links := map[string]protocol.DiskHealth{}, p.ListStoreLinks()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, link := range links {
		if conn := link.Conn(); conn != nil {
			calls.Go(func() {
				if health, err := wire.Call[protocol.DiskHealth](ctx, conn, protocol.KindDiskHealth, nil); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					responses[link.Peer().Name] = health
				}
			})
		}
	}
	calls.Wait()
	return responses, len(links)
}

// CeilMilliseconds rounds up, so that only an unknown duration is 0.
func CeilMilliseconds(duration time.Duration) int64 {
	return (duration + time.Millisecond - 1).Milliseconds()
}

// FormatMilliseconds returns a table cell, which is "-" for 0.
func FormatMilliseconds(count int64) string {
	if count == 0 {
		return "-"
	}
	return fmt.Sprintf("%d ms", count)
}
