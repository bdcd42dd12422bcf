// Package engine is the protocol core: CASPaxos for each register, with one
// promise and one proposer for each slot. It has no sockets, files, clocks or
// goroutines. A caller feeds a Node with the time, frames, requests and disk
// completions, then calls Flush and performs the I/O in the Ready that it gets.
// docs/protocol.md says why the protocol is safe.
//
// A node plays four roles, each in its own files:
//
//   - forwarder (route.go, forward.go, resend.go): takes a request to its slot's
//     owner, and resends it after a failover;
//   - owner (execute.go, round.go, lead.go): runs operations, proposes the
//     states that result, and answers once they are chosen. It also catches
//     members up (catchup.go), moves slots (steer.go) and collects what has
//     expired (tidy.go);
//   - acceptor (acceptor.go, listing.go, persist.go): stores states and promises;
//   - candidate (orphan.go, campaign.go, merge.go): takes over a slot whose owner
//     is gone.
//
// A write goes Submit, forward, execute, seal, onAccept, Stored, onAccepted,
// release, onReply. A read goes Submit, forward, execute, closeRound, onConfirm,
// onConfirmed, release, onReply.
package engine
