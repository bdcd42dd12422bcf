package login

import (
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// RedisVersion is the Redis whose handshake the server follows. From version 8 on,
// some clients would ask for more than they need.
const RedisVersion = "7.2.0"

// greeting is what HELLO asks for.
type greeting struct {
	resp3       bool
	credentials [][]byte // none, or the user and the password
	name        string
}

func (g *greeting) parse(args [][]byte) (err error) {
	if len(args) == 0 {
		return nil
	}
	switch version, ok := resp.ParseInt(args[0]); {
	case !ok:
		return builtin.Refusal("ERR Protocol version is not an integer or out of range")
	case version != 2 && version != 3:
		return builtin.Refusal("NOPROTO unsupported protocol version")
	default:
		g.resp3 = version == 3
	}
	for args = args[1:]; len(args) > 0 && err == nil; {
		switch option := builtin.Lower(args[0]); {
		case option == "auth" && len(args) >= 3:
			g.credentials, args = args[1:3], args[3:]
		case option == "setname" && len(args) >= 2:
			g.name, err = parseName(args[1])
			args = args[2:]
		default: // The word is not quoted, since it may be a password.
			return builtin.Refusal("ERR Syntax error in HELLO option: it takes AUTH user password, and SETNAME name")
		}
	}
	return err
}

func (g *Gate) hello(c Client, args [][]byte) {
	asked := greeting{resp3: c.RESP3(), name: c.Profile().Name}
	if err := asked.parse(args); err != nil {
		builtin.Error(c, err.Error())
		return
	}
	if asked.credentials != nil && !g.logIn(c, string(asked.credentials[0]), string(asked.credentials[1])) {
		return
	}
	if c.User() == nil {
		builtin.Error(c, "NOAUTH this node needs a password: send AUTH first, or HELLO 3 AUTH default <password>")
		return
	}
	c.SetRESP3(asked.resp3)
	c.Profile().Name = asked.name
	b := resp.AppendMap(c.Scratch(), 7, c.RESP3())
	b = resp.AppendField(b, "server", "regrid")
	b = resp.AppendField(b, "version", RedisVersion)
	b = resp.AppendIntField(b, "proto", Protocol(asked.resp3))
	b = resp.AppendIntField(b, "id", int64(c.ID()))
	b = resp.AppendField(b, "mode", "cluster")
	b = resp.AppendField(b, "role", "master")
	c.Reply(resp.AppendArray(resp.AppendBulk(b, "modules"), 0))
}

// Protocol returns the number of a version of RESP.
func Protocol(resp3 bool) int64 {
	if resp3 {
		return 3
	}
	return 2
}
