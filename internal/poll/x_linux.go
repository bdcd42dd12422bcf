package poll

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

func xenv(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return def
}

func xpin(i int) {
	if xenv("X_PIN", 0) == 0 {
		return
	}
	runtime.LockOSThread()
	var all, one unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &all)
	for cpu := range 1024 {
		if all.IsSet(cpu) {
			if i == 0 {
				one.Set(cpu)
				_ = unix.SchedSetaffinity(0, &one)
				return
			}
			i--
		}
	}
}

func (p *Poller) XWorker() *Worker {
	w := p.NewWorker(poolReadSize)
	w.index = MaxWorkers - 1
	return w
}
func (w *Worker) XOut() {
	w.serve(urgent)
	if w.poller.queues.length.Load() > 0 || w.poller.woken.Load() {
		w.poller.rouse()
	}
}
