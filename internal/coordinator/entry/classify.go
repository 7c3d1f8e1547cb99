package entry

import "tolvera.example/oncopool/internal/method/evidence"

// timeoutReport is the relays' final status of a site in one query.
type timeoutReport uint8

const (
	timeoutNone timeoutReport = iota
	// timeoutInconclusive: only the backup region reports it, across a path that may have delayed the site's own.
	timeoutInconclusive
	timeoutConclusive
)

// siteReport is everything that decides whether a site without a reply is late in one query.
// The site is not offline for that query.
type siteReport struct {
	// isExpired is set from the query's deadline on.
	isExpired bool
	// isEntryAtFault is set if the entry's isolation, its overload or a short timeout may explain the silence.
	isEntryAtFault bool
	state          siteState
	hasStream      bool
	// isPending and isShed are those of pathSummary.
	isPending, isShed bool
	timeout           timeoutReport
	// hasFailed is set once a relay of its region has observed its failure for gather.MinSiteTimeout of the query.
	hasFailed bool

	// The remaining fields are known only with isExpired.

	// mayBeWorking is set if a relay has heard its queue advance during the query, or a working stream is untried.
	mayBeWorking bool
	// isAbsenceObserved is set if it was still failed gather.MinSiteTimeout after the query's submission.
	isAbsenceObserved bool
}

// classifySite returns evidence.ReasonLate if the site itself is the reason that the query lacks its reply, and
// otherwise evidence.ReasonShed. An answer that the site could change is saved only if it is late at the deadline.
// Before the deadline, a site counts as late while nothing speaks against that.
func classifySite(report siteReport) evidence.Reason {
	var isLate bool
	switch {
	case report.isEntryAtFault, report.isExpired && report.mayBeWorking:
	case report.hasFailed && !report.isShed:
		isLate = true
	case report.state >= siteFailed && !report.hasStream:
		isLate = !report.isExpired || report.isAbsenceObserved
	case report.timeout != timeoutNone:
		isLate = report.timeout == timeoutConclusive
	default:
		isLate = report.isPending && report.state != siteUnknown && !report.isExpired
	}
	if isLate {
		return evidence.ReasonLate
	}
	return evidence.ReasonShed
}
