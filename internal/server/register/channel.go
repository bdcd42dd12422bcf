package register

import (
	"math"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
)

// This file joins package channel to a register. Each message raises the version, so no number of one is above that.

// IsKey reports whether an encoded head has a value that scans and exports show.
func IsKey(head []byte) bool { return HasValue(head) && TypeOf(head) != op.Channel }

// replacesChannel reports whether an operation would end a channel or change its life, which only a delete or an import may.
func replacesChannel(o *op.Op) bool { return o.Code == op.Set || o.Code == op.Expire }

func (r *Register) log() channel.Log { return channel.Log{Queue: r.openMembers().Queue()} }

// runOnChannel runs an op.Publish or an op.Listen. The error is no op.Fault, since release 7 must be able to read it in a receipt.
func (r *Register) runOnChannel(o *op.Op, reply []byte) []byte {
	switch {
	case r.env.Channels == nil || !r.env.Channels.Cover(r.key):
		return op.AppendText(reply, op.Error, channel.ErrNotConfigured.Error())
	case o.Code == op.Listen:
		return r.listen(reply)
	case r.kind != op.Channel:
		return op.AppendBool(reply, false)
	}
	r.uncharged(r.trimChannel)
	r.log().Append(o, r.env.Wall/1000)
	r.touchChannel()
	return op.AppendBool(reply, true)
}

var channelLife = op.Op{Expiry: op.ExpireIn, Millis: channel.Life.Milliseconds()}

func (r *Register) listen(reply []byte) []byte {
	switch {
	case !r.present:
		r.touch()
		r.log().Begin(r.version, r.env.Wall/1000)
	case r.kind != op.Channel:
		return op.AppendFault(reply, op.WrongType)
	case r.expiry.until() > channel.Life-channel.RenewAfter/2 && !r.expiry.disputed:
		return r.appendMessages(reply, math.MaxUint64)
	default:
		r.trimChannel()
	}
	r.touchChannel()
	r.setExpiry(&channelLife)
	return r.appendMessages(reply, math.MaxUint64)
}

func (r *Register) trimChannel() {
	r.log().Trim(r.env.Wall / 1000)
	r.work += r.members.TakeWork()
}

func (r *Register) touchChannel() {
	r.touch()
	r.kind, r.collected = op.Channel, int32(r.members.Size())
	r.endCommand()
}

func (r *Register) appendMessages(reply []byte, after uint64) []byte {
	if r.kind != op.Channel {
		return op.AppendNil(reply)
	}
	return r.log().AppendPage(reply, after)
}

// hasNoMessageAfter is false if the channel has ended, too.
func (r *Register) hasNoMessageAfter(number uint64) bool {
	return r.kind == op.Channel && r.load() && r.log().Last() == number
}
