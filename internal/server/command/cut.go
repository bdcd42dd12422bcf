package command

import "github.com/regrid/regrid/internal/op"

// parseDump reads REG.DUMP key [NEWCUT | CUT id | ENDCUT id].
func parseDump(o op.Op, args [][]byte) (_ op.Op, err error) {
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
