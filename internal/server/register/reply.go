package register

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
)

// appendBefore appends the replies that tell of the state before the operation.
func (r *Register) appendBefore(reply []byte, shape op.Shape) []byte {
	switch shape {
	case op.OldValue:
		return r.appendValue(reply)
	case op.OldValueList:
		return r.appendValue(op.AppendArray(reply, 1))
	default:
		return reply
	}
}

// appendAfter appends all other replies.
func (r *Register) appendAfter(reply []byte, o *op.Op, out *outcome) []byte {
	switch o.Shape {
	case op.Verdict:
		return r.appendVerdict(op.AppendArray(reply, 2), out)
	case op.VerdictNumber:
		return op.AppendInt(r.appendVerdict(op.AppendArray(reply, 3), out), out.sum)
	case op.VerdictValue:
		return r.appendValue(r.appendVerdict(op.AppendArray(reply, 3), out))
	case op.Versioned:
		return r.appendVersioned(reply)
	case op.Applied:
		return op.AppendBool(reply, out.applied)
	case op.OKOrNil:
		if out.applied {
			return op.AppendOK(reply)
		}
		return op.AppendNil(reply)
	case op.Length:
		return op.AppendInt(reply, int64(r.valueSize()))
	case op.Usage:
		if !r.present {
			return op.AppendNil(reply)
		}
		return op.AppendInt(reply, op.EstimateUsage(int64(len(r.key)), int64(r.valueSize())))
	case op.Sum, op.SumAndStep:
		return appendSum(reply, o, out)
	case op.TypeName:
		if r.present {
			return op.AppendText(reply, op.Status, r.kind.String())
		}
		return op.AppendText(reply, op.Status, "none")
	case op.TTLSeconds, op.TTLMillis:
		r.noteTold()
		return r.appendTime(reply, r.millisLeft(), o.Shape == op.TTLSeconds)
	case op.DeadlineSeconds, op.DeadlineMillis:
		r.noteTold()
		return r.appendTime(reply, r.deadline(), o.Shape == op.DeadlineSeconds)
	case op.Dump:
		if o.Token != 0 { // Only a command by itself can read under a cut.
			return op.AppendFault(reply, op.CutEnded)
		}
		return r.appendDumped(reply, o)
	case op.Stamp:
		return op.AppendInt(reply, int64(r.stamp()))
	case op.FloorAndIDs:
		if o.Number == op.AgreedTime {
			r.needTimeOfDay()
		}
		reply = op.AppendInt(op.AppendArray(reply, 4), int64(r.env.BaseVersion))
		reply = op.AppendInt(op.AppendInt(reply, r.env.BaseHorizon/1000), r.env.LatestEverRun()/1000+1)
		return op.AppendInt(reply, r.env.Wall/1000)
	case op.Floor:
		return op.AppendInt(reply, int64(r.env.BaseVersion))
	default:
		return reply
	}
}

// appendVerdict gives a deletion its own version, though the register then
// reads as version 0.
func (r *Register) appendVerdict(reply []byte, out *outcome) []byte {
	version := r.version
	if !out.applied {
		version = r.visibleVersion()
	}
	return op.AppendInt(op.AppendBool(reply, out.applied), int64(version))
}

func (r *Register) appendVersioned(reply []byte) []byte {
	return r.appendWatched(op.AppendInt(op.AppendArray(reply, 2), int64(r.visibleVersion())))
}

// appendAwaited appends the reply to an op.Wait.
func (r *Register) appendAwaited(reply []byte, o *op.Op) []byte {
	switch {
	case o.Shape == op.Messages:
		return r.appendMessages(reply, o.Version)
	case o.Shape != op.News:
		return r.appendVersioned(reply)
	case r.kind == op.Channel && o.Flags&op.OnlyKeys != 0:
		return op.AppendNil(op.AppendInt(op.AppendArray(reply, 2), int64(r.stamp())))
	}
	return r.appendNews(reply, o.Version)
}

// appendNews leaves out a value that the asker has. An absence is always reported, since
// version 0 does not say which one the asker has seen.
func (r *Register) appendNews(reply []byte, known uint64) []byte {
	if r.present && r.version == known {
		return op.AppendNil(reply)
	}
	return r.appendWatched(op.AppendInt(op.AppendArray(reply, 2), int64(r.stamp())))
}

// appendWatched gives a collection's type in the place of its value.
func (r *Register) appendWatched(reply []byte) []byte {
	if r.kind != op.String {
		return op.AppendText(reply, op.Bulk, r.kind.String())
	}
	return r.appendValue(reply)
}

func (r *Register) appendValue(reply []byte) []byte {
	if !r.present || r.kind != op.String {
		return op.AppendNil(reply)
	}
	if r.omitsValue {
		r.omitsValue = false
		return appendBulk(reply, nil)
	}
	return appendBulk(reply, r.value)
}

// appendBulk borrows the room for a large text, and some for what frames it.
func appendBulk(reply, text []byte) []byte {
	if len(text) >= pool.Least {
		reply = pool.Grow(reply, len(text)+2*binary.MaxVarintLen64)
	}
	return op.AppendText(reply, op.Bulk, text)
}

// appendTime follows TTL: -2 if absent, -1 with no expiry, and seconds rounded
// to the nearest.
func (r *Register) appendTime(reply []byte, millis int64, inSeconds bool) []byte {
	switch {
	case !r.present:
		return op.AppendInt(reply, -2)
	case inSeconds && millis >= 0:
		return op.AppendInt(reply, millis/1000+millis%1000/500)
	}
	return op.AppendInt(reply, millis)
}

func appendSum(reply []byte, o *op.Op, out *outcome) []byte {
	switch isFloat := o.Code == op.AddFloat; {
	case o.Shape == op.Sum && isFloat:
		return op.AppendText(reply, op.Bulk, out.floatSum)
	case o.Shape == op.Sum:
		return op.AppendInt(reply, out.sum)
	case isFloat:
		return op.AppendText(op.AppendText(op.AppendArray(reply, 2), op.Double, out.floatSum), op.Double, out.floatStep)
	}
	return op.AppendInt(op.AppendInt(op.AppendArray(reply, 2), out.sum), out.step)
}
