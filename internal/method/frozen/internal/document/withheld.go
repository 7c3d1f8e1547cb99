package document

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// MaxWithheldPercent limits the bounds of an answer's withheld packets, as a share of the patients in its packets.
const MaxWithheldPercent = 5

type withheldEntry struct {
	Site  string `json:"site"`
	Bound int32  `json:"bound"`
}

// appendWithheld appends the items of the member "withheld" of the packets document.
func (q *Query) appendWithheld(buffer []byte) []byte {
	for index := range q.Sites {
		if site := &q.Sites[index]; site.IsWithheld() {
			buffer = append(AppendSeparator(buffer), q.SiteTable.getObjectStart(index)...)
			buffer = append(AppendInt(append(buffer, `,"bound":`...), site.WithheldBound), '}')
		}
	}
	return buffer
}

// hasUnsentAccount reports whether q records the unpaid sections of its packets, and which sites would pay.
func (q *Query) hasUnsentAccount() bool { return q.MethodVersion >= 5 }

// appendUnpayableSites lists the sites from which a follow-up gains nothing: those with unpaid evidence that would not pay, and the heard duplicates.
func (q *Query) appendUnpayableSites(buffer []byte) []byte {
	var indexes []uint64
	for index := range q.Sites {
		if site := &q.Sites[index]; site.IsUnpaid() && site.GetAccount().Recovery == evidence.RecoveryNone || site.IsHeardDuplicate {
			indexes = append(indexes, uint64(index))
		}
	}
	return AppendList(buffer, indexes, binary.AppendUvarint)
}

// setRetries gives evidence.RetryIfDecisive to each site with unpaid evidence that appendUnpayableSites did not list, and marks the listed duplicates as heard.
func (q *Query) setRetries(unpayableIndexes []uint64) {
	for index := range q.Sites {
		site := &q.Sites[index]
		if site.IsUnpaid() && !slices.Contains(unpayableIndexes, uint64(index)) {
			site.Retry = evidence.RetryIfDecisive
		}
		site.IsHeardDuplicate = site.Reason == evidence.ReasonDuplicate && slices.Contains(unpayableIndexes, uint64(index))
	}
}

func (q *Query) countWithheld() (siteCount int) {
	for index := range q.Sites {
		if q.Sites[index].IsWithheld() {
			siteCount++
		}
	}
	return siteCount
}

// setWithheldBounds returns an error unless entries follows the withholding ones of q.Sites, and keeps MaxWithheldPercent.
func (q *Query) setWithheldBounds(entries []withheldEntry) error {
	var boundSum, patientCount int64
	for index := range q.Sites {
		site := &q.Sites[index]
		patientCount += int64(site.Packet.PatientCount)
		if !site.IsWithheld() {
			continue
		}
		if !q.hasVersion4Layout() || len(entries) == 0 || entries[0].Site != site.Name {
			return fmt.Errorf("the bound of withholding site %q is absent or out of order", site.Name)
		}
		site.WithheldBound, entries = entries[0].Bound, entries[1:]
		if err := evidence.ValidateWithheldBound(site.WithheldBound); err != nil {
			return fmt.Errorf("site %q: %w", site.Name, err)
		}
		boundSum += int64(site.WithheldBound)
	}
	if len(entries) > 0 {
		return fmt.Errorf("site %q is repeated in withheld, or did not withhold", entries[0].Site)
	}
	if 100*boundSum > MaxWithheldPercent*patientCount {
		return fmt.Errorf("%w: the withheld bounds total %d, which is over %d%% of the %d patients in the packets", ErrMismatch, boundSum, MaxWithheldPercent, patientCount)
	}
	return nil
}
