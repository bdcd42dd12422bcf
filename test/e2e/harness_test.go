// Package e2e tests the regrid binary as its users meet it: real processes,
// sockets and files, on loopback. Tests that allow no error under load run alone.
package e2e

import (
	"cmp"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/store"
)

// patience is how long a test waits for what takes a second on an idle machine.
const patience = time.Minute

// A node that waits for a processor looks dead to its peers, so a test gets
// several. The limit is for the disk, which all tests sync to.
const coresPerTest, maxParallel = 4, 4

var binary string

// markerRoot is removed after all tests. A test's own cleanup may run before its nodes are killed, and they put their markers back.
var markerRoot string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "regrid-e2e")
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if markerRoot, err = os.MkdirTemp(store.DefaultMarkerDir, "regrid-e2e-"); err != nil {
		log.Panic(err)
	}
	defer func() { _ = os.RemoveAll(markerRoot) }()
	binary = filepath.Join(dir, "regrid")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/regrid").CombinedOutput(); err != nil {
		log.Panicf("go build: %v\n%s", err, out)
	}
	// This is the default; m.Run reads the command line.
	_ = flag.Set("test.parallel", strconv.Itoa(max(1, min(runtime.GOMAXPROCS(0)/coresPerTest, maxParallel))))
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitLog waits, since a node writes its log in the background.
func awaitLog(t *testing.T, node *local.Node, words string) {
	t.Helper()
	eventually(t, "the log says "+words, func() bool { return strings.Contains(readFile(t, "", node.LogFile), words) })
}

// markerDir is on a tmpfs, since a marker counts nowhere else.
func markerDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp(markerRoot, "")
	must(t, err)
	return dir
}

// layOut returns a cluster that has not started. If the test fails, it shows the logs.
func layOut(t *testing.T, options local.Options) *local.Cluster {
	t.Helper()
	options.Binary, options.Dir = cmp.Or(options.Binary, binary), t.TempDir()
	options.Flags = append(options.Flags, "--marker-dir", markerDir(t))
	grid, err := local.New(options)
	must(t, err)
	t.Cleanup(func() {
		grid.Kill()
		for _, node := range grid.Nodes {
			if t.Failed() {
				t.Logf("the log of %s:\n%s", node.Name, node.LogTail(25))
			}
		}
	})
	return grid
}

func found(t *testing.T, options local.Options, initFlags ...string) *local.Cluster {
	t.Helper()
	grid := layOut(t, options)
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), initFlags...))
	return grid
}

// heal starts the nodes that are down, and waits until all is well.
func heal(t *testing.T, grid *local.Cluster) {
	t.Helper()
	must(t, grid.Start(t.Context()))
	must(t, grid.WaitHealthy(t.Context(), patience))
}

// regrid runs a command that is expected to end by itself.
func regrid(t *testing.T, env []string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// say sends a command on a new connection, and returns the reply or the error as text.
func say(t *testing.T, target remote.Target, addr, command string) string {
	reply, err := target.Do(t.Context(), addr, strings.Fields(command)...)
	if err != nil {
		return strings.TrimPrefix(err.Error(), addr+": ")
	}
	return text(reply)
}

func text(reply resp.Value) string {
	switch reply.Kind {
	case resp.Integer:
		return fmt.Sprint(reply.Int)
	case resp.Null:
		return "nil"
	}
	return string(reply.Bytes)
}

// expect checks how a reply starts.
func expect(t *testing.T, target remote.Target, addr, command, want string) {
	t.Helper()
	if got := say(t, target, addr, command); !strings.HasPrefix(got, want) {
		t.Errorf("%s: got %q, want %q", command, got, want)
	}
}

var plain remote.Target

// session is a connection that is opened on demand, and again after it breaks.
type session struct {
	addr    string
	conn    net.Conn
	replies *resp.Reader
}

func (s *session) do(args ...string) (reply resp.Value, err error) {
	if s.conn == nil {
		if s.conn, err = net.Dial("tcp", s.addr); err != nil {
			return reply, err
		}
		s.replies = resp.NewReader(s.conn)
	}
	_ = s.conn.SetDeadline(time.Now().Add(patience))
	if _, err = s.conn.Write(resp.AppendCommand(nil, args...)); err == nil {
		reply, err = s.replies.Read()
	}
	if err != nil {
		s.close()
		return reply, err
	}
	return reply, reply.Err()
}

func (s *session) close() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

// fetch returns an HTTP status and body, or 0 and the error.
func fetch(t *testing.T, url string, secure *tls.Config, password string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	if password != "" {
		request.SetBasicAuth("anyone", password)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}, Timeout: patience}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(body)
}

func get(t *testing.T, node *local.Node, path string) (int, string) {
	return fetch(t, "http://"+node.HTTPAddr+path, nil, "")
}
