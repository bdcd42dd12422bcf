package load

import (
	"fmt"
	"slices"
)

// witness is a caller that knows the state of its keys, which share a slot, after each of its writes.
type witness interface {
	// change makes at most one write.
	change() error
	state() string
	// restored gives the state that another cluster has. It may change the keys there.
	restored(reader *solo) (string, error)
	hangUp()
}

// newWitness takes turns at a tenant and each kind of collector. Its keys start so.
func (c *caller) newWitness(number int, start string) witness {
	if number%2 == 0 {
		t := &tenant{solo: solo{caller: c}}
		t.moveTo(start)
		return t
	}
	kind := collectionKinds[number/2%len(collectionKinds)]
	return &collector{solo: solo{caller: c}, kind: kind, key: start + "a", spare: start + "b", numbers: map[string]int{}}
}

// state has the values with the lease and without it, which shows the bindings.
func (t *tenant) state() string {
	after := *t
	after.vacate()
	return fmt.Sprintf("%s %q, and at its end %q", t.lease, t.values(), after.values())
}

func (t *tenant) restored(reader *solo) (string, error) {
	before, err := t.readAll(reader)
	if err != nil {
		return "", err
	}
	if _, err := reader.insist([]string{"DEL", t.lease}); err != nil {
		return "", err
	}
	after, err := t.readAll(reader)
	return fmt.Sprintf("%s %q, and at its end %q", t.lease, before, after), err
}

func (c *collector) state() string { return describeCollection(c.key, c.list, c.numbers) }

func (c *collector) restored(reader *solo) (state string, _ error) {
	for _, key := range []string{c.key, c.spare} {
		reply, err := reader.insist(slices.Insert(slices.Clone(c.kind.read), 1, key))
		if err != nil {
			return "", err
		}
		list, numbers := c.kind.parse(reply)
		state += describeCollection(key, list, numbers)
	}
	return state, nil
}

// describeCollection is empty for an absent one.
func describeCollection(key string, list []string, numbers map[string]int) string {
	if len(list)+len(numbers) == 0 {
		return ""
	}
	return fmt.Sprint(key, " ", list, numbers)
}
