package command

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/script"
)

func parse(line string, scripts *Scripts) (Parsed, error) {
	args := bytes.Split([]byte(line), []byte(" "))
	spec := Lookup(args[0])
	if spec == nil {
		return Parsed{}, errors.New("ERR unknown command")
	}
	return spec.Parse(args, nil, scripts)
}

var refusals = map[string]string{
	"REG.SET k v IFVER":                       "ERR syntax error",
	"REG.SET k v IFVER 1 IFVER 1":             "ERR syntax error",
	"REG.SET k v IFVER -1":                    "ERR version",
	"REG.SET k v PX 0":                        "ERR invalid expire time in 'reg.set' command",
	"REG.ADD k 1 MIN":                         "ERR syntax error",
	"REG.ADD k 1 MIN 2 MAX 1":                 "ERR the lower bound",
	"REG.PATCH k -1 x":                        "ERR offset",
	"REG.WAIT k 1 -1":                         "ERR timeout",
	"REG.RESOLVE k 7":                         "ERR invalid operation id",
	"REG.RESTORE k 5 v LEASE 6 1":             "ERR version",
	"REG.RESTORE k 5 v PXAT":                  "ERR syntax error",
	"REG.RESTORE k 4503599627370497 force":    "ERR version",
	"REG.RESTORE k 6755399441055745 v FORCE":  "ERR version",
	"REG.RAISEFLOOR k 4503599627370497":       "ERR version",
	"REG.RESTORE k 7881299347898369 v IMPORT": "ERR version",
	"REG.RAISEFLOOR k 5 IDS":                  "ERR syntax error",
	"REG.FLOOR k x":                           "ERR syntax error",
	"REG.RAISEFLOOR k 5 PREFIX p":             "ERR syntax error",
	"REG.RESTORE k 5 v ELSE 4503599627370497": "ERR version",
	"REG.RAISEFLOOR k 5 NX":                   "ERR syntax error",
	"REG.RAISEFLOOR k 9007199254740992":       "ERR version",
	"LEASE.ACQUIRE k ann 0":                   "ERR invalid expire time",
	"LEASE.RENEW k 1":                         "ERR wrong number of arguments for 'lease.renew' command",
	"ONCE a:1 GET k":                          "ERR ONCE needs a write",
	"ONCE a:1 ONCE a:2 INCR k":                "ERR ONCE needs a write",
	"ONCE a:1 REG.RESOLVE k a:1":              "ERR ONCE needs a write",
	"ONCE a:1 SET k":                          "ERR wrong number of arguments for 'set' command",
	"INCREX k ENX":                            "ERR ENX",
	"INCREX k BYINT 1 BYFLOAT 1":              "ERR syntax error",
	"INCREX k UBOUND 1.5":                     "ERR value is not an integer",
	"INCREX k BYFLOAT 1 LBOUND x":             "ERR value is not a valid float",
	"SET k v IFDEQ 00":                        "ERR IFDEQ",
	"DEL a b":                                 "CROSSSLOT",
	"MSET a 1 b 2":                            "CROSSSLOT",
	"EVAL return 2 a b":                       "CROSSSLOT",
	"RENAME {a}1 {b}1":                        "CROSSSLOT",
	"EVAL return 1":                           "ERR Number of keys",
}

func TestRefusals(t *testing.T) {
	check := func(line, want string) {
		if _, err := parse(line, new(Scripts)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.50s: got %v, want %s", line, err, want)
		}
	}
	for line, want := range refusals {
		check(line, want)
	}
	check("REG.RESTORE {k}a 1 v TYPE hash SERIES 1 PAGE 0 LAST BOUND k x", "ERR version")
	check("GET "+strings.Repeat("k", op.MaxKey+1), "ERR key is longer")
	check("SET k "+strings.Repeat("v", op.MaxValue+1), "ERR string exceeds")
	check("DELIFEQ k "+strings.Repeat("v", op.MaxSize), "ERR command is larger")
}

// A retry with an id must not be taken for another command.
func TestSpellingsOfOneCommandAreOneOperation(t *testing.T) {
	for _, pair := range [][2]string{
		{"INCR k", "incrby k 1"}, {"DECRBY k 2", "INCRBY k -2"}, {"SETEX k 1 v", "SET k v PX 1000"},
		{"GETSET k v", "SET k v GET"}, {"REG.ADD k 1 MIN 0 MAX 9", "REG.ADD k 1 max 9 min 0"}, {"DELIFEQ k v", "DELEX k IFEQ v"},
	} {
		a, errA := parse(pair[0], nil)
		b, errB := parse(pair[1], nil)
		if errA != nil || errB != nil || !bytes.Equal(a.Op, b.Op) {
			t.Errorf("%q: %x, %v and %x, %v", pair, a.Op, errA, b.Op, errB)
		}
	}
}

func TestAPrefixMayBeSpeltAsAnOption(t *testing.T) {
	for _, rest := range []string{"import", "force", "import IMPORT", "prefix FORCE"} {
		var o op.Op
		p, err := parse("REG.RAISEFLOOR k 0 IDS 5 PREFIX "+rest, nil)
		if err != nil || !o.Decode(p.Op) || string(o.Value) != strings.Fields(rest)[0] || o.Millis != 5 {
			t.Errorf("%s: got the prefix %q and the time %d, and %v", rest, o.Value, o.Millis, err)
		}
	}
}

func TestRouting(t *testing.T) {
	for line, want := range map[string]Parsed{
		"GET k":                    {Right: acl.Named("get"), Access: acl.Read},
		"SET k v":                  {Write: true, Right: acl.Named("set"), Access: acl.Write},
		"ONCE a:1 EVAL return 1 k": {Write: true, HasID: true, Right: acl.Named("eval"), Access: acl.ReadWrite},
		"EVAL_RO return 1 k":       {Right: acl.Named("eval_ro"), Access: acl.Read},
		"REG.RESOLVE k a:1":        {Write: true, HasID: true, Right: acl.Named("reg.resolve"), Access: acl.ReadWrite},
		"REG.WAIT k 1 250":         {Awaits: Change, Timeout: 250 * time.Millisecond, Right: acl.Named("reg.wait"), Access: acl.Read},
	} {
		got, err := parse(line, new(Scripts))
		want.Key, want.Op = []byte("k"), got.Op
		if strings.Contains(line, "EVAL") && *got.Script == script.DigestOf([]byte("return")) {
			want.Script = got.Script
		}
		if err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s: got %+v, %v", line, got, err)
		}
	}
}

func TestScriptsForgetTheOldest(t *testing.T) {
	var scripts Scripts
	first, _ := scripts.Load([]byte("return"))
	if !scripts.Exists([]byte(strings.ToUpper(first))) {
		t.Fatal("the script was not kept")
	}
	var last string
	for i := range maxScripts {
		last, _ = scripts.Load(fmt.Append(nil, "return ", i))
	}
	if scripts.Exists([]byte(first)) || !scripts.Exists([]byte(last)) {
		t.Fatal("the wrong script was kept")
	}
	scripts.Flush()
	if scripts.Exists([]byte(last)) {
		t.Fatal("a script outlived Flush")
	}
}

func TestAppendRESP(t *testing.T) {
	reply := op.AppendText(op.AppendNil(op.AppendArray(nil, 3)), op.Double, "1.5")
	reply = op.AppendText(reply, op.Status, "a\r\nb")
	for resp3, want := range map[bool]string{false: "*3\r\n$-1\r\n$3\r\n1.5\r\n+a  b\r\n", true: "*3\r\n_\r\n,1.5\r\n+a  b\r\n"} {
		if got := string(AppendRESP([]byte("before"), reply, resp3)); got != "before"+want {
			t.Errorf("got %q", got)
		}
	}
}

func repeatedParse(line string) func() {
	args, buf := bytes.Fields([]byte(line)), make([]byte, 0, 256)
	return func() { _, _ = Lookup(args[0]).Parse(args, buf, nil) }
}

const commonWrite = "ONCE pay-7f3a:1799152840123456 REG.ADD promo:17 1 MAX 5000"

func TestParsingDoesNotAllocate(t *testing.T) {
	for _, line := range []string{commonWrite, "GET k", "ONCE 017f22e2-79b0-7cc3-98c4-dc0c0c07398f SET k v NX PX 5"} {
		if allocations := testing.AllocsPerRun(100, repeatedParse(line)); allocations > 0 {
			t.Errorf("%s allocates %v times", line, allocations)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	for run := repeatedParse(commonWrite); b.Loop(); {
		run()
	}
}

func FuzzParse(f *testing.F) {
	for line := range refusals {
		f.Add(line)
	}
	f.Add(commonWrite)
	var scripts Scripts
	f.Fuzz(func(t *testing.T, line string) {
		var o op.Op
		if p, err := parse(line, &scripts); err == nil && !o.Decode(p.Op) {
			t.Fatal("the owner would refuse this operation")
		}
	})
}

func FuzzSplitManyRestores(f *testing.F) {
	f.Add("a 1 v 0 9 0 b 7 w 1799157600000 9 12")
	f.Fuzz(func(t *testing.T, line string) {
		args := bytes.Fields([]byte("reg.mrestore " + line))
		if _, err := manyRestoresSpec.Parse(args, nil, nil); !manyRestoresSpec.Splits(args, err) {
			return
		}
		split, _ := manyRestoresSpec.Split(args)
		for i, got := range split.Ops {
			words := args[1+i*restoreWords:]
			single := fmt.Sprintf("reg.restore %s %s %s PXAT %s NX BELOW %s ELSE %s", words[0], words[1], words[2], words[3], words[4], words[5])
			p, err := parse(strings.Replace(single, " PXAT 0 NX", " NX", 1), nil)
			var want op.Op
			want.Decode(p.Op)
			if want.Shape = op.Applied; err != nil || !bytes.Equal(got, want.Append(nil)) || !bytes.Equal(split.Keys[i], p.Key) {
				t.Errorf("operation %d is not that of %s: %v", i, single, err)
			}
		}
	})
}

func FuzzAppendRESP(f *testing.F) {
	f.Add(op.AppendOK(op.AppendInt(op.AppendArray(nil, 2), 300)))
	f.Add(op.AppendOK(op.AppendGroup(nil, op.AsMap, 1)))
	f.Add(op.AppendText(op.AppendInt(op.AppendArray(nil, 2), 300), op.Bulk, "value"))
	f.Add(op.AppendText(op.AppendText(op.AppendGroup(nil, op.AsPairs, 2), op.Bulk, "m"), op.Bulk, "value"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if _, err := op.ParseReply(reply); err != nil && len(reply) > op.MaxDepth {
			return // it may nest deeper than any owner's reply
		}
		var decoder resp.Decoder
		encoded := AppendRESP(nil, reply, false)
		if _, size, err := decoder.Decode(encoded); err != nil || size != len(encoded) {
			t.Fatalf("%q is not one reply: %v", encoded, err)
		}
		for _, resp3 := range []bool{false, true} {
			front, text := CutRESP(nil, reply, nil, resp3, 2)
			if text == nil && len(front) > 0 || text != nil && string(front)+string(text)+"\r\n" != string(AppendRESP(nil, reply, resp3)) {
				t.Fatalf("%q is cut into %q and %q", reply, front, text)
			}
		}
	})
}

func TestEvalRemembersItsScriptAgainAfterAFlush(t *testing.T) {
	var scripts Scripts
	digest := script.DigestOf([]byte("return"))
	for range 2 {
		for range 3 {
			if _, err := parse("EVAL return 0", &scripts); err != nil || !scripts.Exists(digest[:]) {
				t.Fatalf("it is not remembered (%v)", err)
			}
		}
		scripts.Flush()
	}
	broken := script.DigestOf([]byte("("))
	if _, err := parse("EVAL ( 0", &scripts); err != nil || scripts.Exists(broken[:]) {
		t.Errorf("a script that does not compile exists (%v)", err)
	}
}
