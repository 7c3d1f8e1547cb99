// Querytrace measures and reports where the time of a load's queries went. docs/performance.md explains its use.
//
//	querytrace sample CLUSTER_DIRECTORY DURATION   adds this host's use of cores and network to the trace
//	querytrace summarize FILE...                   prints the tables for the files of all hosts
package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"tolvera.example/oncopool/internal/testbed/tracesummary"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	switch {
	case len(arguments) == 3 && arguments[0] == "sample":
		duration, err := time.ParseDuration(arguments[2])
		if err != nil {
			return err
		}
		return tracesummary.RecordUsage(arguments[1], duration)
	case len(arguments) > 1 && arguments[0] == "summarize":
		trace, err := tracesummary.ReadFiles(arguments[1:])
		if err != nil {
			return err
		}
		return trace.WriteSummary(os.Stdout)
	}
	return errors.New("usage: querytrace sample CLUSTER_DIRECTORY DURATION | querytrace summarize FILE [FILE...]")
}
