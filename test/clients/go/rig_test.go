package clients

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// rig runs ../rig for the length of a test.
type rig struct {
	addrs  []string
	proxy  string
	faults io.Writer
	lines  *bufio.Scanner
}

func startRig(t *testing.T, flags ...string) *rig {
	cmd := exec.Command(os.Getenv("RIG"), flags...)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() {
		in.Close()
		must(t, cmd.Wait())
	})
	r := &rig{faults: in, lines: bufio.NewScanner(out)}
	if !r.lines.Scan() {
		t.Fatal("the rig did not start")
	}
	addrs := strings.Fields(r.lines.Text())
	r.addrs, r.proxy = addrs[:3], addrs[3]
	return r
}

func (r *rig) cause(t *testing.T, fault string) {
	fmt.Fprintln(r.faults, fault)
	if !r.lines.Scan() {
		t.Fatal("the rig ended at", fault)
	}
}
