package evidence

import "errors"

// ErrMismatch reports well-formed documents of an answer that its method does not reproduce from their packets.
var ErrMismatch = errors.New("verification failed")

// The minimums below which an answer has no figures.
const (
	RequiredSiteCoverage     = 0.8
	RequiredEvidenceCoverage = 0.9
	MinContributingSites     = 3
)

// MaxWithheldPercent limits the bounds of an answer's withheld packets, as a share of the patients in its packets.
const MaxWithheldPercent = 5

// Coverage sums the accounts of the sites for one profile.
type Coverage struct {
	// SiteCount omits the duplicates.
	SiteCount, HeardSiteCount, PacketCount int
	// PendingSiteCount counts those of SiteCount that are not heard, and still can be.
	PendingSiteCount       int
	SentCount, UnsentBound int64
	HasUnknownBound        bool
}

// SumCoverage returns the coverage of sites.
func SumCoverage(sites []SiteResult) (c Coverage) {
	for index := range sites {
		site := &sites[index]
		account := site.GetAccount()
		c.SentCount += int64(account.SentCount)
		c.UnsentBound += int64(account.UnsentBound)
		c.HasUnknownBound = c.HasUnknownBound || account.UnsentBound >= UnknownBound
		if site.Reason != ReasonDuplicate {
			c.SiteCount++
		}
		if site.IsHeard() {
			c.HeardSiteCount++
		} else if site.CanReply && site.Reason != ReasonDuplicate {
			c.PendingSiteCount++
		}
		if site.State == Included {
			c.PacketCount++
		}
	}
	return c
}

// IsSiteCoverageLow reports whether under RequiredSiteCoverage of the sites were heard.
func (c Coverage) IsSiteCoverageLow() bool {
	return float64(c.HeardSiteCount)/float64(max(c.SiteCount, 1)) < RequiredSiteCoverage
}

// IsEvidenceCoverageLow reports whether the sites may have sent under RequiredEvidenceCoverage of their patients.
func (c Coverage) IsEvidenceCoverageLow() bool {
	sentShare := float64(c.SentCount) / float64(max(c.SentCount+c.UnsentBound, 1))
	return c.HasUnknownBound || c.UnsentBound > 0 && sentShare < RequiredEvidenceCoverage
}
