package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

const banks, tellers, accounts = 6, 18, 4

// teller checks that changes to several keys are atomic. Each bank is a hash tag, and has several tellers. A transfer moves an amount
// between two accounts, does the same in a sorted set of all balances, and counts itself in a hash. So every read must find that the
// accounts add up to zero and agree with the sorted set, and a teller that its count rises by one.
type teller struct {
	solo
	bank, name string
	accounts   []string
	count      int64
}

// stepsScript runs the commands in ARGV, each with spaces between its words, and gives their replies as EXEC does. A number among them is counted to.
const stepsScript = `local replies = {}
for _, step in ipairs(ARGV) do
  local words = {}
  for word in step:gmatch('%S+') do words[#words + 1] = word end
  if tonumber(step) then for _ = 1, tonumber(step) do end else replies[#replies + 1] = redis.call(unpack(words)) end
end
return replies`

// longCount makes a script run in slices.
const longCount = "400000"

// padding makes a few members fill several leaves.
var padding = strings.Repeat("-", 200)

// accountMark is in the key of each account, after its bank's name.
const accountMark = "}:account:"

func (c *caller) tell(stop context.Context, bank int) {
	t := teller{solo: solo{caller: c}, bank: fmt.Sprintf("{%s:bank:%d", c.prefix, bank)}
	for i := range accounts {
		t.accounts = append(t.accounts, fmt.Sprint(t.bank, accountMark, i))
	}
	t.repeat(stop, func() { t.name, t.count = fmt.Sprint("t", c.nextKey.Add(1)), 0 }, func() error {
		if t.oneIn(2) {
			return t.transfer()
		}
		return t.audit()
	})
}

func (t *teller) balances() string { return t.bank + "}:balances" }

func (t *teller) transfer() error {
	steps, amount := [][]string{{"HINCRBY", t.bank + "}:counts", t.name, "1"}}, 1+t.rng.IntN(1_000_000)
	for _, change := range []string{strconv.Itoa(amount), strconv.Itoa(-amount)} {
		account := t.accounts[t.rng.IntN(accounts)]
		steps = append(steps, []string{"INCRBY", account, change}, []string{"ZINCRBY", t.balances(), change, account + padding})
	}
	counting := t.rng.IntN(len(steps)) // so that any key may have the receipt
	steps[0], steps[counting] = steps[counting], steps[0]
	reply, err := t.insist(t.atomically(t.name, steps)...)
	if t.count++; err != nil {
		return err
	}
	if len(reply.Elems) != len(steps) || reply.Elems[counting].Int != t.count {
		return fmt.Errorf("a transfer in %s} was lost or ran twice: number %d of %s got %.200s", t.bank, t.count, t.name, reply)
	}
	t.transfers.Add(1)
	return nil
}

// atomically makes writes a transaction or a script, under an id.
func (s *solo) atomically(lane string, steps [][]string) [][]string {
	if s.oneIn(2) {
		return inMulti(s.once(lane, "EXEC"), steps...)
	}
	var keys, args []string
	for _, step := range steps {
		keys, args = append(keys, step[1]), append(args, strings.Join(step, " "))
	}
	if s.config.OneRelease && s.oneIn(2) { // The script must find the others.
		keys = keys[:1]
	}
	if s.config.OneRelease && s.oneIn(32) {
		args = slices.Insert(args, s.rng.IntN(len(args)+1), longCount)
	}
	return [][]string{slices.Concat(s.once(lane, s.scriptCall()...), []string{strconv.Itoa(len(keys))}, keys, args)}
}

// scriptCall names the stepsScript. Now and then it loads a new spelling of that through one node, for another to look up.
func (s *solo) scriptCall() []string {
	if s.config.OneRelease && s.oneIn(16) {
		sha := s.attempt([]string{"SCRIPT", "LOAD", fmt.Sprint(stepsScript, " -- ", s.rng.Uint64())})
		if s.hangUp(); sha.Kind == resp.Bulk {
			return []string{"EVALSHA", string(sha.Bytes)}
		}
	}
	return []string{"EVAL", stepsScript}
}

func inMulti(exec []string, steps ...[]string) [][]string {
	return slices.Concat([][]string{{"MULTI"}}, steps, [][]string{exec})
}

func (t *teller) audit() error {
	reads := [][]string{append([]string{"MGET"}, t.accounts...)}
	if t.oneIn(2) {
		scores := []string{"ZMSCORE", t.balances()}
		for _, account := range t.accounts {
			scores = append(scores, account+padding)
		}
		reads = inMulti([]string{"EXEC"}, reads[0], scores)
	}
	reply, err := t.insist(reads...)
	if err != nil {
		return err
	}
	views := reply.Elems
	if len(reads) == 1 {
		views = []resp.Value{reply, reply}
	}
	if len(views) != 2 || views[0].String() != views[1].String() || !addsUp(views[0].Elems) {
		return fmt.Errorf("a transfer in %s} is not atomic: a read got %.200s", t.bank, reply)
	}
	return nil
}

func addsUp(balances []resp.Value) bool {
	var sum int64
	for _, balance := range balances {
		number, _ := resp.ParseInt(balance.Bytes)
		sum += number
	}
	return len(balances) == accounts && sum == 0
}

// bankSums adds up each bank's accounts in an export.
type bankSums map[string]int64

func (s bankSums) add(line []byte) {
	var item listed
	if bytes.Contains(line, []byte(accountMark)) && json.Unmarshal(line, &item) == nil {
		bank, _, _ := strings.Cut(item.Key, accountMark)
		balance, _ := strconv.ParseInt(item.Value, 10, 64)
		s[bank] += balance
	}
}
