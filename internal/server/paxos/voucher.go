package paxos

import (
	"maps"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// This file brings single registers to a member that vouches; see vouch.go. Each has one question under way.
// That has only the head, which is mostly enough, and parts follow if the member asks for them.

// fewestPruned is how many registers a voucher remembers before it forgets those that nothing awaits.
const fewestPruned = 1 << 16

// voucher is what the owner knows of such a member.
type voucher struct {
	entries map[string]*vouch
	pruneAt int
	// charged is the bytes of parts that are on their way. From a page on, wants wait.
	charged int
	wants   fifo.Queue[delta.Want]
	// paging is the register that has the member's draft, and paged are the wants that await that.
	paging string
	paged  fifo.Queue[delta.Want]
}

type vouch struct {
	// The member has the register as of the seq held, and should have it as of needed.
	held, needed uint64
	// open says that it is being brought, and asked that the next step is the member's.
	open, asked bool
	charged     int
}

func (v *voucher) held(key string) uint64 {
	if v == nil || v.entries[key] == nil {
		return 0
	}
	return v.entries[key].held
}

// usesDraft reports whether a page of another register would spoil the one that is being put together.
func (v *voucher) usesDraft() bool { return v != nil && v.paging != "" }

func (l *Leader) askToVouch(f *follower, p proposal) {
	v := f.voucher
	if len(v.entries) >= v.pruneAt {
		maps.DeleteFunc(v.entries, func(_ string, e *vouch) bool { return !e.open && e.needed <= l.chosen })
		v.pruneAt = max(fewestPruned, 2*len(v.entries))
	}
	e := v.entries[p.key]
	if e == nil {
		e = new(vouch)
		v.entries[p.key] = e
	}
	if e.needed = max(e.needed, p.seq); e.held < e.needed && !e.open {
		var m msg.Vouch
		l.slot.supply(delta.Want{Key: []byte(p.key)}, &m.Page)
		l.sendVouch(f, e, &m)
	}
}

func (l *Leader) sendVouch(f *follower, e *vouch, m *msg.Vouch) {
	m.State.Ballot, m.Chosen, e.open, e.asked = l.ballot(), l.chosenForAll(), true, true
	for _, part := range m.State.Add {
		e.charged += len(part.Data)
	}
	f.voucher.charged += e.charged
	l.slot.send(f.peer, l.epoch, m)
}

func (l *Leader) onVouched(f *follower, m *msg.Vouched) {
	if m.Seq > l.seq {
		return
	}
	if key := string(m.Want.Key); f.voucher != nil && f.voucher.entries[key] != nil && f.voucher.entries[key].asked {
		l.takeOutcome(f, key, m)
		l.supplyVoucher(f)
	}
	l.countAnswer(f, m.Seq, m.Grant)
}

// takeOutcome leaves a register open that has no room. It is asked for again with the member's next catch-up.
func (l *Leader) takeOutcome(f *follower, key string, m *msg.Vouched) {
	v, e := f.voucher, f.voucher.entries[key]
	v.charged, e.charged, e.asked = v.charged-e.charged, 0, false
	if m.Outcome != msg.Lacks && v.paging == key {
		for v.paging = ""; v.paged.Len() > 0; {
			v.wants.Push(v.paged.Pop())
		}
	}
	switch m.Outcome {
	case msg.Holds:
		e.held, e.open = max(e.held, m.Seq), false
		l.askToVouch(f, proposal{key, e.needed})
	case msg.Lacks:
		m.Want.Key = []byte(key)
		v.wants.Push(m.Want)
	}
}

func (l *Leader) supplyVoucher(f *follower) {
	var m msg.Vouch
	for v := f.voucher; v.wants.Len() > 0 && v.charged < l.slot.node.limits.Page.Bytes; {
		w := v.wants.Pop()
		key := string(w.Key)
		if l.slot.supply(w, &m.Page); !m.Left.Empty() {
			if v.usesDraft() && v.paging != key {
				v.paged.Push(w)
				continue
			}
			v.paging = key
		}
		l.sendVouch(f, v.entries[key], &m)
	}
}
