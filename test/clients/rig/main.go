// Command rig runs three nodes that require ids, for the tests of the packages in
// clients/. It prints the nodes' addresses and then a proxy's, on one line. It reads
// one fault a line, and prints ok when that is in force:
//
//	kill N, freeze N   N counts from 0
//	thaw N             a frozen node goes on
//	mend               all nodes run and are healthy, and the proxy is honest
//	deafen             the proxy loses a connection's replies, from its next write on
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/test/clients/proxy"
)

func main() {
	work := filepath.Dir(os.Getenv("RIG")) // run.sh puts the server there too, and removes it all
	options := local.Options{Nodes: 3, Binary: filepath.Join(work, "regrid")}
	flag.StringVar(&options.Creds, "creds", "", "a directory of credentials, with which the proxy does not work")
	stock := flag.Bool("stock", false, "take writes without ids too")
	flag.Parse()
	options.Flags = []string{fmt.Sprint("--require-ids=", !*stock), "--marker-dir", os.Getenv("RIG_MARKERS")}
	if err := run(options, work); err != nil {
		log.Fatal(err)
	}
}

type rig struct {
	*local.Cluster
	deaf *atomic.Bool
}

func run(options local.Options, work string) (err error) {
	if options.Dir, err = os.MkdirTemp(work, "rig"); err != nil {
		return err
	}
	r := rig{deaf: new(atomic.Bool)}
	if r.Cluster, err = local.New(options); err != nil {
		return err
	}
	defer r.Kill()
	front, err := proxy.Start("127.0.0.1", r.Nodes[0].Addr, func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		return proxy.Action{Deafen: command.Is("ONCE") && r.deaf.Load()}
	})
	if err != nil {
		return err
	}
	if err := r.Start(context.Background()); err != nil {
		return err
	}
	if err := r.Init(context.Background()); err != nil {
		return err
	}
	if _, err := r.Run(context.Background(), "configure", "--channels", "redisson_", "--channels", "asynq:cancel"); err != nil {
		return err
	}
	if err := r.mend(); err != nil {
		return err
	}
	fmt.Println(strings.Join(r.Addrs(), " "), front.Addr)
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		if err := r.cause(lines.Text()); err != nil {
			return err
		}
		fmt.Println("ok")
	}
	return lines.Err()
}

func (r rig) cause(line string) error {
	fault, rest, _ := strings.Cut(line, " ")
	index, err := strconv.Atoi(rest)
	namesNode := err == nil && index >= 0 && index < len(r.Nodes)
	switch {
	case fault == "kill" && namesNode:
		r.Nodes[index].Kill()
	case fault == "freeze" && namesNode:
		r.Nodes[index].Pause()
	case fault == "thaw" && namesNode:
		r.Nodes[index].Resume()
	case fault == "mend":
		return r.mend()
	case fault == "deafen":
		r.deaf.Store(true)
	default:
		return fmt.Errorf("no such fault: %q", line)
	}
	return nil
}

func (r rig) mend() error {
	r.deaf.Store(false)
	for _, node := range r.Nodes {
		node.Resume()
	}
	if err := r.Start(context.Background()); err != nil {
		return err
	}
	return r.WaitHealthy(context.Background(), time.Minute)
}
