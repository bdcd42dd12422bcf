package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

// errUnreadable stands for the message with which the agent tells a subscriber of an outage. It sends no error unasked.
var errUnreadable = errors.New("the agent cannot read the key")

// agent is a process of the regrid binary, which is the driver's argument.
type agent struct {
	process *exec.Cmd
	dir     string
}

// throughAgent makes a stock client whose own resends are off, behind an agent of its own.
func (d *driven) throughAgent(r request, options *redis.UniversalOptions) {
	dir, err := os.MkdirTemp("", "agent")
	must(err)
	socket := filepath.Join(dir, "socket")
	process := exec.Command(os.Args[1], "agent", "--addr", r.Addr, "--listen", "unix:"+socket,
		fmt.Sprintf("--timeout=%dms", cmp.Or(r.Timeout, 5000)), fmt.Sprint("--no-discovery=", r.NoDiscovery), fmt.Sprint("--no-datagrams=", !r.Datagrams))
	process.Stderr = os.Stderr
	out, err := process.StdoutPipe()
	must(err)
	must(process.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(err)
	stock := options.Simple()
	stock.Network, stock.Addr, stock.MaxRetries, stock.ReadTimeout, stock.WriteTimeout = "unix", socket, -1, -1, -1
	if strings.HasSuffix(r.Kind, "resp2") {
		stock.Protocol = 2
	}
	d.Client, d.options, d.agent = redis.NewClient(stock), options, &agent{process, dir}
}

// stop takes nil.
func (a *agent) stop() {
	if a != nil {
		_ = a.process.Process.Kill() // it may have been stopped before
		_ = a.process.Wait()
		must(os.RemoveAll(a.dir))
	}
}

func (d *driven) isWarning(m *redis.Message) bool {
	return d.agent != nil && m.Payload == regridredis.Unreadable
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
