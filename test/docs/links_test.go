// Package docs tests the manual. The release archive holds the whole tree, so a
// link that works here works there.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	block = regexp.MustCompile("(?s)```.*?```")
	code  = regexp.MustCompile("`[^`\n]*`")
	// link captures the file and the anchor of a link that has no scheme.
	link        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func anchors(text []byte) (names []string) {
	for _, match := range heading.FindAllSubmatch(block.ReplaceAll(text, nil), -1) {
		name := strings.ToLower(punctuation.ReplaceAllString(string(match[1]), ""))
		names = append(names, strings.ReplaceAll(name, " ", "-"))
	}
	return names
}

func checkLink(t *testing.T, tree fs.FS, page, file, anchor string) {
	target := page
	if file != "" {
		target = path.Join(path.Dir(page), file)
	}
	if _, err := fs.Stat(tree, target); err != nil {
		t.Errorf("%s links to %s, which is not there", page, file)
	} else if text, _ := fs.ReadFile(tree, target); anchor != "" && !slices.Contains(anchors(text), anchor) {
		t.Errorf("%s links to %s#%s, which has no such heading", page, file, anchor)
	}
}

func TestLinksLeadToFilesAndHeadings(t *testing.T) {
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
		for _, match := range link.FindAllSubmatch(code.ReplaceAll(block.ReplaceAll(text, nil), nil), -1) {
			links++
			checkLink(t, tree, page, string(match[1]), string(match[2]))
		}
		return err
	})
	if err != nil || links == 0 {
		t.Errorf("found %d links: %v", links, err)
	}
}
