package regridredis

import (
	"cmp"
	"math/rand/v2"
	"net"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	avoidTime = 5 * time.Second // how long a node that failed is left alone
	listTime  = time.Minute     // how often the list of nodes is read
	// visitTime is the least between two scouts to one address.
	visitTime = 500 * time.Millisecond
)

// nodes is what all the connections of one client know about the cluster.
type nodes struct {
	estate   estate
	scripts  scripts
	catalog  catalog
	discover bool
	dialTime atomic.Int64 // how long the last dial took
	// needsNoLogin is set once the cluster has given its id without one. A node that then asks may be another's.
	needsNoLogin atomic.Bool

	mu            sync.Mutex
	seeds, listed []string
	listedAt      time.Time
	avoidUntil    map[string]time.Time
	reached       map[string]bool
	listedAs      map[string]string // what the node at an address last called itself
	doubts        map[string]*link  // the scouts that are to come
	visitAfter    map[string]time.Time
	cluster       string
}

func newNodes(seeds []string, discover bool) *nodes {
	return &nodes{
		discover: discover, seeds: slices.Clone(seeds), reached: map[string]bool{}, avoidUntil: map[string]time.Time{},
		listedAs: map[string]string{}, doubts: map[string]*link{}, visitAfter: map[string]time.Time{},
	}
}

// addSeed returns how many addresses are known.
func (n *nodes) addSeed(addr string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.Contains(n.seeds, addr) {
		n.seeds = append(n.seeds, addr)
	}
	return len(n.seeds) + len(n.listed)
}

// choose prefers home, the node that the client asked for. Once that has failed,
// it is the last resort until it has answered.
func (n *nodes) choose(home, current string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, failed := n.avoidUntil[home]; !failed {
		return home
	}
	if current != "" && current != home && !n.avoidUntil[current].After(time.Now()) {
		return current
	}
	if addr := cmp.Or(n.another(home), current); addr != "" {
		return addr
	}
	return n.firstToFail(slices.Concat(n.seeds, n.listed))
}

// another returns an address but home that has not failed lately, or "". Those that have failed take turns. The caller holds mu.
func (n *nodes) another(home string) string {
	now := time.Now()
	good := slices.DeleteFunc(slices.Concat(n.seeds, n.listed), func(addr string) bool { return addr == home || n.avoidUntil[addr].After(now) })
	if len(good) == 0 {
		return ""
	}
	rand.Shuffle(len(good), reflect.Swapper(good))
	return n.firstToFail(good)
}

func (n *nodes) hasAnother(home string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.another(home) != ""
}

// firstToFail prefers an address that has not failed at all.
func (n *nodes) firstToFail(addrs []string) string {
	return slices.MinFunc(addrs, func(a, b string) int { return n.avoidUntil[a].Compare(n.avoidUntil[b]) })
}

// insteadOf notes that an address has failed, and returns another, or "".
func (n *nodes) insteadOf(addr, home string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.avoid(addr)
	return n.another(home)
}

func (n *nodes) failed(addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.avoid(addr)
}

func (n *nodes) avoid(addr string) {
	until := time.Now().Add(avoidTime)
	n.avoidUntil[addr], n.avoidUntil[cmp.Or(n.listedAs[addr], addr)] = until, until
}

// isDue tells one caller that a failed home should have another try.
func (n *nodes) isDue(home string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	until, failed := n.avoidUntil[home]
	due := failed && !until.After(time.Now())
	if due {
		n.avoid(home)
	}
	return due
}

func (n *nodes) doubt(addr string, scout *link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.doubts[addr] = cmp.Or(n.doubts[addr], scout)
}

func (n *nodes) startVisits() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for addr, scout := range n.doubts {
		if now := time.Now(); !n.visitAfter[addr].After(now) {
			delete(n.doubts, addr)
			n.visitAfter[addr] = now.Add(visitTime)
			go scout.visit(addr)
		}
	}
}

func (n *nodes) answered(addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.avoidUntil, addr)
	n.reached[addr] = true
}

// isReachable allows for the cluster's own addresses lying behind a balancer, until one has answered.
func (n *nodes) isReachable(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.reached[addr] || slices.Contains(n.seeds, addr)
}

func (n *nodes) mayBeBalancer(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !slices.Contains(n.listed, addr)
}

// isOurs reports whether an id is that of the cluster that was reached first.
func (n *nodes) isOurs(cluster string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cluster == "" {
		n.cluster = cluster
	}
	return cluster == n.cluster
}

func (n *nodes) identity() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cluster
}

func (n *nodes) stale() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.discover && time.Since(n.listedAt) > listTime
}

var listedAddr = regexp.MustCompile(` (\S+):(\d+)@\S* (myself)?`)

// learn takes the reply to CLUSTER NODES, which may be an error.
func (n *nodes) learn(reply, source string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var listed []string
	for _, match := range listedAddr.FindAllStringSubmatch(reply, -1) {
		listed = append(listed, net.JoinHostPort(strings.Trim(match[1], "[]"), match[2]))
		if match[3] != "" {
			n.listedAs[source] = listed[len(listed)-1]
		}
	}
	n.listedAt = time.Now()
	if len(listed) > 0 {
		n.listed = listed
	}
}
