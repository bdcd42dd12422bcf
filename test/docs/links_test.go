// Package docs tests the manual. The release archive holds the whole tree, so a
// link that works here works there.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	code = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	// link captures the file of a link that has no scheme.
	link = regexp.MustCompile(`\]\(([^):#\s]+)(?:#[^)]*)?\)`)
)

func TestLinksLeadToFiles(t *testing.T) {
	tree, links := os.DirFS("../.."), 0
	err := fs.WalkDir(tree, ".", func(page string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || page != "." && entry.Name()[0] == '.'):
			return fs.SkipDir
		case !strings.HasSuffix(page, ".md"):
			return nil
		}
		text, err := fs.ReadFile(tree, page)
		for _, match := range link.FindAllSubmatch(code.ReplaceAll(text, nil), -1) {
			links++
			if _, err := fs.Stat(tree, path.Join(path.Dir(page), string(match[1]))); err != nil {
				t.Errorf("%s links to %s, which is not there", page, match[1])
			}
		}
		return err
	})
	if err != nil || links == 0 {
		t.Errorf("found %d links: %v", links, err)
	}
}
