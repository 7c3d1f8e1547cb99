package fault

import (
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
)

// Inject applies the network delays, reply stalls and release trace of faults to runtime. It is a node.Options.InjectFaults.
func Inject(faults *config.Faults, runtime *node.Runtime) error {
	runtime.Endpoint.WrapStream = AddRoundTrips(GetRoundTrips(faults))
	if faults.StallProbability > 0 {
		runtime.ReplyDelay = NewReplyDelay(faults.StallProbability, time.Duration(faults.StallDuration))
	}
	if faults.ReleaseTraceFile != "" {
		trace, err := openReleaseTrace(faults.ReleaseTraceFile, len(runtime.Definition.Therapies))
		if err != nil {
			return fmt.Errorf("faults.release_trace_file: %w", err)
		}
		runtime.WrapSiteHandler = trace.wrapHandler
	}
	return nil
}

// GetRoundTrips returns the injected round trips by peer name. faults can be nil.
func GetRoundTrips(faults *config.Faults) map[string]time.Duration {
	roundTrips := map[string]time.Duration{}
	if faults != nil {
		for peerName, roundTrip := range faults.RoundTrips {
			roundTrips[peerName] = time.Duration(roundTrip)
		}
	}
	return roundTrips
}
