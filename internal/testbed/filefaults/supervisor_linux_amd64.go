package filefaults

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/testbed/require"
)

const childVariable = "ONCOPOOL_FILE_FAULTS_CHILD"

// maxParallelTestCount limits the child's parallel tests. One goroutine serves the system calls of all of them,
// so further tests only lengthen each call, until the timeouts of the code under test expire.
const maxParallelTestCount = 2

// systemCall describes a call whose first argument is a descriptor. With hasPath, the second is a path relative to it.
type systemCall struct {
	name            string
	hasPath, isSync bool
}

var systemCalls = map[int32]systemCall{
	unix.SYS_OPENAT: {name: "openat", hasPath: true}, unix.SYS_NEWFSTATAT: {name: "stat", hasPath: true}, unix.SYS_MKDIRAT: {name: "mkdir", hasPath: true},
	unix.SYS_RENAMEAT: {name: "rename", hasPath: true}, unix.SYS_UNLINKAT: {name: "unlink", hasPath: true}, unix.SYS_FCHMODAT: {name: "chmod", hasPath: true},
	unix.SYS_READ: {name: "read"}, unix.SYS_PREAD64: {name: "pread"}, unix.SYS_WRITE: {name: "write"}, unix.SYS_PWRITE64: {name: "pwrite"},
	unix.SYS_FSTAT: {name: "fstat"}, unix.SYS_GETDENTS64: {name: "getdents"}, unix.SYS_FTRUNCATE: {name: "ftruncate"}, unix.SYS_FCHMOD: {name: "fchmod"},
	unix.SYS_FSYNC: {name: "fsync", isSync: true}, unix.SYS_FDATASYNC: {name: "fdatasync", isSync: true}, unix.SYS_SYNC_FILE_RANGE: {name: "sync_file_range", isSync: true},
}

// notification and response are seccomp_notif and seccomp_notif_resp of seccomp_unotify(2).
type notification struct {
	id                 uint64
	threadID, flags    uint32
	number             int32
	architecture       uint32
	instructionPointer uint64
	arguments          [6]uint64
}

type response struct {
	id           uint64
	value        int64
	negatedErrno int32
	flags        uint32
}

// RunSupervised calls test in a child process, which gets the further arguments. t must be a top-level test.
func RunSupervised(t *testing.T, test func(), arguments ...string) {
	if os.Getenv(childVariable) == t.Name() {
		test()
		return
	}
	var output bytes.Buffer
	child := exec.CommandContext(t.Context(), os.Args[0], append(arguments,
		"-test.run=^"+t.Name()+"$", fmt.Sprint("-test.v=", testing.Verbose()), fmt.Sprint("-test.parallel=", maxParallelTestCount))...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), childVariable+"="+t.Name()), &output, &output
	listeners, exited := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The filter stays on this thread, which ends with the goroutine. The child inherits it.
		listener, err := installFilter()
		if err != nil {
			exited <- err
			close(listeners)
			return
		}
		listeners <- listener
		exited <- child.Run()
	}()
	listener, isInstalled := <-listeners
	if !isInstalled {
		t.Skipf("the kernel refuses a seccomp listener: %v", <-exited)
	}
	defer unix.Close(listener)
	s := supervisor{listener: listener, disks: map[string]*disk{}}
	for len(exited) == 0 {
		require.NoError(t, s.serveNotification())
	}
	err := <-exited // Only the receive orders the child's output before its use.
	t.Log(output.String())
	require.NoError(t, err)
}

func installFilter() (listener int, _ error) {
	numbers := slices.Sorted(maps.Keys(systemCalls))
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // The call's number is at offset 0.
	for index, number := range numbers {
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jt: uint8(len(numbers) - index), K: uint32(number)})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// With the second flag, no signal restarts a call that the supervisor has received, so each counts once.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})))
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

type supervisor struct {
	listener int
	// disks is keyed by the root of each Volume.
	disks map[string]*disk
}

// serveNotification answers one system call, or returns after a short time without one.
func (s *supervisor) serveNotification() error {
	const pollMillis = 50
	descriptors := []unix.PollFd{{Fd: int32(s.listener), Events: unix.POLLIN}}
	if _, err := unix.Poll(descriptors, pollMillis); descriptors[0].Revents&unix.POLLIN == 0 {
		return ignoreInterruption(err)
	}
	var call notification
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(s.listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
		return ignoreInterruption(errno)
	}
	reply, err := s.decideResponse(&call)
	reply.id = call.id
	for errno := unix.EINTR; errno == unix.EINTR; { // The only other error says that the thread has ended.
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(s.listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&reply)))
	}
	return err
}

// ignoreInterruption accepts a signal to either process.
func ignoreInterruption(err error) error {
	if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// decideResponse returns the zero response for a call that succeeds without being executed.
func (s *supervisor) decideResponse(call *notification) (response, error) {
	kind, descriptorPath := systemCalls[call.number], fmt.Sprintf("/proc/%d/fd/%d", call.threadID, int32(call.arguments[0]))
	path, _ := os.Readlink(descriptorPath) // It is "" for AT_FDCWD.
	if kind.hasPath {
		name := readString(call.threadID, call.arguments[1])
		if fields := strings.Split(name, commandSeparator); fields[0] == commandPrefix {
			return response{}, s.executeCommand(fields[1], fields[2], fields[3])
		}
		path = filepath.Join(path, name)
	}
	for root, d := range s.disks {
		if !strings.HasPrefix(path+"/", root+"/") {
			continue
		}
		if d.remainingCount--; d.remainingCount == -1 {
			d.failedOperation = kind.name + " ." + path[len(root):]
			return response{negatedErrno: -int32(unix.EIO)}, nil
		} else if kind.isSync {
			return response{}, d.recordSync(descriptorPath)
		}
	}
	if kind.isSync { // No test can observe the sync of another file.
		return response{}, nil
	}
	return response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}, nil
}

// readString returns the C string at address in the memory of a thread, or "" if the thread has ended.
func readString(threadID uint32, address uint64) string {
	buffer := make([]byte, unix.PathMax)
	_, _ = unix.ProcessVMReadv(int(threadID), []unix.Iovec{{Base: &buffer[0], Len: unix.PathMax}}, []unix.RemoteIovec{{Base: uintptr(address), Len: unix.PathMax}}, 0)
	return unix.ByteSliceToString(buffer)
}

func (s *supervisor) executeCommand(verb, root, argument string) (err error) {
	switch d := s.disks[root]; {
	case verb == "watch":
		s.disks[root], err = newDisk(root)
	case d == nil:
	case verb == "fail":
		d.remainingCount, err = strconv.Atoi(argument)
	case verb == "report":
		d.remainingCount, err = -1, os.WriteFile(argument, []byte(d.failedOperation), 0o600)
	case verb == "image":
		err = d.root.writeImage(argument)
	case verb == "release":
		delete(s.disks, root)
		err = d.close()
	}
	return err
}
