package session

import (
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

const (
	maxLabel = 256
	errLabel = "ERR Client names cannot contain spaces, newlines or special characters, or exceed 256 bytes."
)

// profile is what a client has said of itself. No node hears of it, since sessions share their connections.
type profile struct {
	id   int64
	name string
	// greeted is set from the first command that a library does not send by itself on a new connection.
	greeted, saidHello bool
}

func (p *profile) note(name string, words []string) {
	if p.greeted {
		return
	}
	switch name {
	case "hello":
		p.greeted, p.saidHello = p.saidHello, true
	case "client":
		p.greeted = !slices.Contains([]string{"setname", "setinfo", "maint_notifications"}, subcommand(words))
	default:
		p.greeted = name != "readonly"
	}
}

func isLabel(word string) bool {
	return len(word) <= maxLabel && !strings.ContainsFunc(word, func(c rune) bool { return c < '!' || c > '~' })
}

// answer returns nil for a command that a node is to answer.
func (p *profile) answer(name string, words []string, resp3 bool) []byte {
	if name == "readonly" && len(words) == 1 {
		return okReply
	}
	if name != "client" {
		return nil
	}
	switch sub := subcommand(words); {
	case sub == "id" && len(words) == 2:
		return resp.AppendInt(nil, p.id)
	case sub == "getname" && len(words) == 2:
		if p.name == "" {
			return resp.AppendNull(nil, resp3)
		}
		return resp.AppendBulk(nil, p.name)
	case sub == "setname" && len(words) == 3 || sub == "setinfo" && len(words) == 4:
		if !isLabel(words[len(words)-1]) {
			return resp.AppendError(nil, errLabel)
		}
		if sub == "setname" {
			p.name = words[2]
		}
		return okReply
	case sub == "capa" && len(words) > 2:
		if !slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(word, "release") }) {
			return okReply
		}
		for i := 2; i < len(words); i++ { // The others would change a connection that is shared.
			words[i] = "release"
		}
	case sub == "maint_notifications": // A greeting must not wait for a node.
		return resp.AppendError(nil, "ERR unknown subcommand 'maint_notifications'")
	}
	return nil
}
