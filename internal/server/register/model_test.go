package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

// model is the slow and obvious register: a string, and every id that ever ran.
type model struct {
	*owner
	random  *rand.Rand
	lanes   int
	value   string
	version int
	present bool
	history []attempt
	latest  map[int]int64 // by lane, the last id time that ran
	skews   []int64
}

type attempt struct {
	lane   int
	time   int64
	words  []string
	reply  string
	served time.Duration
}

func TestAgainstModel(t *testing.T) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{owner: newOwner(t), random: rand.New(rand.NewPCG(seed, 0)), latest: map[int]int64{}}
			m.lanes = []int{3, 40, 700, 1 << 30}[seed%4]
			m.skews = [][]int64{{0}, {0, 0, 0, 25e6}, {-40e6, 0, 1e3, 29e6}}[seed%3]
			for range 400 {
				m.round()
				m.checkTotals()
				m.disturb()
			}
		})
	}
}

func (m *model) round() {
	m.open()
	for range m.random.IntN([]int{3, 12, 90}[m.random.IntN(3)]) {
		m.pass(time.Microsecond)
		if len(m.history) > 0 && m.random.IntN(4) == 0 {
			m.repeat()
		} else {
			m.write()
		}
	}
	m.seal()
	want := "[0 nil]"
	if m.present {
		want = fmt.Sprintf("[%d %q]", m.version, m.value)
	}
	m.check("read", m.do("REG.GET", "k"), want)
}

func (m *model) disturb() {
	m.pass(time.Duration(m.random.IntN(500)) * time.Millisecond)
	switch m.random.IntN(60) {
	case 0:
		m.failOver()
	case 1:
		m.restart()
	case 2:
		m.pass(time.Duration(m.random.Int64N(int64(window) * 3 / 2)))
	case 3:
		m.passUnserved(window)
	case 4: // a working copy that is abandoned
		m.open()
		m.register.Tidy()
		m.apply("ONCE", m.id("abandoned"), "SETRANGE", "k", "7", "abandoned")
	case 5, 6, 7, 8:
		m.tidy()
	}
}

func (m *model) write() {
	a := attempt{lane: m.random.IntN(m.lanes), served: m.served}
	a.time = m.env.Wall + m.skews[a.lane%len(m.skews)]
	words, value, present := m.edit()
	a.words = slices.Concat([]string{"ONCE", fmt.Sprintf("%d:%d", a.lane, a.time)}, words)
	a.reply = m.apply(a.words...)
	if present || m.present {
		m.value, m.present, m.version = value, present, m.version+1
		m.check("write", a.reply, fmt.Sprintf("[1 %d]", m.version))
	} else {
		m.check("delete", a.reply, "[0 0]")
	}
	m.history, m.latest[a.lane] = append(m.history, a), a.time
}

// edit returns a command, and the value that it should leave.
func (m *model) edit() (words []string, value string, present bool) {
	at := m.random.IntN(len(m.value) + 1)
	text := m.text(1 + m.random.IntN(20))
	switch choice := m.random.IntN(400); {
	case choice == 0:
		return []string{"REG.DEL", "k"}, "", false
	case choice < 3:
		value = m.text(m.random.IntN(3000))
	case choice < 200:
		return []string{"REG.PATCH", "k", strconv.Itoa(at), text}, m.value[:at] + text + m.value[min(at+len(text), len(m.value)):], true
	default:
		value = m.value[:at] + text + m.value[min(at+m.random.IntN(22), len(m.value)):]
	}
	return []string{"REG.SET", "k", value}, value, true
}

func (m *model) text(size int) string {
	text := make([]byte, size)
	for i := range text {
		text[i] = "aaab"[m.random.IntN(4)]
	}
	return string(text)
}

// repeat sends an old attempt again. It must never run, and may be refused only
// if its lane has moved on or its window has passed.
func (m *model) repeat() {
	a := m.history[len(m.history)-1-m.random.IntN(1+m.random.IntN(len(m.history)))]
	got := m.apply(a.words...)
	mayForget := m.latest[a.lane] > a.time || m.served-a.served > window
	if !mayForget || !strings.HasPrefix(got, "-IDEXPIRED") {
		m.check(a.words[1], got, a.reply)
	}
}

// checkTotals finds leaked parts and miscounted receipts.
func (m *model) checkTotals() {
	var h head
	var l ledger
	var packs packSummary
	s, valueParts := m.stored(), 0
	h.read(&s, &m.env)
	l.read(&h.body, s.Served)
	inTail := 0
	for rest := l.tail; len(rest) > 0; inTail++ {
		_, _, rest = rest.first()
	}
	s.Parts.Ascend(table.Ballot{}, func(part table.Part) bool {
		if p := asPack(part.Data); p != nil {
			packs.add(p)
		} else {
			valueParts++
		}
		return true
	})
	if packs.count != l.packs.count || packs.bytes != l.packs.bytes || packs.latest > l.packs.latest ||
		m.receipts() != packs.receipts+inTail {
		m.tb.Fatalf("the packs add up to %+v, and the head says %+v", packs, l.packs)
	}
	if want := min(h.chain.size, 1) + h.chain.splices; valueParts != want {
		m.tb.Fatalf("the value has %d parts, want %d", valueParts, want)
	}
}
