package load

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// senders is the number of callers that send datagrams by themselves, beyond Callers and Rate.
	senders = 8
	// A datagram is mostly given up after shortPatience, and sometimes awaited for as long as a node may take.
	shortPatience = 60 * time.Millisecond
	// ticketRest is how long a sender keeps to TCP after it has got no ticket.
	ticketRest = 250 * time.Millisecond
	// keptAttempts is how many attempts a sender still hears replies to.
	keptAttempts = 4096
)

// sender is a caller that sends most of its attempts as datagrams, and the rest over TCP.
type sender struct {
	*caller
	socket *net.UDPConn
	// ticket is nil while it has none. It asks for one from askAt.
	ticket *datagram.Ticket
	askAt  time.Duration
	clocks map[*Endpoint]nodeClock

	// attempts has the latest, whose nonces are in order, oldest first.
	attempts map[datagram.Nonce]*attempt
	order    []datagram.Nonce
}

// nodeClock is a node's stamp, and when it came.
type nodeClock struct {
	datagram.Stamp
	at time.Duration
}

// attempt is one packet that was sent.
type attempt struct {
	ticket *datagram.Ticket
	size   int
	// taken is the first reply that shows the node to have taken it, as it was sealed.
	taken string
}

// sendDatagrams visits registers until stop ends.
func (c *caller) sendDatagrams(stop context.Context) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		c.Breach("a caller has no UDP socket: " + err.Error())
		return
	}
	defer socket.Close()
	s := &sender{caller: c, socket: socket, clocks: map[*Endpoint]nodeClock{}, attempts: map[datagram.Nonce]*attempt{}}
	c.visitBy(stop, s.carry)
}

// visitBy is the life of a caller whose attempts mostly take another way than a connection.
func (c *caller) visitBy(stop context.Context, carry func(*call) bool) {
	defer c.own.close()
	c.carry, c.unpipelined = carry, true
	for ; stop.Err() == nil && c.ctx.Err() == nil; c.pace(stop) {
		c.visit()
	}
}

func (s *sender) carry(call *call) bool {
	if s.oneIn(50) || s.home.removed.Load() {
		s.home = s.anyNode()
	}
	command, node := call.appendTo(nil), s.home
	fits := call.isPlain() && len(command) <= datagram.MaxCommand
	if !fits || s.oneIn(8) || !s.hasTicket() {
		return false
	}
	call.Call, call.Conn, call.Seq, call.Node, call.byDatagram = s.Now(), 0, 0, node.number, true
	stamp := s.stampOf(node)
	reply, ok := s.ask(node, stamp, command)
	call.Answer, call.Return = history.Answer{Outcome: history.Lost}, s.Now()
	if !ok {
		return true
	}
	if reply.Status != datagram.BadTicket {
		s.clocks[node] = nodeClock{reply.Stamp, s.Now()}
	}
	switch reply.Status {
	case datagram.Answered:
		s.take(node, call, reply.Body)
	case datagram.BadTicket:
		s.ticket = nil
	case datagram.Restamp:
		if stamp == (datagram.Stamp{}) {
			call.Outcome = history.Refused
		}
	case datagram.NeedsTCP:
		call.Outcome = history.Refused
		if call.ID != 0 || call.Kind == history.Get {
			s.Breach(fmt.Sprintf("%s would not take %q as a datagram", node.addr, command))
		}
	case datagram.LoggedOut, datagram.Probed:
		s.Breach(fmt.Sprintf("%s answered %q with the status %d", node.addr, command, reply.Status))
	case datagram.TooLong:
	}
	return true
}

func (s *sender) take(node *Endpoint, call *call, body []byte) {
	reply, err := resp.NewReader(bytes.NewReader(body)).Read()
	if err != nil {
		s.Breach(fmt.Sprintf("%s sent a datagram with the body %.200q", node.addr, body))
		return
	}
	s.datagrams.Add(1)
	call.Answer, call.Return = node.judge(call, reply)
}

func (s *sender) hasTicket() bool {
	if s.ticket == nil && s.Now() >= s.askAt {
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		if reply, err := s.config.Target.Do(ctx, s.anyNode().addr, "CLIENT", "TICKET"); err == nil {
			if s.ticket, err = datagram.ParseTicket(reply.Bytes); err != nil {
				s.Breach(err.Error())
			}
		}
		s.askAt = s.Now() + ticketRest
	}
	return s.ticket != nil
}

func (s *sender) stampOf(node *Endpoint) datagram.Stamp {
	clock, known := s.clocks[node]
	if known {
		clock.Millis += uint64((s.Now() - clock.at).Milliseconds())
	}
	return clock.Stamp
}

// ask sends one packet, and returns the first reply to it, unless that takes too long.
func (s *sender) ask(node *Endpoint, stamp datagram.Stamp, command []byte) (reply datagram.Reply, ok bool) {
	size, longest := datagram.UsualSize, shortPatience
	if s.oneIn(8) {
		size = datagram.MaxSize
	}
	if s.oneIn(16) {
		longest = answerLimit * 3 / 2 // so that a late answer is seen
	}
	packet, nonce := s.ticket.AppendRequest(nil, stamp, datagram.Note{}, command, size)
	s.attempts[nonce], s.order = &attempt{ticket: s.ticket, size: len(packet)}, append(s.order, nonce)
	if len(s.order) > keptAttempts {
		delete(s.attempts, s.order[0])
		s.order = s.order[1:]
	}
	if IsNoProbe(len(packet)) {
		s.shortDatagrams.Add(1)
	}
	to, err := net.ResolveUDPAddr("udp", node.advertised)
	if err != nil || s.socket.SetReadDeadline(time.Now().Add(longest)) != nil {
		return reply, false
	}
	_, err = s.socket.WriteToUDP(packet, to)
	for buf := make([]byte, 2*datagram.MaxSize); err == nil; {
		if size, err = s.socket.Read(buf); err == nil && s.hear(buf[:size], &reply) == nonce {
			return reply, true
		}
	}
	return reply, false
}

// hear checks a packet, however late, and returns the nonce of the attempt that it answers, if any.
func (s *sender) hear(packet []byte, reply *datagram.Reply) datagram.Nonce {
	nonce, _ := datagram.ReplyTo(packet)
	sent, sealed := s.attempts[nonce], string(packet)
	switch {
	case sent == nil:
		return datagram.Nonce{}
	case len(packet) > sent.size || !sent.ticket.OpenReply(packet, reply):
		s.Breach(fmt.Sprintf("a datagram of %d bytes got a reply of %d that is longer, or does not open", sent.size, len(packet)))
		return datagram.Nonce{}
	case reply.Status == datagram.Restamp || reply.Status == datagram.BadTicket:
	case sent.taken == "":
		sent.taken = sealed
	case sent.taken != sealed: // The network's copies of a reply are all alike.
		s.Breach(fmt.Sprintf("a node took one datagram twice, and answered it again with %.200q", reply.Body))
	}
	return nonce
}

// IsNoProbe reports whether a request has a size that a Go client gives only to calls.
func IsNoProbe(size int) bool { return datagram.UsualSize <= size && size < datagram.MaxSize }
