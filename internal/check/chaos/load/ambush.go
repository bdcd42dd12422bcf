package load

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// ambushKeys is how many keys are tried for those that a node owns.
const ambushKeys = 256

// Ambush reads keys at their owner just as it wakes from a pause, in which they were written through another node. The
// owner has no write of theirs that a member could reject, so only its check of its epoch keeps it from giving the old values.
func (l *Load) Ambush(ctx context.Context, owner, other *Endpoint, pause func() (resume func())) error {
	reader, err := owner.talk(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	writer, err := other.talk(ctx)
	if err != nil {
		return err
	}
	defer writer.Close()
	keys, err := l.keysOf(ctx, owner, "ambush")
	if err != nil {
		return err
	}
	var reads, writes [][]string
	for _, key := range keys {
		reads, writes = append(reads, []string{"GET", key}), append(writes, []string{"SET", key, "new"})
	}
	if _, err := reader.exchange(slices.Repeat(reads, 4)...); err != nil { // A connection's depth grows with its replies.
		return err
	}
	resume := pause()
	written, err := writer.exchange(writes...)
	if err == nil {
		err = reader.send(reads...)
	}
	if resume(); err != nil {
		return err
	}
	values, err := reader.receive(len(reads))
	for i, value := range values {
		if written[i].Kind == resp.Simple && value.Kind == resp.Null {
			l.Breach(fmt.Sprintf("%s woke from a pause, and missed a write of %s that had been acknowledged", owner.addr, reads[i][1]))
		} else if written[i].Kind == resp.Simple && value.Kind == resp.Bulk {
			l.ambushed.Add(1)
		}
	}
	return err
}

// keysOf returns new keys that a node says that it owns.
func (l *Load) keysOf(ctx context.Context, owner *Endpoint, name string) (keys []string, _ error) {
	asker, err := owner.talk(ctx)
	if err != nil {
		return nil, err
	}
	defer asker.Close()
	routes, err := asker.exchange([]string{"CLUSTER", "ROUTES"})
	if err != nil {
		return nil, err
	}
	for range ambushKeys {
		if key := l.newKey(&class{name: name}); ownerOf(key, routes[0]) == owner.advertised {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// ownerOf returns the address that a reply to CLUSTER ROUTES gives for a key, if any.
func ownerOf(key string, routes resp.Value) string {
	if len(routes.Elems) < 2 {
		return ""
	}
	nodes, slot := routes.Elems[0].Elems, int64(keyslot.Of([]byte(key)))
	for _, span := range routes.Elems[1].Elems {
		if last, owner := span.Elems[0].Int, span.Elems[1].Int; slot <= last && owner >= 0 {
			return string(nodes[owner].Elems[0].Bytes)
		}
	}
	return ""
}
