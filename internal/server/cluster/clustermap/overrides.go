package clustermap

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
)

// Most revisions of a running cluster only give a few hot slots other owners or heirs. Among 1,000
// nodes the whole map is 180 KB, and costs each node 10 ms to read and store. So such a revision
// travels as its overrides alone, and shares everything else with the map before it.

// storedEvery bounds the revisions that a node forgets when it restarts.
const storedEvery = 1000

// MayBeForgotten reports whether a node that has an earlier map need not store this one.
func (m *Map) MayBeForgotten(earlier *Map) bool {
	return earlier != nil && m.Base() == earlier.Base() && maps.Equal(m.Distances, earlier.Distances) &&
		m.Number/storedEvery == earlier.Number/storedEvery
}

// Overtake is Finish for an edit that has not read the map's register. That may hold a revision
// which all nodes have forgotten, and it must not pass for the newer.
func (d *Editor) Overtake() (*Map, error) {
	if d.changed() {
		d.Number += storedEvery
	}
	return d.Finish()
}

// Overrides is a revision, for a node that has another one with the same Base.
type Overrides struct {
	Revision Revision                 `json:"revision"`
	Owners   map[uint16]engine.NodeID `json:"owners,omitempty"`
	Heirs    map[uint16]engine.NodeID `json:"heirs,omitempty"`
	// Distances come with them, since on full machines queues pass for distances, and change as often.
	Distances map[engine.NodeID]placement.Distance `json:"distances,omitempty"`
}

// Base is a hash of all that a map says, but for what Overrides has. It is zero for a nil map.
func (m *Map) Base() uint64 {
	if m == nil {
		return 0
	}
	return m.base()
}

// Membership is the same for revisions that differ only in what a cluster keeps changing by itself, and that
// bears on no slot's members: the overrides, the seniority and the secrets of tickets.
func (m *Map) Membership() uint64 {
	if m == nil {
		return 0
	}
	return m.membership()
}

func membershipOf(c Contents) func() uint64 {
	c.Elders, c.Tickets = nil, TicketSecrets{}
	return baseOf(c)
}

func baseOf(c Contents) func() uint64 {
	return sync.OnceValue(func() uint64 {
		c.Number, c.Owners, c.Heirs, c.Distances = 0, nil, nil, nil
		data, _ := json.Marshal(&c) // It has been decoded, so it can be encoded.
		return xxh3.Hash(data)
	})
}

// Overrides returns what tells m from other maps with its Base.
func (m *Map) Overrides() *Overrides { return &Overrides{m.Revision(), m.Owners, m.Heirs, m.Distances} }

// With returns the revision that the overrides stand for. It fails if that has another Base.
func (m *Map) With(o *Overrides) (*Map, error) {
	next := *m
	next.Number, next.Owners, next.Heirs, next.Distances = o.Revision.Number, o.Owners, o.Heirs, o.Distances
	if err := next.validateOverrides(); err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	data, err := json.Marshal(&next.Contents)
	if err != nil {
		return nil, err
	}
	if next.encoded, next.hash = data, xxh3.Hash(data); next.hash != o.Revision.Hash {
		return nil, errors.New("cluster map: the overrides are for another map")
	}
	if !maps.Equal(m.Distances, o.Distances) {
		next.planned, next.natural = next.tables()
	}
	next.table = next.natural.With(o.Owners, o.Heirs)
	return &next, nil
}

func (c *Contents) validateOverrides() error {
	if max(len(c.Owners), len(c.Heirs)) > MaxOwners {
		return errors.New("too many slots have another owner or heir")
	}
	for _, slot := range c.Overridden() {
		if slot >= engine.Slots {
			return fmt.Errorf("there is no slot %d", slot)
		}
	}
	return nil
}
