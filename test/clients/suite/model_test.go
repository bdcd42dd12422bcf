package suite

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has a model of a slot and of the way to it, which stands in for the nodes where a case needs too many runs for them.

// values has what some keys hold.
type values map[string]string

// apply returns a command's reply, as a driver gives it and in RESP.
func (v values) apply(command []string) (reply any, encoded string) {
	switch key := command[1]; command[0] {
	case "GET", "GETDEL":
		value, present := v[key]
		if command[0] == "GETDEL" {
			delete(v, key)
		}
		if !present {
			return nil, "$-1\r\n"
		}
		return value, string(resp.AppendBulk(nil, value))
	case "INCR":
		v[key] = strconv.FormatInt(number(v[key])+1, 10)
		return v[key], ":" + v[key] + "\r\n"
	default: // SET and MSET
		for at := 1; at < len(command); at += 2 {
			v[command[at]] = command[at+1]
		}
		return "OK", "+OK\r\n"
	}
}

// fate is what becomes of one attempt, or of one question whether an attempt has run.
type fate uint8

const (
	answered fate = iota
	refusedForNow
	refusedForGood
	requestLost
	replyLost
	fates
)

func (f fate) String() string {
	return [...]string{"answered", "refused for now", "refused for good", "request lost", "reply lost"}[f]
}

// An UNKNOWN tells a client as little as a broken connection does, but can hit any mix of a round trip's commands.
const lost = "-UNKNOWN the model has lost it\r\n"

type modelSlot struct {
	values values
	// fates are those of the next requests. Any further ones are answered.
	fates []fate
	// receipts has an entry for each id that was seen, which is empty unless that has run or is closed.
	receipts map[string]string
	// denied is set once an id has been refused for good.
	denied bool
	log    []string
}

// take returns the reply to a read, a REG.RESOLVE or a ONCE. A transaction has its one step in the place of EXEC.
func (m *modelSlot) take(command proxy.Command, isTransaction bool) (reply string) {
	f := answered
	if len(m.fates) > 0 {
		f, m.fates = m.fates[0], m.fates[1:]
	}
	defer func() { m.log = append(m.log, fmt.Sprintf("%v, %v: %q", command, f, reply)) }()
	id, link := "", ""
	if command.Is("REG.RESOLVE") {
		id = command[1] + strings.Replace(command[2], ":", "@", 1)
	} else if command.Is("ONCE") {
		id, link, _ = strings.Cut(command[3]+command[1], ">")
	}
	receipt, seen := m.receipts[id]
	if id != "" {
		m.receipts[id] = receipt
	}
	switch {
	case f == refusedForGood && !seen: // In doubt it would leave the outcome unknown, and such a write has no place in the order.
		m.denied = m.denied || id != ""
		return "-OOM no room\r\n"
	case f == refusedForGood || f == refusedForNow:
		return "-TRYAGAIN busy\r\n"
	case f == requestLost:
		return lost
	}
	if reply = m.run(command, id, link, isTransaction); f == replyLost {
		return lost
	}
	return reply
}

func (m *modelSlot) run(command proxy.Command, id, link string, isTransaction bool) (reply string) {
	switch {
	case id == "":
		_, reply = m.values.apply(command)
		return reply
	case m.receipts[id] != "":
	case command.Is("REG.RESOLVE"):
		m.receipts[id] = "-NOTAPPLIED the id is closed\r\n"
	default:
		_, date, _ := strings.Cut(id, "@")
		if before := m.receipts[command[3]+strings.TrimPrefix(link, ">")+"@"+date]; link != "" && (before == "" || before[0] == '-') {
			return "-TRYAGAIN the chain is broken\r\n"
		}
		if _, m.receipts[id] = m.values.apply(command[2:]); isTransaction {
			m.receipts[id] = "*1\r\n" + m.receipts[id]
		}
	}
	return m.receipts[id]
}

// model has the slots by their hash tags.
type model struct {
	slots map[string]*modelSlot
	// queued has an entry for each connection that is in a transaction.
	queued map[*proxy.Conn]proxy.Command
}

// act leaves what does not concern its slots to the node.
func (m *model) act(c *proxy.Conn, command proxy.Command) proxy.Action {
	step, inTransaction := m.queued[c]
	switch {
	case command.Is("MULTI"):
		m.queued[c] = nil
		return proxy.Action{Answer: "+OK\r\n"}
	case inTransaction && step == nil:
		m.queued[c] = command
		return proxy.Action{Answer: "+QUEUED\r\n"}
	case inTransaction:
		delete(m.queued, c)
		command = append(command[:2:2], step...)
	}
	for _, word := range command[1:] {
		if tag, _, _ := strings.Cut(word, "}"); m.slots[tag] != nil && !command.Is("EXISTS") { // which is a scout's
			return proxy.Action{Answer: m.slots[tag].take(command, inTransaction)}
		}
	}
	return pass
}
