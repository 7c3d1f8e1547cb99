package posterior

import (
	"os"
	"strconv"
)

// ReadExperimentSetting returns the number in the environment variable name, or defaultValue.
func ReadExperimentSetting(name string, defaultValue float64) float64 {
	value, err := strconv.ParseFloat(os.Getenv(name), 64)
	if err != nil {
		return defaultValue
	}
	return value
}

// The variants of journal/offset-in-the-selection.md.
var (
	// ExperimentMode is 0 for an offset set during outages, 7 for one in every answer, 8 for none, and 10 for an offset status too.
	ExperimentMode = ReadExperimentSetting("MODE", 0)
	// ExperimentNoGuard is 1 to show the offset set even if it lacks the exact leader.
	ExperimentNoGuard = ReadExperimentSetting("NOGUARD", 0)
	// ExperimentStatus is 1 for an observer who reads only the status and the rates, and 2 for one who reads only the rates.
	ExperimentStatus = ReadExperimentSetting("STATUS", 0)
	// ExperimentRatio is the deviation of the outage offset over that of the offset.
	ExperimentRatio = ReadExperimentSetting("RATIO", 0.6)
)
