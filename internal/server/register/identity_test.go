package register

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/script"
)

func TestARepeatOfAForgottenScriptGetsItsReply(t *testing.T) {
	const source = "return(redis.call('INCRBY',KEYS[1],ARGV[1]))"
	o := newOwner(t)
	bySHA := func(lane string, step int) string {
		return fmt.Sprintf("ONCE %s EVALSHA %s 1 k %d -> ", o.acking(lane), script.DigestOf([]byte(source)), step)
	}
	o.expect(bySHA("a", 5)+"-NOSCRIPT", "ONCE "+o.acking("a")+" EVAL "+source+" 1 k 5 -> 5", bySHA("b", 2)+"7")
	o.scripts.Flush()
	o.expect(bySHA("a", 5)+"5", bySHA("b", 2)+"7", bySHA("b", 3)+"-NOSCRIPT", `GET k -> "7"`)
}

func TestARepeatMayRespellAnOptionButNoMember(t *testing.T) {
	o := newOwner(t)
	once := "ONCE " + o.id("a")
	o.expect(once+" ZADD k NX CH 1 NX -> 1", once+" zadd k nx Ch 1 NX -> 1", once+" ZADD k NX CH 1 nx -> -IDREUSED")
}

// Earlier releases hash a command's bytes, and release 5 does so with op.Confined.
func TestARepeatMatchesWhateverItsUsersRightsAndItsFirstOwnersRelease(t *testing.T) {
	const restore = "REG.RESTORE k 2000000000 v"
	for _, text := range []string{"EVAL return(1) 1 k", "ZADD k NX 1 a", restore, "MULTI " + restore} {
		for _, release := range []int{5, 6, 7} {
			o := newOwner(t)
			free, limited := o.withRights(text, false), o.withRights(text, true)
			first := o.withRights(text, false)
			op.SetConfined(first, release == 5)
			hash := uint32(xxh3.Hash(op.Command(first)))
			o.open()
			want := "77"
			if release < 7 {
				o.register.receipts.add(idOf(first), hash, op.AppendInt(nil, 77))
				o.register.Renew()
			} else {
				want = o.render(o.register.Apply(first, nil))
			}
			o.seal()
			o.check(fmt.Sprint(text, " after release ", release), o.run(free)+o.run(limited), want+want)
		}
	}
}

func (o *owner) withRights(text string, limited bool) []byte {
	text, inMulti := strings.CutPrefix(text, "MULTI ")
	p, err := o.parse(strings.Fields(text)...)
	if limited {
		op.Restrain(p.Op)
	}
	if inMulti && err == nil {
		p, err = (&command.Transaction{Steps: []command.Parsed{p}}).Join()
	}
	if err != nil {
		o.tb.Fatal(err)
	}
	op.SetConfined(p.Op, limited)
	return op.AppendWithID(nil, op.ID{Lane: 1, Time: startWall}, p.Op)
}
