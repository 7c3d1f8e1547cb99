// Package harness runs the oncopool binary and its clusters for the tests of package endtoend and its subpackages.
package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/gofrs/flock"
)

// minCoreCountForTwoPackages is the number of cores on which one package's queries meet their deadlines during another's builds and imports.
const minCoreCountForTwoPackages = 4

var (
	// Executable is the path of the binary under test.
	Executable = flag.String("executable", "", "absolute path of the oncopool binary to test; by default it is built")
	keptDir    = flag.String("keep", "", "absolute path of a directory in which the clusters' files and logs stay")
)

// Main builds the binary unless -executable or -short is set, and runs the tests. Each package's TestMain calls it.
func Main(m *testing.M) {
	flag.Parse()
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runTests relies on the test framework to exit with the result of m.Run.
func runTests(m *testing.M) error {
	if runtime.NumCPU() < minCoreCountForTwoPackages && !testing.Short() {
		lock := flock.New(filepath.Join(os.TempDir(), fmt.Sprintf("oncopool-endtoend-%d.lock", os.Getuid())))
		if err := lock.Lock(); err != nil {
			return err
		}
		defer lock.Close()
	}
	if *Executable == "" && !testing.Short() {
		directory, err := os.MkdirTemp("", "oncopool-binary")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		*Executable = filepath.Join(directory, "oncopool")
		if output, err := exec.Command("go", "build", "-o", *Executable, "tolvera.example/oncopool/cmd/oncopool").CombinedOutput(); err != nil {
			return fmt.Errorf("go build: %w\n%s", err, output)
		}
	}
	m.Run()
	return nil
}
