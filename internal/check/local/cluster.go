package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A node's other ports lie this far above its client port. That of the cluster port is also the default of `regrid serve`.
const (
	PeerPortOffset    = 1000
	HTTPPortOffset    = 2000
	ClusterPortOffset = 3000
)

// maxSeeds keeps the command lines of a large cluster short.
const maxSeeds = 5

// Options describe a cluster on loopback.
type Options struct {
	// Binary is the regrid executable. Empty means the running one.
	Binary string
	// Dir gets a data directory and a log for each node: n1, n1.log, ...
	Dir   string
	Nodes int
	// Port is the first client port. Zero picks free ports.
	Port int
	// Creds, if set, is a directory from `regrid creds`.
	Creds string
	// Flags are added to each node's command line.
	Flags []string
}

// Cluster is a set of node processes.
type Cluster struct {
	Nodes []*Node

	options Options
}

// New lays a cluster out and starts nothing, so its Nodes can still be adjusted.
func New(options Options) (*Cluster, error) {
	if options.Nodes < 1 || options.Nodes > PeerPortOffset {
		return nil, fmt.Errorf("the number of nodes must be from 1 to %d", PeerPortOffset)
	}
	if last := 65536 - ClusterPortOffset - options.Nodes; options.Port < 0 || options.Port > last {
		return nil, fmt.Errorf("the first port must be from 1 to %d", last)
	}
	var err error
	if options.Binary == "" {
		options.Binary, err = os.Executable()
	}
	c := &Cluster{options: options}
	for err == nil && len(c.Nodes) < options.Nodes {
		_, err = c.Add()
	}
	if err != nil {
		return nil, err
	}
	for _, node := range c.Nodes {
		node.Join = c.seeds()
	}
	return c, nil
}

// Add lays out one more node, which joins the others once it is started.
func (c *Cluster) Add() (*Node, error) {
	name := fmt.Sprintf("n%d", len(c.Nodes)+1)
	node := &Node{
		Binary:  c.options.Binary,
		Name:    name,
		Dir:     filepath.Join(c.options.Dir, name),
		LogFile: filepath.Join(c.options.Dir, name+".log"),
		Flags:   append(c.credsFlags(), c.options.Flags...),
		share:   max(Share(runtime.GOMAXPROCS(0), c.options.Nodes), 1),
	}
	port := c.options.Port + len(c.Nodes)
	if c.options.Port == 0 {
		var err error
		if port, node.ports, err = ReservePorts(1); err != nil {
			return nil, err
		}
	}
	node.Addr, node.PeerAddr, node.HTTPAddr = loopback(port), loopback(port+PeerPortOffset), loopback(port+HTTPPortOffset)
	c.Nodes = append(c.Nodes, node)
	node.Join = c.seeds()
	return node, nil
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func (c *Cluster) seeds() []string {
	var seeds []string
	for _, node := range c.Nodes[:min(len(c.Nodes), maxSeeds)] {
		seeds = append(seeds, node.PeerAddr)
	}
	return seeds
}

func (c *Cluster) credsFlags() []string {
	if c.options.Creds == "" {
		return nil
	}
	return []string{"--creds", c.options.Creds}
}

// Addrs lists the client addresses of all nodes, running or not.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, node := range c.Nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

// Start starts each node that is not running, and waits until all listen.
func (c *Cluster) Start(ctx context.Context) error {
	for _, node := range c.Nodes {
		if node.Running() {
			continue
		}
		if err := node.Start(); err != nil {
			return err
		}
	}
	for _, node := range c.Nodes {
		if err := node.WaitListening(ctx); err != nil {
			return err
		}
	}
	return nil
}

// With returns the same nodes, for running the commands of another binary against them.
func (c *Cluster) With(binary string) *Cluster {
	view := *c
	view.options.Binary = binary
	return &view
}

// Init founds the cluster with `regrid init`, to which it passes flags.
func (c *Cluster) Init(ctx context.Context, flags ...string) error {
	_, err := c.Run(ctx, append([]string{"init"}, flags...)...)
	return err
}

// WaitHealthy waits until `regrid status` is content.
func (c *Cluster) WaitHealthy(ctx context.Context, limit time.Duration) error {
	_, err := c.Run(ctx, "status", "--wait", limit.String())
	return err
}

// Run runs a regrid subcommand against the running nodes, and returns its output.
func (c *Cluster) Run(ctx context.Context, args ...string) ([]byte, error) {
	var addrs []string
	for _, node := range c.Nodes {
		if node.Running() {
			addrs = append(addrs, node.Addr)
		}
	}
	cmd := exec.CommandContext(ctx, c.options.Binary, args...)
	cmd.Args = append(append(cmd.Args, "--addr", strings.Join(addrs, ",")), c.credsFlags()...)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stderr = environment(), &stderr
	out, err := cmd.Output()
	if err != nil {
		return out, fmt.Errorf("regrid %s: %w\n%s%s", strings.Join(args, " "), err, out, &stderr)
	}
	return out, nil
}

// Stop shuts all nodes down cleanly, at the same time.
func (c *Cluster) Stop() error {
	errs := make([]error, len(c.Nodes))
	var stopping sync.WaitGroup
	for i, node := range c.Nodes {
		stopping.Go(func() { errs[i] = node.Stop() })
	}
	stopping.Wait()
	return errors.Join(errs...)
}

// Kill is kill -9 for all nodes, at the same time.
func (c *Cluster) Kill() {
	var killing sync.WaitGroup
	for _, node := range c.Nodes {
		killing.Go(node.Kill)
	}
	killing.Wait()
}
