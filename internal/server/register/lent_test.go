package register

import (
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// lend runs one try of a command under a lent id, and checks how its reply starts.
func (o *owner) lend(id op.ID, again bool, line string) {
	o.tb.Helper()
	text, want, _ := strings.Cut(line, " -> ")
	id.Form = op.Acking
	o.open()
	defer o.seal()
	reply := o.register.ApplyLent(op.AppendWithID(nil, id, o.encode(strings.Fields(text)...)), nil, again)
	if got := o.render(reply); !strings.HasPrefix(got, want) {
		o.tb.Errorf("%s: got %.40s, want %s", text, got, want)
	}
}

func TestALentIDCausesNoRefusalAndRunsOnce(t *testing.T) {
	for name, harass := range map[string]func(*owner, *op.ID){
		"below the horizon": func(o *owner, id *op.ID) { o.env.BaseHorizon = id.Time },
		"far ahead":         func(_ *owner, id *op.ID) { id.Time += time.Hour.Microseconds() },
		"with no room":      func(o *owner, _ *op.ID) { o.fill(ceiling.Full) },
		"past its prefix":   func(o *owner, _ *op.ID) { o.env.Fullness, o.env.NoRoom = ceiling.Scarce, op.PrefixFull },
		"with no share":     func(o *owner, _ *op.ID) { o.env.ReceiptShare = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			o, id := newOwner(t), op.ID{Lane: 1, Time: startWall}
			o.expect(`INCR k -> 1`)
			harass(o, &id)
			o.lend(id, false, `INCR k -> 2`)
			o.failOver()
			o.lend(id, true, `INCR k -> 2`)
			o.expect(`INCR k -> 3`)
		})
	}
}

func TestALentIDThatMayHaveLostItsReceiptDoesNotRun(t *testing.T) {
	o, id := newOwner(t), op.ID{Lane: 1, Time: startWall}
	o.lend(id, false, `INCR k -> 1`)
	o.pass(2 * window)
	o.tidy()
	o.lend(id, true, `INCR k -> -IDEXPIRED`)
}

func TestALentIDKeepsNeitherLongRepliesNorIdleOnes(t *testing.T) {
	o := newOwner(t)
	o.lend(op.ID{Lane: 1, Time: startWall}, false, `DEL k -> 0`)
	if o.stored().Head != nil {
		t.Error("a write that changed nothing has left a record")
	}
	o.do("SET", "k", strings.Repeat("x", 2*keptReply))
	id := op.ID{Lane: 2, Time: startWall}
	o.lend(id, false, `GETSET k y -> `)
	o.lend(id, true, `GETSET k y -> -IDEXPIRED`)
	if bytes := o.table.ReceiptBytes; bytes > maxTail {
		t.Errorf("the receipt takes %d bytes", bytes)
	}
}
