package store

import (
	"context"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
)

const diskSpaceInterval = 5 * time.Second

// getRequiredFreeBytes returns the free space below which a node warns. A repair needs room for a second copy of
// the database. A small database leaves a tenth of the volume instead, up to 10 GiB, since other files can fill it too.
func getRequiredFreeBytes(databaseBytes, volumeBytes uint64) uint64 {
	return max(databaseBytes, min(volumeBytes/10, 10<<30))
}

// watchDiskSpace keeps s.diskSpace and s.lastBackupUnixSeconds current until ctx is done. No call or scrape then waits for the file system.
func (s *Server) watchDiskSpace(ctx context.Context) {
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, diskSpaceInterval) {
		if completedAt, err := readLastBackupTime(s.options); err == nil {
			s.lastBackupUnixSeconds.Store(completedAt.Unix())
		}
		usage, err := s.options.FileSystem.GetDiskUsage(s.options.DataDirectory)
		if err != nil {
			s.logger.Debug("cannot measure the volume of data_dir", "error", err)
			continue
		}
		space := &protocol.DiskSpace{FreeBytes: usage.AvailBytes, RequiredFreeBytes: getRequiredFreeBytes(s.getDiskBytes(), usage.TotalBytes)}
		previous := s.diskSpace.Swap(space)
		if space.IsLow() && !previous.IsLow() {
			s.logger.Warn("disk space is low; enlarge the volume of data_dir, because the node exits when it is full",
				"free_bytes", space.FreeBytes, "required_free_bytes", space.RequiredFreeBytes)
		}
	}
}
