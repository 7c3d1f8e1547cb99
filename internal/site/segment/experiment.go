package segment

import (
	"os"
	"strings"
	"syscall"
	"unsafe"
)

// HasExperiment reports whether ONCOPOOL_EXPERIMENT lists name.
func HasExperiment(name string) bool { return strings.Contains(os.Getenv("ONCOPOOL_EXPERIMENT"), name) }

var isRaw, isHandoff, isDirect = HasExperiment("rawsync"), HasExperiment("handoff"), HasExperiment("direct")

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// WriteRaw is pwrite without the scheduler.
func WriteRaw(file *os.File, data []byte, offset int64) {
	syscall.RawSyscall6(syscall.SYS_PWRITE64, file.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset), 0, 0)
}

//go:nosplit
func syncWithHandoff(descriptor uintptr) {
	entersyscallblock()
	syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitsyscall()
}

// writeDirect writes frame at w.offset, in whole sectors.
func (w *Writer) writeDirect(frame []byte) error {
	if w.direct == nil {
		w.direct, _ = os.OpenFile(w.file.Name(), os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0)
		w.sectors, _ = syscall.Mmap(-1, 0, 1<<22, 3, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	}
	start := int(w.offset % 512)
	end := start + copy(w.sectors[start:], frame)
	clear(w.sectors[end:][:512])
	_, err := w.direct.WriteAt(w.sectors[:(end+511)&^511], w.offset-int64(start))
	used := start + w.frameLength
	copy(w.sectors[:512], w.sectors[used&^511:])
	return err
}
