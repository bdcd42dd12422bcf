// Package loaded keeps the scripts of SCRIPT LOAD in a register, so that every node can learn them, also one that
// joins later. That is a hash outside the clients' keys. It has each script under its SHA-1, and an index of who has loaded which.
package loaded

import (
	"context"
	"errors"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/script"
)

const key, indexField = "scripts", "index"

// Execute runs requests, and gives an error unless each has been answered.
type Execute func(ctx context.Context, reqs []*engine.Request) (succeeded int, err error)

// Register is safe for concurrent use.
type Register struct {
	Execute Execute
	// Ready is false until the upgrade to release.V8 is finished. No script is stored before that.
	Ready func() bool
}

// transact runs commands on the register, without the key, as one. It returns nil if a guard has failed. A write must be guarded, as it may be sent again.
func (r *Register) transact(ctx context.Context, guards []command.Guard, commands ...[]string) ([]op.Reply, error) {
	t := command.Transaction{Guards: guards}
	for _, words := range commands {
		args := [][]byte{[]byte(words[0]), []byte(key)}
		for _, word := range words[1:] {
			args = append(args, []byte(word))
		}
		step, err := command.Lookup(args[0]).Parse(args, nil, nil)
		if t.Steps = append(t.Steps, step); err != nil {
			return nil, err
		}
	}
	parsed, err := t.Join()
	if err != nil {
		return nil, err
	}
	req := &engine.Request{Slot: keyslot.Of(parsed.Key), Key: append([]byte{engine.SystemSpace}, key...), Op: parsed.Op}
	if parsed.Write {
		req.Kind = engine.WriteOnce
	}
	if _, err := r.Execute(ctx, []*engine.Request{req}); err != nil {
		return nil, err
	}
	switch reply, err := op.ParseReply(req.Reply); {
	case err != nil || reply.Kind == op.Error:
		return nil, errors.Join(err, reply.Err())
	case len(reply.Items) != len(commands) && (guards == nil || len(reply.Items) > 0):
		return nil, op.Damaged
	default:
		return reply.Items, nil
	}
}

// Source returns that of a script, or nil if the cluster has none.
func (r *Register) Source(ctx context.Context, digest script.Digest) ([]byte, error) {
	replies, err := r.transact(ctx, nil, []string{"hget", string(digest[:])})
	if err != nil || replies[0].Kind != op.Bulk {
		return nil, err
	}
	return append([]byte{}, replies[0].Text...), nil
}

// Digests returns those of all scripts, or none if the cluster cannot tell.
func (r *Register) Digests(ctx context.Context) map[script.Digest]bool {
	x, _, _ := r.read(ctx)
	return x.digests()
}

func (r *Register) read(ctx context.Context) (_ index, guard []command.Guard, _ error) {
	replies, err := r.transact(ctx, nil, []string{"reg.stamp"}, []string{"hget", indexField})
	if err != nil {
		return nil, nil, err
	}
	x, err := readIndex(replies[1].Text)
	return x, []command.Guard{{Key: []byte(key), Stamp: uint64(replies[0].Int)}}, err
}

// edit replaces the index, and makes the scripts follow it. Sources has those that it may add.
func (r *Register) edit(ctx context.Context, sources map[script.Digest][]byte, change func(index) index) error {
	for {
		before, guard, err := r.read(ctx)
		if err != nil {
			return err
		}
		after := change(before)
		if slices.Equal(before, after) {
			return nil
		}
		if replies, err := r.transact(ctx, guard, writes(before, after, sources)...); err != nil || len(replies) > 0 {
			return err
		}
	}
}

func writes(before, after index, sources map[script.Digest][]byte) [][]string {
	if len(after) == 0 {
		return [][]string{{"del"}}
	}
	had, has := before.digests(), after.digests()
	drop, set := []string{"hdel", ""}, []string{"hset", indexField, string(after.append(nil))}
	for _, e := range slices.Concat(before, after) {
		if name := string(e.digest[:]); !has[e.digest] {
			drop = append(drop, name)
		} else if !had[e.digest] {
			set = append(set, name, string(sources[e.digest]))
		}
	}
	return [][]string{drop, set}
}
