package versions

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// buildGCPercent replaces GOGC during a build, which would otherwise peak at twice its
	// live heap. That heap has few pointers, so the further collections are cheap.
	buildGCPercent = 25
	// Garbage may fill the heap up to servingHeapBytes, or up to buildHeapBytes for each build. A larger heap
	// gets the GOGC that allows minGarbageBytes, but at least minGCPercent.
	servingHeapBytes, buildHeapBytes = 1 << 30, 2 << 30
	minGarbageBytes, minGCPercent    = 96 << 20, 3
	// minLargePatientCount is the size from which the memory of an import is worth a further collection.
	minLargePatientCount = 10_000
)

// gcController sets GOGC and GOMEMLIMIT after each collection, while it has a user.
type gcController struct {
	mutex                 sync.Mutex
	userCount, buildCount int
	// originalPercent and originalLimit are GOGC and GOMEMLIMIT without a user.
	originalPercent int
	originalLimit   int64
	isWatching      bool
}

var processGC gcController

// LimitGarbage lowers GOGC, while the heap is large, until restore is called. It suits a process with one site.
func LimitGarbage() (restore func()) { return processGC.addUser(0) }

// lowerGCPercent is LimitGarbage with at most buildGCPercent. Each call counts as one build, so a build must not nest them.
func lowerGCPercent() (restore func()) { return processGC.addUser(1) }

func (c *gcController) addUser(buildCount int) (remove func()) {
	c.changeCounts(1, buildCount)
	return func() { c.changeCounts(-1, -buildCount) }
}

func (c *gcController) changeCounts(userDelta, buildDelta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.userCount == 0 {
		c.originalPercent, c.originalLimit = debug.SetGCPercent(buildGCPercent), debug.SetMemoryLimit(-1)
	}
	c.userCount, c.buildCount = c.userCount+userDelta, c.buildCount+buildDelta
	if c.userCount == 0 {
		debug.SetGCPercent(c.originalPercent)
		debug.SetMemoryLimit(c.originalLimit)
	} else {
		c.applyPercent()
	}
}

// applyPercent requires c.mutex and a user.
func (c *gcController) applyPercent() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getSample := func(index int) uint64 { return samples[index].Value.Uint64() }
	liveBytes, overheadBytes := getSample(0), getSample(3)-getSample(4)-getSample(5)-getSample(6)
	percent, limit := c.computePercent(liveBytes), c.originalLimit
	if c.buildCount > 0 && percent < buildGCPercent {
		// Without a limit the runtime keeps a further tenth of the heap resident. It leaves 3% of a limit unused.
		limit = min(limit, int64(liveBytes*uint64(100+percent+3)/100+overheadBytes))
	}
	if percent != int(getSample(1)) || limit != int64(getSample(2)) { // Each of these stops the world.
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
	if !c.isWatching {
		c.isWatching = true
		runtime.AddCleanup(new([32]byte), (*gcController).handleCollection, c)
	}
}

func (c *gcController) computePercent(liveBytes uint64) int {
	maxPercent, heapBytes := c.originalPercent, uint64(servingHeapBytes)
	if c.buildCount > 0 {
		maxPercent, heapBytes = buildGCPercent, uint64(c.buildCount)*buildHeapBytes
	}
	garbageBytes := max(heapBytes-min(liveBytes, heapBytes), minGarbageBytes)
	return min(max(int(100*garbageBytes/max(liveBytes, 1<<20)), minGCPercent), maxPercent)
}

func (c *gcController) handleCollection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWatching = false; c.userCount > 0 {
		c.applyPercent()
	}
}
