package bundle

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
	"github.com/regrid/regrid/internal/wire"
)

// undo says how to take back the proposal that added it. It is a part, or lies inline.
type undo struct {
	// bundle names the one with which the proposal stands or falls. Pieces is how many that has, or zero if this is none of them.
	bundle table.Ballot
	pieces int
	// settled is the latest bundle that its owner knew to be chosen.
	settled table.Ballot
	// retired are the parts that the proposal has replaced. They stay until the undo goes.
	retired []table.Ballot

	// spent is set if the key has changed since with no undo. Such a part ends here, since it can take nothing back.
	spent bool
	// added are the proposal's new parts, and dropped copies of those that could not stay.
	added   []table.Ballot
	dropped []table.Part
	// before is the earlier state without its parts.
	before table.Change
	// restated, unless it is zero, is the moment as of which that head has been restated; see Slot.Restate.
	restated moment.Moment
}

func (u *undo) append(dst []byte) []byte {
	dst = binary.AppendUvarint(u.bundle.Append(append(dst, table.UndoKind)), uint64(u.pieces))
	if dst = table.AppendBallots(u.settled.Append(dst), u.retired); u.spent {
		return dst
	}
	dst = binary.AppendUvarint(table.AppendBallots(dst, u.added), uint64(len(u.dropped)))
	for _, part := range u.dropped {
		dst = wire.AppendBytes(part.ID.Append(dst), part.Data)
	}
	if u.before.Removed {
		return dst
	}
	dst = wire.AppendBool(wire.AppendBytes(dst, u.before.Head), u.before.Timed)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(u.before.Receipts)), uint64(u.before.ReceiptBytes))
	if u.restated.IsZero() {
		return dst
	}
	return u.restated.Append(dst)
}

func (u *undo) reset() {
	*u = undo{retired: u.retired[:0], added: u.added[:0], dropped: u.dropped[:0]}
}

// readUndo shares the part's bytes. Those have passed the checksum of a frame or a commit, and the hash of their state.
func readUndo(data []byte) (u undo) {
	r := wire.NewReader(data[1:])
	u.bundle, u.pieces, u.settled = table.ReadBallot(&r), int(r.Uint32()), table.ReadBallot(&r)
	u.retired = table.ReadBallots(&r, nil)
	u.spent, u.added = r.Len() == 0, table.ReadBallots(&r, nil)
	for range r.Count() {
		u.dropped = append(u.dropped, table.Part{ID: table.ReadBallot(&r), Data: r.Bytes()})
	}
	u.readBefore(&r)
	return u
}

func (u *undo) readBefore(r *wire.Reader) {
	if c := &u.before; r.Len() == 0 {
		c.Removed = true
	} else {
		c.Head, c.Timed, c.Receipts, c.ReceiptBytes = r.Bytes(), r.Bool(), r.Uint32(), r.Uint32()
	}
	if r.Len() > 0 {
		u.restated = moment.Read(r)
	}
}

// Undone returns the head that an undo would bring back, if that is timed, and any moment as of which it was restated.
// Members call it for each undo, so it allocates nothing.
func Undone(data []byte) (timedHead []byte, restated moment.Moment) {
	if isPlain(data) {
		return nil, restated
	}
	r := wire.NewReader(data[1:])
	skipBundle(&r)
	for range 2 { // retired and added
		for range r.Count() {
			table.ReadBallot(&r)
		}
	}
	for range r.Count() {
		_, _ = table.ReadBallot(&r), r.Bytes()
	}
	var u undo
	if u.readBefore(&r); u.before.Timed {
		timedHead = u.before.Head
	}
	return timedHead, u.restated
}

// isPlain is a quick test for the usual undo, which lists no parts and has a short head without a time.
func isPlain(data []byte) bool {
	at := 1
	for numbers := 5; numbers > 0 && at < len(data); at++ { // two ballots, and the pieces
		numbers -= int(^data[at] >> 7)
	}
	const noLists = "\x00\x00\x00"
	rest := data[at:]
	if len(rest) <= len(noLists) || string(rest[:len(noLists)]) != noLists || rest[len(noLists)] >= 0x80 {
		return false
	}
	timed := len(noLists) + 1 + int(rest[len(noLists)])
	return timed < len(rest) && rest[timed] == 0
}

func skipBundle(r *wire.Reader) { _, _, _ = table.ReadBallot(r), r.Uint32(), table.ReadBallot(r) }

// Retired returns the parts that a state has only for the sake of an undo, if this part is one. All are older than it.
func Retired(part table.Part) []table.Ballot {
	if !part.IsUndo() {
		return nil
	}
	r := wire.NewReader(part.Data[1:])
	skipBundle(&r)
	return table.ReadBallots(&r, nil)
}

// takeBack extends a change that has taken back all later undos of its key.
func (u *undo) takeBack(c *table.Change) {
	for _, added := range u.added {
		if i := slices.IndexFunc(c.Add, func(part table.Part) bool { return part.ID == added }); i >= 0 {
			c.Add = slices.Delete(c.Add, i, i+1)
		} else {
			c.Drop = append(c.Drop, added)
		}
	}
	c.Add = append(c.Add, u.dropped...)
	was := &u.before
	c.Removed, c.Head, c.Receipts, c.ReceiptBytes = was.Removed, was.Head, was.Receipts, was.ReceiptBytes
	c.Timed, c.SameEnd = was.Timed, was.Timed // Its term did not begin now.
}
