package heuristics

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// root is the folder that the paths of files and packages start from.
const root = "../../.."

// offVariable is the environment variable that names the heuristic to switch off.
const offVariable = "HEURISTIC_OFF"

// edit puts text around the one place where some code occurs in a file under internal/server.
// In that text, OFF is true if the heuristic is switched off.
type edit struct{ file, code, before, after string }

// never makes a condition false.
func never(file, condition string) edit { return edit{file, condition, "(!OFF && (", "))"} }

// always makes a condition true.
func always(file, condition string) edit { return edit{file, condition, "(OFF || (", "))"} }

// instead gives an expression another value.
func instead(file, expression, value string) edit {
	return edit{file, expression, "pickIfOff(OFF, ", ", " + value + ")"}
}

// skip leaves a statement out.
func skip(file, statement string) edit { return edit{file, statement, "if !OFF { ", " }"} }

// then runs a statement after some code, such as the line that opens a function.
func then(file, code, statement string) edit {
	return edit{file, code, "", "\nif OFF { " + statement + " }"}
}

// switchSource is added to each package that is edited.
const switchSource = `package %s

import "os"

var heuristicOff = os.Getenv("` + offVariable + `")

func pickIfOff[T any](off bool, usual, other T) T {
	if off {
		return other
	}
	return usual
}
`

// insertion is text to put at an offset in a file. Edits may nest, so those at one offset go by order.
type insertion struct {
	offset, order int
	text          string
}

// writeOverlay returns the path of an overlay in which every heuristic has its switch.
func writeOverlay(t *testing.T) string {
	sources, insertions := map[string]string{}, map[string][]insertion{}
	for _, h := range heuristics {
		off := strings.NewReplacer("OFF", fmt.Sprintf("(heuristicOff == %q)", h.name))
		for _, e := range h.edits {
			path, err := filepath.Abs(filepath.Join(root, "server", e.file))
			must(t, err)
			source, err := os.ReadFile(path)
			must(t, err)
			sources[path] = string(source)
			if n := strings.Count(sources[path], e.code); n != 1 {
				t.Errorf("%s: %s has %q %d times; the edit must be made to fit it again", h.name, e.file, e.code, n)
			}
			start := strings.Index(sources[path], e.code)
			insertions[path] = append(insertions[path],
				insertion{start, -len(e.code), off.Replace(e.before)},
				insertion{start + len(e.code), len(e.code), off.Replace(e.after)})
		}
	}
	if t.Failed() {
		t.FailNow()
	}

	dir, replace := t.TempDir(), map[string]string{}
	put := func(path, source string) {
		replace[path] = filepath.Join(dir, strings.ReplaceAll(path, string(filepath.Separator), "_"))
		must(t, os.WriteFile(replace[path], []byte(source), 0o600))
	}
	for path, source := range sources {
		put(path, insert(source, insertions[path]))
		folder := filepath.Dir(path)
		put(filepath.Join(folder, "heuristic_switch.go"), fmt.Sprintf(switchSource, filepath.Base(folder)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	path := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(path, overlay, 0o600))
	return path
}

func insert(source string, insertions []insertion) string {
	slices.SortStableFunc(insertions, func(a, b insertion) int {
		if a.offset != b.offset {
			return a.offset - b.offset
		}
		return a.order - b.order
	})
	var result strings.Builder
	copied := 0
	for _, in := range insertions {
		result.WriteString(source[copied:in.offset] + in.text)
		copied = in.offset
	}
	return result.String() + source[copied:]
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
