// Package engine is a node's logic: consensus, and all that decides what to ask of it and
// when. It has no sockets, files, clocks or goroutines, so the simulator runs it as it is.
// A Node is one shard, with some of the slots. Its step is Advance, requests and Flush. Frames go in and out
// through the hub, and commits through the file, which the shards have in Shared.
//
// Package paxos decides what is safe. Each part around it has its own state:
//
//   - link: frames, pacing, relays, and the failure detector;
//   - hub: sorts the links' messages by shard, and holds answers back until they are true;
//   - forward: takes a request to its slot's owner, and resends it after a failover;
//   - execute: runs operations there, and holds their replies until they are vouched for;
//   - persist: commits, and the reuse of disk space;
//   - dating: asks the other members how old leases and expiries are;
//   - elect: when to campaign;
//   - repair: when to catch a member up;
//   - rebalance: when to move a slot or hand it over.
//
// This package only joins them: it gives each its messages (receive.go) and the
// events of the others (events.go).
package engine
