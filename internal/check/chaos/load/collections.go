package load

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

const (
	collectors = 8
	// A collection has up to so many members, and changes between growing and shrinking after so many writes.
	collectedMembers, collectorsSpell = 300, 400
)

// collector checks a collection of one type. It alone writes it, so it knows each reply beforehand.
// Now and then it renames the collection, which must leave nothing behind.
type collector struct {
	solo
	kind       collectionKind
	key, spare string
	writes     int
	// numbers has the members of all but a list, with their values or scores.
	numbers map[string]int
	list    []string
}

type collectionKind struct {
	// change applies a write to the collector's copy, and returns it without its key, and the words of its reply.
	change func(c *collector, member string, grows bool) (command []string, reply []string)
	// read gives the whole collection, in groups of so many words.
	read  []string
	width int
}

var collectionKinds = []collectionKind{
	{numbering("HDEL", func(member string) []string { return []string{"HINCRBY", member, "1"} }), []string{"HGETALL"}, 2},
	{numbering("ZREM", func(member string) []string { return []string{"ZINCRBY", "1", member} }), []string{"ZRANGE", "0", "-1", "WITHSCORES"}, 2},
	{(*collector).changeSet, []string{"SMEMBERS"}, 1},
	{(*collector).changeList, []string{"LRANGE", "0", "-1"}, 0},
}

func numbering(remove string, increment func(member string) []string) func(*collector, string, bool) ([]string, []string) {
	return func(c *collector, member string, grows bool) ([]string, []string) {
		if !grows {
			return c.remove(remove, member)
		}
		c.numbers[member]++
		return increment(member), []string{strconv.Itoa(c.numbers[member])}
	}
}

func (c *collector) remove(name, member string) (command, reply []string) {
	defer delete(c.numbers, member)
	return []string{name, member}, []string{strconv.Itoa(min(c.numbers[member], 1))}
}

func (c *collector) changeSet(member string, grows bool) (command, reply []string) {
	if !grows {
		return c.remove("SREM", member)
	}
	reply = []string{strconv.Itoa(1 - c.numbers[member])}
	c.numbers[member] = 1
	return []string{"SADD", member}, reply
}

func (c *collector) changeList(member string, grows bool) (command, reply []string) {
	if grows {
		c.list = append(c.list, member)
		return []string{"RPUSH", member}, []string{strconv.Itoa(len(c.list))}
	}
	reply = c.list[:min(len(c.list), 1)]
	c.list = c.list[len(reply):]
	return []string{"LPOP"}, reply
}

func (c *caller) collect(stop context.Context, kind collectionKind) {
	k := collector{solo: solo{caller: c}, kind: kind}
	k.repeat(stop, func() {
		k.key, k.writes, k.numbers, k.list = c.newKey(&class{name: "collection"}), 0, map[string]int{}, nil
		k.spare = fmt.Sprintf("{%s}%s", keyslot.Tag([]byte(k.key)), k.key)
	}, k.round)
}

func (c *collector) round() error {
	if c.oneIn(8) {
		return c.inspect()
	}
	return c.change()
}

func (c *collector) change() error {
	if c.oneIn(32) && len(c.numbers)+len(c.list) > 0 {
		c.key, c.spare = c.spare, c.key
		return c.expect(c.once("collect", "RENAMENX", c.spare, c.key), []string{"1"})
	}
	number := c.rng.IntN(collectedMembers)
	grows := c.oneIn(4) == (c.writes/collectorsSpell%2 == 1)
	command, reply := c.kind.change(c, strconv.Itoa(number)+padding[:number%64], grows)
	c.writes++
	return c.expect(c.once("collect", slices.Insert(command, 1, c.key)...), reply)
}

func (c *collector) expect(command, want []string) error {
	reply, err := c.insist(command)
	if err != nil {
		return err
	}
	if !slices.Equal(wordsOf(reply), want) {
		return fmt.Errorf("a collection has gone wrong: %.100q got %.100s, not %.100q", command, reply, want)
	}
	c.collected.Add(1)
	return nil
}

func (c *collector) inspect() error {
	reply, err := c.insist(slices.Insert(slices.Clone(c.kind.read), 1, c.key))
	if err != nil {
		return err
	}
	list, numbers := c.kind.parse(reply)
	if !slices.Equal(list, c.list) || !maps.Equal(numbers, c.numbers) {
		return fmt.Errorf("a collection has gone wrong: %s should have %d members, and is %.400s", c.key, len(c.numbers)+len(c.list), reply)
	}
	return nil
}

// parse takes the reply to read.
func (k collectionKind) parse(reply resp.Value) ([]string, map[string]int) {
	list, numbers := wordsOf(reply), map[string]int{}
	for width := k.width; width > 0 && len(list) >= width; list = list[width:] {
		number := 1
		if width == 2 {
			number, _ = strconv.Atoi(list[1])
		}
		numbers[list[0]] += number
	}
	return list, numbers
}

func wordsOf(reply resp.Value) (words []string) {
	switch reply.Kind {
	case resp.Integer:
		return []string{strconv.FormatInt(reply.Int, 10)}
	case resp.Bulk:
		return []string{string(reply.Bytes)}
	default:
		for _, elem := range reply.Elems {
			words = append(words, wordsOf(elem)...)
		}
		return words
	}
}
