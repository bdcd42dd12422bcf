// Package paxos is consensus, and nothing else: CASPaxos for each register, with one
// promise and one proposer for each slot. README.md states its rules and why they hold.
//
// It has no sockets, files, clocks, goroutines or callbacks, and does not know what a
// state means. A caller passes it a message or a decision, and then takes from Output
// what to store, what to send, and what has happened. Timers are all the caller's. They
// affect only speed, but for Slot.EndGrace, which lets a weaker quorum take a slot over.
//
// A node has up to three roles in a slot:
//
//   - acceptor, always (acceptor.go; copy.go for states that it has missed);
//   - candidate, while it takes the slot over (candidate.go, basis.go, merge.go, naming.go; permit.go);
//   - leader, while it owns the slot (leader.go; catchup.go, reconfigure.go, resign.go).
//
// batch.go lets one message answer the accepts of many slots, and record.go is what
// goes to disk. Package quorum has the members and majorities, msg the messages, and
// delta the comparing of two copies.
package paxos
