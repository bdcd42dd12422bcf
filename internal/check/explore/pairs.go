package explore

import (
	"strings"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

// With Bounds.Pairs, some writes also add their letter to a second register, through the real package bundle.
// Whoever serves must find the same of those letters in both.

var twinKey = []byte("uj")

func (b *Bounds) paired(letter rune) bool { return strings.ContainsRune(b.Pairs, letter) }

func (p *process) bundleSlot(l *paxos.Leader) bundle.Slot {
	return bundle.Slot{Leader: l, Registers: p.slot().Registers(), Scratch: new(bundle.Scratch)}
}

func (p *process) propose(l *paxos.Leader, key []byte, value string, piece bool) {
	c := table.Change{Key: key, Head: []byte(value)}
	if p.bounds.Crowded > 0 {
		p.replaceParts(l, &c)
	}
	if p.book != nil {
		p.book.Amend(&c, table.HashOf(key), piece)
	}
	l.Propose(&c, table.HashOf(key))
}

func (p *process) head(key []byte) string { return string(p.slot().Registers().Get(key).Head()) }

// settled reports whether all that an operation needs is vouched for, and otherwise asks for that.
func (p *process) settled(l *paxos.Leader, paired bool) bool {
	whole, twin := !paired && !p.book.Has(registerKey) || p.book.Settle(), !paired || l.Settle(twinKey)
	return l.Settle(registerKey) && whole && twin
}

func (p *process) write(l *paxos.Leader, letter rune) {
	value, paired := p.value()+string(letter), p.bounds.paired(letter)
	if l.Vouching() && !l.Swept() && (paired || p.book.Has(registerKey)) && !p.settled(l, paired) {
		return
	}
	if paired {
		if p.book == nil {
			p.book = bundle.New(p.bundleSlot(l))
		}
		p.book.Begin(2, p.bounds.Inline)
	}
	if p.propose(l, registerKey, value, paired); paired {
		p.flush() // A large piece travels apart from the others.
		p.propose(l, twinKey, p.head(twinKey)+string(letter), true)
	}
	p.values = append(p.values, proposal{l.Seq(), value, true})
}

// tidyUndos drops one key's, or else proposes the mark.
func (p *process) tidyUndos(l *paxos.Leader) {
	before := l.Seq()
	rewrite := func(key []byte) { p.propose(l, key, p.head(key), false) }
	p.book.Tidy(1, rewrite)
	for _, key := range [][]byte{registerKey, twinKey} {
		if l.Seq() == before && p.slot().Registers().Get(key).InlineUndo() != nil && !p.book.Has(key) {
			rewrite(key)
		}
	}
	if l.Seq() == before {
		p.book.Mark()
	}
}

// mend begins a tenure's service.
func (p *process) mend(l *paxos.Leader) {
	if p.book = bundle.TakeOver(p.bundleSlot(l)); p.book != nil {
		p.values = []proposal{{seq: l.Seq(), value: p.value()}}
	}
	unpaired := func(letter rune) bool { return !p.bounds.paired(letter) }
	p.observed.torn = strings.Join(strings.FieldsFunc(p.value(), unpaired), "") != p.head(twinKey)
}
