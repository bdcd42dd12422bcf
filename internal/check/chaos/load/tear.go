package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/wait"
)

// The long list has 16 MiB, which a catch-up sends in 64 pages.
const tornPushes, tornElements, tornElementBytes = 32, 16, 32 << 10

// Tear is a transaction that is easily torn. It adds to a short list and a long one, so a member that lacks the long one can store only half.
type Tear struct {
	solo
	owner       *Endpoint
	short, long string
}

// NewTear picks keys that a node owns.
func (l *Load) NewTear(ctx context.Context, owner *Endpoint) (*Tear, error) {
	tags, err := l.keysOf(ctx, owner, "tear")
	if len(tags) == 0 {
		return nil, errors.Join(errors.New("found no key of that owner"), err)
	}
	return &Tear{solo: solo{caller: l.newCaller(ctx, "tear", 0)}, owner: owner, short: "{" + tags[0] + "}:short", long: "{" + tags[0] + "}:long"}, nil
}

// Prepare fills the long list.
func (t *Tear) Prepare() (err error) {
	push := append([]string{"RPUSH", t.long}, slices.Repeat([]string{strings.Repeat("-", tornElementBytes)}, tornElements)...)
	for i := 0; i < tornPushes && err == nil; i++ {
		_, err = t.insist(t.once("tear", push...))
	}
	return err
}

// Await returns once a write to another key of the slot has gone through a node.
func (t *Tear) Await(through *Endpoint) error {
	for end := time.Now().Add(patience); time.Now().Before(end) && wait.For(t.ctx, retryDelay); {
		if writer, err := through.talk(t.ctx); err == nil {
			replies, err := writer.exchange([]string{"SET", t.short + ":beside", fmt.Sprint(t.Now())})
			if writer.Close(); err == nil && replies[0].Err() == nil {
				return nil
			}
		}
	}
	return fmt.Errorf("no write went through %s", through.addr)
}

// Run sends the transaction to the owner, calls interrupt, and checks that all or nothing of it is left.
func (t *Tear) Run(interrupt func()) error {
	writer, err := t.owner.talk(t.ctx)
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := writer.send(inMulti(t.once("tear", "EXEC"), []string{"RPUSH", t.short, "+"}, []string{"RPUSH", t.long, "+"})...); err != nil {
		return err
	}
	interrupt()
	reply, err := t.insist(inMulti([]string{"EXEC"}, []string{"LLEN", t.short}, []string{"LLEN", t.long})...)
	if err == nil && (len(reply.Elems) != 2 || reply.Elems[1].Int-reply.Elems[0].Int != tornPushes*tornElements) {
		t.Breach(fmt.Sprintf("a transaction is torn: it adds one to the empty %s and to a list of %d, and they have %s", t.short, tornPushes*tornElements, reply))
	}
	return err
}

// Close deletes the lists, so that a long run does not fill the nodes.
func (t *Tear) Close() {
	defer t.hangUp()
	_, _ = t.insist([]string{"DEL", t.short, t.long})
}
