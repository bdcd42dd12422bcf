package op

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/wire"
)

// MaxHarmlessVersion is the most that anyone may restore. A deleted key leaves its version to
// the whole slot, so a higher one is other keys' business too.
const MaxHarmlessVersion = 1 << 30

// Restrain sets that flag of an encoded Restore that asks for more.
func Restrain(encoded []byte) {
	if CodeOf(encoded) != Restore {
		return
	}
	if o := (Op{}); o.Decode(encoded) && max(o.Version, uint64(o.Max)) > MaxHarmlessVersion {
		binary.LittleEndian.PutUint16(Command(encoded)[4:], uint16(o.Flags|Restrained))
	}
}

// SetTentative sets or clears that flag of an encoded Joint.
func SetTentative(encoded []byte, tentative bool) {
	field := Command(encoded)[4:]
	flags := Flags(binary.LittleEndian.Uint16(field)) &^ Tentative
	if tentative {
		flags |= Tentative
	}
	binary.LittleEndian.PutUint16(field, uint16(flags))
}

// Unrestrain clears that flag of an encoded operation, and of its steps.
func Unrestrain(encoded []byte) {
	var o Op
	if !o.Decode(encoded) {
		return
	}
	binary.LittleEndian.PutUint16(Command(encoded)[4:], uint16(o.Flags&^Restrained))
	for steps := wire.NewReader(o.Items); o.Code == Multi && steps.Len() > 0; {
		if step := steps.Bytes(); CodeOf(step) == Restore {
			Unrestrain(step)
		}
	}
}

// CancelsPages reports whether a Restore does only that.
func (o *Op) CancelsPages() bool { return o.Series != 0 && o.Flags&HasMin == 0 }

// Repeatable reports whether a write needs no id. A second run changes nothing, or can be shut out by a floor.
func (o *Op) Repeatable() bool {
	return o.Code == RaiseFloor || o.If == IfAbsentBelow || o.CancelsPages()
}

// AgreedTime is the Number of a FloorAndIDs that is to be refused while no majority of the clocks agrees.
const AgreedTime = 1

// GivesValue is false for a Restore of a page that is not the last, and for one that cancels pages.
func (o *Op) GivesValue() bool { return o.Series == 0 || o.Flags&AtEnd != 0 }
