package forward

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

// writeTo has a key for each letter.
func writeTo(letters string) *Request {
	o := op.Op{Code: op.Multi}
	for i := 1; i < len(letters); i++ {
		o.Keys = wire.AppendBytes(o.Keys, []byte{letters[i]})
	}
	return &Request{Kind: WriteOnce, Key: []byte{UserSpace, letters[0]}, Op: o.Append(nil), Session: 1}
}

var sharesAKey = map[[2]string]bool{{"ab", "b"}: true, {"b", "ab"}: true, {"ab", "cdb"}: true, {"ab", "cd"}: false}

func TestAWriteIsNotSentAgainBehindOneThatSharesAnyKey(t *testing.T) {
	for keys, shared := range sharesAKey {
		r := newRig(t)
		owner := r.elect(0, 1)
		r.submit(writeTo(keys[0]))
		r.submit(writeTo(keys[1]))
		tries, _ := r.forwards(owner)
		r.answer(owner, tries[1], msg.Answered)
		r.router.LinkBroken(owner.Peer)
		successor := r.elect(1, 2)
		r.Pass(parttest.Step)
		if again := len(successor.Take(msg.KindForward)) > 0; again == shared {
			t.Errorf("%v: the first is sent again: %t", keys, again)
		}
	}
}

func TestAnOwnerIsWarnedOfAWriteThatSharesAnyKeyWithAnEarlierOne(t *testing.T) {
	for keys, shared := range sharesAKey {
		r := newRig(t)
		owner := r.elect(0, 1)
		r.submit(writeTo(keys[0]))
		r.submit(writeTo(keys[1]))
		r.forwards(owner)
		r.router.LinkBroken(owner.Peer)
		successor := r.elect(1, 2)
		r.Pass(parttest.Step)
		if warned := len(successor.Take(msg.KindWarning)) > 0; warned != shared {
			t.Errorf("%v: the owner is warned: %t", keys, warned)
		}
	}
}
