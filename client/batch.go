package client

import (
	"context"
	"slices"

	"github.com/regrid/regrid/internal/resp"
)

// Batch is a list of calls for Client.Run, which costs far less than a goroutine for each, or for Client.Commit.
// Its methods are those of Client. The zero value is ready. It is not safe for concurrent use.
type Batch struct {
	items []item
	// mixed is set if two of its calls would need an order, should they share a key.
	mixed bool
	round round
}

// Reply is the outcome of one call in a batch.
type Reply struct {
	// Result is a write's. For a Get, only its Version is set.
	Result
	// Number is the sum of an Add, and Data the value of a Get.
	Number int64
	Data   []byte
	// Other is the reply to Eval, Exec or Query.
	Other any
	// Err is nil or an *Error.
	Err error
}

// shape says how a call's reply is decoded.
type shape uint8

const (
	ofGet shape = iota
	ofAdd
	ofWrite
	ofAny
)

type item struct {
	call  *call
	shape shape
}

// Len returns the number of calls, which is also the index of the next one's Reply.
func (b *Batch) Len() int { return len(b.items) }

// Get adds a Client.Get.
func (b *Batch) Get(key string) { b.push(getCall(key), ofGet) }

// Set adds a Client.Set.
func (b *Batch) Set(key string, data []byte, options ...Option) {
	b.push(setCall(key, data).with(options), ofWrite)
}

// Patch adds a Client.Patch.
func (b *Batch) Patch(key string, offset int, data []byte, options ...Option) {
	b.push(patchCall(key, offset, data).with(options), ofWrite)
}

// Delete adds a Client.Delete.
func (b *Batch) Delete(key string, options ...Option) { b.push(deleteCall(key).with(options), ofWrite) }

// Add adds a Client.Add.
func (b *Batch) Add(key string, delta int64, options ...Option) {
	b.push(addCall(key, delta).with(options), ofAdd)
}

// Eval adds a Client.Eval.
func (b *Batch) Eval(script, key string, args []string, options ...Option) {
	b.EvalKeys(script, []string{key}, args, options...)
}

// EvalKeys adds a Client.EvalKeys.
func (b *Batch) EvalKeys(script string, keys, args []string, options ...Option) {
	b.push(evalCall(script, keys, args).withIDOnly(options), ofAny)
}

// Exec adds a Client.ExecWith. For Commit, the command may also be a read.
func (b *Batch) Exec(name, key string, args []string, options ...Option) {
	b.push(execCall(name, key, args).withIDOnly(options), ofAny)
}

// Query adds a Client.Query.
func (b *Batch) Query(name string, args ...string) { b.push(queryCall(name, args), ofAny) }

func (b *Batch) push(c *call, s shape) {
	b.mixed = b.mixed || len(b.items) > 0 && !b.items[0].shape.goesWith(s)
	b.items = append(b.items, item{c, s})
}

func (b *Batch) reset() {
	for _, it := range b.items {
		it.call.free()
	}
	clear(b.items)
	b.items, b.mixed = b.items[:0], false
}

func (it item) keys(yield func(string) bool) {
	if yield(it.call.key) {
		slices.Values(it.call.others)(yield)
	}
}

func (s shape) goesWith(next shape) bool { return s == next && (s == ofGet || s == ofAdd) }

func (s shape) decode(v resp.Value, r *Reply) (ok bool) {
	switch s {
	case ofGet:
		var value Value
		value, ok = decodeValue(v)
		r.Version, r.Data = value.Version, value.Data
	case ofAdd:
		var count Count
		count, ok = decodeCount(v)
		r.Result, r.Number = count.Result, count.Number
	case ofWrite:
		r.Result, ok = decodeResult(v)
	default:
		r.Other, ok = decodeAny(v)
	}
	return ok
}

// stages groups the calls' indexes, so that each comes in a later stage than those that it must follow.
func (b *Batch) stages() [][]int {
	if !b.mixed {
		all := make([]int, len(b.items))
		for i := range all {
			all[i] = i
		}
		return [][]int{all}
	}
	type place struct {
		stage int
		shape shape
	}
	var stages [][]int
	latest := make(map[string]place, len(b.items))
	earliest := 0
	for i, it := range b.items {
		stage := earliest
		if it.call.extent != someKeys || it.call.roams {
			stage, earliest = len(stages), len(stages)+1
		}
		for key := range it.keys {
			last, seen := latest[key]
			if seen && !last.shape.goesWith(it.shape) {
				last.stage++
			}
			stage = max(stage, last.stage)
		}
		if stage == len(stages) {
			stages = append(stages, nil)
		}
		stages[stage] = append(stages[stage], i)
		for key := range it.keys {
			latest[key] = place{stage, it.shape}
		}
	}
	return stages
}

// mayTell reports whether a call may give out what its keys hold, as a script or a pop does too.
func (it item) mayTell() bool {
	return it.call.extent == someKeys && (it.shape == ofGet || it.shape == ofAny)
}

// Run makes a batch's calls, and leaves it empty for more. It returns a Reply for each, and the first of their errors.
//
// A batch is not atomic: each call takes effect at most once, or fails, by itself. Calls on one key run in
// order, a round trip each, but for Adds or Gets in a row, which go together in any order. A write whose
// outcome is unknown has no place in the order. A call without keys, such as SCAN, keeps its place against all others,
// and so does a script that may use their keys without naming them.
// A write is not sent if an earlier Get, Query, Eval or Exec of its key was refused, also for its size, or has an unknown outcome.
// RetryFor counts anew whenever some calls have succeeded.
func (c *Client) Run(ctx context.Context, b *Batch) ([]Reply, error) {
	replies := make([]Reply, len(b.items))
	if waited, err := c.findKeys(ctx, b.items...); err == nil {
		waited += b.markRoaming(ctx, c, waited)
		b.round.runAll(ctx, c, b.items, b.stages(), replies, waited)
	} else {
		for i, it := range b.items {
			replies[i].Err = c.unsent(it.call, err)
		}
	}
	b.reset()
	for i := range replies {
		if err := replies[i].Err; err != nil {
			return replies, err
		}
	}
	return replies, nil
}
