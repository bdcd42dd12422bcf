package regridredis

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// provider gives the present credentials.
type provider = func(context.Context) (username, password string, err error)

// greeting remembers how the client set up its connection, so that a link to any node can be set up alike.
type greeting struct {
	provider provider
	login    command // the arguments of AUTH
	settings map[string]command
}

func (g *greeting) resp3() bool { return g.settings["hello"].word(1) == "3" }

// note takes in a command before it is sent, since it may replace a password that no longer works.
func (g *greeting) note(c command) (undo func()) {
	before := *g
	g.settings = map[string]command{}
	maps.Copy(g.settings, before.settings)
	switch name := c.lower(0); {
	case name == "reset":
		g.login, g.settings = nil, nil
	case name == "auth":
		g.login = c[1:]
	case name == "client":
		g.settings[strings.Join(c[1:max(len(c)-1, 1)], " ")] = c
	case c.lower(2) == "auth" && len(c) >= 5:
		g.login, g.settings[name] = c[3:5], slices.Concat(c[:2], c[5:])
	default:
		g.settings[name] = c
	}
	return func() { *g = before }
}

func (g *greeting) commands(ctx context.Context) ([]command, error) {
	settings := slices.Collect(maps.Values(g.settings))
	if len(g.login) == 0 {
		return settings, nil
	}
	if g.provider != nil {
		username, password, err := g.provider(ctx)
		if err != nil {
			return nil, fmt.Errorf("the credentials provider failed: %w", err)
		}
		g.login = command{username, password}
		if username == "" {
			g.login = g.login[1:]
		}
	}
	return append([]command{slices.Concat(command{"AUTH"}, g.login)}, settings...), nil
}
