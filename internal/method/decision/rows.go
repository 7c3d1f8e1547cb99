package decision

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// findShown returns the therapies that have a column.
func (p *pool) findShown(inputs *Inputs) (shown therapySet) {
	for therapy := range inputs.Therapies {
		hasFindingColumn := showsFindings(inputs, therapy) && p.finding[therapy].hasFigures()
		shown.addIf(therapy, hasFindingColumn || p.line[therapy].hasFigures())
	}
	return shown
}

// showsFindings reports whether therapy can have the column of the findings.
func showsFindings(inputs *Inputs, therapy int) bool {
	return inputs.HasFindings || inputs.Therapies[therapy].Standing == standingTargeted
}

// endpointColumn holds the sums of the strata of one other endpoint.
type endpointColumn struct {
	endpoint profile.Endpoint
	column
}

// sumOtherEndpoints returns the columns of the other endpoints that meet the coverage.
func sumOtherEndpoints(inputs *Inputs) (columns []endpointColumn) {
	for _, endpoint := range inputs.listOtherEndpoints() {
		if g := newEndpointGroup(inputs, endpoint); !g.isCovered() || g.siteCount < minContributingSites {
			continue
		}
		c := newColumn(inputs)
		for siteIndex := range inputs.Strata[0].Sites {
			for index := range inputs.Strata {
				stratum := &inputs.Strata[index]
				if stratum.Role != profile.RoleOtherEndpoint || stratum.Endpoint != endpoint {
					continue
				}
				if packet := stratum.getPacket(siteIndex); packet != nil {
					c.addPacket(packet, findGivenTherapies(packet), siteIndex)
				}
			}
		}
		columns = append(columns, endpointColumn{endpoint, c})
	}
	return columns
}

// setRows sets Ranking, Unranked and Withheld. The options come first, and the other rows follow by their shown counts.
func (a *analysis) setRows(m *Members, shown therapySet) {
	otherEndpoints := sumOtherEndpoints(a.inputs)
	m.Unranked = make([]Row, 0, shown.count())
	for index, therapy := range a.options {
		row := a.newRow(therapy, otherEndpoints)
		if len(a.members) == 0 {
			row.Reason = ReasonNoClearBenefit
			m.Unranked = append(m.Unranked, row)
			continue
		}
		row.Rank = index + 1
		if index < len(a.members) {
			row.Rank = 1
			row.IsTiedWithLeader = index > 0
		}
		m.Ranking = append(m.Ranking, row)
	}
	optionCount := len(m.Unranked)
	for therapy := range (shown &^ newTherapySet(a.options)).all() {
		row := a.newRow(therapy, otherEndpoints)
		row.Reason = a.getUnrankedReason(therapy)
		m.Unranked = append(m.Unranked, row)
	}
	slices.SortStableFunc(m.Unranked[optionCount:], func(first, second Row) int {
		return cmp.Compare(second.PatientCount, first.PatientCount)
	})
	for index := 0; len(m.Ranking) > 0 && index < len(m.Unranked); index++ {
		if row := &m.Unranked[index]; !row.IsCountOnly && row.ResponseRate > m.Ranking[0].ResponseRate {
			m.Withheld = append(m.Withheld, row.Therapy)
		}
	}
}

func (a *analysis) newRow(index int, otherEndpoints []endpointColumn) Row {
	therapy := &a.inputs.Therapies[index]
	row := Row{
		Therapy: therapy.Name, Note: a.formatNote(index), IsTargeted: a.rules.targeted.contains(index),
		Condition: therapy.UnconfirmedFinding, InLine: a.showColumn(a.pool.line, index),
	}
	if a.inputs.IsRegimenLevel {
		row.Drugs = append([]string{}, therapy.Drugs...)
	}
	if showsFindings(a.inputs, index) {
		row.WithFinding = a.showColumn(a.pool.finding, index)
	}
	// The findings speak first wherever they have a rate to show, or have decided alone.
	counts := &a.pool.line[index]
	if finding := row.WithFinding; finding != nil &&
		(row.InLine == nil || row.InLine.IsCountOnly || !finding.IsCountOnly || a.isByFindings) {
		counts = &a.pool.finding[index]
		row.Basis = BasisFinding
		row.Figures = finding.Figures
	} else {
		row.Basis = BasisLine
		row.Figures = row.InLine.Figures
	}
	row.CombinationShare = roundToStep(float64(counts.combinationCount)/float64(max(counts.exactCount, 1)), 10)
	for _, other := range otherEndpoints {
		if shown := other.show(index); shown != nil {
			row.OtherEndpoints = append(row.OtherEndpoints, EndpointFigures{other.endpoint, shown.Figures})
		}
	}
	return row
}

func (a *analysis) getUnrankedReason(therapy int) string {
	switch {
	case a.rules.objected.contains(therapy):
		return ReasonObjection
	case a.rules.rankable.contains(therapy):
		return ReasonFewPatients
	case a.rules.eligible.contains(therapy):
		return ReasonPartnerNotRanked
	}
	return a.inputs.Therapies[therapy].Standing
}
