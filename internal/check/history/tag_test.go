package history

import (
	"testing"
	"time"
)

// tagCall is an operation on a tag, which is sent at a time and takes 5 ns. It has no answers if its reply was lost.
type tagCall struct {
	at      time.Duration
	conn    uint32
	steps   []Step
	answers []Answer
}

func checkCalls(calls []tagCall) error {
	tag, ops := NewTag(2), []Op{}
	for i, c := range calls {
		op := Op{Command: tag.Command(c.steps), Answer: Answer{Outcome: Lost}, Call: c.at, Return: c.at + 5, Conn: c.conn, Seq: uint32(i)}
		if c.answers != nil {
			op.Answer = tag.Answer(c.answers)
		}
		ops = append(ops, op)
	}
	return tag.Check(ops)
}

func TestATagIsCheckedAsOneObject(t *testing.T) {
	set := func(key int) Step { return Step{Command: Command{Kind: Set, Value: 7}, Key: key} }
	absent, made, seen := Answer{}, Answer{Version: 1, Applied: true}, Answer{Version: 1, Seen: 7}
	read := func(at time.Duration, conn uint32, answers ...Answer) tagCall {
		return tagCall{at, conn, NewTag(len(answers)).steps[0], answers}
	}
	lost := tagCall{steps: []Step{set(0), set(1)}}
	acquire := tagCall{0, 0, []Step{{Command: Command{Kind: Acquire, Value: 7, TTL: 100}}}, []Answer{{Version: 1, Seen: 7, Applied: true}}}
	bind := func(token uint64) tagCall {
		return tagCall{10, 0, []Step{{Command: set(1).Command, Key: 1, Token: token, Binds: true}}, []Answer{made}}
	}
	for name, story := range map[string]struct {
		lawful bool
		calls  []tagCall
	}{
		"a lost write that ran":                  {true, []tagCall{lost, read(10, 0, seen, seen)}},
		"a lost write that ran late":             {true, []tagCall{lost, read(10, 0, absent, absent), read(20, 0, seen, seen)}},
		"half of it":                             {false, []tagCall{lost, read(10, 0, seen, absent)}},
		"one half before the other":              {false, []tagCall{lost, read(10, 0, absent, seen), read(20, 0, seen, seen)}},
		"behind its connection's next command":   {false, []tagCall{{0, 1, lost.steps, nil}, read(10, 1, absent), read(20, 0, seen, seen)}},
		"overtaken on its second key":            {false, []tagCall{{0, 1, []Step{set(1), set(0)}, []Answer{made, made}}, read(1, 1, absent)}},
		"overtaken on another key":               {true, []tagCall{{0, 1, []Step{set(1)}, nil}, read(1, 1, absent), read(10, 0, absent, absent), read(20, 0, absent, seen)}},
		"a key that goes with its lease":         {true, []tagCall{acquire, bind(1), read(20, 0, seen, seen), read(200, 0, absent, absent)}},
		"both too early":                         {false, []tagCall{acquire, bind(1), read(20, 0, absent, absent)}},
		"a key that outlasts its lease":          {false, []tagCall{acquire, bind(1), read(200, 0, absent, seen)}},
		"a key that goes before its lease":       {false, []tagCall{acquire, bind(1), read(200, 0, seen, absent)}},
		"a write under a token that is not held": {false, []tagCall{acquire, bind(2)}},
	} {
		if err := checkCalls(story.calls); (err == nil) != story.lawful {
			t.Errorf("%s: %v", name, err)
		}
	}
}
