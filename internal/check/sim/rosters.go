package sim

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/wire"
)

// A roster is a hash or a sorted set that stands for a number, as a document does. Each byte of that is the
// value or the score of a few members, which lie in different leaves. So one lost leaf garbles it.

const membersInField = 5

// addRosters gives them to one seed in three.
func (p *profile) addRosters(seed uint64) {
	if seed%3 == 2 && p.uses[0] != rush {
		p.uses = append(p.uses, roster)
	}
}

func (k *key) rosterType() op.Type {
	return []op.Type{op.Hash, op.SortedSet}[k.name[len(k.name)-1]%2]
}

func rosterMember(field, i int) []byte { return fmt.Appendf(nil, "%d.%d%*s", field, i, 25*i, "") }

func rosterValue(value int64, field int) []byte {
	return strconv.AppendInt(nil, value>>(8*field)&0xff, 10)
}

func (k *key) encodeRoster(value int64) []byte {
	var items [][]byte
	for n := range fields * membersInField {
		items = append(items, rosterMember(n%fields, n/fields), rosterValue(value, n%fields))
	}
	dump, _ := collection.DumpOf(k.rosterType(), items)
	return dump
}

// decodeRoster reads a field that has no members as zero.
func (k *key) decodeRoster(dump []byte) (value int64, _ error) {
	items, err := collection.Items(k.rosterType(), dump)
	var found [fields][]string
	for pair := range slices.Chunk(items, 2) {
		found[pair[0][0]-'0'] = append(found[pair[0][0]-'0'], string(pair[1]))
	}
	for field, values := range found {
		if len(values) == 0 {
			continue
		}
		n, ok := op.ParseInt([]byte(values[0]))
		if !ok || len(values) != membersInField || len(slices.Compact(values)) != 1 {
			return 0, fmt.Errorf("%w: a roster is garbled: %s", ErrUnsafe, bytes.Fields(bytes.Join(items, []byte(" "))))
		}
		value |= n << (8 * field)
	}
	return value, err
}

// rosterPatch is a transaction whose reply ends with the version.
func (o *operation) rosterPatch() op.Op {
	patch := op.Op{ID: o.id, Code: op.Multi}
	for _, args := range append(o.rosterWrites(), words("reg.stamp k")) {
		step, _ := command.Lookup(args[0]).Parse(args, nil, nil)
		patch.Items = wire.AppendBytes(patch.Items, step.Op)
	}
	return patch
}

// rosterWrites removes one member first, since a ZADD of the same scores would be no change.
func (o *operation) rosterWrites() [][][]byte {
	field := bits.TrailingZeros64(uint64(o.Mask)) / 8
	hset, zadd := words("hset k"), words("zadd k")
	for i := range membersInField {
		member, value := rosterMember(field, i), rosterValue(o.Value, field)
		hset, zadd = append(hset, member, value), append(zadd, value, member)
	}
	if o.key.rosterType() == op.Hash {
		return [][][]byte{hset}
	}
	return [][][]byte{append(words("zrem k"), rosterMember(field, 0)), zadd}
}

func words(line string) [][]byte { return bytes.Fields([]byte(line)) }

// fromRoster gives a reply the shape of that for a document.
func (o *operation) fromRoster(reply op.Reply) op.Reply {
	switch last := len(reply.Items) - 1; {
	case o.Kind == history.Get && reply.Kind == op.Nil:
		reply.Items = make([]op.Reply, 2)
	case o.Kind == history.Patch && last > 0:
		reply.Items = []op.Reply{{Token: op.Token{Int: 1}}, reply.Items[last]}
	}
	return reply
}
