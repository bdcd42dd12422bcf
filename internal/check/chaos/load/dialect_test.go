package load

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/resp"
)

// halfTransaction runs only a transaction's first step, on keys of that class.
func halfTransaction(class string) func(*fake, []string) []byte {
	return func(f *fake, args []string) []byte {
		if args[0] != "EXEC" || !isWrite(args) || !strings.Contains(args[1], class) {
			return nil
		}
		f.run(args[:2]...)
		return resp.AppendError(nil, "UNKNOWN")
	}
}

func keepFailedScript(f *fake, args []string) []byte {
	i := slices.IndexFunc(args, func(arg string) bool { return strings.Contains(arg, onPurpose) })
	if i < 0 {
		return nil
	}
	args[i], _, _ = strings.Cut(args[i], " error(")
	f.run(args...)
	return resp.AppendError(nil, "ERR "+onPurpose)
}

func runScriptAgain(f *fake, args []string) []byte {
	if args[0] != "ONCE" || args[2] != "EVAL" || !strings.Contains(args[5], "hot-number") {
		return nil
	}
	return f.run(args[2:]...)
}

// swapTokens keeps every length right.
func swapTokens(f *fake, args []string) []byte {
	if _, ok := f.matches(args, "GET", "ledger"); !ok {
		return nil
	}
	reply := f.run(args...)
	if at := slices.Index(reply, '<'); len(reply) > 3*tokenSize {
		copy(reply[at:], slices.Concat(reply[at+tokenSize:][:tokenSize], reply[at:][:tokenSize]))
	}
	return reply
}

func spoilScan(spoil func([]string) []string) func(*fake, []string) []byte {
	return func(f *fake, args []string) []byte {
		if args[0] != "SCAN" || args[1] != "0" {
			return nil
		}
		keys := spoil(slices.Collect(maps.Keys(f.surveyed())))
		return resp.AppendCommand(resp.AppendBulk(resp.AppendArray(nil, 2), "0"), keys...)
	}
}

func scanDeleted(f *fake, args []string) []byte {
	return spoilScan(func([]string) []string { return slices.Collect(maps.Keys(f.surveyKeys)) })(f, args)
}

func staleExport() func(map[string]listed) {
	first := map[string]listed{}
	return func(present map[string]listed) {
		for key, line := range present {
			if old, ok := first[key]; ok {
				present[key] = old
			} else {
				first[key] = line
			}
		}
	}
}

func TestPlantedBugsInScriptsAndListingsAreCaught(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		server *fake
		want   string
	}{
		"stale GET":                  {&fake{bug: staleReadBy("GET", "hot-number")}, string(history.Linearizable)},
		"half a counting EXEC":       {&fake{bug: halfTransaction("hot-number")}, string(history.Linearizable)},
		"half an appending EXEC":     {&fake{bug: halfTransaction("ledger")}, errTorn.Error()},
		"a failed script is kept":    {&fake{bug: keepFailedScript}, ""},
		"a script ignores its id":    {&fake{bug: runScriptAgain}, "hot-number"},
		"tokens change places":       {&fake{bug: swapTokens}, errRewritten.Error()},
		"SCAN skips keys":            {&fake{bug: spoilScan(func(keys []string) []string { return keys[len(keys)/8:] })}, "SCAN from"},
		"SCAN repeats keys":          {&fake{bug: spoilScan(func(keys []string) []string { return append(keys, keys[:len(keys)/8]...) })}, "SCAN from"},
		"SCAN lists deleted keys":    {&fake{bug: scanDeleted}, "SCAN from"},
		"export has stale values":    {&fake{exportBug: staleExport()}, "export from"},
		"export leaves out its keys": {&fake{exportBug: func(present map[string]listed) { clear(present) }}, "export from"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			totals := exercise(t, test.server, 1_000_000)
			if totals.Breached == 0 || !strings.Contains(strings.Join(totals.Breaches, "\n"), test.want) {
				t.Fatalf("want a breach with %q, got %q", test.want, totals.Breaches)
			}
		})
	}
}

func TestAnOutcomeMustLastTheWholeWindow(t *testing.T) {
	for _, test := range []struct {
		age                          time.Duration
		receipted, wrongClocks, want bool
	}{
		{age: testWindow - time.Millisecond, receipted: true},
		{age: testWindow - time.Millisecond, receipted: true, wrongClocks: true},
		{age: testWindow, receipted: true, want: true},
		{age: testWindow / 2},
		{age: testWindow / 2, wrongClocks: true, want: true},
		{age: testWindow * 3 / 4, want: true},
	} {
		config := Config{RetryWindow: testWindow, WrongClocks: test.wrongClocks}
		repeat := call{request: request{receipted: test.receipted, born: time.Minute, dated: time.Minute}}
		repeat.Return = time.Minute + test.age
		if got := config.mayExpire(&repeat); got != test.want {
			t.Errorf("%+v: IDEXPIRED is allowed: %t", test, got)
		}
	}
}
