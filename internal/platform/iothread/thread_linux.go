package iothread

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

type Call struct {
	Trap uintptr
	Args [4]uintptr
	R uintptr
	E syscall.Errno
}
type Thread struct {
	req, done uint32
	calls     []Call
}

var Mode = os.Getenv("IOMODE")

func New() *Thread {
	t := &Thread{}
	go t.serve()
	return t
}

//go:nosplit
func (t *Thread) serve() {
	entersyscall()
	t.loop()
	exitsyscall()
}

//go:nosplit
//go:noinline
func (t *Thread) loop() {
	for n := uint32(0); ; n++ {
		for atomic.LoadUint32(&t.req) == n {
			syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&t.req)), 128, uintptr(n), 0, 0, 0)
		}
		t.exec()
		atomic.StoreUint32(&t.done, n+1)
		syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&t.done)), 129, 1, 0, 0, 0)
	}
}

//go:nosplit
func (t *Thread) exec() {
	for i := range t.calls {
		c := &t.calls[i]
		c.R, _, c.E = syscall.RawSyscall6(c.Trap, c.Args[0], c.Args[1], c.Args[2], c.Args[3], 0, 0)
	}
}

var mode string

func (t *Thread) Run(calls ...Call) {
	t.calls = calls
	if mode == "raw" {
		t.exec()
		return
	}
	if mode == "sys" {
		t.sys()
		return
	}
	n := atomic.AddUint32(&t.req, 1)
	syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&t.req)), 129, 1, 0, 0, 0)
	ts := syscall.NsecToTimespec(int64(8 * time.Millisecond))
	syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&t.done)), 128, uintptr(n-1), uintptr(unsafe.Pointer(&ts)), 0, 0)
	for atomic.LoadUint32(&t.done) != n {
		syscall.Syscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&t.done)), 128, uintptr(n-1), 0, 0, 0)
	}
}

//go:nosplit
func (t *Thread) sys() {
	entersyscall()
	t.exec()
	exitsyscall()
}

func Pwrite(f *os.File, b []byte, off int64) Call {
	return Call{Trap: syscall.SYS_PWRITE64, Args: [4]uintptr{f.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(off)}}
}
