package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/table/tally"
)

func (t *Table) ledger() *quota.Ledger {
	ledger, _ := t.counting.Ledger.(*quota.Ledger)
	return ledger
}

// countSomePrefixes picks a new list. The model's keys are numbers, and most begin with zeros.
func (m *modelled) countSomePrefixes() {
	var list []quota.Prefix
	for _, text := range []string{"0", "00", "0000000", "01", "1", "002"} {
		if m.random.IntN(3) > 0 {
			list = append(list, quota.Prefix{Text: text})
		}
	}
	var before *quota.Accounts
	if ledger := m.table.ledger(); ledger != nil {
		ledger.Publish()
		before = ledger.Accounts
	}
	if next := before.Next(list, m.table.CountSome(0)); next != before {
		m.table.Count(Counting{quota.NewLedger(next), '0', func(head []byte) bool { return len(head)%4 != 0 }})
	}
}

func (m *modelled) checkPrefixes() (keys int64) {
	m.table.ledger().Publish()
	for p, got := range m.table.ledger().All {
		var want tally.Use
		for _, s := range m.slots {
			s.Walk(0, End, func(r Record) bool {
				if bytes.HasPrefix(r.Key(), []byte("0"+p.Text)) {
					want.Add(s.useOf(r), 1)
				}
				return true
			})
		}
		if keys += want.Keys; got != want {
			m.t.Fatalf("%q takes %+v, want %+v", p.Text, got, want)
		}
	}
	return keys
}

// The list changes, also before its count has ended, amid every kind of change to the table.
func TestPrefixesAddUp(t *testing.T) {
	const registers = 600
	var keys int64
	for seed := range uint64(10) {
		m := newModelled(t, seed, 6, 16)
		aside := m.table.NewAside()
		for range 10_000 {
			number := m.random.IntN(registers)
			s, key := m.slots[number%len(m.slots)], fmt.Appendf(nil, "%0*d", 1+number%40, number)
			switch roll := m.random.IntN(1000); {
			case roll < 4:
				m.countSomePrefixes()
			case roll < 7:
				s.Clear()
			case roll < 20:
				m.dropTombstones()
				m.table.Compact(1)
			case roll < 30:
				aside.Propose(&Change{Key: key, Head: []byte("a copy")}, When{})
			case roll < 70:
				c := Change{Key: key, Head: m.bytes(20), Add: []Part{{Ballot{4, m.random.Uint64()}, make([]byte, 500)}}}
				s.ForkDraft(key)
				s.AmendDraft(&c)
				c.Sum = s.DraftParts().Sum()
				s.InstallDraft(&c, When{})
			case roll < 100 && s.Get(key) != nil:
				var c Change
				s.Get(key).Describe(&c)
				c.Head = m.bytes(300)
				s.Put(&c, When{})
			case roll < 200:
				if !m.table.CountSome(25) && m.table.ledger() != nil {
					keys += m.checkPrefixes()
				}
			default:
				m.write(number, roll%5 == 0)
			}
		}
	}
	if keys < 100_000 {
		t.Errorf("only %d keys were checked", keys)
	}
}

func TestAPrefixCountsAboutWhatItsKeysTake(t *testing.T) {
	for _, size := range [][2]int{{12, 8}, {40, 64}, {200, 8}, {12, 256}, {12, 300}, {12, 1024}, {30, 3000}} {
		const registers = 20_000
		table, accounts := &Table{BucketRecords: 512}, (*quota.Accounts)(nil).Next([]quota.Prefix{{Text: "0"}}, false)
		table.Count(Counting{quota.NewLedger(accounts), '0', func([]byte) bool { return true }})
		s := table.NewSlot()
		for i := range registers {
			c := Change{Key: fmt.Appendf(nil, "%0*d", size[0], i), Head: make([]byte, headBytes+size[1])}
			if size[1] > 256 {
				c.Head, c.Add = c.Head[:headBytes], []Part{{Data: c.Head[headBytes:]}}
			}
			s.Propose(&c, When{})
		}
		table.ledger().Publish()
		use := accounts.InUse()["0"]
		ratio := float64(use.Bytes) / float64(table.Used())
		if t.Logf("%v: %.2f", size, ratio); use.Keys != registers || ratio < 0.95 || ratio > 1.05 {
			t.Errorf("with %v bytes the prefix has %+v, and the table %d", size, use, table.Used())
		}
		s.Clear()
	}
}
