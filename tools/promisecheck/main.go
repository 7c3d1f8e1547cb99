// Command promisecheck checks a history from `oncopool load record` against the documented promises.
// It shares no code with the product.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("usage: promisecheck mark|scan|check [flags] [PATH...]")
	}
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	switch arguments[0] {
	case "mark":
		return visitPaths(arguments[1:], markCaseFile)
	case "check":
		var paths inputPaths
		flags.StringVar(&paths.cluster, "cluster", "cluster.json", "manifest that lists the nodes")
		flags.StringVar(&paths.faults, "faults", "", "file with one fault interval per line")
		flags.StringVar(&paths.releases, "releases", "", "the coordinators' release traces, concatenated")
		flags.StringVar(&paths.cases, "cases", "", "directory with the REGION/SITE.csv files of the first imports")
		flags.StringVar(&paths.changes, "changes", "", "file with one later import or withdrawal per line")
		_ = flags.Parse(arguments[1:]) // ExitOnError
		return checkFiles(paths, flags.Args())
	case "scan":
		outputPath := flags.String("output", "scan.gz", "history file to create")
		_ = flags.Parse(arguments[1:]) // ExitOnError
		history, err := createHistory(*outputPath)
		if err != nil {
			return err
		}
		return errors.Join(visitPaths(flags.Args(), func(root string) error { return scanTree(root, history) }), history.Close())
	default:
		return fmt.Errorf("unknown command %q: expected mark, scan or check; `oncopool load record` and `oncopool load check` write the history", arguments[0])
	}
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

// inputPaths holds the flags of the check command. Only cluster is required.
type inputPaths struct{ cluster, faults, releases, cases, changes string }

func checkFiles(paths inputPaths, historyPaths []string) error {
	network, err := readManifest(paths.cluster)
	if err != nil {
		return err
	}
	input := checkInput{sites: network.listNames("site"), stores: network.listNames("store")}
	for _, node := range network.Nodes {
		if node.Offline {
			input.offlineSites = append(input.offlineSites, node.Name)
		}
	}
	if err := input.readHistories(historyPaths); err != nil {
		return err
	}
	if paths.faults != "" {
		if err := readJSONLines(paths.faults, func(f *fault) { input.faults = append(input.faults, *f) }); err != nil {
			return err
		}
	}
	if paths.releases != "" {
		if input.tracedReleases, err = readReleaseTrace(paths.releases); err != nil {
			return err
		}
	}
	if paths.changes != "" {
		if err := readJSONLines(paths.changes, func(c *evidenceChange) { input.changes = append(input.changes, *c) }); err != nil {
			return err
		}
	}
	if len(input.requests) == 0 {
		return fmt.Errorf("history files %q hold no request", historyPaths)
	}
	if paths.cases != "" {
		if err := input.readTotalBounds(paths.cases); err != nil {
			return err
		}
	}
	printStatistics(os.Stdout, &input)
	found := checkPromises(&input)
	if paths.cases != "" {
		statistics, err := checkCaseFiles(found, &input, paths.cases)
		if err != nil {
			return err
		}
		fmt.Printf("case files: %+v\n", *statistics)
	}
	found.print(os.Stdout)
	if len(found) > 0 {
		return fmt.Errorf("%d checks failed", len(found))
	}
	return nil
}
