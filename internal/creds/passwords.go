package creds

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/trust"
)

// roleFiles says which role the passwords in each file give.
var roleFiles = []struct {
	name string
	role *acl.User
	// optional is set for a file that the credentials of earlier releases lack.
	optional bool
}{
	{MetricsFile, acl.MetricsRole, true},
	{ReaderFile, acl.ReaderRole, false},
	{WriterFile, acl.WriterRole, false},
	{AdminFile, acl.AdminRole, false},
}

// loadUsers reads the password files, and the users file if there is one.
func loadUsers(dir string) (*acl.Users, error) {
	roles := map[acl.Hash]*acl.User{}
	for _, file := range roleFiles {
		passwords, err := readPasswords(filepath.Join(dir, file.name))
		if err != nil && (!file.optional || !isAbsent(filepath.Join(dir, file.name))) {
			return nil, err
		}
		for _, password := range passwords {
			// The password alone selects the role, so a shared one would grant too much.
			hash := acl.HashOf(password)
			if other := roles[hash]; other != nil && other != file.role {
				return nil, fmt.Errorf("two roles in %s have the same password", dir)
			}
			roles[hash] = file.role
		}
	}
	file := filepath.Join(dir, UsersFile)
	lines, err := ReadLines(file)
	if err != nil && !isAbsent(file) {
		return nil, err
	}
	if err == nil && strings.TrimSpace(strings.Join(lines, "")) == "" { // as after a copy that failed, or on a full disk
		return nil, fmt.Errorf("%s is empty: if there are to be no users, delete it or leave a comment in it", file)
	}
	listed, err := acl.Parse(lines)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return acl.NewUsers(listed, roles)
}

// isAbsent is false for a link whose target has gone, as when a volume of secrets is not mounted.
func isAbsent(file string) bool {
	_, err := os.Lstat(file)
	return errors.Is(err, fs.ErrNotExist)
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
	lines, err := ReadLines(file)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		if password := strings.TrimSpace(line); password != "" {
			passwords = append(passwords, password)
		}
	}
	remark := slices.IndexFunc(lines, surelyRemark.MatchString)
	if remark < 0 && len(passwords) > 1 {
		remark = slices.IndexFunc(lines, likelyRemark.MatchString)
	}
	switch {
	case len(passwords) == 0:
		return nil, fmt.Errorf("%s is empty", file)
	case len(passwords) > acl.MaxPasswords:
		return nil, fmt.Errorf("%s has more than %d passwords", file, acl.MaxPasswords)
	case remark >= 0:
		return nil, fmt.Errorf("line %d of %s looks like a comment or a heading, but each line is a password: remove it", remark+1, file)
	}
	return passwords, nil
}

// To take a remark for a password would let in whoever guesses it, and to skip it could lock clients
// out. A file's only line gets the benefit of the doubt, since a random password may start with #.
var (
	surelyRemark = regexp.MustCompile(`(^|\s)(#|;|//|--)(\s|$)`)
	likelyRemark = regexp.MustCompile(`(^|\s)(#|;|//|---|===|` + "```" + `)|^\s*\[.*\]\s*$|:\s*$`)
)

// ReadLines reads a file that people write. It refuses a character that an editor would not show. As part of a password
// or a pattern, it would lock clients out with no hint of why.
func ReadLines(file string) ([]string, error) {
	text, err := trust.ReadText(file)
	if err != nil {
		return nil, err
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n")
	for i, line := range lines {
		for _, c := range line {
			if c == unicode.ReplacementChar || !unicode.IsGraphic(c) && !unicode.IsSpace(c) {
				return nil, fmt.Errorf("line %d of %s has the invisible or invalid character %U: save it as plain UTF-8", i+1, file, c)
			}
		}
	}
	return lines, nil
}
