package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/regrid/regrid/internal/check/local"
)

// devStartLimit allows for loading millions of registers on a small machine.
const devStartLimit = 2 * time.Minute

type devCmd struct {
	Nodes int      `default:"5" help:"Number of node processes."`
	Dir   string   `env:"-" default:"regrid-data" help:"Directory for the nodes' data and logs."`
	Port  int      `default:"7400" help:"First client port. Peer ports are 1000 higher, HTTP ports 2000, and cluster ports 3000. 0 picks free ones."`
	Creds string   `placeholder:"DIR" help:"Directory from 'regrid creds', to try TLS and passwords."`
	Serve []string `arg:"" optional:"" help:"Flags for each 'regrid serve', after --."`
}

func (c *devCmd) Run(ctx context.Context) error {
	if _, err := os.Stat(filepath.Join(c.Dir, fmt.Sprintf("n%d", c.Nodes+1))); err == nil && c.Nodes > 0 {
		return fmt.Errorf("%s holds more than %d nodes: raise --nodes, or use another --dir", c.Dir, c.Nodes)
	}
	grid, err := local.New(local.Options{Dir: c.Dir, Nodes: c.Nodes, Port: c.Port, Creds: c.Creds, Flags: c.Serve})
	if err != nil {
		return err
	}
	if err := checkFree(grid.Addrs()); err != nil {
		return err
	}
	defer grid.Kill()
	if err := c.start(ctx, grid); err != nil && ctx.Err() == nil {
		return err
	}
	if ctx.Err() == nil {
		c.announce(grid)
	}
	for _, node := range grid.Nodes {
		go reportExit(ctx, node)
	}
	<-ctx.Done()
	fmt.Println("stopping")
	return grid.Stop()
}

// checkFree keeps dev from taking another cluster's nodes for its own.
func checkFree(addrs []string) error {
	for _, addr := range addrs {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%w: choose another --port", err)
		}
		listener.Close()
	}
	return nil
}

func (c *devCmd) start(ctx context.Context, grid *local.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	if err := grid.Start(ctx); err != nil {
		return err
	}
	if err := grid.Init(ctx); err != nil { // on a later run it changes nothing
		return err
	}
	return grid.WaitHealthy(ctx, devStartLimit)
}

func (c *devCmd) announce(grid *local.Cluster) {
	scheme := "http"
	if c.Creds != "" {
		scheme = "https"
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tPID\tCLIENTS\tSTATUS PAGE\tLOG")
	for _, node := range grid.Nodes {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s://%s/\t%s\n", node.Name, node.Pid(), node.Addr, scheme, node.HTTPAddr, node.LogFile)
	}
	_ = table.Flush()
	fmt.Println("ready", strings.Join(grid.Addrs(), ","))
}

// reportExit leaves the other nodes running, since killing one is the first
// thing to try.
func reportExit(ctx context.Context, node *local.Node) {
	outcome := "stopped"
	if err := node.Wait(); err != nil {
		outcome = err.Error()
	}
	if ctx.Err() == nil {
		fmt.Printf("%s ended (%s); the others go on. To bring it back:\n  %s\n", node.Name, outcome, strings.Join(node.CommandLine(), " "))
	}
}
