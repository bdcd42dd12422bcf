package main

import (
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/creds"
)

type credsCmd struct {
	Out   string   `default:"regrid-creds" help:"The directory." placeholder:"DIR"`
	Hosts []string `help:"Names and IP addresses by which clients reach the nodes, such as *.grid.example.com. Loopback is always included." placeholder:"HOST"`
	Renew bool     `env:"-" help:"Replace only the node certificate in --out. Without --hosts it keeps its hosts." xor:"action"`
	Check bool     `env:"-" help:"Change nothing: check --out as a node would, and list its users." xor:"action"`
}

func (c *credsCmd) Run() error {
	if c.Check {
		return c.check()
	}
	if c.Renew {
		if err := creds.Renew(c.Out, c.Hosts); err != nil {
			return err
		}
		fmt.Printf("Replaced node.pem and node.key in %s. Copy them to each node, which takes them up within seconds.\n", c.Out)
		return nil
	}
	if err := creds.Create(c.Out, c.Hosts); err != nil {
		return err
	}
	fmt.Printf(`Wrote %s.
  Nodes need every file but ca.key:  regrid serve --creds DIR ...
  Clients need ca.pem, and one of reader.password, writer.password and admin.password.
  Prometheus needs ca.pem and metrics.password.
  For a user for each service, with rights by key, add a file users.acl.
  Only --renew needs ca.key. Keep it off the nodes.
`, c.Out)
	return nil
}

func (c *credsCmd) check() error {
	bundle, err := creds.Load(c.Out)
	if err != nil {
		return err
	}
	for _, user := range bundle.Users.Listed() {
		fmt.Println(user)
	}
	fmt.Printf("A node can use %s until %s (%v).\n", c.Out, bundle.Expiry.At.UTC().Format(time.DateOnly), bundle.Users)
	return nil
}
