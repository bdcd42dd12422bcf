package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
)

// fill writes values of a quarter of a MiB until it has so many or one is refused for
// lack of memory, and returns how many were stored.
func fill(t *testing.T, addr string, most int) (stored int) {
	t.Helper()
	s := session{addr: addr}
	defer s.close()
	eventually(t, "the memory is filled", func() bool {
		for ; stored < most; stored++ {
			if _, err := s.do("SETRANGE", fmt.Sprint("big", stored), "262143", "x"); err != nil {
				return strings.HasPrefix(err.Error(), "OOM ")
			}
		}
		return true
	})
	return stored
}

// insist sends a command until the reply starts as wanted.
func insist(t *testing.T, addr, command, want string) {
	t.Helper()
	eventually(t, command+" gives "+want, func() bool { return strings.HasPrefix(say(t, plain, addr, command), want) })
}

func deleteBig(t *testing.T, addr string, count int) {
	for i := range count {
		insist(t, addr, fmt.Sprintf("ONCE del%d:%d DEL big%d", i, time.Now().UnixMicro(), i), "1")
	}
}

func awaitStatus(t *testing.T, addr, want string) {
	t.Helper()
	eventually(t, "status says "+want, func() bool {
		out, _ := regrid(t, nil, "status", "--addr", addr)
		return strings.Contains(out, want)
	})
}

func gaugeOf(t *testing.T, node *local.Node, name string) (value float64) {
	t.Helper()
	_, body := get(t, node, "/metrics")
	_, rest, _ := strings.Cut(body, "\nregrid_"+name+" ")
	_, err := fmt.Sscan(rest, &value)
	must(t, err)
	return value
}

func TestFullMemoryRefusesOnlyGrowth(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Flags: []string{"--max-memory", "128MiB"}})
	node, addr := grid.Nodes[0], grid.Nodes[0].Addr
	once := fmt.Sprintf("ONCE lane:%d INCR counter", time.Now().UnixMicro())
	insist(t, addr, once, "1")
	lease := session{addr: addr}
	defer lease.close()
	granted, err := lease.do("LEASE.ACQUIRE", "lock", "me", "600000")
	must(t, err)
	token := granted.Elems[1].Int

	stored := fill(t, addr, 1000)
	if stored < 50 || stored == 1000 {
		t.Fatalf("%d MiB were stored in a budget of 128", stored/4)
	}
	for _, restart := range []bool{false, true} {
		if restart {
			grid.Kill()
			must(t, grid.Start(t.Context()))
		}
		insist(t, addr, "SET another value", "OOM ")
		insist(t, addr, "STRLEN big0", "262144")
		insist(t, addr, "SETRANGE big0 5 same-length", "262144")
		insist(t, addr, once, "1")
		renewal := fmt.Sprintf("ONCE renewal%t:%d LEASE.RENEW lock %d 600000", restart, time.Now().UnixMicro(), token)
		eventually(t, "the lease is renewed", func() bool {
			reply, err := lease.do(strings.Fields(renewal)...)
			return err == nil && reply.Elems[0].Int == 1
		})
		awaitStatus(t, addr, "The memory is full on")
		awaitStatus(t, addr, "16384 of 16384 serving, 0 degraded")
	}

	deleteBig(t, addr, stored)
	insist(t, addr, "SET another value", "OK")
	must(t, grid.WaitHealthy(t.Context(), patience))
	if gaugeOf(t, node, "memory_full") != 0 || gaugeOf(t, node, "memory_used_bytes") > gaugeOf(t, node, "memory_limit_bytes")/2 {
		t.Error("the metrics say that the memory is still in use")
	}
}

func TestSmallNodeSurvivesItsCatchUp(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	addr, small := grid.Nodes[0].Addr, grid.Nodes[2]
	must(t, small.Stop())
	const values = 500
	fill(t, addr, values)

	small.Flags = slices.Concat(small.Flags, []string{"--max-memory", "128MiB"})
	must(t, grid.Start(t.Context()))
	awaitStatus(t, addr, "The memory is full on n3.")
	insist(t, addr, "SET another value", "OOM ")
	for range 100 {
		if used, limit := gaugeOf(t, small, "memory_used_bytes"), gaugeOf(t, small, "memory_limit_bytes"); used > limit*1.2 {
			t.Fatalf("the small node uses %.0f bytes, with a limit of %.0f", used, limit)
		}
		time.Sleep(20 * time.Millisecond)
	}

	deleteBig(t, addr, values-10)
	must(t, grid.WaitHealthy(t.Context(), patience))
	insist(t, addr, "SET another value", "OK")
}

func TestNodeStartsOnMoreThanItsBudget(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	const values = 500
	fill(t, node.Addr, values)
	node.Kill()
	node.Flags = slices.Concat(node.Flags, []string{"--max-memory", "128MiB"})
	must(t, grid.Start(t.Context()))
	insist(t, node.Addr, "SET another value", "OOM ")
	deleteBig(t, node.Addr, values)
	insist(t, node.Addr, "SET another value", "OK")
	eventually(t, "the memory has gone back", func() bool { return gaugeOf(t, node, "memory_held_bytes") < 96<<20 })
}

// peakResident returns the most memory that a node's process has had, in bytes.
func peakResident(t *testing.T, node *local.Node) uint64 {
	t.Helper()
	process, err := procfs.NewProc(node.Pid())
	must(t, err)
	status, err := process.NewStatus()
	must(t, err)
	return status.VmHWM
}

func TestAFullNodeRestartsWithinItsBudget(t *testing.T) {
	t.Parallel()
	const budget, values = 160 << 20, 30000
	grid := found(t, local.Options{Nodes: 1, Flags: []string{"--max-memory", "160MiB"}})
	node := grid.Nodes[0]
	// One pipeline makes large commits, which a start must not hold several times over.
	conn, err := net.Dial("tcp", node.Addr)
	must(t, err)
	defer conn.Close()
	go func() {
		value := strings.Repeat("v", 3000)
		for i := range values {
			_, _ = conn.Write(resp.AppendCommand(nil, "SET", fmt.Sprint("key", i), value)) // a failure shows in the replies
		}
	}()
	replies := resp.NewReader(conn)
	for range values {
		_, err := replies.Read()
		must(t, err)
	}
	insist(t, node.Addr, "SETRANGE another 262143 x", "OOM ")

	node.Kill()
	must(t, grid.Start(t.Context()))
	insist(t, node.Addr, "STRLEN key0", "3000")
	if peak := peakResident(t, node); peak > budget {
		t.Errorf("the node took %d MiB, with a budget of %d", peak>>20, budget>>20)
	}
}

func TestRewritesOfLargeValuesStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	expectWithinBudget(t, "GOMAXPROCS=3", 270, 24, func(s *session, writer int, random *rand.ChaCha8) error {
		value := make([]byte, 1<<20)
		_, _ = random.Read(value)
		_, err := s.do("SET", fmt.Sprint("large", writer%8), string(value))
		return err
	})
}

func TestShortCommandsThatMakeLargeValuesStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	expectWithinBudget(t, "GOMAXPROCS=16", 150, 200, func(s *session, writer int, _ *rand.ChaCha8) error {
		_, err := s.do("SETRANGE", fmt.Sprint("made", writer), "1000000", "x")
		_, _ = s.do("DEL", fmt.Sprint("made", writer))
		return err
	})
}

// expectWithinBudget has writers make large values on nodes that hold so many from fill.
func expectWithinBudget(t *testing.T, env string, filled, writers int, write func(s *session, writer int, random *rand.ChaCha8) error) {
	const budget, writes = 256 << 20, 480
	grid := layOut(t, local.Options{Nodes: 3, Flags: []string{"--max-memory", "256MiB"}})
	for _, node := range grid.Nodes {
		node.Env = []string{env}
	}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	fill(t, grid.Nodes[0].Addr, filled)
	var all sync.WaitGroup
	var done atomic.Int64
	for i := range writers {
		all.Go(func() {
			s, random := session{addr: grid.Nodes[i%3].Addr}, rand.NewChaCha8([32]byte{byte(i)})
			defer s.close()
			for end := time.Now().Add(patience); done.Load() < writes && time.Now().Before(end); {
				if write(&s, i, random) == nil {
					done.Add(1)
				}
			}
		})
	}
	all.Wait()
	for _, node := range grid.Nodes {
		if peak := peakResident(t, node); peak > budget || done.Load() < writes/10 {
			t.Errorf("after %d writes a node has taken %d MiB, with a budget of %d", done.Load(), peak>>20, budget>>20)
		}
	}
}

// A plain go build links the C library, whose threads would each reserve 72 MiB.
func TestANodeRunsWithinALimitOnItsAddresses(t *testing.T) {
	t.Parallel()
	limited := filepath.Join(t.TempDir(), "regrid")
	must(t, os.WriteFile(limited, []byte("#!/bin/sh\nulimit -v 2600000 && exec '"+binary+`' "$@"`), 0o700))
	grid := layOut(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	node.Binary, node.Env = limited, []string{"GOMAXPROCS=16"}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	if stored := fill(t, node.Addr, 400); stored < 400 {
		t.Errorf("it had room for only %d values", stored)
	}
}
