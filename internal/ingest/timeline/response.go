package timeline

import (
	"cmp"
	"slices"
)

// maxResponseDelay is the last day after a regimen's last dose on which an assessment belongs to it.
const maxResponseDelay = 180

// Assessment is an evaluable disease status. With neither flag it is stable disease.
type Assessment struct {
	Date                      Date
	IsResponse, IsProgression bool
}

// getEffectEnd returns the last day of r's effect, or the unknown date while a drug is ongoing.
func (r *Regimen) getEffectEnd() (end Date) {
	for _, current := range r.episodes {
		if current.IsOngoing && !current.IsOrder {
			return Date{}
		}
		if current.IsOngoing {
			end = SelectLater(end, NewDay(current.lastDate.Last+orderDuration))
		}
		end = SelectLater(end, NewDay(current.lastDate.Last+maxResponseDelay))
	}
	return end
}

// FindBestResponse examines the assessments that certainly lie after the start of r and
// before other drugs replace it, up to the first progression.
func (r *Regimen) FindBestResponse(assessments []Assessment) (isResponse, isEvaluable bool) {
	isResponse, isEvaluable = r.findBestResponseUntil(r.responseEnd, assessments)
	if r.otherResponseEnd != nil {
		if isOtherResponse, _ := r.findBestResponseUntil(*r.otherResponseEnd, assessments); isOtherResponse != isResponse {
			return false, false
		}
	}
	return isResponse, isEvaluable
}

func (r *Regimen) findBestResponseUntil(end Date, assessments []Assessment) (isResponse, isEvaluable bool) {
	own := slices.DeleteFunc(slices.Clone(assessments), func(a Assessment) bool {
		return !r.Start.IsBefore(a.Date) || end.IsKnown && !a.Date.IsAtOrBefore(end)
	})
	slices.SortStableFunc(own, func(a, b Assessment) int { return cmp.Compare(a.Date.First, b.Date.First) })
	index := slices.IndexFunc(own, func(a Assessment) bool { return a.IsResponse || a.IsProgression })
	if index >= 0 && slices.ContainsFunc(own[index:], func(a Assessment) bool {
		return a.Date == own[index].Date && (a.IsResponse || a.IsProgression) && a.IsResponse != own[index].IsResponse
	}) {
		return false, false // A response and a progression of one date have no order.
	}
	return index >= 0 && own[index].IsResponse, len(own) > 0
}
