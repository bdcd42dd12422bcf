package acl

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Hash is the SHA-256 of a password, as in Valkey. Hashes are compared in variable time,
// which tells nothing of the password.
type Hash [sha256.Size]byte

// HashOf hashes a password.
func HashOf(password string) Hash { return sha256.Sum256([]byte(password)) }

// rolePrefix keeps the names of roles apart from those in a users file.
const rolePrefix = "role:"

// The roles are users with fixed rights, whom a password alone selects.
var (
	MetricsRole = fixedUser(rolePrefix+"metrics", "+regrid|metrics")
	ReaderRole  = fixedUser(rolePrefix+"reader", "%R~* +@all -script|flush")
	WriterRole  = fixedUser(rolePrefix+"writer", "~* +@all -@admin +config -flushall -flushdb")
	AdminRole   = fixedUser(rolePrefix+"admin", "~* +@all")
	// Anyone is every client of a node that has no credentials.
	Anyone = fixedUser("default", "~* +@all")
)

func fixedUser(name, rules string) *User {
	u, err := newUser(name, strings.Fields("on "+rules))
	if err != nil {
		panic(err)
	}
	return u
}

// Users is everyone who may log in. It never changes.
type Users struct {
	listed []*User
	byName map[string]*User
	roles  map[Hash]*User
	// byLogin has every password that Authenticate accepts.
	byLogin map[Login]*User
}

// NewUsers takes the users of a file, and the role that each of the other passwords gives.
func NewUsers(listed []*User, roles map[Hash]*User) (*Users, error) {
	byName, byLogin := make(map[string]*User, len(listed)), map[Login]*User{}
	for password, role := range roles {
		byLogin[LoginOf(role, password)] = role
	}
	for _, u := range listed {
		byName[u.name] = u
		for _, password := range u.passwords {
			if role := roles[password]; role != nil {
				return nil, fmt.Errorf("the user %s has a password of %s, and so would have its rights too", u.name, role.name)
			}
			if u.enabled {
				byLogin[LoginOf(u, password)] = u
			}
		}
	}
	return &Users{listed, byName, roles, byLogin}, nil
}

// Login stands for a user together with one of its passwords. It is as secret as the password's Hash.
type Login [16]byte

// LoginOf returns the same on every node.
func LoginOf(user *User, password Hash) Login {
	sum := sha256.Sum256(append(password[:], user.name...))
	return Login(sum[:])
}

// Resume returns the user who has logged in so, or nil if that password is not valid any more.
func (us *Users) Resume(login Login) *User { return us.byLogin[login] }

// Authenticate returns nil for a wrong password. A role's password goes with any name, because
// many Redis clients cannot send one, and others insist on it.
func (us *Users) Authenticate(name string, password Hash) *User {
	if u := us.byName[name]; u != nil && u.enabled && slices.Contains(u.passwords, password) {
		return u
	}
	return us.roles[password]
}

// PasswordsOf returns those of a role, in an order that is the same at every node.
func (us *Users) PasswordsOf(role *User) (passwords []Hash) {
	for password, given := range us.roles {
		if given == role {
			passwords = append(passwords, password)
		}
	}
	slices.SortFunc(passwords, func(a, b Hash) int { return slices.Compare(a[:], b[:]) })
	return passwords
}

// String counts the users, and the passwords of each role.
func (us *Users) String() string {
	count := map[*User]int{}
	for _, role := range us.roles {
		count[role]++
	}
	return fmt.Sprintf("users: %d; passwords of roles: %d metrics, %d reader, %d writer, %d admin",
		len(us.listed), count[MetricsRole], count[ReaderRole], count[WriterRole], count[AdminRole])
}

// Listed returns the users of the file, in its order. The caller must not change the slice.
func (us *Users) Listed() []*User { return us.listed }

// Directory holds the Users that are in force. It is safe for concurrent use.
type Directory struct {
	current atomic.Pointer[Users]

	mu        sync.Mutex
	listeners []func()
}

// NewDirectory starts with the given users.
func NewDirectory(users *Users) *Directory {
	d := new(Directory)
	d.current.Store(users)
	return d
}

// Users returns the same pointer until they are replaced.
func (d *Directory) Users() *Users { return d.current.Load() }

// Replace puts other users in force, and then calls the listeners.
func (d *Directory) Replace(users *Users) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.current.Store(users)
	for _, listener := range d.listeners {
		listener()
	}
}

// OnReplace adds a listener.
func (d *Directory) OnReplace(listener func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.listeners = append(d.listeners, listener)
}
