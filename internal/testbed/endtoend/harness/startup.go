package harness

import (
	"strings"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// StartClusterUp runs `cluster up` with flags in the subdirectory cluster, and waits until it is ready.
func (s *Shell) StartClusterUp(flags string) (*Daemon, *manifest.Manifest) {
	s.T.Helper()
	up := s.Start("cluster up --dir cluster " + flags)
	return up, s.WaitForCluster(up)
}

// WaitForCluster waits until up logs that the cluster is ready, and returns the manifest.
func (s *Shell) WaitForCluster(up *Daemon) *manifest.Manifest {
	s.T.Helper()
	if !PollUntil(func() bool { return strings.Contains(up.ReadLog(), "Ready in") }) {
		s.T.Fatal("the cluster did not become ready")
	}
	cluster, err := manifest.Read(s.GetPath("cluster"))
	require.NoError(s.T, err)
	return cluster
}

// IsRunning reports whether a process holds the lock of entry's data directory.
func IsRunning(entry manifest.Node) bool {
	return node.FindLockHolder(entry.DataDir, node.LockFileName) != 0
}

// StartAuthority runs the authority of the subdirectory authority, and waits until it serves on listenAddress.
func (s *Shell) StartAuthority(listenAddress string) *Daemon {
	s.T.Helper()
	authority := s.Start("network serve --dir authority --listen=" + listenAddress)
	if !PollUntil(func() bool { return strings.Contains(authority.ReadLog(), "serving") }) {
		s.T.Fatal("the authority did not start")
	}
	return authority
}
