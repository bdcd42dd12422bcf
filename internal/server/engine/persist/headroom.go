package persist

import "math"

// This file works out how much room a pass needs. At worst that is a second copy of all live data.
// But each turn frees the commits up to the next slot's mark, so a pass over many slots frees about
// as much as it writes. On a tight disk that is counted, and the engines take their turns in the
// order of the marks, so that the count holds.

const (
	// strides is into how many lengths the capacity is divided for the count. One is at least leastStrideBlocks.
	strides, leastStrideBlocks = 128, 16
	// headroomStrides is what the count comes to after a pass, beside the largest turns: two for
	// the size of its commits, and two for rounding.
	headroomStrides = 4
)

// stage is the bytes that some turns will write, whose marks lie within a stride from an offset.
type stage struct{ offset, bytes int64 }

// order keeps the engines together in a pass. It is zero unless the disk is tight.
type order struct {
	// No turn begins whose mark lies beyond the offset until, nor in a commit that has a stride.
	until, stride int64
	// step is an engine's share of a stride.
	step int
}

func (f *File) stride() int64 { return max(f.capacity/strides, int64(leastStrideBlocks*f.blockBytes)) }

// tight reports whether a second copy of live data would come near the brim.
func (f *File) tight(total holdings) bool {
	return f.capacity > 0 && 4*(max(f.used(), total.live())+total.live()) >= 3*f.capacity
}

func (f *File) order(total holdings) order {
	if !f.tight(total) {
		return order{}
	}
	stride := f.stride()
	return order{until: f.keeping.offset + stride, stride: stride, step: int(stride) / len(f.parts)}
}

// foresee sets the headroom. When the oldest commit lies in some stride, those before it are free,
// and only the turns of that one and the next can have begun.
func (f *File) foresee(total holdings) {
	if f.headroom = total.live(); !f.tight(total) {
		return
	}
	var bytes [strides + 1]int64
	stride := f.stride()
	count := func(s stage) { bytes[min(max(s.offset-f.kept.offset, 0)/stride, strides)] += s.bytes }
	for _, p := range f.parts {
		if p.stages == nil {
			count(stage{p.keepOffset, p.live()})
		}
		for _, s := range p.stages {
			count(s)
		}
	}
	scale := 1 + float64(f.excess)/float64(max(total.live(), f.excess, 1))
	written, most := bytes[0], int64(0)
	for i, next := range bytes[1:] {
		written += next
		most = max(most, int64(math.Ceil(float64(written)*scale))-int64(i)*stride)
	}
	f.headroom = min(f.headroom, most)
}

// hasItsTurn reports whether the engine's first slot may begin its turn in a pass.
func (c *carrier) hasItsTurn() bool {
	return c.file.watermark.commit >= c.file.passUntil && (c.file.order.step == 0 || c.turns.Nth(0).offset <= c.file.order.until)
}

// survey brings the stages up to date. The file keeps the last ones, so they are not written over.
func (c *carrier) survey(changed bool) {
	stride := c.file.order.stride
	if stride == 0 {
		c.stages = nil
	}
	if stride == 0 || c.stages != nil && !changed {
		return
	}
	c.stages, c.largest = make([]stage, 0, len(c.stages)+1), 0
	for i := range c.turns.Len() {
		t := c.turns.Nth(i)
		if len(c.stages) == 0 || t.offset-c.stages[len(c.stages)-1].offset >= stride {
			c.stages = append(c.stages, stage{offset: t.offset})
		}
		bytes := t.slot.Registers().Bytes() + slotBytes
		c.stages[len(c.stages)-1].bytes += bytes
		c.largest = max(c.largest, bytes)
	}
}
