//go:build linux

package drive

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// ticketsAtOnce is how many are asked for in one write.
const ticketsAtOnce = 256

// fetchTickets gets so many from one node, on one connection. A run leaves out what it costs a client to start.
func fetchTickets(ctx context.Context, target remote.Target, addr string, count int) (tickets []*datagram.Ticket, err error) {
	conn, err := target.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	replies, question := resp.NewReader(conn), resp.AppendCommand(nil, "CLIENT", "TICKET")
	_ = conn.SetDeadline(time.Now().Add(routing.ConnectTimeout)) // It is open.
	if err := greet(conn, target); err != nil {
		return nil, err
	}
	for len(tickets) < count {
		asked := min(count-len(tickets), ticketsAtOnce)
		_ = conn.SetDeadline(time.Now().Add(routing.ConnectTimeout))
		if _, err := conn.Write(bytes.Repeat(question, asked)); err != nil {
			return nil, err
		}
		for range asked {
			ticket, err := readTicket(replies)
			if err != nil {
				return nil, fmt.Errorf("%s gave no ticket: %w", addr, err)
			}
			tickets = append(tickets, ticket)
		}
	}
	return tickets, nil
}

func readTicket(replies *resp.Reader) (*datagram.Ticket, error) {
	reply, err := replies.Read()
	if err != nil {
		return nil, err
	}
	if err := reply.Err(); err != nil {
		return nil, err
	}
	return datagram.ParseTicket(reply.Bytes)
}

// CheckDatagrams fails unless a node gives a ticket, and answers a probe of the largest size.
func CheckDatagrams(ctx context.Context, target remote.Target, addr string) error {
	const probes, gap = 20, 250 * time.Millisecond
	tickets, err := fetchTickets(ctx, target, addr, 1)
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	for range probes {
		next := time.Now().Add(gap)
		if err = probe(conn, tickets[0], next); err == nil {
			return nil
		}
		time.Sleep(time.Until(next))
	}
	return fmt.Errorf("%s does not answer datagrams: %w", addr, err)
}

func probe(conn net.Conn, ticket *datagram.Ticket, deadline time.Time) error {
	packet, _ := ticket.AppendRequest(nil, datagram.Stamp{}, datagram.Note{}, nil, datagram.MaxSize)
	_ = conn.SetDeadline(deadline) // It is open.
	if _, err := conn.Write(packet); err != nil {
		return err
	}
	n, err := conn.Read(packet)
	if err != nil {
		return err
	}
	var reply datagram.Reply
	if !ticket.OpenReply(packet[:n], &reply) || reply.Status == datagram.BadTicket {
		return fmt.Errorf("a reply of %d bytes does not open", n)
	}
	return nil
}
