package command

import "github.com/regrid/regrid/internal/op"

// parseDump reads REG.DUMP key [NEWCUT | CUT id | ENDCUT id] [FROM cursor].
//
// The reply is nil, or [version, value, ms to live or -1, Unix ms deadline or -1, lease token or 0]. A collection has a
// packed value, and its type as a sixth item. A bound key has its type, its lease and the token as three more.
// A collection of over 1 MiB needs FROM, which gives [next cursor, dump]. The first cursor is 0, and so is the last.
// Pages with the same version are of one state.
//
// NEWCUT gives the [id] of a cut of the key's slot, and ENDCUT ends it. With CUT, a dump or a SCAN shows the slot as it was
// when the cut began. A user may have four cuts of a slot, and gets TRYAGAIN for a fifth. A cut ends by itself when the slot
// changes owner or lacks the memory, or after a minute without use. Reads of it then get an error. One that is short of
// memory forgets what SCAN ... WITH DUMPS has given, but for the latest page and the keys that came without a dump.
//
// SCAN ... WITH DUMPS puts each key's dump after it, or perhaps nil if its value is over 256 bytes. A slot that begins and
// ends in one such reply is of one moment. WITH PACKED is a shorter form, which may change. WITH ALL gets NOPERM unless
// one of the user's patterns covers every key that could be selected.
func parseDump(o op.Op, args [][]byte) (_ op.Op, err error) {
	if at := len(args) - 2; at >= 0 && Is(args[at], "from") {
		if err := setCursor(&o, args[at+1]); err != nil {
			return o, err
		}
		args = args[:at]
	}
	switch o.Shape = op.Dump; {
	case len(args) == 0:
	case len(args) == 1 && Is(args[0], "newcut"):
		o.Shape, o.Number = op.Floor, op.BeginCut
	case len(args) == 2 && Is(args[0], "endcut"):
		o.Shape, o.Number = op.Floor, op.EndCut
		fallthrough
	case len(args) == 2 && Is(args[0], "cut"):
		o.Token, err = parseVersion(args[1])
	default:
		err = errSyntax
	}
	return o, err
}
