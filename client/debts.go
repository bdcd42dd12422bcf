package client

import "time"

// debts is the keys whose subscriptions a node has answered, and whose states it has yet to give.
// It is judged by those that it has owed longest, so other keys cannot hide one that it cannot read.
type debts struct {
	oldest, later map[*subject]struct{}
	// since is when one of the oldest last came, or they became the oldest. It is zero if there are none.
	since time.Time
	// refusal is the node's first, if it has refused a key.
	refusal error
}

func (d *debts) add(ch *subject) {
	if d.later == nil {
		d.oldest, d.later = map[*subject]struct{}{}, map[*subject]struct{}{}
	}
	d.later[ch] = struct{}{}
	d.advance()
}

func (d *debts) pay(ch *subject) {
	if _, ok := d.oldest[ch]; ok {
		d.since = time.Now()
	}
	d.forgive(ch)
}

func (d *debts) forgive(ch *subject) {
	delete(d.oldest, ch)
	delete(d.later, ch)
	d.advance()
}

func (d *debts) advance() {
	if len(d.oldest) > 0 {
		return
	}
	d.oldest, d.later, d.since = d.later, d.oldest, time.Time{}
	if len(d.oldest) > 0 {
		d.since = time.Now()
	}
}
