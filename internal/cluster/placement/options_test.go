package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/paxos"
)

// A scheme gives each slot's members. These are the options that were weighed.
type scheme func(nodes []Node, before []Node) [][]Node

func ringScheme(nodes, before []Node) [][]Node {
	var l Layout
	if before != nil {
		l = Plan(l, before, 5)
	}
	table := NewTable(Plan(l, nodes, 5), nil)
	slots := make([][]Node, paxos.Slots)
	for slot := range slots {
		for _, id := range table.Members(uint16(slot)) {
			slots[slot] = append(slots[slot], nodes[id-1])
		}
	}
	return slots
}

// rendezvous ranks all nodes by a hash for each slot, one member to a host.
func rendezvous(nodes, _ []Node) [][]Node {
	slots := make([][]Node, paxos.Slots)
	for slot := range slots {
		score := func(n Node) uint64 {
			return xxh3.HashSeed([]byte{byte(n.ID), byte(n.ID >> 8), byte(slot), byte(slot >> 8)}, 1)
		}
		ranked := slices.SortedFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(score(a), score(b)) })
		for _, n := range ranked {
			if len(slots[slot]) < 5 && !slices.ContainsFunc(slots[slot], func(m Node) bool { return m.Host == n.Host }) {
				slots[slot] = append(slots[slot], n)
			}
		}
	}
	return slots
}

// cells cuts the ring into disjoint groups of five. A remainder stays idle.
func cells(nodes, before []Node) [][]Node {
	if before != nil {
		nodes = nodes[:len(nodes)/5*5]
	}
	ring := Plan(Layout{}, nodes, 5).Ring
	slots := make([][]Node, paxos.Slots)
	for slot := range slots {
		for _, id := range ring[slot*(len(ring)/5)/paxos.Slots*5:][:5] {
			slots[slot] = append(slots[slot], nodes[id-1])
		}
	}
	return slots
}

func TestCompareSchemes(t *testing.T) {
	for _, perHost := range []int{1, 10} {
		for name, s := range map[string]scheme{"ring": ringScheme, "rendezvous": rendezvous, "cells": cells} {
			all := fleet(1001, perHost, 1)
			slots := s(all[:1000], nil)
			triples, peers, held := map[[3]string]bool{}, map[[2]paxos.NodeID]bool{}, make([]int, 1000)
			for _, members := range slots {
				for _, a := range members {
					held[a.ID-1]++
					for _, b := range members {
						peers[[2]paxos.NodeID{a.ID, b.ID}] = true
						for _, c := range members {
							if a.Host < b.Host && b.Host < c.Host {
								triples[[3]string{a.Host, b.Host, c.Host}] = true
							}
						}
					}
				}
			}
			copies := 0
			for slot, members := range s(all, all[:1000]) {
				for _, n := range members {
					if !slices.Contains(slots[slot], n) {
						copies++
					}
				}
			}
			hosts := 1000 / perHost
			fmt.Printf("%d hosts, %s: %d fatal triples, chance %.2g, %.0f peers, holds %d-%d, one join copies %d\n", hosts, name, len(triples),
				float64(6*len(triples))/float64(hosts*(hosts-1)*(hosts-2)), float64(len(peers))/1000-1, slices.Min(held), slices.Max(held), copies)
			if len(triples) == 0 {
				t.Error("no slot has three hosts")
			}
		}
	}
}
