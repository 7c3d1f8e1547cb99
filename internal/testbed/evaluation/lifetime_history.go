package evaluation

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"tolvera.example/oncopool/internal/platform/durable"
)

// siteKind describes one simulated site.
type siteKind struct {
	PatientCount  int
	HasDensePanel bool
	// HasYearlyGap gives the audit log a gap in the sixth month of each year, as after a crash.
	HasYearlyGap bool
}

// maxMonthlyDensePatientCount is the size above which 60 imports of a site with a dense panel take too long for the study.
const maxMonthlyDensePatientCount = 20_000

func (k siteKind) importsYearly() bool {
	return k.HasDensePanel && k.PatientCount > maxMonthlyDensePatientCount
}

func (k siteKind) formatName() string {
	switch {
	case k.importsYearly():
		return fmt.Sprintf("%d, dense panel, yearly imports", k.PatientCount)
	case k.HasDensePanel:
		return fmt.Sprintf("%d, dense panel", k.PatientCount)
	case k.HasYearlyGap:
		return fmt.Sprintf("%d, a crash each year", k.PatientCount)
	}
	return fmt.Sprint(k.PatientCount)
}

// siteHistory is the result of one site's simulation. The fields are exported for encoding/json.
type siteHistory struct {
	siteKind
	Months []siteMonth
	// Exposure summarizes the patients' points at the end: each packet's cost, divided among its patients.
	// Sum includes the patients who have withdrawn, so it equals the spent points.
	Exposure struct{ Sum, Median, Mean, Percentile99, Max float64 }
}

// siteMonth holds a site's figures for one month. Queries are counted as often as they are asked.
type siteMonth struct {
	// Spent and Limit are the points at the end of the month.
	Spent, Limit                      uint64
	QueryCount                        int
	RefusedCount, RefusedRareCount    int
	FewMatchedCount, FewRetainedCount int
	// Packets counts the requests for a packet with a cost, by the result of classifyPacket.
	Packets map[packetClass]packetCounts
}

// packetCounts counts requests, and those of them that found their packet paid for.
type packetCounts struct{ RequestCount, PaidCount int }

func (m *siteMonth) computeRetainedPercent() float64 {
	return 100 * float64(m.FewRetainedCount) / float64(m.FewMatchedCount)
}

// packetClass groups the requests whose packets are about equally likely to be paid for.
type packetClass struct {
	recurrence recurrence
	// shareExponent is the binary exponent of the profile's share of the network's patients.
	shareExponent int
	// sizeIndex is the index of the packet's patient count in packetSizeLimits.
	sizeIndex int
}

var packetSizeLimits = [...]int{4, 10, 30}

func getSizeIndex(patientCount int) int {
	sizeIndex, _ := slices.BinarySearch(packetSizeLimits[:], patientCount)
	return sizeIndex
}

func classifyPacket(r recurrence, matches networkMatches, patientCount int) packetClass {
	return packetClass{r, math.Ilogb(matches.share), getSizeIndex(patientCount)}
}

const packetClassFormat = "%d %d %d"

// MarshalText implements encoding.TextMarshaler, for a key of a JSON object.
func (c packetClass) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, packetClassFormat, c.recurrence, c.shareExponent, c.sizeIndex), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *packetClass) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), packetClassFormat, &c.recurrence, &c.shareExponent, &c.sizeIndex)
	return err
}

// getHistoryPath names every option on which the history of a site depends.
func (o *Options) getHistoryPath(kind siteKind) string {
	name := fmt.Sprintf("patients=%d,dense=%t,crashing=%t,months=%d,questions=%d,sites=%d,max-cases=%d,seed=%d.json",
		kind.PatientCount, kind.HasDensePanel, kind.HasYearlyGap, o.Lifetime.MonthCount, o.Lifetime.DailyQuestionCount, o.SiteCount, o.MaxCaseCount, o.Seed)
	return filepath.Join(o.Lifetime.HistoryDirectory, name)
}

// readHistory returns nil if the site has no history in LifetimeOptions.HistoryDirectory.
func (o *Options) readHistory(kind siteKind) (*siteHistory, error) {
	if o.Lifetime.HistoryDirectory == "" {
		return nil, nil
	}
	path := o.getHistoryPath(kind)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, os.MkdirAll(o.Lifetime.HistoryDirectory, 0o700)
	} else if err != nil {
		return nil, err
	}
	history := &siteHistory{}
	if err := json.Unmarshal(data, history); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if history.siteKind != kind || len(history.Months) != o.Lifetime.MonthCount {
		return nil, fmt.Errorf("%s holds %d months of site %q, expected %d of %q", path, len(history.Months), history.formatName(), o.Lifetime.MonthCount, kind.formatName())
	}
	return history, nil
}

func (o *Options) writeHistory(history *siteHistory) error {
	if o.Lifetime.HistoryDirectory == "" {
		return nil
	}
	data, err := json.Marshal(history)
	if err != nil {
		return err
	}
	return durable.WriteFile(o.getHistoryPath(history.siteKind), data, 0o600)
}
