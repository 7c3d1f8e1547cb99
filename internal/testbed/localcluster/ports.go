package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from a range below the ephemeral ports of Linux and macOS, so that
// no outbound connection takes the port of a stopped node. The range is divided
// into blocks. A cluster owns a block while it listens on the block's first
// port, which keeps other clusters off the ports of its stopped nodes.
const (
	firstPort     = 16384
	portBlockSize = 32
	blockCount    = 16384 / portBlockSize
)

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
	for _, block := range rand.Perm(blockCount) {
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
