package status

import (
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
)

func TestOnlyASiteThatMissesEveryAnswerIsLate(t *testing.T) {
	var tracker LatenessTracker
	now := time.Unix(1e9, 0)
	for index := range 30 {
		sites := []evidence.SiteResult{{Name: "late", Bound: 8}, {Name: "heard once", Bound: 8}, {Name: "without cases"}}
		if index == 20 {
			sites[1].State = evidence.Abstained
		}
		now = now.Add(time.Second)
		tracker.RecordAnswer(sites, now)
	}
	for delay, expectedName := range map[time.Duration]string{0: "late", lateExpiry: ""} {
		view := client.NetworkStatus{Sites: []client.SiteStatus{{Name: "late"}, {Name: "heard once"}, {Name: "without cases"}}}
		tracker.MarkLateSites(&view, now.Add(delay))
		for _, site := range view.Sites {
			if site.Late != (site.Name == expectedName) {
				t.Errorf("%v after the last answer, Late of %q is %t", delay, site.Name, site.Late)
			}
		}
	}
}
