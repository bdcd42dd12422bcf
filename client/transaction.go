package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// MaxSteps is the most calls that a transaction can hold.
const MaxSteps = 1000

var (
	// ErrChanged is the cause of a Commit that was not applied, since a key had changed after its Stamp.
	ErrChanged = errors.New("a guarded key has changed")
	// ErrStepFailed means that a transaction took effect, but for the calls whose Reply has an error. It is no *Error.
	ErrStepFailed = errors.New("the transaction took effect, but a call in it failed")
)

// Commit makes a batch's calls in order, at one moment and at most once, and leaves it empty for more. Their keys must
// share a slot, as those with one hash tag do. It takes WithID, and what Stamp gives. The id belongs to the first key that is named.
//
// As in Redis, a call that fails or is not applied does not undo the others. If one must depend on another, use Transact or EvalKeys.
func (c *Client) Commit(ctx context.Context, b *Batch, options ...Option) ([]Reply, error) {
	defer b.reset()
	waited, err := c.findKeys(ctx, b.items...)
	exec := b.asTransaction(options)
	if err != nil {
		defer exec.free()
		return nil, c.unsent(exec, err)
	}
	exec.waited = waited
	key := exec.key
	replies, err := do(ctx, c, exec, b.decodeSteps)
	if err == nil && replies == nil {
		return nil, notApplied(key, ErrChanged)
	}
	if i := slices.IndexFunc(replies, func(r Reply) bool { return r.Err != nil }); i >= 0 {
		err = fmt.Errorf("regrid: %w: call %d: %w", ErrStepFailed, i, causeOf(replies[i].Err))
	}
	return replies, err
}

// Stamp returns an option that lets a Commit apply only if none of the keys has changed or expired since now.
func (c *Client) Stamp(ctx context.Context, keys ...string) (Option, error) {
	return do(ctx, c, onKeys(plain, "REG.STAMP", keys), func(v resp.Value) (Option, bool) {
		stamps, ok := decodeStamps(v, len(keys))
		o := Option{name: "STAMP"}
		for i, stamp := range stamps {
			o.guards = append(o.guards, keys[i], stamp)
		}
		return o, ok
	})
}

// Transact calls plan, which reads the keys and adds writes to the batch, and commits those unless one of the keys has
// changed meanwhile. It then starts over, so plan must have no other effects. After RetryFor it gives up with ErrChanged.
// An error of plan is returned as it is. If many processes write the keys, use EvalKeys, which never conflicts.
func (c *Client) Transact(ctx context.Context, keys []string, plan func(*Batch) error) ([]Reply, error) {
	var b Batch
	defer b.reset()
	for conflicts, began := 0, time.Now(); ; conflicts++ {
		guard, err := c.Stamp(ctx, keys...)
		if err == nil {
			err = plan(&b)
		}
		if err != nil {
			return nil, err
		}
		replies, err := c.Commit(ctx, &b, guard)
		if !errors.Is(err, ErrChanged) || time.Since(began) > c.config.RetryFor {
			return replies, err
		}
		if err := c.pause(ctx, routing.Pause(conflicts)); err != nil {
			return nil, notApplied(keys[0], interrupted(err, ErrChanged))
		}
	}
}

// firstKey returns the one at which the node keeps the receipt. Without any, that is the empty key.
func (b *Batch) firstKey(options []Option) (string, extent) {
	if i := slices.IndexFunc(b.items, func(it item) bool { return it.call.extent != noKeys && !it.call.keyless }); i >= 0 {
		return b.items[i].call.key, b.items[i].call.extent
	}
	if i := slices.IndexFunc(options, func(o Option) bool { return o.guards != nil }); i >= 0 {
		return options[i].guards[0], someKeys
	}
	return "", noKeys
}

// noteWritten gives a transaction the first key that one of its steps may change.
func (b *Batch) noteWritten(exec *call) {
	i := slices.IndexFunc(b.items, func(it item) bool { return it.call.written >= 0 && !it.call.keyless || it.call.extent == unknownKeys })
	if i < 0 {
		exec.written = -1
	} else if step := b.items[i]; step.call.extent == someKeys {
		if key := slices.Collect(step.keys)[step.call.written]; key != exec.key {
			exec.others, exec.written = []string{key}, 1
		}
	}
}

func (b *Batch) asTransaction(options []Option) *call {
	key, extent := b.firstKey(options)
	exec := newCall(plain, key).word("EXEC")
	exec.preamble, exec.queued, exec.extent, exec.written = append(exec.preamble, multi...), 1+len(b.items), extent, 0
	b.noteWritten(exec)
	for _, it := range b.items {
		step := it.call
		exec.preamble = append(resp.AppendArray(exec.preamble, step.words), step.body...)
		exec.form, exec.unfitting = max(exec.form, step.form), exec.unfitting || step.unfitting || step.givenID
	}
	for _, o := range options {
		if exec.form = once; o.guards != nil {
			exec.all(o.guards)
			exec.guards = append(exec.guards, o.guards...)
		} else {
			exec.withIDOnly([]Option{o})
		}
	}
	return exec
}

// decodeSteps gives nil only if a guard has failed.
func (b *Batch) decodeSteps(v resp.Value) ([]Reply, bool) {
	if v.Kind != resp.Array || len(v.Elems) != len(b.items) {
		return nil, v.Kind == resp.Null
	}
	replies := make([]Reply, len(b.items))
	for i, it := range b.items {
		if step := v.Elems[i]; step.Kind == resp.Error {
			replies[i].Err = notApplied(it.call.key, ServerError(step.Bytes))
		} else if !it.shape.decode(step, &replies[i]) {
			return nil, false
		}
	}
	return replies, true
}

// noteRefusedStep takes an error that has no call in its place. If it is the reply to a transaction's
// MULTI or step, it says more than EXEC will. The caller holds mu.
func (c *conn) noteRefusedStep(reply resp.Value) {
	const mostQueued = 2 + MaxSteps // with MULTI and a frontStep
	for behind := range min(c.sent.Len(), mostQueued) {
		if call := *c.sent.Nth(behind); call != nil {
			if behind < call.queued && call.refusedStep == nil {
				call.refusedStep = slices.Clone(reply.Bytes)
			}
			return
		}
	}
}
