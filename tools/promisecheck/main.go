// Command promisecheck records what the clients of a network send and receive, and checks the record against the documented
// promises. It shares no code with the product.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"time"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("usage: promisecheck mark|record|reread|scan|check [flags] [PATH...]")
	}
	if arguments[0] == "mark" {
		return visitPaths(arguments[1:], markCaseFile)
	}
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	clusterPath := flags.String("cluster", "cluster.json", "manifest with the tokens and each node's URLs")
	if arguments[0] == "check" {
		faultsPath := flags.String("faults", "", "file with one fault interval per line")
		releasesPath := flags.String("releases", "", "the coordinators' release traces, concatenated")
		_ = flags.Parse(arguments[1:]) // ExitOnError
		return checkFiles(*clusterPath, *faultsPath, *releasesPath, flags.Args())
	}
	caPath := flags.String("ca-file", "", "root certificate of the API, if it uses TLS")
	outputPath := flags.String("output", "history.gz", "history file to create")
	var work func(*recorder) error
	switch arguments[0] {
	case "record":
		var options workloadOptions
		flags.StringVar(&options.tracePath, "trace", "queries.ndjson", "query trace from `oncopool synth --queries`")
		flags.DurationVar(&options.duration, "duration", time.Minute, "duration of the load")
		flags.Float64Var(&options.rate, "rate", 200, "new queries per second")
		flags.Uint64Var(&options.seed, "seed", 1, "seed of the arrivals and of the offset in the trace")
		work = func(r *recorder) error { return r.runWorkload(options) }
	case "reread":
		work = func(r *recorder) error { return r.rereadAll(flags.Args()) }
	case "scan":
		work = func(r *recorder) error {
			return visitPaths(flags.Args(), func(root string) error { return scanTree(root, r.history) })
		}
	default:
		return fmt.Errorf("unknown command %q: expected mark, record, reread, scan or check", arguments[0])
	}
	_ = flags.Parse(arguments[1:]) // ExitOnError
	r, err := newRecorder(*clusterPath, *caPath, *outputPath)
	if err != nil {
		return err
	}
	return errors.Join(work(r), r.history.Close())
}

func visitPaths(paths []string, visit func(string) error) error {
	if len(paths) == 0 {
		return errors.New("expected at least one path")
	}
	for _, path := range paths {
		if err := visit(path); err != nil {
			return err
		}
	}
	return nil
}

func checkFiles(clusterPath, faultsPath, releasesPath string, historyPaths []string) error {
	network, err := readManifest(clusterPath)
	if err != nil {
		return err
	}
	input := checkInput{sites: network.listNames("site"), stores: network.listNames("store")}
	if err := visitPaths(historyPaths, func(path string) error { return readJSONLines(path, input.add) }); err != nil {
		return err
	}
	if faultsPath != "" {
		if err := readJSONLines(faultsPath, func(f *fault) { input.faults = append(input.faults, *f) }); err != nil {
			return err
		}
	}
	if releasesPath != "" {
		if input.tracedReleases, err = readReleaseTrace(releasesPath); err != nil {
			return err
		}
	}
	if len(input.requests) == 0 {
		return fmt.Errorf("history files %q hold no request", historyPaths)
	}
	printStatistics(os.Stdout, &input)
	found := checkPromises(&input)
	found.print(os.Stdout)
	if len(found) > 0 {
		return fmt.Errorf("%d checks failed", len(found))
	}
	return nil
}
