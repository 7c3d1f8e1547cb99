//go:build !race

package transport

// recordOrdering has an effect only under the race detector.
func recordOrdering() {}
