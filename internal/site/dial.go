package site

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	// backupStartDelay is how long the site waits for a coordinator of its own
	// region, or for its standby, before it dials every coordinator of the backup region.
	backupStartDelay = 500 * time.Millisecond
	// backupStopDelay lets the gathers on the backup streams end after the site's
	// own region has returned.
	backupStopDelay = 5 * time.Second
)

// routes lists the coordinators that a site dials. It is immutable.
type routes struct {
	// home holds those of the site's region. standby holds at most one of the backup region, through which queries
	// reach the site as soon as home falls silent, and fallback the others, which it dials while home or standby has no usable stream.
	home, standby, fallback []transport.Peer
}

// setNetwork makes run follow network.
func (s *streams) setNetwork(cfg *config.Site, network *config.Network) {
	listPeers := func(region *config.Region) (peers []transport.Peer) {
		for _, coordinator := range region.Coordinators {
			peers = append(peers, transport.Peer{Name: coordinator.Name, Address: coordinator.Address})
		}
		return peers
	}
	region := network.FindRegion(cfg.Region)
	next := &routes{home: listPeers(region)}
	if backup := network.FindRegion(region.BackupRegion); backup != nil {
		peers := listPeers(backup)
		index := int(crc32.ChecksumIEEE([]byte(cfg.Name)) % uint32(len(peers)))
		next.standby, next.fallback = peers[index:index+1], slices.Concat(peers[:index], peers[index+1:])
	}
	s.update(func() { s.routes = next })
}

// run keeps the links of s.routes until ctx is done. A change of the routes keeps every link that they still have,
// and closes the others only once a remaining one is open, because the loss of all streams forfeits the budget block.
func (s *streams) run(ctx context.Context) {
	closeLink := map[transport.Peer]func(){}
	defer func() {
		for _, closeAndWait := range closeLink {
			closeAndWait()
		}
	}()
	var current *routes
	hasChanged := func() bool { return s.routes != current }
	hasUsableStream := func(peers []transport.Peer) bool {
		return slices.ContainsFunc(s.open, func(opened *stream) bool {
			return slices.Contains(peers, opened.peer) && (opened.isAttached || s.attachRequest == nil)
		})
	}
	for usesFallback := false; ctx.Err() == nil; {
		s.update(func() { current = s.routes })
		peers := slices.Concat(current.home, current.standby)
		if usesFallback {
			peers = append(peers, current.fallback...)
		}
		for _, peer := range peers {
			if closeLink[peer] == nil {
				closeLink[peer] = s.startLink(ctx, peer, !slices.Contains(current.home, peer))
			}
		}
		if len(closeLink) > len(peers) {
			s.waitWithTimeout(ctx, uploadTimeout, func() bool {
				return hasChanged() || slices.ContainsFunc(s.open, func(opened *stream) bool { return slices.Contains(peers, opened.peer) })
			})
			for peer, closeAndWait := range closeLink {
				if !slices.Contains(peers, peer) {
					closeAndWait()
					delete(closeLink, peer)
				}
			}
		}
		delay := backupStartDelay
		if usesFallback {
			delay = backupStopDelay
		}
		shouldSwitch := func() bool {
			return len(current.fallback) > 0 && (hasUsableStream(current.home) && hasUsableStream(current.standby)) == usesFallback
		}
		if s.waitUntil(ctx.Done(), func() bool { return hasChanged() || shouldSwitch() }) &&
			!s.waitWithTimeout(ctx, delay, func() bool { return hasChanged() || !shouldSwitch() }) && ctx.Err() == nil {
			usesFallback = !usesFallback
			if usesFallback {
				s.logger.Warn("no coordinator of the site's region is reachable, or its standby is not; dialing its backup region")
			}
		}
	}
}

func (s *streams) startLink(ctx context.Context, peer transport.Peer, isBackup bool) (closeAndWait func()) {
	ctx, cancel := context.WithCancel(ctx)
	link := s.endpoint.StartLink(ctx, peer, func(conn *transport.Conn) (transport.Handler, error) {
		return s.accept(ctx, &stream{conn: conn, peer: peer, isBackup: isBackup})
	})
	return func() {
		cancel()
		<-link.Done()
	}
}
