// Package explore searches every behaviour of the real packages paxos and rescue in a small
// world: one slot, a register or two, a few machines, and a bounded number of each kind of event.
// A fault is reported with the steps that lead to it:
//
//	go run ./internal/check/explore/search --campaigns 2 --writes 1 --copies 1 --reboots 1 --cuts 1
//
// The search stands in for the engine. It has no timers: any member may campaign at any moment,
// and hear any set of the others. A link is a queue each way, and each of its ends notices a
// break in its own time. Catch-ups start as soon as they are due.
//
// With Bounds.AnyOrder, every order of frames, syncs and other events is tried. Otherwise frames
// arrive in one fixed order, and only Bounds.Preemptions events may come out of turn, between
// any two frames. That is the preemption bounding of CHESS (Musuvathi and Qadeer, 2007). It
// leaves behaviours out, and so reaches far longer stories. journal/exhaustive-search.md lists
// what else is left out.
//
// process.go runs one node, and local.go remembers each of its states and steps, so that the
// real code runs once for each. world.go puts nodes and links together, events.go says what
// can happen there and apply.go what follows, invariants.go what must hold, and search.go visits it all.
package explore
