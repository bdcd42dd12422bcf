package command

import (
	"errors"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/op"
)

var errTicket = op.NewFailure("ERR a ticket is empty, or one that LEASE.ACQUIRE gave")

func parseAcquire(o op.Op, args [][]byte) (op.Op, error) {
	o.Value = args[0]
	if err := inMillis.setPositive(&o, args[1]); err != nil || len(args) == 2 {
		return o, err
	}
	o.Code = op.Queue
	return parseTicket(o, args[2:])
}

func parseRenew(o op.Op, args [][]byte) (op.Op, error) {
	if err := inMillis.setPositive(&o, args[1]); err != nil {
		return o, err
	}
	return parseRelease(o, args[:1])
}

func parseRelease(o op.Op, args [][]byte) (_ op.Op, err error) {
	if len(args) > 1 {
		o.Code = op.Unqueue
		return parseTicket(o, args)
	}
	o.Token, err = parseVersion(args[0])
	return o, err
}

// errCheckedToken is no failure, which would leave the rest of a transaction to run unchecked.
var errCheckedToken = errors.New("ERR the token to check is not an integer or out of range")

func parseCheck(o op.Op, args [][]byte) (_ op.Op, err error) {
	if o.Token, err = parseVersion(args[0]); err != nil {
		return o, errCheckedToken
	}
	return o, nil
}

func parseTicket(o op.Op, args [][]byte) (op.Op, error) {
	if len(args) != 2 || !Is(args[0], "ticket") {
		return o, errSyntax
	}
	if o.Match = args[1]; len(o.Match) != 0 && len(o.Match) != lines.TicketSize {
		return o, errTicket
	}
	return o, nil
}

// placeLine gives an operation the line of its lease as a second key. That needs no right of its own.
func placeLine(o *op.Op, p *Parsed) error {
	return list([][]byte{p.Key, []byte(lines.Of(string(p.Key)))}, 0, o, p)
}
