package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
)

// Ports come from outside the ephemeral range, so that no outbound connection
// takes the port of a node that is not running. They are divided
// into blocks. A cluster owns a block while it listens on the block's first
// port, which keeps other clusters off the ports of its stopped nodes.
const (
	firstPort     = 16384
	portBlockSize = 32
	blockCount    = (65536 - firstPort) / portBlockSize
)

// readEphemeralRange returns Linux's setting, or a range that covers the defaults of other systems.
func readEphemeralRange() (first, last int) {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(content), &first, &last); err != nil {
		return 32768, 65535
	}
	return first, last
}

// portReservation holds the listener of each owned block, by its first port.
type portReservation map[int]net.Listener

func listenLoopback(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
}

// reserve takes the block of port, and reports whether port itself is free.
func (r portReservation) reserve(port int) bool {
	if blockStart := port - port%portBlockSize; r[blockStart] == nil {
		listener, err := listenLoopback(blockStart)
		if err != nil {
			return false
		}
		r[blockStart] = listener
	}
	listener, err := listenLoopback(port)
	return err == nil && listener.Close() == nil
}

// reserveAll takes exactly these ports, or none.
func (r portReservation) reserveAll(ports []int) bool {
	for _, port := range ports {
		if !r.reserve(port) {
			r.release()
			return false
		}
	}
	return true
}

// allocate takes count free ports. It tries blocks in random order, so that a new
// cluster seldom takes the ports of a stopped one.
func (r portReservation) allocate(count int) ([]int, error) {
	var ports []int
	firstEphemeral, lastEphemeral := readEphemeralRange()
	countEphemeral := func(block int) int {
		start := firstPort + block*portBlockSize
		return max(0, min(start+portBlockSize-1, lastEphemeral)-max(start, firstEphemeral)+1)
	}
	blocks := rand.Perm(blockCount)
	// Ephemeral ports are the last resort, for a system that leaves too few others.
	slices.SortStableFunc(blocks, func(a, b int) int { return countEphemeral(a) - countEphemeral(b) })
	for _, block := range blocks {
		for offset := 1; offset < portBlockSize; offset++ {
			if port := firstPort + block*portBlockSize + offset; r.reserve(port) {
				ports = append(ports, port)
			}
			if len(ports) == count {
				return ports, nil
			}
		}
	}
	r.release()
	return nil, fmt.Errorf("the cluster needs %d loopback ports, but only %d of %d to %d are free",
		count, len(ports), firstPort, firstPort+blockCount*portBlockSize-1)
}

func (r portReservation) release() {
	for _, listener := range r {
		_ = listener.Close()
	}
	clear(r)
}

// ReservePorts returns count free ports that no cluster takes until release is called.
func ReservePorts(count int) (ports []int, release func(), err error) {
	reservation := portReservation{}
	ports, err = reservation.allocate(count)
	return ports, reservation.release, err
}
