package web

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/regrid/regrid/internal/acl"
)

// gate checks the name and the password of each request.
type gate struct {
	// users is nil on a node without credentials.
	users  *acl.Directory
	log    *slog.Logger
	logins *acl.LoginLog
}

type userKey struct{}

// userOf is for a request that has passed the gate.
func userOf(r *http.Request) *acl.User { return r.Context().Value(userKey{}).(*acl.User) }

func (g gate) require(right acl.Command, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch user := g.authenticate(r); {
		case user == nil:
			w.Header().Set("WWW-Authenticate", `Basic realm="regrid"`)
			http.Error(w, "give a user's name and password, or any name and the password of a role", http.StatusUnauthorized)
		case !user.MayRun(right):
			http.Error(w, user.Denial(right), http.StatusForbidden)
		default:
			if right == acl.Admin {
				g.log.Info("an admin acts", "act", "GET "+r.URL.Path, "user", user.Name(), "client", r.RemoteAddr)
			}
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), userKey{}, user)))
		}
	})
}

func (g gate) authenticate(r *http.Request) *acl.User {
	if g.users == nil {
		return acl.Anyone
	}
	name, password, given := r.BasicAuth()
	if !given {
		return nil // a browser asks without, first
	}
	users := g.users.Users()
	user := users.Authenticate(name, acl.HashOf(password))
	if user == nil {
		g.logins.Refused(users, name, r.RemoteAddr)
	}
	return user
}
