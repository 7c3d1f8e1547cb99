package version4

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/posterior"
)

// The difference of the answers with and without a site shows that site's outcomes. So each missing site adds a variate of its own to
// the rates, and to the log odds from which the leading set is chosen. It is the same in each of its outages, and cannot be averaged away.

// OutageOffset is the sum of the missing sites' terms in one therapy's rate.
type OutageOffset struct {
	// Shift has the standard deviation Deviation, and the term of each site has SiteDeviation.
	Shift, Deviation, SiteDeviation float64
	// Key determines the term of each site.
	Key uint64
}

// outage holds a seed for each missing site that may hold matching patients.
type outage struct {
	key   uint64
	seeds []uint64
}

// newOutage takes its key from the lowest release id of packets, which only auditors see. Unlike their sum, it survives most other outages.
func newOutage(sites []evidence.SiteResult, packets []*evidence.Packet, blockKey uint64) (o outage) {
	o.key = math.MaxUint64
	for _, packet := range packets {
		o.key = min(o.key, binary.BigEndian.Uint64(packet.ReleaseID[:]))
	}
	o.key += blockKey
	for index := range sites {
		if site := &sites[index]; !site.IsHeard() && site.Bound > 0 {
			o.seeds = append(o.seeds, computeSiteSeed(o.key, site.Name))
		}
	}
	return o
}

func computeSiteSeed(key uint64, siteName string) uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), key), siteName...))
	return binary.BigEndian.Uint64(digest[:])
}

// DrawSiteVariate returns the term that the site with siteName has in o.Outage while it is missing, in units of SiteDeviation.
func (o Offset) DrawSiteVariate(siteName string) float64 {
	return pooling.DrawOffsetVariate(computeSiteSeed(o.Outage.Key, siteName), o.variateIndex)
}

// drawOffset returns an offset whose standard deviation is deviation, however many sites are missing.
func (o *outage) drawOffset(variateIndex int, deviation float64) OutageOffset {
	if len(o.seeds) == 0 {
		return OutageOffset{}
	}
	variateSum := 0.0
	for _, seed := range o.seeds {
		variateSum += pooling.DrawOffsetVariate(seed, variateIndex)
	}
	siteDeviation := deviation / math.Sqrt(float64(len(o.seeds)))
	return OutageOffset{Shift: float64(siteDeviation * variateSum), Deviation: deviation, SiteDeviation: siteDeviation, Key: o.key}
}

// LogOddsPerRate is the slope of the log odds at a rate of one half.
const LogOddsPerRate = 4

// ListLogOddsOffsets converts the outage offsets to log odds. It returns nil if no site is missing.
func ListLogOddsOffsets(offsets []Offset) []posterior.Offset {
	if posterior.ExperimentMode == 8 {
		return nil
	}
	if posterior.ExperimentMode == 7 || posterior.ExperimentMode == 10 {
		converted := make([]posterior.Offset, len(offsets))
		for therapy, o := range offsets {
			d := o.ComputeDeviation()
			converted[therapy] = posterior.Offset{Shift: 4 * (o.Outage.Shift + d*pooling.DrawOffsetVariate(o.key, o.variateIndex)), Deviation: 4 * math.Hypot(d, o.Outage.Deviation), VariateIndex: o.variateIndex}
		}
		return converted
	}
	if offsets[0].Outage.Deviation == 0 {
		return nil
	}
	converted := make([]posterior.Offset, len(offsets))
	for therapy, offset := range offsets {
		converted[therapy] = posterior.Offset{
			Shift: float64(LogOddsPerRate * offset.Outage.Shift), Deviation: LogOddsPerRate * offset.Outage.Deviation, VariateIndex: offset.variateIndex,
		}
	}
	return converted
}
