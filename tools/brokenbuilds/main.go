// Command brokenbuilds shows that the simulation and the history checker catch deliberate defects. For
// each one it runs them on a control build, which must pass, and on a broken build, which must
// violate the expected promise. The builds use `go build -overlay`, so no source file changes.
//
//	go run ./tools/brokenbuilds [-only simulation|processes] [-defect TEXT] [-- TEST_FLAG...]
//
// Run it in the repository's root. The test flags, such as -rate, go to TestFaultSchedule.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/testbed/overlay"
)

// coresPerCheck limits the concurrent checks, because a control build's cluster must meet its deadlines.
const coresPerCheck = 8

// checker runs a test on the build with the overlay file at overlayPath, and returns its output.
type checker func(ctx context.Context, current *defect, overlayPath string) ([]byte, error)

func main() {
	only := flag.String("only", "", "run only the `checker` simulation or processes")
	namePart := flag.String("defect", "", "run only the defects whose name contains `text`")
	flag.Parse()
	if !slices.Contains([]string{"", "simulation", "processes"}, *only) {
		flag.Usage()
		os.Exit(2)
	}
	var checks errgroup.Group
	checks.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerCheck))
	startCheck := func(current *defect, checkerName string, conditions []patch, run checker) {
		checks.Go(func() error {
			err := checkDefect(context.Background(), current, checkerName, conditions, run)
			if err != nil {
				fmt.Fprintln(os.Stderr, "brokenbuilds:", err)
			}
			return err
		})
	}
	for _, current := range slices.Concat(defects, removedFixes) {
		if !strings.Contains(current.name, *namePart) {
			continue
		}
		if *only != "simulation" && (current.faults != "" || current.test != "") {
			startCheck(&current, "processes", slices.Concat(current.conditions, current.processConditions), runProcesses)
		}
		if *only != "processes" && current.test == "" {
			startCheck(&current, "simulation", current.conditions, runSimulation)
		}
	}
	if checks.Wait() != nil {
		os.Exit(1)
	}
}

func checkDefect(ctx context.Context, current *defect, checkerName string, conditions []patch, run checker) error {
	name := current.name + ", " + checkerName
	runControl := func() ([]byte, error) { return runPatched(ctx, current, conditions, run) }
	if checkerName == "simulation" && len(conditions) == 0 && current.scenario.test == "" {
		runControl = runUnpatchedSchedules
	}
	if output, err := runControl(); err != nil {
		return fmt.Errorf("%s: the control build failed: %w\n%s", name, err, output)
	}
	output, err := runPatched(ctx, current, slices.Concat(conditions, current.bug), run)
	pattern := `(-seed \d+: )?promise "` + current.promise + `" was violated.*\n.*`
	if current.promise == "" {
		pattern = `--- FAIL: ` + current.scenario.test + `.*\n.*`
	}
	finding := regexp.MustCompile(pattern).Find(output)
	if err == nil || finding == nil {
		return fmt.Errorf("%s: no output matches %q (error: %v)\n%s", name, pattern, err, output) //nolint:errorlint // err can be nil.
	}
	fmt.Printf("%s: the control passed, and %.200s\n", name, strings.Join(strings.Fields(string(finding)), " "))
	return nil
}

// runUnpatchedSchedules is the control that the defects without conditions share.
var runUnpatchedSchedules = sync.OnceValues(func() ([]byte, error) { return runPatched(context.Background(), &defect{}, nil, runSimulation) })

func runSimulation(ctx context.Context, current *defect, overlayPath string) ([]byte, error) {
	arguments := []string{simulationPackage, "-run", "^TestSchedules$", "-schedules", "500"}
	if selected := current.scenario; selected.test != "" {
		arguments = []string{selected.packagePath, "-run", "^" + selected.test + "$"}
	}
	return exec.CommandContext(ctx, "go", append([]string{"test", "-overlay", overlayPath, "-vet=off"}, arguments...)...).CombinedOutput()
}

func runProcesses(ctx context.Context, current *defect, overlayPath string) ([]byte, error) {
	executable := filepath.Join(filepath.Dir(overlayPath), "oncopool")
	if output, err := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", executable, "./cmd/oncopool").CombinedOutput(); err != nil {
		return output, err
	}
	testName := cmp.Or(current.test, "TestFaultSchedule")
	arguments := []string{"test", "./internal/testbed/endtoend", "-count=1", "-run", "^" + testName + "$", "-executable", executable, "-faults", current.faults}
	return exec.CommandContext(ctx, "go", append(arguments, flag.Args()...)...).CombinedOutput()
}

// runPatched returns the output of run on the source with patches.
func runPatched(ctx context.Context, current *defect, patches []patch, run checker) ([]byte, error) {
	directory, err := os.MkdirTemp("", "brokenbuilds")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := overlay.Write(".", patches, directory)
	if err != nil {
		return nil, err
	}
	return run(ctx, current, overlayPath)
}
