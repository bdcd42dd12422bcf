package poll

// Task is work that keeps no order, and so needs no lock: several workers may run one at once. It is
// run at least once after each of its events.
type Task func(w *Worker)

// NewTask returns a Socket with no descriptor. Its task runs when it has been scheduled.
func (p *Poller) NewTask(task Task) *Socket { return &Socket{fd: -1, poller: p, task: task} }

// NewUrgentTask is NewTask for one that goes ahead of all ordinary sockets.
func (p *Poller) NewUrgentTask(task Task) *Socket {
	return &Socket{fd: -1, poller: p, task: task, urgent: true}
}

// AddTask has a task run whenever a packet comes to a socket from ListenPackets.
func (p *Poller) AddTask(s *Socket, task Task) error {
	s.poller, s.task = p, task
	return p.watcher.add(s)
}

// MoreInput has a socket's task run again, since the kernel reports only new packets. It is for workers.
func (s *Socket) MoreInput() { s.poller.report(s, readable) }

func (s *Socket) runTask(w *Worker) {
	s.news.And(^uint32(allEvents))
	s.task(w)
}
