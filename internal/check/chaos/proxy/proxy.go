//go:build linux

// Package proxy stands between node processes on one machine, and cuts or slows
// what they send to each other. It also spoils their clients' datagrams. It needs
// no privileges, and does not look into the traffic.
package proxy

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// Host is a process behind the proxy. Its Pid may change, and is zero while it
// is down.
type Host interface{ Pid() int }

// Effect is what a rule does to the traffic from one host to another.
type Effect struct {
	// Cut holds the bytes back, as TCP does while its packets are lost. They are
	// delivered when the rule is lifted, if the connection still stands.
	Cut   bool
	Delay time.Duration
	// ByteTime is how long each byte takes on each connection.
	ByteTime time.Duration
	// Loss is the chance that some bytes, and those behind them, wait as TCP does to send a packet again.
	Loss float64
}

// Rule gives the effect on each direction between two hosts.
type Rule func(from, to Host) Effect

// Network is a set of proxies under common rules. The zero value is ready.
type Network struct {
	diallers diallers

	mu    sync.RWMutex
	hosts []Host
	rules []*Rule
	flows map[*flow]struct{}

	packetRules []*PacketRule
}

// flow is one direction of a connection.
type flow struct {
	from, to     Host
	source, sink net.Conn
}

const (
	// A narrow link passes smaller chunks.
	chunkSize, narrowChunk = 64 << 10, 4 << 10
	// maxChunks bounds the bytes in flight; beyond it, the sender feels pressure.
	maxChunks = 1024
	// cutPoll is how often a cut flow looks at the rules.
	cutPoll = 2 * time.Millisecond
	// resendAfter is the least that Linux waits for a lost packet that no other follows.
	resendAfter = 200 * time.Millisecond
)

// Listen passes connections to addr on to the host at target. Closing the
// listener stops that.
func (n *Network) Listen(addr string, host Host, target string) (net.Listener, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosts = append(n.hosts, host)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.join(conn, host, target)
		}
	}()
	return listener, nil
}

// Impose adds a rule, and returns the function that lifts it. Rules add up.
func (n *Network) Impose(rule Rule) (lift func()) { return impose(n, &n.rules, &rule) }

func impose[R any](n *Network, rules *[]*R, rule *R) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*rules = append(*rules, rule)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		*rules = slices.DeleteFunc(*rules, func(other *R) bool { return other == rule })
	}
}

// Reset ends the connections that the rule would cut. Bytes in flight are lost.
func (n *Network) Reset(rule Rule) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for f := range n.flows {
		if rule(f.from, f.to).Cut {
			f.close()
		}
	}
}

func (n *Network) effect(f *flow) (sum Effect) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, rule := range n.rules {
		effect := (*rule)(f.from, f.to)
		sum = Effect{Cut: sum.Cut || effect.Cut, Delay: sum.Delay + effect.Delay, ByteTime: max(sum.ByteTime, effect.ByteTime), Loss: max(sum.Loss, effect.Loss)}
	}
	return sum
}

func (n *Network) join(in net.Conn, to Host, target string) {
	defer in.Close()
	n.mu.RLock()
	hosts := slices.Clone(n.hosts)
	n.mu.RUnlock()
	from := n.diallers.find(in, hosts)
	if from == nil {
		return
	}
	forth := &flow{from: from, to: to, source: in}
	n.awaitPassage(forth)
	out, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	forth.sink = out
	go n.carry(&flow{from: to, to: from, source: out, sink: in})
	n.carry(forth)
}

func (n *Network) awaitPassage(f *flow) {
	for n.effect(f).Cut {
		time.Sleep(cutPoll)
	}
}

type chunk struct {
	data []byte
	due  time.Time
}

// carry runs a flow until it ends. The end, too, has to cross the network.
func (n *Network) carry(f *flow) {
	n.track(f, true)
	defer n.track(f, false)
	chunks := make(chan chunk, maxChunks)
	go n.collect(f, chunks)
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		n.awaitPassage(f)
		if _, err := f.sink.Write(c.data); err != nil {
			f.close()
		}
	}
	n.awaitPassage(f)
	f.close()
}

func (n *Network) collect(f *flow, chunks chan<- chunk) {
	defer close(chunks)
	buf := make([]byte, chunkSize)
	for {
		room := buf
		if n.effect(f).ByteTime > 0 {
			room = buf[:narrowChunk]
		}
		size, err := f.source.Read(room)
		if err != nil {
			return
		}
		effect := n.effect(f)
		time.Sleep(time.Duration(size) * effect.ByteTime)
		if rand.Float64() < effect.Loss {
			effect.Delay += resendAfter
		}
		chunks <- chunk{bytes.Clone(buf[:size]), time.Now().Add(effect.Delay)}
	}
}

func (n *Network) track(f *flow, live bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.flows == nil {
		n.flows = map[*flow]struct{}{}
	}
	if live {
		n.flows[f] = struct{}{}
	} else {
		delete(n.flows, f)
	}
}

func (f *flow) close() {
	f.source.Close()
	f.sink.Close()
}
