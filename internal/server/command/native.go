package command

import (
	"errors"
	"slices"
	"strconv"

	"github.com/regrid/regrid/internal/longdouble"
	"github.com/regrid/regrid/internal/op"
)

// This file parses regrid's own commands: REG.*.

func parseRegSet(o op.Op, args [][]byte) (_ op.Op, err error) {
	var expiry expiryOption
	o.Value, args = args[0], args[1:]
	for len(args) > 0 && err == nil {
		if used := expiry.take(args, "keepttl", op.KeepExpiry); used > 0 {
			args = args[used:]
		} else if isTie(&o, args, op.Bound) {
			args, err = takeTie(&o, args, op.Bound)
		} else {
			args, err = takeCondition(&o, args)
		}
	}
	if err == nil {
		err = expiry.apply(&o)
	}
	return o, err
}

// takeCondition reads IFVER or IFLEASE from the start of args.
func takeCondition(o *op.Op, args [][]byte) (rest [][]byte, err error) {
	switch {
	case isTie(o, args, op.IfLease):
		return takeTie(o, args, op.IfLease)
	case len(args) < 2 || !Is(args[0], "ifver") || o.If != op.Always:
		return nil, errSyntax
	}
	o.If = op.IfVersion
	o.Version, err = parseVersion(args[1])
	return args[2:], err
}

func parseConditions(o op.Op, args [][]byte) (_ op.Op, err error) {
	for len(args) > 0 && err == nil {
		args, err = takeCondition(&o, args)
	}
	return o, err
}

func parseRegAdd(o op.Op, args [][]byte) (_ op.Op, err error) {
	o.Number, err = op.IntArg(args[0])
	for args = args[1:]; err == nil && len(args) >= 2; args = args[2:] {
		switch {
		case Is(args[0], "min") && o.Flags&op.HasMin == 0:
			o.Flags |= op.HasMin
			o.Min, err = op.IntArg(args[1])
		case Is(args[0], "max") && o.Flags&op.HasMax == 0:
			o.Flags |= op.HasMax
			o.Max, err = op.IntArg(args[1])
		case isTie(&o, args, op.IfLease):
			_, err = takeTie(&o, args, op.IfLease)
			args = args[tieWords-2:]
		default:
			err = errSyntax
		}
	}
	switch {
	case err != nil:
		return o, err
	case len(args) > 0:
		return o, errSyntax
	case hasBothBounds(&o) && o.Min > o.Max:
		return o, errBounds
	}
	return o, nil
}

func hasBothBounds(o *op.Op) bool { return o.Flags&op.HasMin != 0 && o.Flags&op.HasMax != 0 }

func parseRegPatch(o op.Op, args [][]byte) (op.Op, error) {
	o, err := parseRange(o, args)
	if err != nil {
		return o, err
	}
	return parseConditions(o, args[2:])
}

func parseWait(o op.Op, args [][]byte) (_ op.Op, err error) {
	millis, ok := op.ParseInt(args[1])
	if !ok || millis < 0 || millis > longdouble.MaxWaitMillis {
		return o, errTimeout
	}
	o.Millis = millis
	o.Version, err = parseVersion(args[0])
	return o, err
}

func parseResolve(o op.Op, args [][]byte) (_ op.Op, err error) {
	o.ID, err = op.ParseID(args[0])
	return o, err
}

// parseRestoredVersion takes a FORCE or an IMPORT from the end of the options, and then a restore's ELSE. It returns the others.
func parseRestoredVersion(o *op.Op, version []byte, options [][]byte) (_ [][]byte, err error) {
	most := uint64(op.MaxRestoredVersion)
	if last := len(options) - 1; last >= 0 && Is(options[last], "force") {
		most, options = op.MaxForcedVersion, options[:last]
	} else if last >= 0 && Is(options[last], "import") {
		most, options = op.MaxImportedVersion, options[:last]
	}
	var otherwise uint64
	if at := len(options) - 2; at >= 0 && o.Code == op.Restore && Is(options[at], "else") && (at == 0 || !Is(options[at-1], "bound")) {
		if otherwise, err = parseVersion(options[at+1]); err != nil {
			return nil, err
		}
		o.Max, options = int64(otherwise), options[:at]
	}
	o.Version, err = parseVersion(version)
	if max(o.Version, otherwise) > most {
		err = errVersion
	}
	return options, err
}

// parseFloor reads REG.FLOOR key [IDS [AGREED]], which needs no right to the key. The reply is the slot's version floor,
// or with IDS [floor, oldest, newest, the owner's time], in Unix ms. The slot runs only ids that are dated after oldest and
// up to newest. AGREED gets TRYAGAIN while no majority of the clocks agrees.
func parseFloor(o op.Op, args [][]byte) (op.Op, error) {
	o.Shape = op.Floor
	if len(args) == 2 && Is(args[1], "agreed") {
		o.Number, args = op.AgreedTime, args[:1]
	}
	if len(args) == 1 && Is(args[0], "ids") {
		o.Shape = op.FloorAndIDs
	} else if len(args) > 0 {
		return o, errSyntax
	}
	return o, nil
}

// parseRaiseFloor reads REG.RAISEFLOOR key version [IDS unix-ms [PREFIX prefix]] [FORCE | IMPORT]. The reply is [applied,
// version]. It needs an absent key, no id and no script, and takes effect shortly, so callers poll REG.FLOOR. IDS also raises
// the oldest id. With PREFIX only those keys refuse the ids, which REG.FLOOR does not show, so callers repeat it until it is applied.
func parseRaiseFloor(o op.Op, args [][]byte) (op.Op, error) {
	if len(args) >= 5 && Is(args[3], "prefix") && len(args[4]) <= op.MaxKey { // first, since the prefix may be "force" or "import"
		o.Value, args = args[4], slices.Concat(args[:3], args[5:])
	}
	args, err := parseRestoredVersion(&o, args[0], args[1:])
	switch {
	case err != nil || len(args) == 0:
		return o, err
	case len(args) != 2 || !Is(args[0], "ids"):
		return o, errSyntax
	}
	o.Millis, err = op.IntArg(args[1])
	return o, err
}

// setCursor makes a dump or a restore that of a page.
func setCursor(o *op.Op, arg []byte) error {
	cursor, err := strconv.ParseUint(string(arg), 10, 64)
	if o.Min, o.Flags = int64(cursor), o.Flags|op.HasMin; err != nil {
		return op.NotInteger
	}
	return nil
}

var errNoSeries = errors.New("ERR PAGE must follow SERIES and a number of the sender's own; import with this release's regrid")

// takePage reads any SERIES from the start of args, and the PAGE or CANCEL after it.
func takePage(o *op.Op, args [][]byte) (rest [][]byte, err error) {
	switch {
	case Is(args[0], "page"):
		return nil, errNoSeries
	case len(args) < 3 || !Is(args[0], "series"):
		return args, nil
	}
	switch o.Series, err = strconv.ParseUint(string(args[1]), 10, 64); {
	case err != nil || o.Series == 0:
		return nil, op.NotInteger
	case Is(args[2], "cancel"):
		return args[3:], nil
	case len(args) < 5 || !Is(args[2], "page") || o.If == op.IfAbsentBelow:
		return nil, errSyntax
	case Is(args[4], "last"):
		o.Flags |= op.AtEnd
	case !Is(args[4], "more"):
		return nil, errSyntax
	}
	return args[5:], setCursor(o, args[3])
}

// parseRestore reads this, whose reply is [applied, version]:
//
//	REG.RESTORE key version value [TYPE type [SERIES number (PAGE members-before MORE|LAST | CANCEL)]]
//	    [PXAT unix-ms | LEASE token ttl-ms] [BOUND lease token] [NX [BELOW floor]] [ELSE version] [FORCE | IMPORT]
//
// A key that may have had the version gets a higher one, at least that of ELSE. A held lease refuses. A restored lease
// always gets a higher version as its new token, and the old one serves only to restore its BOUND keys. With BELOW the
// reply is nil once the slot's floor has reached that number, so a late attempt can be shut out with no id.
//
// A large collection comes in pages with one random series number. They gather beside the key's value, which only the last
// replaces. A page out of turn gets an error. They go at a CANCEL, which needs no id, at another first page, after
// 5 minutes without the next, or after 5 s if the key is then deleted.
//
// A deleted key's version becomes its slot's floor. So only a user who may write every key can restore one above both 2^30
// and the key's stamp, and not from a script. Versions may be up to 2^52, with FORCE 1.5 times that, and with IMPORT and
// an admin's rights 1.75 times. So whatever a writer does leaves room for backups.
func parseRestore(o op.Op, args [][]byte) (op.Op, error) {
	o.Value = args[1]
	args, err := parseRestoredVersion(&o, args[0], args[2:])
	if err != nil {
		return o, err
	}
	if last := len(args) - 1; last >= 0 && Is(args[last], "nx") {
		o.If, args = op.IfAbsent, args[:last]
	} else if last >= 2 && Is(args[last-2], "nx") && Is(args[last-1], "below") {
		floor, err := parseVersion(args[last])
		if err != nil {
			return o, err
		}
		o.If, o.Number, args = op.IfAbsentBelow, int64(floor), args[:last-2]
	}
	if last := max(len(args)-tieWords, 0); isTie(&o, args[last:], op.Bound) {
		_, err = takeTie(&o, args[last:], op.Bound)
		args = args[:last]
	}
	if len(args) >= 2 && Is(args[0], "type") {
		o.Type, args = op.TypeNamed(args[1]), args[2:]
	}
	if len(args) > 0 && o.Type != op.String && err == nil {
		args, err = takePage(&o, args)
	}
	switch {
	case err != nil:
	case !o.Type.Valid():
		err = errSyntax
	case len(args) == 2 && Is(args[0], "pxat"):
		err = atMillis.setPositive(&o, args[1])
	case len(args) == 3 && Is(args[0], "lease") && o.Type == op.String && o.Tie == op.Untied:
		if o, err = parseRenew(o, args[1:]); err == nil && (o.Token == 0 || o.Token > o.Version) {
			err = errVersion
		}
	case len(args) > 0:
		err = errSyntax
	}
	return o, err
}
