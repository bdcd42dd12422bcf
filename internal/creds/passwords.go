package creds

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/trust"
)

// maxPasswords bounds those of one role.
const maxPasswords = 64

// Passwords holds those of each role. A role has several while its password is being changed.
type Passwords struct {
	Reader, Writer, Admin []string
}

// Authenticate returns the role whose password was given. The user name plays no
// part, because many Redis clients cannot send one.
func (p Passwords) Authenticate(_, password string) Role {
	matches := func(secret string) bool { return subtle.ConstantTimeCompare([]byte(password), []byte(secret)) == 1 }
	switch {
	case slices.ContainsFunc(p.Admin, matches):
		return Admin
	case slices.ContainsFunc(p.Writer, matches):
		return ReadWrite
	case slices.ContainsFunc(p.Reader, matches):
		return ReadOnly
	}
	return NoRole
}

// ReadPassword returns the first password in a file, which is the one for a client to use.
func ReadPassword(file string) (string, error) {
	passwords, err := readPasswords(file)
	if err != nil {
		return "", err
	}
	return passwords[0], nil
}

// readPasswords returns the lines that are not blank, without the white space around them.
func readPasswords(file string) (passwords []string, err error) {
	text, err := trust.ReadText(file)
	if err != nil {
		return nil, err
	}
	commentLine := 0
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		words := strings.Fields(line)
		if len(words) > 0 {
			passwords = append(passwords, strings.TrimSpace(line))
		}
		if slices.ContainsFunc(words, func(word string) bool { return word[0] == '#' }) {
			commentLine = i + 1
		}
	}
	switch {
	case len(passwords) == 0:
		return nil, fmt.Errorf("%s is empty", file)
	case len(passwords) > maxPasswords:
		return nil, fmt.Errorf("%s has more than %d passwords", file, maxPasswords)
	case len(passwords) > 1 && commentLine > 0:
		// Taking it for a password would let in whoever guesses it, and skipping it could lock clients out.
		return nil, fmt.Errorf("line %d of %s looks like a comment, but each line is a password: remove it", commentLine, file)
	}
	return passwords, nil
}

func loadPasswords(dir string) (Passwords, error) {
	reader, readerErr := readPasswords(filepath.Join(dir, ReaderFile))
	writer, writerErr := readPasswords(filepath.Join(dir, WriterFile))
	admin, adminErr := readPasswords(filepath.Join(dir, AdminFile))
	if err := errors.Join(readerErr, writerErr, adminErr); err != nil {
		return Passwords{}, err
	}
	// The password alone selects the role, so a shared one would grant too much.
	if overlap(reader, writer) || overlap(writer, admin) || overlap(reader, admin) {
		return Passwords{}, fmt.Errorf("two roles in %s have the same password", dir)
	}
	return Passwords{Reader: reader, Writer: writer, Admin: admin}, nil
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(password string) bool { return slices.Contains(b, password) })
}
