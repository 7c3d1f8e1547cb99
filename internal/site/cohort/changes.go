package cohort

// Changes counts how the patients of a table differ from the previous table's.
type Changes struct {
	Added     int `json:"added"`
	Extended  int `json:"extended"`  // every earlier course is unchanged, and there are new ones
	Corrected int `json:"corrected"` // an earlier course changed or is gone
	Removed   int `json:"removed"`
	Unchanged int `json:"unchanged"`
}

// splitPatient splits rows, which are sorted by patient and not empty, after the
// rows of their first patient.
func splitPatient(rows []Row) (first, rest []Row) {
	end := 1
	for end < len(rows) && rows[end].Patient == rows[0].Patient {
		end++
	}
	return rows[:end], rows[end:]
}

// inheritGenerations copies the generation of each unchanged course from
// previousRows to rows, unless its patient was corrected.
func inheritGenerations(rows, previousRows []Row) Changes {
	var changes Changes
	for len(rows) > 0 || len(previousRows) > 0 {
		var current, previous []Row
		switch {
		case len(previousRows) == 0 || (len(rows) > 0 && rows[0].Patient < previousRows[0].Patient):
			_, rows = splitPatient(rows)
			changes.Added++
		case len(rows) == 0 || previousRows[0].Patient < rows[0].Patient:
			_, previousRows = splitPatient(previousRows)
			changes.Removed++
		default:
			current, rows = splitPatient(rows)
			previous, previousRows = splitPatient(previousRows)
			switch {
			case !inheritPatientGenerations(current, previous):
				changes.Corrected++
			case len(current) > len(previous):
				changes.Extended++
			default:
				changes.Unchanged++
			}
		}
	}
	return changes
}

// inheritPatientGenerations copies generations and returns true if, for every
// therapy, the patient's previous rows are a prefix of the current rows. A new
// row can then never displace an earlier one as the counted course, so dropping
// the later generations from a match gives the match of an earlier generation.
func inheritPatientGenerations(current, previous []Row) bool {
	positions := make([]int, 0, 8)
	position := 0
	for _, row := range previous {
		for position < len(current) && current[position].Attributes.GetTherapy() < row.Attributes.GetTherapy() {
			position++
		}
		if position == len(current) || current[position].Fingerprint != row.Fingerprint {
			return false
		}
		positions = append(positions, position)
		position++
	}
	for index, position := range positions {
		current[position].Generation = previous[index].Generation
	}
	return true
}
