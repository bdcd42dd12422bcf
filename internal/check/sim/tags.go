package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// A tag is several keys of one slot, its members, which operations read and change together. To clients
// and to the verdict it is one key. Its accounts only pass amounts among themselves, so their sum stays zero.

var memberUses = []use{counter, counter, counter, lease, setting, document, roster}

const (
	accounts, tagLease = 3, 3
	// From this seed on, one in tagEvery has tags.
	firstTagSeed, tagEvery = 100_000, 5
)

// tagged is the part of a key that only a tag has.
type tagged struct {
	*history.Tag
	members []*key
	// steps is indexed by a command's value.
	steps [][]history.Step
	// favoured are the members that most operations use.
	favoured []int
}

// addTags leaves no other keys, and makes takeovers and catch-ups go one key at a time more often.
func (p *profile) addTags(t *timeline) {
	p.uses, p.keys = []use{tag}, min(p.keys, 1+p.slots)
	p.limits.PageRecords = pick(t.rng, p.limits.PageRecords, 1)
}

func (w *world) newTag(k *key) *tagged {
	t := &tagged{steps: make([][]history.Step, 1)}
	for i, u := range memberUses {
		t.members = append(t.members, &key{name: fmt.Sprint(k.name, ".", i, ".", w.rng.IntN(2)), use: u, token: k.token})
		t.steps[0] = append(t.steps[0], history.Step{Command: history.Command{Kind: history.Get}, Key: i})
	}
	t.Tag, t.favoured = history.NewTag(len(t.members)), w.rng.Perm(len(t.members))[:2+w.rng.IntN(len(t.members)-1)]
	return t
}

// draw makes up an operation, in which each step reads with the given chance.
func (t *tagged) draw(w *world, reads float64) history.Command {
	var steps []history.Step
	for range pick(w.rng, 1, 1, 2, 2, 3) {
		steps = t.addStep(w, steps, pick(w.rng, t.favoured...), reads)
	}
	if reads < 1 && w.chance(0.1) {
		steps = t.addStep(w, steps, tagLease, 0)
	}
	return t.add(w, steps)
}

func (t *tagged) add(w *world, steps []history.Step) history.Command {
	t.steps = append(t.steps, steps)
	promised := slices.Clone(steps)
	for i, step := range promised {
		promised[i].TTL = w.promisedTerm(t.members[step.Key], step.TTL)
	}
	return t.Command(promised)
}

func (t *tagged) addStep(w *world, steps []history.Step, member int, reads float64) []history.Step {
	step := history.Step{Command: t.members[member].draw(w, reads), Key: member}
	step.HasIf = false
	switch {
	case step.Kind == history.Get || member == tagLease:
	case member < accounts:
		step.Command = history.Command{Kind: history.Add}
		if other := w.rng.IntN(accounts); other != member {
			step.Value = 1 + w.rng.Int64N(9)
			return append(steps, step, history.Step{Command: history.Command{Kind: history.Add, Value: -step.Value}, Key: other})
		}
	case w.chance(0.4) && (step.Kind != history.Patch || t.members[member].use != roster):
		step.Lease, step.Token, step.Binds = tagLease, t.members[tagLease].token, step.Kind == history.Set && w.chance(0.7)
	}
	return append(steps, step)
}

// firstKey returns the one that the operation is sent to.
func (o *operation) firstKey() *key {
	if t := o.key.tagged; t != nil {
		return t.members[t.steps[o.Value][0].Key]
	}
	return o.key
}

func (t *tagged) operation(step *history.Step) *operation {
	return &operation{Command: step.Command, key: t.members[step.Key]}
}

// commands returns those that make up a step.
func (t *tagged) commands(step *history.Step) (commands []op.Op) {
	whole := t.operation(step).op()
	if whole.Code != op.Multi {
		return []op.Op{whole}
	}
	for items := wire.NewReader(whole.Items); items.Len() > 0; {
		commands = append(commands, op.Op{})
		commands[len(commands)-1].Decode(items.Bytes())
	}
	return commands
}

// op makes a transaction, unless there is only one command.
func (t *tagged) op(o *operation) op.Op {
	var named []int
	var keys []byte
	place := func(member int) op.Place {
		if !slices.Contains(named, member) {
			if named = append(named, member); len(named) > 1 {
				keys = wire.AppendBytes(keys, []byte(t.members[member].name))
			}
		}
		return op.Place(slices.Index(named, member))
	}
	var all []op.Op
	whole := op.Op{Code: op.Multi}
	for _, step := range t.steps[o.Value] {
		for _, c := range t.commands(&step) {
			if c.At = place(step.Key); step.Token != 0 {
				c.Tie, c.LeaseAt, c.LeaseToken = op.IfLease, place(step.Lease), step.Token
			}
			if step.Binds {
				c.Tie = op.Bound
			}
			all, whole.Items = append(all, c), wire.AppendBytes(whole.Items, c.Append(nil))
		}
	}
	if len(all) == 1 {
		whole = all[0]
	}
	whole.ID, whole.Keys = o.id, keys
	return whole
}

func (t *tagged) answer(o *operation, reply op.Reply) (history.Answer, error) {
	replies := reply.Items
	if t.op(o).Code != op.Multi {
		replies = []op.Reply{reply}
	}
	var answers []history.Answer
	for _, step := range t.steps[o.Value] {
		count := len(t.commands(&step))
		if len(replies) < count {
			return history.Answer{}, errors.Join(errors.New("too few replies"), reply.Err())
		}
		own := replies[0]
		if count > 1 {
			own = op.Reply{Items: replies[:count]}
		}
		answer, err := t.operation(&step).read(own)
		if err != nil {
			return answer, err
		}
		t.members[step.Key].note(&history.Op{Command: step.Command, Answer: answer})
		answers, replies = append(answers, answer), replies[count:]
	}
	if o.Value == 0 && answers[0].Seen+answers[1].Seen+answers[2].Seen != 0 {
		return history.Answer{}, fmt.Errorf("%w: the accounts do not add up: %+v", ErrUnsafe, answers[:accounts])
	}
	return t.Answer(answers), nil
}

// checkListed compares a scan with a read just after it. Only a key that may have changed between them is excused.
func (w *world) checkListed(k *key, listed map[string]int) {
	before := k.history[len(k.history)-1].Answer
	if w.insist(&operation{Command: history.Command{Kind: history.Get}, key: k}, false) != before {
		return
	}
	for _, m := range k.tagged.members {
		if uint64(listed[m.name]) != min(m.version, 1) && k.doubts == 0 {
			w.failf("%w: a scan lists %s %d times, at version %d", ErrUnsafe, m.name, listed[m.name], m.version)
		}
	}
}
