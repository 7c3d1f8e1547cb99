package timeline

import (
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
)

func TestEventTimeFollowsTheIntervals(t *testing.T) {
	start := NewDay(0)
	end := NewDay(500)
	earlyMonth := Date{70, 100, true}
	lateMonth := Date{80, 110, true}
	for name, test := range map[string]struct {
		followUp FollowUp
		expected cohort.EventTime
	}{
		"next treatment on day 91": {FollowUp{NextTreatment: NewDay(91), LastContact: end}, cohort.EventByDay91},
		"next treatment on day 92": {FollowUp{NextTreatment: NewDay(92), LastContact: end}, cohort.EventByDay182},
		"death on day 182":         {FollowUp{Death: NewDay(182)}, cohort.EventByDay182},
		"treatment before death":   {FollowUp{NextTreatment: NewDay(60), Death: NewDay(300)}, cohort.EventByDay91},
		"death on day 365":         {FollowUp{Death: NewDay(365)}, cohort.EventByDay365},
		"death on day 366":         {FollowUp{Death: NewDay(366)}, cohort.EventFree},
		"contact on day 90":        {FollowUp{LastContact: NewDay(90)}, cohort.EventTimeUnknown},
		"contact on day 91":        {FollowUp{LastContact: NewDay(91)}, cohort.CensoredAfterDay91},
		"contact on day 136":       {FollowUp{LastContact: NewDay(136)}, cohort.CensoredAfterDay91},
		"contact on day 137":       {FollowUp{LastContact: NewDay(137)}, cohort.CensoredAfterDay182},
		"contact on day 273":       {FollowUp{LastContact: NewDay(273)}, cohort.CensoredAfterDay182},
		"contact on day 274":       {FollowUp{LastContact: NewDay(274)}, cohort.EventFree},
		"undated treatment":        {FollowUp{HasUndatedTreatment: true, LastContact: end}, cohort.EventTimeUnknown},
		"treatment before start":   {FollowUp{NextTreatment: NewDay(-1), LastContact: end}, cohort.EventTimeUnknown},
		"undated death after 365":  {FollowUp{IsDeathUndated: true, LastContact: end}, cohort.EventFree},
		"mostly by day 91":         {FollowUp{NextTreatment: earlyMonth, LastContact: end}, cohort.EventByDay91},
		"mostly after day 91":      {FollowUp{NextTreatment: lateMonth, LastContact: end}, cohort.EventByDay182},
	} {
		test.followUp.Start = start
		if actual := test.followUp.DecideEventTime(); actual != test.expected {
			t.Errorf("%s: the event time is %d, expected %d", name, actual, test.expected)
		}
	}
}
