//go:build linux

package bench

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/turns"
)

// request is a register command as a fake node got it.
type request struct {
	node int
	// once is ONCE and the id, if there were any; args is the rest.
	once, args []string
}

func (r request) is(name string) bool { return r.args[0] == name }

// behaviour answers a request, or returns nil to drop the connection. It runs
// with the fake locked.
type behaviour func(f *fake, r request) []byte

func honest(f *fake, r request) []byte { return f.run(slices.Concat(r.once, r.args)...) }

// fake is a cluster whose nodes share one set of real registers, in which time
// stands still.
type fake struct {
	addrs    []string
	password string
	behave   behaviour

	mu        sync.Mutex
	registers map[string]*register.Register
	scripts   command.Scripts
	// requests counts register commands, and connections those accepted.
	requests, connections int
	// hold, if set, may block before a node reads a request.
	hold func(node int, args []string)
	// port is nil if the nodes take no datagrams.
	port *fakePort
}

const fakeNodes = 3

func (f *fake) start(t *testing.T, secure *tls.Config) *fake {
	f.registers = map[string]*register.Register{}
	f.mu.Lock()
	defer f.mu.Unlock()
	for node := range fakeNodes {
		listener := f.listen(t, node)
		f.addrs = append(f.addrs, listener.Addr().String())
		if secure != nil {
			go f.accept(node, tls.NewListener(listener, secure))
		} else {
			go f.accept(node, listener)
		}
	}
	return f
}

func (f *fake) accept(node int, listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		f.mu.Lock()
		f.connections++
		f.mu.Unlock()
		go f.serve(node, conn)
	}
}

func (f *fake) serve(node int, conn io.ReadWriteCloser) {
	defer conn.Close()
	in, out, admitted := resp.NewReader(conn), bufio.NewWriter(conn), f.password == ""
	for {
		v, err := in.Read()
		if err != nil {
			return
		}
		args := wordsOf(v)
		if f.hold != nil {
			f.hold(node, args)
		}
		reply := resp.AppendError(nil, "NOAUTH wrong or missing password")
		admitted = admitted || args[0] == "AUTH" && args[1] == f.password
		if admitted {
			reply = f.answer(node, args)
		}
		if _, err := out.Write(reply); err != nil || reply == nil || in.Buffered() == 0 && out.Flush() != nil {
			return
		}
	}
}

func wordsOf(command resp.Value) (words []string) {
	for _, e := range command.Elems {
		words = append(words, string(e.Bytes))
	}
	return words
}

func (f *fake) answer(node int, args []string) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := request{node: node, args: args}
	if f.port != nil && slices.Equal(args, []string{"CLIENT", "TICKET"}) {
		return resp.AppendBulk(nil, f.port.keyring.Issue(datagram.Login{}))
	}
	switch args[0] {
	case "PING", "AUTH", "CLIENT", "WAIT":
		return resp.AppendSimple(nil, "OK")
	case "WAITAOF":
		return []byte("*2\r\n:1\r\n:2\r\n")
	case "COMMAND": // The Go client learns from this where a command's keys are.
		return []byte("*1\r\n*6\r\n$4\r\nmget\r\n:-2\r\n*1\r\n+readonly\r\n:1\r\n:-1\r\n:1\r\n")
	case "CLUSTER":
		if args[1] == "ID" {
			return resp.AppendBulk(nil, "fake")
		}
		return f.routes()
	case "ONCE":
		r.once, r.args = args[:2], args[2:]
	}
	f.requests++
	return f.behave(f, r)
}

func fakeOwner(slot int) int { return slot * fakeNodes / keyslot.Count }

// routes makes each slot's owner and the next node its members.
func (f *fake) routes() []byte {
	var t routing.Table
	for _, addr := range f.addrs {
		t.Nodes = append(t.Nodes, routing.Node{Addr: addr})
	}
	for slot := range keyslot.Count {
		if owner := fakeOwner(slot); owner != fakeOwner(slot+1) {
			t.Runs = append(t.Runs, routing.Run{Last: slot, Nodes: []int{owner, (owner + 1) % fakeNodes}})
		}
	}
	return t.Encode()
}

// run applies a command and returns its true reply.
func (f *fake) run(args ...string) []byte {
	var words [][]byte
	for _, arg := range args {
		words = append(words, []byte(arg))
	}
	parsed, err := command.Lookup(words[0]).Parse(words, nil, &f.scripts)
	if err != nil && args[0] == "MGET" {
		reply := resp.AppendArray(nil, len(args)-1)
		for _, key := range args[1:] {
			reply = append(reply, f.run("GET", key)...)
		}
		return reply
	} else if err != nil {
		return resp.AppendError(nil, err.Error())
	}
	var group register.Group
	defer group.Disband()
	if op.HasKeys(parsed.Op) {
		group.Add(f.register(parsed.Key))
	}
	for key := range op.OtherKeys(parsed.Op) {
		group.Add(f.register(key))
	}
	return command.AppendRESP(nil, f.register(parsed.Key).Apply(parsed.Op, nil), false)
}

func (f *fake) register(key []byte) *register.Register {
	r := f.registers[string(key)]
	if r == nil {
		r = new(register.Register)
		r.Open(register.Stored{Key: key}, register.Env{Wall: time.Now().UnixMicro(), Window: time.Hour, Turns: new(turns.Keeper)})
		f.registers[string(key)] = r
	}
	return r
}
