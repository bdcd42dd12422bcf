// Package proxy stands between a client and a node, and does to each command what a script says.
package proxy

import (
	"bufio"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// Command is a command's words, of which the first is in upper case.
type Command []string

// Is reports whether the command starts with the words, in any case.
func (c Command) Is(words ...string) bool {
	return len(c) >= len(words) && slices.EqualFunc(c[:len(words)], words, strings.EqualFold)
}

// Action is what becomes of a command. The zero Action passes it on, and its reply back.
type Action struct {
	// Hold keeps the command, and those behind it, until it is closed. They then go on even if the client has left.
	Hold <-chan struct{}
	// CutBefore closes the connection in place of the command, and CutAfter in place of its reply.
	CutBefore, CutAfter bool
	// Deafen loses this reply, and all that follow on the connection.
	Deafen bool
	// Answer, if set, is the encoded reply, and the node does not get the command.
	Answer string
	// Send, if set, is what the node gets instead.
	Send Command
	// Edit, if set, changes the node's encoded reply.
	Edit func(reply string) string
}

// Refuse answers with an error.
func Refuse(text string) Action { return Action{Answer: "-" + text + "\r\n"} }

// Script is called for each command, by one goroutine for each connection.
type Script func(*Conn, Command) Action

// Proxy relays a connection's commands one at a time.
type Proxy struct {
	Addr string

	node     string
	script   Script
	listener net.Listener

	mu       sync.Mutex
	conns    map[*Conn]bool
	accepted int
	muted    string
	delay    time.Duration
}

// Conn is a client's connection.
type Conn struct {
	Proxy *Proxy
	// LoggedIn is for a script's use.
	LoggedIn bool

	client net.Conn
	deaf   atomic.Bool
	// late is closed once the last delayed reply has been written. The proxy's mu guards it.
	late chan struct{}
}

// Start listens on a free port of the host.
func Start(host, node string, script Script) (*Proxy, error) {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{Addr: listener.Addr().String(), node: node, script: script, listener: listener, conns: map[*Conn]bool{}}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(&Conn{Proxy: p, client: client})
		}
	}()
	return p, nil
}

// Accepted counts the connections so far.
func (p *Proxy) Accepted() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.accepted
}

// Mute loses the messages of subscriptions to a key.
func (p *Proxy) Mute(key string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.muted = key
}

func (p *Proxy) mutes(push string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Contains(push, "message\r\n"+string(resp.AppendBulk(nil, p.muted)))
}

// Delay makes all replies late, as a long way does: each by that time, however many there are.
func (p *Proxy) Delay(delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delay = delay
}

// CutAll closes the present connections.
func (p *Proxy) CutAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.conns {
		c.client.Close()
	}
}

// Close is for good.
func (p *Proxy) Close() {
	p.listener.Close()
	p.CutAll()
}

func (p *Proxy) serve(c *Conn) {
	p.mu.Lock()
	p.conns[c] = true
	p.accepted++
	p.mu.Unlock()
	if node, err := net.Dial("tcp", p.node); err == nil {
		c.relay(node)
	}
	c.client.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, c)
}

func (c *Conn) relay(node net.Conn) {
	replies := make(chan string)
	go c.readNode(node, replies)
	defer func() {
		node.Close()
		for range replies { //nolint:revive // until readNode has ended
		}
	}()
	for commands := resp.NewReader(c.client); ; {
		value, err := commands.Read()
		if err != nil || len(value.Elems) == 0 {
			return
		}
		var command Command
		for _, word := range value.Elems {
			command = append(command, string(word.Bytes))
		}
		command[0] = strings.ToUpper(command[0])
		if !c.act(c.Proxy.script(c, command), command, node, replies) {
			return
		}
	}
}

// act reports whether the connection goes on.
func (c *Conn) act(a Action, command Command, node io.Writer, replies <-chan string) bool {
	if a.Hold != nil {
		<-a.Hold
	}
	if a.CutBefore {
		return false
	}
	if a.Send != nil {
		command = a.Send
	}
	reply, open := a.Answer, true
	if reply == "" {
		reply, open = ask(command, node, replies)
	} else if command.Is("ONCE") && command[2:].Is("EXEC") { // a node that refuses this ends the transaction
		_, open = ask(Command{"DISCARD"}, node, replies)
	}
	if a.Edit != nil {
		reply = a.Edit(reply)
	}
	if a.Deafen {
		c.deaf.Store(true)
	}
	if !a.CutAfter {
		c.tell(reply)
	}
	return open && !a.CutAfter
}

// ask finds the end of a subscription's replies, which may all be pushes, with a PING. That needs RESP3.
func ask(command Command, node io.Writer, replies <-chan string) (reply string, open bool) {
	encoded, subscription := resp.AppendCommand(nil, command...), strings.HasSuffix(command[0], "SUBSCRIBE")
	if subscription {
		encoded = resp.AppendCommand(encoded, "PING")
	}
	if _, err := node.Write(encoded); err != nil {
		return "", false
	}
	reply, open = <-replies
	if subscription && reply == "+PONG\r\n" {
		return "", open
	} else if subscription {
		_, open = <-replies
	}
	return reply, open
}

func (c *Conn) tell(reply string) {
	if c.deaf.Load() {
		return
	}
	write := func() { _, _ = io.WriteString(c.client, reply) } // a held command goes on without its client
	c.Proxy.mu.Lock()
	delay, before := c.Proxy.delay, c.late
	if delay > 0 || before != nil {
		c.late = make(chan struct{})
	}
	done := c.late
	c.Proxy.mu.Unlock()
	if done == nil {
		write()
		return
	}
	time.AfterFunc(delay, func() {
		if before != nil {
			<-before
		}
		write()
		close(done)
	})
}

func (c *Conn) readNode(node io.Reader, replies chan<- string) {
	defer c.client.Close()
	defer close(replies)
	for input := bufio.NewReader(node); ; {
		var value strings.Builder
		if copyValue(&value, input) != nil {
			return
		}
		switch text := value.String(); {
		case text[0] != '>':
			replies <- text
		case !c.Proxy.mutes(text):
			c.tell(text)
		}
	}
}

// copyValue keeps a value's very bytes, which decoding it would not.
func copyValue(to *strings.Builder, from *bufio.Reader) error {
	line, err := from.ReadString('\n')
	if err != nil {
		return err
	}
	to.WriteString(line)
	count, _ := strconv.Atoi(strings.TrimSpace(line[1:]))
	switch line[0] {
	case '$', '=':
		if count >= 0 {
			_, err = io.CopyN(to, from, int64(count)+2)
		}
	case '%':
		count *= 2
		fallthrough
	case '*', '~', '>':
		for ; count > 0 && err == nil; count-- {
			err = copyValue(to, from)
		}
	}
	return err
}

// Push sends the client an encoded push.
func (c *Conn) Push(push string) { c.tell(push) }
