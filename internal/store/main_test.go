package store

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// maxParallelTestCount limits the clusters that run at once. The default is the number of cores, of which other packages take most.
const maxParallelTestCount = 8

func TestMain(m *testing.M) {
	// The command line is parsed later, and overrides this value.
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		panic(err)
	}
	m.Run()
}
