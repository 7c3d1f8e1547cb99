package entry

import (
	"time"

	"tolvera.example/oncopool/internal/method/gather"
)

// A survey costs time for each site that has not replied, and a decision for each site of the network. One of each
// for every relay's response would make a slow query cost sites × relays, just when the processor is short.
const (
	freeUnresolvedCount, intervalPerUnresolvedSite = 64, 100 * time.Microsecond
	freeSiteCount, intervalPerSite                 = 400, 10 * time.Microsecond
	maxSurveyInterval                              = 2 * gather.RetransmissionGrace
)

// getSurveyInterval returns the time from a survey that found unresolvedCount outstanding sites to the next.
func (q *Query) getSurveyInterval(unresolvedCount int) time.Duration {
	interval := time.Duration(max(unresolvedCount-freeUnresolvedCount, 0)) * intervalPerUnresolvedSite
	if q.isWaiting {
		interval += time.Duration(max(len(q.sites)-freeSiteCount, 0)) * intervalPerSite
	}
	return min(interval, maxSurveyInterval)
}

// isSurveyPremature reports whether the last survey is recent, and over half of its sites are still outstanding.
func (q *Query) isSurveyPremature(now time.Duration) bool {
	return now < min(q.nextSurveyAt, q.getDeadline()) && 2*(q.expectedReplyCount-q.repliedCount) > q.surveyedCount
}
