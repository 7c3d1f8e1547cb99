package document

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Row is one therapy's entry in an answer of method version 2 or later.
type Row struct {
	Figures
	// Reason says why a row of Result.Unranked is not ranked.
	Reason string
	// CombinationShare is the share of the courses that had several drugs, rounded to 0.1.
	CombinationShare float64
	// IsMostlyCombined reports that the exact share exceeds half.
	IsMostlyCombined bool
}

// SetCombinationShare sets CombinationShare and IsMostlyCombined from the results of CountCombinations.
func (r *Row) SetCombinationShare(combinationCount, courseCount int64) {
	r.CombinationShare = RoundToStep(float64(combinationCount)/float64(max(courseCount, 1)), 10)
	r.IsMostlyCombined = 2*combinationCount > courseCount
}

// RoundCount rounds to 5 like a row's patient count, which an interval's width would otherwise reveal.
func RoundCount(count float64) float64 { return float64(5 * max(1, math.Floor(count/5+0.5))) }

// GetStepCount returns the number of steps between the rates 0 and 1. A step is about one standard deviation.
func GetStepCount(effectiveCount float64) float64 {
	switch {
	case effectiveCount < 100:
		return 10
	case effectiveCount < 400:
		return 20
	case effectiveCount < 2500:
		return 50
	case effectiveCount < 10_000:
		return 100
	}
	return 200
}

// RoundToStep rounds value half up to a multiple of 1/stepCount.
func RoundToStep(value, stepCount float64) float64 {
	return math.Floor(float64(value*stepCount)+0.5) / stepCount
}

// CompareRows orders rows by their shown figures, best first.
func CompareRows(a, b Row) int {
	return cmp.Or(cmp.Compare(b.ResponseRate, a.ResponseRate), cmp.Compare(b.Lower, a.Lower))
}

// CountCombinations sums over the packets without noise, since only those count combinations.
func CountCombinations(packets []*evidence.Packet) (combinationCounts, courseCounts [MaxTherapyCount]int64) {
	for _, packet := range packets {
		if packet.NoiseVariance != 0 {
			continue
		}
		for therapy, responderCount := range packet.Responders {
			courseCounts[therapy] += int64(responderCount) + int64(packet.NonResponders[therapy])
			combinationCounts[therapy] += int64(evidence.GetCount(packet.CombinationCourses, therapy))
		}
	}
	return combinationCounts, courseCounts
}

func (q *Query) appendRows(buffer []byte, rows []Row, formatNote func(*Row) string) []byte {
	buffer = append(buffer, '[')
	for index := range rows {
		row := &rows[index]
		buffer = row.AppendRowStart(buffer)
		switch {
		case row.Reason != "":
			buffer = AppendStringMember(buffer, "reason", row.Reason)
		case row.IsTiedWithLeader:
			buffer = append(buffer, `,"rank":1`...)
		default:
			buffer = AppendInt(append(buffer, `,"rank":`...), index+1)
		}
		buffer = AppendRate(AppendKey(buffer, "combination_share"), row.CombinationShare)
		if q.hasDrugs() {
			buffer = AppendStringsMember(buffer, "drugs", q.Drugs[slices.Index(q.Therapies, row.Therapy)])
		}
		buffer = append(AppendOptionalMember(buffer, "note", formatNote(row)), '}')
	}
	return append(buffer, ']')
}

func (q *Query) appendStoredRow(buffer []byte, row Row) []byte {
	buffer = q.AppendWords(q.appendFigures(buffer, &row.Figures), row.Reason)
	return AppendFlag(AppendMillionths(buffer, row.CombinationShare), row.IsMostlyCombined)
}

func (q *Query) readRow(reader *varint.Reader) Row {
	return Row{Figures: q.ReadFigures(reader), Reason: q.ReadWord(reader), CombinationShare: ReadRate(reader), IsMostlyCombined: reader.ReadUint() != 0}
}
