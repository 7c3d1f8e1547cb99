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

// gcController sets GOGC after each collection, while it has a user.
type gcController struct {
	mutex                 sync.Mutex
	userCount, buildCount int
	// originalPercent is the GOGC without a user.
	originalPercent int
	isWatching      bool
}

var processGC gcController

// LimitGarbage lowers GOGC, while the heap is large, until restore is called. It suits a process with one site.
func LimitGarbage() (restore func()) { return processGC.addUser(0) }

// lowerGCPercent is LimitGarbage with at most buildGCPercent.
func lowerGCPercent() (restore func()) { return processGC.addUser(1) }

func (c *gcController) addUser(buildCount int) (remove func()) {
	c.changeCounts(1, buildCount)
	return func() { c.changeCounts(-1, -buildCount) }
}

func (c *gcController) changeCounts(userDelta, buildDelta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.userCount == 0 {
		c.originalPercent = debug.SetGCPercent(buildGCPercent)
	}
	c.userCount, c.buildCount = c.userCount+userDelta, c.buildCount+buildDelta
	if c.userCount == 0 {
		debug.SetGCPercent(c.originalPercent)
	} else {
		c.applyPercent()
	}
}

// applyPercent requires c.mutex and a user.
func (c *gcController) applyPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	if percent := c.computePercent(samples[0].Value.Uint64()); percent != int(samples[1].Value.Uint64()) {
		debug.SetGCPercent(percent) // It stops the world.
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
