package table

import "math"

// This file keeps each slot's count of keys, so that counting need only look at those that may have ended.

// Life says how a state counts.
type Life uint8

// The lives.
const (
	// NoKey is for a state that is no client's, or has no value.
	NoKey Life = iota
	// Lasting is for a key that stays until it is changed.
	Lasting
	// Mortal is for one that may end by itself, or with another.
	Mortal
)

const (
	// A slot's positions are cut into so many equal wards, and each of those into as many rooms.
	wards     = 256
	wardWidth = End / wards
	roomWidth = wardWidth / wards
	// A ward that has had crowded mortal keys keeps that count for good.
	crowded = math.MaxUint8
)

type census struct {
	// keys counts those of both lives.
	keys, lasting int64
	// mortal is nil until there has been such a key.
	mortal *[wards]ward
}

// ward counts its mortal keys. Rooms is the xor of their rooms, which finds one that is alone.
type ward struct{ count, rooms uint8 }

func (t *Table) lifeOf(c *Change) Life {
	if c.Removed || t.LifeOf == nil {
		return NoKey
	}
	return t.LifeOf(c.Key, c.Head)
}

// add counts a state in or out.
func (c *census) add(life Life, at Position, sign int) {
	switch life {
	case NoKey:
		return
	case Lasting:
		c.lasting += int64(sign)
	case Mortal:
		if c.mortal == nil {
			c.mortal = new([wards]ward)
		}
		if w := &c.mortal[at/wardWidth]; w.count < crowded {
			w.count, w.rooms = w.count+uint8(sign), w.rooms^uint8(at/roomWidth)
		}
	}
	c.keys += int64(sign)
}

// Keys counts the slot's, with any that have ended and are still stored.
func (s *Slot) Keys() int64 { return s.census.keys }

// Lasting counts the slot's keys of that life.
func (s *Slot) Lasting() int64 { return s.census.lasting }

// WalkMortal visits every mortal key, and the records near it. It reports false if visit has done so.
func (s *Slot) WalkMortal(visit func(Record) bool) (whole bool) {
	mortal, whole := s.census.mortal, true
	for i := 0; mortal != nil && i < wards && whole; i++ {
		from, width := Position(i)*wardWidth, wardWidth
		switch mortal[i].count {
		case 0:
			continue
		case 1:
			from, width = from+Position(mortal[i].rooms)*roomWidth, roomWidth
		}
		s.Walk(from, from+width, func(r Record) bool {
			whole = whole && visit(r)
			return whole
		})
	}
	return whole
}
