package load

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// liar plants a bug in a real node, for the features that the fake lacks. It stands before the node, and its zero value is honest.
type liar struct {
	// command may change what the node is asked.
	command func([]string) []string
	// reply may change a reply or a message, or drop it by returning false.
	reply func(*resp.Value) bool
}

func (l liar) before(t *testing.T, node remote.Target) remote.Target {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := node.Dial(t.Context(), node.Addrs[0])
			if err != nil {
				client.Close()
				continue
			}
			go relay(server, client, l.reply)
			go relay(client, server, l.changeCommand)
		}
	}()
	return remote.Target{Addrs: []string{listener.Addr().String()}, Password: node.Password}
}

func (l liar) changeCommand(v *resp.Value) bool {
	if l.command != nil {
		words := l.command(textsOf(*v))
		v.Elems = nil
		for _, word := range words {
			v.Elems = append(v.Elems, resp.Value{Kind: resp.Bulk, Bytes: []byte(word)})
		}
	}
	return true
}

func relay(from, to net.Conn, passes func(*resp.Value) bool) {
	defer to.Close()
	for values := resp.NewReader(from); ; {
		v, err := values.Read()
		if err == nil && (passes == nil || passes(&v)) {
			_, err = to.Write(appendValue(nil, v))
		}
		if err != nil {
			return
		}
	}
}

func appendValue(buf []byte, v resp.Value) []byte {
	switch v.Kind {
	case resp.Null:
		return append(buf, "$-1\r\n"...)
	case resp.Integer:
		return resp.AppendInt(buf, v.Int)
	case resp.Error:
		return resp.AppendError(buf, string(v.Bytes))
	case resp.Array:
		buf = resp.AppendArray(buf, len(v.Elems))
		for _, elem := range v.Elems {
			buf = appendValue(buf, elem)
		}
		return buf
	default:
		return resp.AppendBulk(buf, v.Bytes)
	}
}

// replacing changes the commands that have a word, from that word on.
func replacing(word string, change func(rest []string) []string) liar {
	return liar{command: func(words []string) []string {
		if at := slices.Index(words, word); at >= 0 {
			return slices.Concat(words[:at], change(words[at:]))
		}
		return words
	}}
}

func buildNode(t *testing.T) string {
	if testing.Short() {
		t.Skip("starts node processes")
	}
	binary := filepath.Join(t.TempDir(), "regrid")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../../cmd/regrid").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// foundNode starts a cluster of one.
func foundNode(t *testing.T, binary, credsDir string) *local.Cluster {
	grid, err := local.New(local.Options{Binary: binary, Dir: t.TempDir(), Nodes: 1, Creds: credsDir})
	must(t, err)
	t.Cleanup(func() { must(t, grid.Stop()) })
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--retry-window", testWindow.String()))
	return grid
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
