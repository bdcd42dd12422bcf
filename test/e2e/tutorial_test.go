package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
)

var (
	consoleBlock = regexp.MustCompile("(?s)```console(\n.*?)\n```")
	// defaultPort matches the client and HTTP ports of a plain regrid dev, and no process id.
	defaultPort = regexp.MustCompile(`(:|-p |pid )[79]40[0-4]\b`)
	processID   = regexp.MustCompile(`(?m)^(n\d) \d+ `)
	padding     = regexp.MustCompile(` +`)
	// repeatable matches the commands that may be typed again if a failover has not ended yet.
	repeatable = regexp.MustCompile(`^regrid status| ONCE `)
)

// A step is a command on a page, and the output that the page shows for it.
type step struct{ command, shown string }

// stepsOf returns the steps of a page's console blocks, for a cluster whose first port is this.
func stepsOf(page string, port int) (steps []step) {
	page = defaultPort.ReplaceAllStringFunc(page, func(match string) string {
		digits := len(match) - len("7400")
		shown, _ := strconv.Atoi(match[digits:])
		return match[:digits] + strconv.Itoa(shown-7400+port)
	})
	for _, block := range consoleBlock.FindAllStringSubmatch(page, -1) {
		for _, typed := range strings.Split(block[1], "\n$ ")[1:] {
			command, shown, _ := strings.Cut(typed+"\n", "\n")
			steps = append(steps, step{command, shown})
		}
	}
	return steps
}

// matches ignores process ids and the width of columns. A line of dots stands for any lines.
func (s step) matches(output string) bool {
	steady := func(text string) string {
		return processID.ReplaceAllString(padding.ReplaceAllString(text, " "), "$1 PID ")
	}
	pattern := strings.ReplaceAll(regexp.QuoteMeta(steady(s.shown)), regexp.QuoteMeta("...\n"), `(.*\n)*`)
	return regexp.MustCompile("^" + pattern + "$").MatchString(steady(output))
}

// A terminal is one shell, which keeps its variables and functions between commands.
type terminal struct {
	keys   io.Writer
	screen *bufio.Reader
}

func openTerminal(t *testing.T, port int) terminal {
	t.Helper()
	shell := exec.CommandContext(t.Context(), "bash")
	shell.Env = append(os.Environ(), fmt.Sprint("REGRID_ADDR=127.0.0.1:", port))
	keys, err := shell.StdinPipe()
	must(t, err)
	screen, err := shell.StdoutPipe()
	must(t, err)
	shell.Stderr = shell.Stdout
	must(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() })
	term := terminal{keys, bufio.NewReader(screen)}
	// On a pipe, redis-cli would leave out the types of replies.
	term.enter(t, fmt.Sprintf(`PATH=%q:$PATH; redis-cli() { command redis-cli --no-raw "$@"; }`, filepath.Dir(binary)))
	return term
}

func (term terminal) enter(t *testing.T, command string) string {
	t.Helper()
	_, err := fmt.Fprintf(term.keys, "%s\nprintf '\\0'\n", command)
	must(t, err)
	output, err := term.screen.ReadString(0)
	must(t, err)
	return strings.TrimSuffix(output, "\x00")
}

func (term terminal) follow(t *testing.T, s step) string {
	t.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		output := term.enter(t, s.command)
		if s.matches(output) || !repeatable.MatchString(s.command) || time.Now().After(end) {
			return output
		}
	}
}

func TestTheTutorialAndGuidesShowWhatTheirCommandsPrint(t *testing.T) {
	t.Parallel()
	need.Program(t, "redis-cli")
	for _, name := range []string{"tutorial", "from-redis", "from-etcd"} {
		t.Run(name, func(t *testing.T) { followPage(t, "../../docs/"+name+".md") })
	}
}

// followPage types a page's commands as its reader would, with regrid dev in a terminal of its own.
func followPage(t *testing.T, path string) {
	page, err := os.ReadFile(path)
	must(t, err)
	port, ports, err := local.ReservePorts(5)
	must(t, err)
	defer ports.Release()
	steps := stepsOf(string(page), port)
	if len(steps) == 0 || len(steps) != strings.Count(string(page), "\n$ ") {
		t.Fatalf("only %d of the page's commands are in console blocks", len(steps))
	}
	if steps[0].command != "regrid dev" {
		steps = slices.Insert(steps, 0, step{"regrid dev", "...\n"})
	}

	home, markers, second := t.TempDir()+"/", markerDir(t), openTerminal(t, port)
	interrupt := func() {}
	defer func() { interrupt() }()
	for _, s := range steps {
		var output string
		if s.command == "regrid dev" {
			interrupt()
			first := startDev(t, 5, home+"regrid-data", markers, strconv.Itoa(port))
			interrupt = func() { first.interrupt(t) }
			output = strings.ReplaceAll(first.banner, home, "")
		} else {
			output = second.follow(t, s)
		}
		if !s.matches(output) {
			t.Fatalf("$ %s\n%sbut the page shows:\n%s", s.command, output, s.shown)
		}
	}
}
