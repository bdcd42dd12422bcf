package keeper

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// name is what ps shows. The child reads it at its leisure, so it must never move or be freed.
var name = []byte("regrid-keeper\x00")

// Start starts the keeper. Call it before opening sockets or locking files, since the
// keeper holds a copy of every descriptor that is open now.
func Start() (stop func(), err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	defer unix.Close(pipe[0])
	pid, err := spawnWithSignalsBlocked(pipe[0], pipe[1])
	if err != nil {
		unix.Close(pipe[1])
		return nil, err
	}
	return func() {
		unix.Close(pipe[1])
		_ = unix.Kill(pid, unix.SIGKILL) // It may have been stopped.
		_, _ = unix.Wait4(pid, nil, unix.WCLONE, nil)
	}, nil
}

// spawnWithSignalsBlocked keeps the child from ever running one of Go's signal handlers,
// which would work on this thread's stack.
func spawnWithSignalsBlocked(readEnd, writeEnd int) (pid int, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	all.Val[0] = 1<<64 - 1
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before); err != nil {
		return 0, os.NewSyscallError("rt_sigprocmask", err)
	}
	pid = spawn(readEnd, writeEnd, &name[0])
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // The same call has just worked.
	if pid < 0 {
		return 0, os.NewSyscallError("clone", unix.Errno(-pid))
	}
	return pid, nil
}

// spawn returns the child's id, or a negated errno. The child closes writeEnd, takes
// the name, reads from readEnd, and exits.
func spawn(readEnd, writeEnd int, name *byte) (pid int)
