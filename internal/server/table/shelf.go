package table

import (
	"bytes"
	"math/bits"
)

// shelf holds the bytes of parts. A busy node adds and drops tens of thousands of
// small ones a second, and holds a million. As objects of their own they would make
// garbage collections frequent and long, so they lie in cells that are used again.
type shelf struct {
	pages []page
	// classes is indexed by a cell's size in cellSteps. Class 0 is for large parts,
	// each of which is a page of one cell.
	classes [smallPart/cellStep + 1]class
	// leaves are empty ones, of full size.
	leaves []leaf
}

const (
	smallPart = 2 << 10
	cellStep  = 16
	pageCells = 64
	// spareCells is how many a class keeps before it gives empty pages back.
	spareCells = 8 * pageCells
)

type page struct {
	// data is nil while the page is given back.
	data []byte
	// used and shared have a bit for each cell. A shared one has two holders.
	used, shared uint64
	class        int
}

type class struct {
	// open lists the pages that have room, and spare counts their unused cells.
	open  []uint32
	spare int
}

// cell is a page's number times pageCells, plus a place in it.
type cell uint32

func (sh *shelf) locate(c cell) (*page, uint64) { return &sh.pages[c/pageCells], 1 << (c % pageCells) }

func (sh *shelf) bytes(c cell, size uint32) []byte {
	p := &sh.pages[c/pageCells]
	return p.data[int(c%pageCells)*p.class*cellStep:][:size:size]
}

// put stores data. It keeps the memory of a large part, unless that is borrowed.
func (sh *shelf) put(data []byte, borrowed bool) cell {
	if len(data) <= smallPart {
		c := sh.allot(max(len(data)+cellStep-1, cellStep) / cellStep)
		copy(sh.bytes(c, uint32(len(data))), data)
		return c
	}
	if borrowed {
		data = bytes.Clone(data)
	}
	number := sh.openPage(0)
	sh.classes[0].closeLast()
	sh.pages[number].data = data
	return cell(number * pageCells)
}

func (sh *shelf) allot(steps int) cell {
	number := sh.openPage(steps)
	p, cl := &sh.pages[number], &sh.classes[steps]
	if p.data == nil {
		p.data = make([]byte, pageCells*steps*cellStep)
		cl.spare += pageCells
	}
	place := bits.TrailingZeros64(^p.used)
	cl.spare--
	if p.used |= 1 << place; ^p.used == 0 {
		cl.closeLast()
	}
	return cell(number*pageCells + uint32(place))
}

// openPage returns the last of a class's open pages, which is the warmest.
func (sh *shelf) openPage(steps int) uint32 {
	cl := &sh.classes[steps]
	if len(cl.open) == 0 {
		cl.open = append(cl.open, uint32(len(sh.pages)))
		sh.pages = append(sh.pages, page{class: steps})
	}
	return cl.open[len(cl.open)-1]
}

func (cl *class) closeLast() { cl.open = cl.open[:len(cl.open)-1] }

// share gives a cell its second holder. There can be no third.
func (sh *shelf) share(c cell) {
	p, bit := sh.locate(c)
	if p.shared&bit != 0 {
		panic("table: a part has three holders")
	}
	p.shared |= bit
}

// release takes a holder from a cell, and frees it if that was the last.
func (sh *shelf) release(c cell) {
	p, bit := sh.locate(c)
	if p.shared&bit != 0 {
		p.shared &^= bit
		return
	}
	cl := &sh.classes[p.class]
	if p.class == 0 || ^p.used == 0 {
		cl.open = append(cl.open, uint32(c/pageCells))
	}
	if p.class == 0 {
		p.data = nil
		return
	}
	cl.spare++
	if p.used &^= bit; p.used == 0 && cl.spare > spareCells {
		p.data = nil
		cl.spare -= pageCells
	}
}
