package login

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/release"
)

const maxNameBytes = 256

const errNoCaching = "ERR client-side caching is not supported, because a cached read could be stale: turn it off in the client"

// ClientCommands returns the subcommands of CLIENT that a client sends as it connects.
func ClientCommands() builtin.Table {
	return builtin.Table{
		"id":       with(2, func(c Client, _ [][]byte) { builtin.Int(c, int64(c.ID())) }),
		"getname":  with(2, getName),
		"setname":  with(3, func(c Client, args [][]byte) { setLabel(c, &c.Profile().Name, args[0]) }),
		"setinfo":  with(4, setInfo),
		"capa":     with(-3, noteCapabilities),
		"tracking": with(-3, tracking),
		"caching":  builtin.Refuse(-3, errNoCaching),
	}
}

// parseName keeps a label from forging a field or a line of CLIENT LIST.
func parseName(name []byte) (string, error) {
	if len(name) > maxNameBytes || bytes.ContainsFunc(name, func(c rune) bool { return c < '!' || c > '~' }) {
		return "", builtin.Refusal(fmt.Sprintf("ERR Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", maxNameBytes))
	}
	return string(name), nil
}

func setLabel(c Client, label *string, arg []byte) {
	name, err := parseName(arg)
	if err != nil {
		builtin.Error(c, err.Error())
		return
	}
	*label = name
	builtin.OK(c)
}

func getName(c Client, _ [][]byte) {
	if name := c.Profile().Name; name == "" {
		c.Reply(resp.AppendNull(c.Scratch(), c.RESP3()))
	} else {
		builtin.Bulk(c, name)
	}
}

func setInfo(c Client, args [][]byte) {
	switch builtin.Lower(args[0]) {
	case "lib-name":
		setLabel(c, &c.Profile().Library, args[1])
	case "lib-ver":
		setLabel(c, &c.Profile().LibraryVersion, args[1])
	default:
		builtin.Error(c, fmt.Sprintf("ERR Unrecognized option '%s'", builtin.Printable(args[0])))
	}
}

// noteCapabilities passes over those that it does not know, as Valkey does. A client that names "release"
// gets this node's in place of OK, and so can tell whether what it has learned from COMMAND is out of date.
// With "listing" it gets the push [listing] after each second for which its PSUBSCRIBE is being read, up to 60 times.
// "fallback" and "no-fallback" say whether the connection stands in for datagrams. "numbers" has channels' messages numbered.
// "ordinary" has errors marked that are no refusals.
func noteCapabilities(c Client, args [][]byte) {
	has := func(name string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return builtin.Lower(arg) == name })
	}
	if has("listing") {
		c.Profile().HearsOfListings = true
	}
	if has("ordinary") {
		c.Profile().HearsOfOrdinary = true
	}
	if has("numbers") {
		c.NumberMessages()
	}
	if has("fallback") || has("no-fallback") {
		c.SetFallback(has("fallback"))
	}
	if has("release") {
		builtin.Int(c, int64(release.Current))
	} else {
		builtin.OK(c)
	}
}

func tracking(c Client, args [][]byte) {
	if builtin.Lower(args[0]) == "off" {
		builtin.OK(c)
	} else {
		builtin.Error(c, errNoCaching)
	}
}
