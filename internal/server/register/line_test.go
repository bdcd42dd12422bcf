package register

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/turns"
)

// A ticket that no owner has made stands for none.
const joins = " 1000 TICKET newcomer"

func TestALeaseAndItsLineChangeTogether(t *testing.T) {
	g := newTagged(t)
	g.expect(
		"LEASE.ACQUIRE #l a"+joins+` -> [1 1 "a" "" 0]`,
		"EXISTS regrid-line={t}l -> 0",
		"LEASE.ACQUIRE #l b"+joins+` -> [0 1 "a" ".~000000" 0]`,
		"LEASE.ACQUIRE #l c"+joins+` -> [0 1 "a" ".~000001" 0]`,
		"GET #other; LEASE.ACQUIRE #l d"+joins+` -> [nil [0 1 "a" ".~000002" 0]]`,
		"LEASE.RELEASE #l 1 -> [1 2]",
		`LEASE.ACQUIRE #l c 1000 TICKET .~000001 -> [0 0 nil ".~000001" 1]`,
		"LEASE.RELEASE #l TICKET .~000000 -> [1 0]",
		"LEASE.RELEASE #l TICKET .~000000 -> [0 0]",
	)
	g.endRound(func(o *owner) { o.env.Fullness, o.env.NoRoom = ceiling.Full, op.MemoryFull })
	g.expect("LEASE.ACQUIRE #l c 1000 TICKET .~000001 -> -OOM", `GET regrid-line={t}l -> ".~000001.~000002"`)
	g.endRound(func(o *owner) { o.env.Fullness, o.env.NoRoom = ceiling.Roomy, 0 })
	const once = `ONCE c:1799152840000000 LEASE.ACQUIRE #l c 1000 TICKET .~000001 -> [1 3 "c" "" 0]`
	g.expect(once, "LEASE.RELEASE #l 3 -> [1 4]", once, "EXISTS #l -> 0", `GET regrid-line={t}l -> ".~000002"`, "TTL regrid-line={t}l -> 86400")
}

func TestAnyGrantEndsTheTurn(t *testing.T) {
	const second = `LEASE.ACQUIRE #l c 1000 TICKET .~000001 -> [0 0 nil ".~000001" 1]`
	g := newTagged(t)
	g.expect("SET regrid-line={t}l .earlier.~000001 -> OK", second, second, `LEASE.ACQUIRE #l rival 1000 -> [1 1 "rival"]`)
	g.endRound(func(o *owner) { o.pass(time.Minute) })
	g.expect(second, second)
	g.endRound(func(o *owner) { o.pass(turns.Turn) })
	g.expect(`LEASE.ACQUIRE #l c 1000 TICKET .~000001 -> [1 3 "c" "" 0]`)
}

func TestWaitersKeepTheirPlacesAtAPrefixLimit(t *testing.T) {
	g := newTagged(t)
	g.expect(`LEASE.ACQUIRE #l a 1000 -> [1 1 "a"]`, "LEASE.ACQUIRE #l b"+joins+` -> [0 1 "a" ".~000000" 0]`)
	g.endRound(func(o *owner) { o.env.Fullness, o.env.NoRoom = ceiling.Full, op.PrefixFull })
	g.expect(
		"ONCE c:1 LEASE.ACQUIRE #l c"+joins+" -> -OOM",
		`ONCE b:1 LEASE.ACQUIRE #l b 1000 TICKET .~000000 -> [0 1 "a" ".~000000" 0]`,
		"ONCE d:1 LEASE.RELEASE #l TICKET .~000000 -> [1 1]",
	)
}

func TestLinesThatCannotBe(t *testing.T) {
	newTagged(t).expect(
		"LEASE.ACQUIRE #l a 1000 TICKET -> -ERR syntax",
		"LEASE.ACQUIRE #l a 1000 TICKET short -> -ERR a ticket",
		"LEASE.RELEASE #l 1 2 -> -ERR syntax",
		"SET #plain v -> OK",
		"LEASE.ACQUIRE #plain a"+joins+" -> -WRONGTYPE",
		"SADD regrid-line={t}l m -> 1",
		"LEASE.ACQUIRE #l a"+joins+" -> -WRONGTYPE",
	)
}
