package register

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// onFullNodes has some keys, in a slot whose members are at a level.
func onFullNodes(t *testing.T, level ceiling.Level, noRoom op.Fault) *tagged {
	g, jobs := newTagged(t), []string{"ZADD", "#jobs"}
	for i := range 200 {
		jobs = append(jobs, fmt.Sprint(1799152840+i, ".1234567"), fmt.Sprint("job", i))
	}
	g.reply(false, jobs...)
	g.expect("MSET #state done #large "+strings.Repeat("x", 2000)+" -> OK", `LEASE.ACQUIRE #lease me 5000 -> [1 1 "me"]`)
	g.prepare = func(o *owner) { o.env.Fullness, o.env.NoRoom = level, noRoom }
	g.endRound(g.prepare)
	return g
}

func TestRoomGoesByTheWholeOperation(t *testing.T) {
	const script = "ONCE a:1 EVAL redis.call(unpack(ARGV))redis.call('DEL',KEYS[2]) 2 "
	for command, last := range map[string]ceiling.Level{
		"DEL #absent #large":                   ceiling.Reached,
		"ONCE a:1 DEL #large #absent":          ceiling.Reached,
		"ONCE a:1 DEL #absent #large":          ceiling.Scarce,
		"ONCE a:1 DEL #absent #gone":           ceiling.Full,
		"ONCE a:1 ZPOPMIN #jobs 100":           ceiling.Scarce,
		script + "#state #large GET #state":    ceiling.Scarce,
		script + "#new #large SET #new 1":      ceiling.Full,
		script + "#new #state SET #new 1":      ceiling.Roomy,
		"RENAME #large #new":                   ceiling.Roomy,
		"REG.SET #state done BOUND #lease 1":   ceiling.Roomy,
		"REG.SET #state done IFLEASE #lease 1": ceiling.Scarce,
	} {
		for level := ceiling.Full; level <= ceiling.Reached; level++ {
			reply := onFullNodes(t, level, op.MemoryFull).reply(false, strings.Fields(command)...).String()
			if strings.HasPrefix(reply, "-OOM") != (level > last) || strings.HasPrefix(reply, "-ERR") {
				t.Errorf("at level %d, %s gives %.40s", level, command, reply)
			}
		}
	}
}

// Members at their brim would refuse that state, since its undo still holds the value.
func TestAValueThatAnUndoKeepsMakesNoRoomOnADiskForAReceipt(t *testing.T) {
	onFullNodes(t, ceiling.Reached, op.DiskFull).expect("ONCE a:1 DEL #large #state -> -TRYAGAIN", "ONCE b:1 DEL #large -> 1", "DEL #jobs #state -> 2")
}

func TestWhatIsFreedOutsideAPrefixMakesNoRoomWithin(t *testing.T) {
	atPrefixLimit(t, ceiling.Full).expect("SET #free "+strings.Repeat("x", 2000)+" -> OK",
		"ONCE a:1 EVAL return(redis.call('GETDEL',KEYS[2])) 2 #text #free -> -OOM", "DEL #free; SET #new 1 -> -OOM", "STRLEN #free -> 2000")
}
