package command

import "github.com/regrid/regrid/internal/op"

// parseDump reads REG.DUMP key [NEWCUT | CUT id | ENDCUT id] [FROM cursor].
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
