package regridredis

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// provider gives the present credentials.
type provider = func(context.Context) (username, password string, err error)

var errNoCredentials = errors.New("the credentials provider failed")

// greeting remembers how the client set up its connection, so that a link to any node can be set up alike.
type greeting struct {
	provider provider
	login    command // the arguments of AUTH
	settings map[string]command
	// provided is set if the login came from the provider, and fresh until that has been looked into.
	provided, fresh bool
}

func (g *greeting) resp3() bool { return g.settings["hello"].word(1) == "3" }

// note takes in a command before it is sent, since it may replace a password that no longer works.
func (g *greeting) note(c command) (undo func()) {
	before := *g
	g.settings = map[string]command{}
	maps.Copy(g.settings, before.settings)
	switch name := c.lower(0); {
	case name == "reset":
		g.login, g.provided, g.settings = nil, false, nil
	case name == "auth":
		g.login, g.fresh = c[1:], true
	case name == "client":
		g.settings[strings.Join(c[1:max(len(c)-1, 1)], " ")] = c
	case c.lower(2) == "auth" && len(c) >= 5:
		g.login, g.fresh, g.settings[name] = c[3:5], true, slices.Concat(c[:2], c[5:])
	default:
		g.settings[name] = c
	}
	return func() { *g = before }
}

// wantLogin has a connection that began without one ask the provider from now on.
func (g *greeting) wantLogin() { g.provided = g.provider != nil }

// vet finds out whether a new login is the provider's. Any other must stay as it is, or a failover would change the user.
func (g *greeting) vet(ctx context.Context) error {
	if !g.fresh || g.provider == nil || len(g.login) == 0 {
		return nil
	}
	present, err := g.provide(ctx)
	if err == nil {
		g.provided, g.fresh = slices.Equal(named(present), named(g.login)), false
	}
	return err
}

func named(login command) command {
	if len(login) == 1 {
		return command{"default", login[0]}
	}
	return login
}

func (g *greeting) provide(ctx context.Context) (login command, err error) {
	switch username, password, err := g.provider(ctx); {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errNoCredentials, err)
	case password == "":
		return nil, nil
	case username == "":
		return command{password}, nil
	default:
		return command{username, password}, nil
	}
}

func (g *greeting) commands(ctx context.Context) ([]command, error) {
	settings := slices.Collect(maps.Values(g.settings))
	if g.provided {
		login, err := g.provide(ctx)
		if err != nil {
			return nil, err
		}
		g.login = login
	}
	if len(g.login) == 0 {
		return settings, nil
	}
	return append([]command{slices.Concat(command{"AUTH"}, g.login)}, settings...), nil
}
