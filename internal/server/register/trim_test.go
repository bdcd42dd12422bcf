package register

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/script"
)

func TestATrimOfALargeSortedSetRemovesFewOrKeepsFew(t *testing.T) {
	o := newOwner(t)
	o.growBy("zset", 140_000, 36)
	o.expect("ZREMRANGEBYRANK k 0 29999 -> -ERR the command would rewrite", "ZPOPMIN k 15000 -> -ERR the command would rewrite", "ZCARD k -> 140000",
		"ZREMRANGEBYRANK k 500 -501 -> 139000")
	o.failOver()
	o.expect(fmt.Sprintf("ZRANK k %036d -> 500", 139_500), fmt.Sprintf("ZRANK k %036d -> 499", 499), fmt.Sprintf("ZRANK k %036d -> nil", 500),
		"ZREMRANGEBYRANK k 1 -1 -> 999", fmt.Sprintf("ZREM k %036d -> 1", 0), "EXISTS k -> 0")
}

func TestATrimOfFewLongMembersRunsWhateverStays(t *testing.T) {
	for _, count := range []int{4400, 4600, 4840, 5000} { // 4,840 leave just under 8 MiB.
		o := newOwner(t)
		o.growBy("zset", 9000, 2000)
		o.expect(fmt.Sprintf("ZREMRANGEBYRANK k 0 %d -> %d", count-1, count))
		o.failOver()
		o.expect(fmt.Sprint("ZCARD k -> ", 9000-count), fmt.Sprintf("ZRANK k %02000d -> nil", count-1), fmt.Sprintf("ZRANK k %02000d -> 0", count))
	}
}

func TestAStepThatCannotFitItsBudgetIsRefusedBeforeItBegins(t *testing.T) {
	for kind, commands := range map[string][]string{"zset": {"ZREMRANGEBYRANK k 0 -9"}, "list": {"LPOS k x", "LREM k 0 x", "LTRIM k 0 0"}} {
		o := newOwner(t)
		o.growBy(kind, 240_000, 6)
		for _, text := range commands {
			o.check(text, o.multi(strings.Fields(text)), "-ERR the ")
			o.register.TakeWork(0)
			o.register.Apply(o.encode(strings.Fields("EVAL redis.pcall(unpack(ARGV)) 1 k "+text)...), nil)
			if work := o.register.TakeWork(0); !o.register.Outgrown() || work > 2*script.MostWork {
				t.Errorf("%s in a script is not left to slices, or takes %v", text, work)
			}
		}
	}
}

func TestNoCommandGoesThroughAllOfTheLongestList(t *testing.T) {
	o := newOwner(t)
	o.alone = true
	push := append([]string{"RPUSH", "k"}, slices.Repeat([]string{"0"}, 16_000)...)
	for range 270 {
		o.do(push...)
	}
	const refused = " -> -ERR the command would go through over"
	o.expect("LREM k 0 0"+refused, "LPOS k 1"+refused, "LTRIM k 0 2160000"+refused, "LPOS k 1 MAXLEN 2097152 -> nil",
		"LREM k 10001 0 -> -ERR the command would rewrite", "LREM k -5 0 -> 5", "LTRIM k 2160000 2160002 -> OK", "LREM k 0 0 -> 3", "EXISTS k -> 0")
}
