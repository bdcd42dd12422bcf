// Package client is the Go client of regrid.
//
// A register is a key with a value and a version that rises at every change.
// One [Client] serves a whole process, from any number of goroutines:
//
//	c, err := client.Dial(ctx, client.Config{Addrs: []string{"127.0.0.1:7400"}})
//	...
//	count, err := c.Add(ctx, "promo:gig", 1, client.Max(5000))
//
// Pick the call that says the most about your change:
//
//   - [Client.Add] and [Quota] count, within bounds, and [Client.Eval] runs Lua.
//     They run at the register's owner, so callers never conflict.
//   - [Client.Update] runs a Go function and swaps its result in. Callers in one
//     process share a swap; callers in different processes take turns.
//   - [Client.Acquire] gives a [Lease] that renews itself and signals its loss.
//   - [Client.Watch] follows any number of registers as they change.
//   - [Client.Get], [Client.Set], [Client.CompareAndSwap], [Client.Patch],
//     [Client.Delete] and [Client.Wait] are the plain operations.
//   - [Client.EvalKeys], [Client.Commit], [Client.Transact] and [Client.SetMany] change
//     several keys at one moment, if they share a hash tag, as {a}:x and {a}:y do.
//   - [Client.Run] makes a [Batch] of calls, for bulk work.
//
// Every write carries an operation id, and is sent again through another node,
// with the same id, until it has an answer. So a call takes effect at most
// once, and a failover shows as a short wait. Do not add retries of your own.
//
// A condition that does not hold (a version, a bound) is a result with Applied
// false, not an error. A failed operation gives an [*Error] of one of two kinds:
//
//   - [ErrNotApplied]: it did not take effect and never will.
//   - [ErrUnknown]: it may have, or may yet. This needs time to run out after a
//     write was sent. Make the same call [WithID] to finish it, or call
//     [Client.Resolve] to stop it; either tells what happened. An Update can only be
//     stopped, and Acquire stops its own grant.
//
// Calls on the keys of one slot are linearizable. Concurrent calls are not
// ordered. The client keeps no slice that it is given, and those that it
// returns are the caller's.
package client
