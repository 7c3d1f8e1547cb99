package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// fixedUsageFileSystem reports usage for every path.
type fixedUsageFileSystem struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (f fixedUsageFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

func TestNodeReportsLowDiskSpace(t *testing.T) {
	c := newCluster(t, 3)
	usages := []vfs.DiskUsage{{TotalBytes: 1 << 30, AvailBytes: 50 << 20}, {TotalBytes: 1 << 30, AvailBytes: 500 << 20}, {TotalBytes: 1 << 40, AvailBytes: 20 << 30}}
	for index, node := range c.nodes {
		node.options.FileSystem = fixedUsageFileSystem{vfs.NewMem(), usages[index]}
	}
	c.create()
	for index, isLowExpected := range []bool{true, false, false} {
		conn := require.Value(c.newEndpoint(transport.RoleCoordinator, "client").Connect(t.Context(), c.peers[index], nil))
		var health protocol.DiskHealth
		require.WaitUntil(t, testTimeout, "the node has measured its volume", func() bool {
			health = require.Value(wire.Call[protocol.DiskHealth](t.Context(), conn, protocol.KindDiskHealth, nil))
			return health.FreeBytes == usages[index].AvailBytes
		})
		require.Equal(t, health.IsLow(), isLowExpected)
	}
}

func TestLargeDatabaseRequiresRoomForASecondCopy(t *testing.T) {
	require.Equal(t, getRequiredFreeBytes(600<<30, 1<<40), 600<<30)
}
