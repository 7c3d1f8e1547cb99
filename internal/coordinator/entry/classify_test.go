package entry

import (
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

// listSiteReports returns every value of siteReport.
func listSiteReports() (reports []siteReport) {
	for state := siteOnline; state <= siteOffline; state++ {
		for timeout := timeoutNone; timeout <= timeoutConclusive; timeout++ {
			for bits := range 1 << 8 {
				hasBit := func(index int) bool { return bits>>index&1 == 1 }
				reports = append(reports, siteReport{
					hasBit(0), hasBit(1), state, hasBit(2), hasBit(3), hasBit(4),
					timeout, hasBit(5), hasBit(6), hasBit(7),
				})
			}
		}
	}
	return reports
}

// A site is late exactly if it has one of the grounds and none of the objections.
func TestClassificationOfEveryReport(t *testing.T) {
	isAbsent := func(r siteReport) bool { return !r.hasStream && (r.state == siteFailed || r.state == siteOffline) }
	grounds := map[string]func(siteReport) bool{
		"an observed failure without a backlog": func(r siteReport) bool { return r.hasFailed && !r.isShed },
		"an observed absence":                   func(r siteReport) bool { return isAbsent(r) && r.isAbsenceObserved },
		"an absence before the deadline":        func(r siteReport) bool { return isAbsent(r) && !r.isExpired },
		"a conclusive timeout": func(r siteReport) bool {
			return r.timeout == timeoutConclusive && !isAbsent(r)
		},
		"an open request before the deadline": func(r siteReport) bool {
			return r.isPending && r.timeout == timeoutNone && r.state != siteUnknown && !r.isExpired
		},
	}
	hasObjection := func(r siteReport) bool { return r.isEntryAtFault || r.isExpired && r.mayBeWorking }
	soleGrounds := map[string]bool{}
	for _, report := range listSiteReports() {
		var names []string
		for name, applies := range grounds {
			if applies(report) && !hasObjection(report) {
				names = append(names, name)
			}
		}
		expected := evidence.ReasonShed
		if len(names) > 0 {
			expected = evidence.ReasonLate
		}
		if len(names) == 1 {
			soleGrounds[names[0]] = true
		}
		if actual := classifySite(report); actual != expected {
			t.Fatalf("%+v is %v, expected %v on the grounds %q", report, actual, expected, names)
		}
	}
	if len(soleGrounds) != len(grounds) {
		t.Errorf("only the grounds %v decide a report alone, expected all %d", soleGrounds, len(grounds))
	}
}

// The detector's state, which comes from earlier queries, and a request that is merely open save no answer.
func TestSiteIsLateAtTheDeadlineOnlyOnAnObservationDuringTheQuery(t *testing.T) {
	for _, report := range listSiteReports() {
		isObserved := report.hasFailed || report.isAbsenceObserved || report.timeout == timeoutConclusive
		if report.isExpired && !isObserved && classifySite(report) == evidence.ReasonLate {
			t.Fatalf("%+v is late without an observation", report)
		}
	}
}
