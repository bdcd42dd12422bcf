package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// all submits requests at the owner, and awaits them.
func (g *slotRig) all(requests ...*Request) {
	for _, r := range requests {
		g.nodes[g.owner()].Submit(r)
	}
	g.until("all have ended", func() bool {
		return !slices.ContainsFunc(requests, func(r *Request) bool { return !g.ended(r) })
	})
	if i := slices.IndexFunc(requests, func(r *Request) bool { return r.Status != OK }); i >= 0 {
		g.Fatalf("request %d has ended with status %d", i, requests[i].Status)
	}
}

func (g *slotRig) writeKeys(from, to int, o op.Op) {
	var requests []*Request
	for key := from; key < to; key++ {
		requests = append(requests, &Request{Kind: Write, Key: fmt.Append(nil, "u", key), Op: o.Append(nil)})
	}
	g.all(requests...)
}

func (g *slotRig) countKeys() (keys, timed, pages int) {
	for page := (ScanPage{More: true}); page.More; pages++ {
		r := &Request{Kind: Scan, Op: AppendScanOp(nil, page.Next, ScanCount)}
		g.all(r)
		var err error
		if page, err = ParseScanReply(r.Reply, ScanCount); err != nil {
			g.Fatal(err)
		}
		keys, timed = keys+page.Count, timed+page.Timed
	}
	return keys, timed, pages
}

func TestACountLooksOnlyAtKeysThatMayEnd(t *testing.T) {
	g := newSlotRig(t)
	set := op.Op{Code: op.Set, Shape: op.OKOrNil, Value: []byte("v"), Expiry: op.NoExpiry}
	brief := set
	brief.Expiry, brief.Millis = op.ExpireIn, 500
	expect := func(when string, want [3]int) {
		t.Helper()
		if keys, timed, pages := g.countKeys(); [3]int{keys, timed, pages} != want {
			t.Errorf("%s: %d keys, %d timed, in %d pages; want %v", when, keys, timed, pages, want)
		}
	}
	g.writeKeys(0, 5000, set)
	g.writeKeys(0, 100, op.Op{Code: op.Delete, Shape: op.Applied})
	g.writeKeys(100, 110, brief)
	expect("with a few expiries", [3]int{4900, 10, 1})
	g.runFor(600 * time.Millisecond)
	expect("after them", [3]int{4890, 0, 1})
	g.writeKeys(0, 3000, brief)
	expect("with many", [3]int{5000, 3000, 3})
	g.writeKeys(0, 3000, set)
	owner := g.nodes[g.owner()]
	owner.leader().HandOver(nil)
	owner.dispatch()
	g.runFor(5 * time.Millisecond)
	g.until("the slot is whole", g.whole)
	expect("at another owner", [3]int{5000, 0, 1})
}

// An owner whose step is long falls silent, and loses its slots.
func TestAStepListsOnlySoManyRecords(t *testing.T) {
	g := newSlotRig(t)
	g.writeKeys(0, g.limits.PageRecords, op.Op{Code: op.Set, Shape: op.OKOrNil, Value: []byte("v")})
	var requests []*Request
	for range 1000 {
		requests = append(requests, &Request{Kind: Scan, Key: []byte{PrefixSpace, 'x'}, Op: AppendScanOp(nil, 0, ScanKeys)})
	}
	began := g.now
	g.all(requests...)
	steps := int((g.now - began) / time.Millisecond)
	if records := len(requests) * g.limits.PageRecords / steps; records > 150_000 {
		t.Errorf("a step looks at %d records", records)
	}
}

func TestACountOfSeveralPagesIsOfOneMoment(t *testing.T) {
	g := newSlotRig(t)
	const keys = 5000
	set := op.Op{Code: op.Set, Shape: op.OKOrNil, Value: []byte("v"), Expiry: op.ExpireIn, Millis: 3600_000}
	g.writeKeys(0, keys, set)
	set.Millis = 100
	g.writeKeys(-1000, 0, set)
	g.runFor(500 * time.Millisecond)
	set.Millis = 3600_000
	var count ScanSum
	pages := 0
	for page := (ScanPage{More: true}); page.More; pages++ {
		r := &Request{Kind: Scan, Op: AppendScanOp(nil, page.Next, ScanCount)}
		g.all(r)
		page, _ = ParseScanReply(r.Reply, ScanCount)
		count.Add(&page)
		g.writeKeys(pages*keys, (pages+1)*keys, op.Op{Code: op.Delete, Shape: op.Applied})
		g.writeKeys((pages+1)*keys, (pages+2)*keys, set)
	}
	if count.Keys != keys || pages < 3 {
		t.Errorf("%d keys in %d pages", count.Keys, pages)
	}
}
