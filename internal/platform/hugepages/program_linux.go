package hugepages

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseProgram moves the program's code and constants to huge pages, which all processes of the
// same file share. It has no effect if the kernel or the file system lacks huge pages for files.
func CollapseProgram() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	path, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Pathname == path && !mapping.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
