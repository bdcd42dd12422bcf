package login

import (
	"context"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// TicketRight is needed to get a ticket, and for each datagram.
var TicketRight = acl.Named("client|ticket")

// TicketCommand returns CLIENT TICKET. keys may block, and its error says why there are no tickets now.
func TicketCommand(keys func(context.Context) (*datagram.Keyring, error)) builtin.Command {
	return with(2, func(c Client, _ [][]byte) {
		login := datagram.Login(acl.LoginOf(c.User(), c.Profile().password))
		c.ReplyLater(func(ctx context.Context) ([]byte, error) {
			keyring, err := keys(ctx)
			if err != nil {
				return nil, builtin.Refusal("ERR no ticket for datagrams: " + err.Error())
			}
			return resp.AppendBulk(nil, keyring.Issue(login)), nil
		})
	})
}
