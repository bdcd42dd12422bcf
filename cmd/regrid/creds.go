package main

import (
	"fmt"

	"github.com/regrid/regrid/internal/creds"
)

type credsCmd struct {
	Out   string   `default:"regrid-creds" help:"Directory to write." placeholder:"DIR"`
	Hosts []string `help:"Names and IP addresses by which clients reach the nodes, such as *.grid.example.com. Loopback is always included." placeholder:"HOST"`
	Renew bool     `env:"-" help:"Replace only the node certificate in --out. Without --hosts it keeps its hosts."`
}

func (c *credsCmd) Run() error {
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
  Only --renew needs ca.key. Keep it off the nodes.
`, c.Out)
	return nil
}
