package main

// checkTrueCoverage uses the packets that a site sent for a profile and endpoint as the truth for the answers that
// lack the site. Without such a packet the site counts as empty, so the result is at least the true coverage.
// It skips sites whose evidence changed.
func checkTrueCoverage(found violations, isRefreshed []bool, histories map[string]*queryHistory) {
	countsByProfile := map[string][]int32{}
	for _, history := range histories {
		for _, packets := range history.packets {
			if countsByProfile[history.answer.Profile] == nil {
				countsByProfile[history.answer.Profile] = make([]int32, len(isRefreshed))
			}
			for index, count := range packets.SitePatientCounts {
				if count > 0 && !isRefreshed[index] {
					countsByProfile[history.answer.Profile][index] = count
				}
			}
		}
	}
	for id, history := range histories {
		if len(history.packets) == 0 {
			continue
		}
		answer, heardCount, unheardCount := history.answer, history.packets[0].PatientCount, 0
		for index, count := range countsByProfile[answer.Profile] {
			state := answer.States[index]
			if state != stateIncluded && state != stateDuplicate {
				unheardCount += int(count)
			}
			if bound := history.packets[0].WithheldBounds[index]; state == stateAbstained && int(count) > bound {
				found.add("coverage/holder", "%s: site %d abstained with the bound %d, but has sent %d patients for %s", id, index, bound, count, answer.Profile)
			}
		}
		if answer.EvidenceCoverage*float64(heardCount+unheardCount) > float64(heardCount)+1e-6 {
			found.add("coverage/true", "%s: coverage.evidence is %v, but %d patients were heard and at least %d were not", id, answer.EvidenceCoverage, heardCount, unheardCount)
		}
	}
}
