package acl

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lines"
)

const hashOfP = "148de9c5a7a44d19e56cd9ae1a554bf67847afb0c58f6e12fa29ac7ddfca9940"

func parseOne(t *testing.T, rules string) *User {
	t.Helper()
	users, err := Parse([]string{"user u " + rules})
	if err != nil {
		t.Fatal(err)
	}
	return users[0]
}

func TestRulesApplyFromLeftToRight(t *testing.T) {
	for rules, want := range map[string]string{
		"":                          "off",
		"ON >p allkeys allCommands": "on #" + hashOfP + " ~* +@all",
		"on #" + strings.ToUpper(hashOfP) + " >p": "on #" + hashOfP,
		"on >p >q <q":                                            "on #" + hashOfP,
		"on >p !" + hashOfP:                                      "on",
		"on nopass >p":                                           "on #" + hashOfP,
		"on >p resetpass ~a resetkeys %r~b":                      "on %R~b",
		"%R~a* %W~a* %W~b &c resetchannels &d":                   "off ~a* %W~b &d",
		"on >p ~a +get reset +SET -@hash":                        "off +set -@hash",
		"off nopass sanitize-payload resetchannels alldbs -@all": "off -@all", // as Valkey saves it
	} {
		u := parseOne(t, rules)
		if u.String() != "user u "+want {
			t.Errorf("%s gives %s, want %s", rules, u, want)
		}
		if again := parseOne(t, want); again.String() != u.String() || again.usable != u.usable {
			t.Errorf("%s is read back as %s", u, again)
		}
	}
}

func TestCommandRights(t *testing.T) {
	for rules, want := range map[string]string{
		"":                             "+auth +hello -ping -get",
		"~* +@all":                     "+get +flushall +dbsize +regrid|admin +reg.raisefloor",
		"~a* +@all":                    "+get +scan +regrid|status -flushall -dbsize -regrid|admin -reg.raisefloor -client|kill -acl|list",
		"%R~* ~a* +@all":               "+dbsize -flushdb",
		"~* +@all -@dangerous":         "+eval +reg.restore -info -flushall -config|get",
		"~* +@read +client -client|id": "+get +reg.wait +scan +client|list -client|id -set -eval_ro",
		"~* +@transaction":             "+watch +reg.stamp -get",
		"%R~* +@read +@scripting":      "+eval +eval_ro -set",
	} {
		u := parseOne(t, rules)
		for word := range strings.FieldsSeq(want) {
			if u.MayRun(Named(word[1:])) != (word[0] == '+') {
				t.Errorf("%s should give %s", rules, word)
			}
		}
	}
}

func TestKeyRights(t *testing.T) {
	u := parseOne(t, `~promo:* %R~a* %W~*b ~exact ~q?:[0-4] ~star\*`)
	for key, want := range map[string]Access{
		"promo:": ReadWrite, "promo:1": ReadWrite, "promo": 0, "{promo:}": 0, "": 0, "a": Read, "b": Write,
		"exact": ReadWrite, "exactly": 0, "q1:3": ReadWrite, "q1:5": 0, "star*": ReadWrite, `star\1`: 0,
	} {
		for _, needed := range []Access{0, Read, Write, ReadWrite} {
			if u.MayUse([]byte(key), needed) != want.covers(needed) {
				t.Errorf("%q: access %d should be %v", key, needed, want.covers(needed))
			}
		}
	}
	if key := []byte("ab"); !u.MayUse(key, Read) || !u.MayUse(key, Write) || u.MayUse(key, ReadWrite) {
		t.Error("as in Valkey, two patterns do not add up for one command")
	}
	for rules, want := range map[string]bool{"~a*": true, "~a* &*": true, "~a* &a1": true, "~a* &a2": false, "%W~a* &*": false} {
		if parseOne(t, rules).MaySubscribe([]byte("a1")) != want {
			t.Errorf("%s: subscribing should be %v", rules, want)
		}
	}
}

func TestTheRightToALeaseCoversItsLine(t *testing.T) {
	u := parseOne(t, "~van:* ~{van}:* %R~bus:* &van:* +lease.acquire")
	for key, want := range map[string]Access{
		lines.Of("van:1"): ReadWrite, lines.Of("{van}:1"): ReadWrite, lines.Of("van:{1}"): ReadWrite, lines.Of("bus:1"): Read,
		lines.Of("taxi:1"): 0, lines.Of(lines.Of("van:1")): 0, "regrid-line:{van:1": 0, "regrid-line:{van:1}x": 0,
		"regrid-line:{van:}{taxi:1}": 0, "regrid-line=van:1": 0, "regrid-line:van:1": 0, "xregrid-line:{van:1}": 0,
	} {
		for _, needed := range []Access{Read, Write, ReadWrite} {
			if u.MayUse([]byte(key), needed) != want.covers(needed) {
				t.Errorf("%q: access %d should be %v", key, needed, want.covers(needed))
			}
		}
	}
	line := []byte(lines.Of("van:1"))
	if !u.MaySubscribe(line) || u.MaySubscribe([]byte(lines.Of("bus:1"))) {
		t.Error("a channel's pattern should cover just its own lines")
	}
}

func TestBadFilesAreRefusedWithoutQuotingAPassword(t *testing.T) {
	for text, want := range map[string]string{
		"user":                             "line 1: each line must be",
		"user a on\n  >hunter2 ~a*":        "line 2: each line must be",
		"user a on\n#" + hashOfP + " -del": "line 2: each line must be",
		"# staff\n\nuser a\r\nuser a off":  "line 4: the user a is also on line 3",
		"user >hunter2 on":                 "a name has",
		"user role:admin on":               "a name has",
		"user a on hunter2":                "user a: rule 2: it is not a supported rule",
		`user a on ">hunter2"`:             "not a supported rule",
		"user a on > hunter2":              "the password is empty",
		"user a on #hunter2":               "64 hexadecimal digits",
		"user a on >p # was >hunter2":      "a comment needs a line of its own",
		"user a <hunter2":                  "does not have",
		"user a on nopass":                 "nopass is not supported",
		"user a (~a* +get)":                "selectors",
		"user a rate=0":                    "a rate is from 1",
		"user a rate=10k":                  "a rate is from 1",
		"user a db=0":                      "not a supported rule",
		"user a %X~a":                      "%R~PATTERN",
		"user a ~ a*":                      "the pattern is empty",
		"user a +@all -dell":               "rule 2: regrid has no such command",
		"user a +@reed":                    "rule 1: regrid has no such command or category",
		"user a on +hunter2":               "rule 2: regrid has no such command",
		"user a +select|0":                 "no such command",
		"user a +":                         "no such command",
		"user a -once":                     "ONCE needs no rule",
		"user a ~a* +@all -del":            "scripts can call any command on their key, but del",
		"user a %R~a* +eval_ro +get":       "read-only scripts can call",
	} {
		_, err := Parse(strings.Split(text, "\n"))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestAUserOfScriptsNeedsOnlyTheCommandsOfRelease5(t *testing.T) {
	names := strings.Fields(`eval eval_ro get mget strlen reg.get getrange substr reg.wait getbit bitcount bitpos exists type ttl pttl
		expiretime pexpiretime reg.floor reg.stamp reg.dump setnx getset append incr decr incrby decrby incrbyfloat increx getdel
		delifeq delex getex reg.set reg.add reg.patch lease.acquire lease.renew lease.release set setex psetex mset msetnx setrange
		setbit unlink expire pexpire expireat pexpireat persist reg.del del reg.restore`)
	if _, err := Parse([]string{"user pay on >p ~pay:* +" + strings.Join(names, " +")}); err != nil {
		t.Error(err)
	}
	if touch := Named("touch"); !touch.IsCallable() || touch.Confines() {
		t.Error("some scripts have lost TOUCH")
	}
}

func TestLoginLogIsBounded(t *testing.T) {
	var l LoginLog
	now, written := time.Now(), 0
	for range maxLinesASecond + 5 {
		if _, ok := l.admit(now); ok {
			written++
		}
	}
	if omitted, ok := l.admit(now.Add(time.Second)); written != maxLinesASecond || !ok || omitted != 5 {
		t.Errorf("wrote %d lines, and then told of %d more: %v", written, omitted, ok)
	}
}

// Whatever parses is printed in a form that gives the same rights.
func FuzzParse(f *testing.F) {
	f.Add("user a on >p #" + hashOfP + " ~a* %R~[b-c]? &a1 +@all -@admin +client|kill")
	f.Add("USER b reset allkeys nocommands +get")
	f.Fuzz(func(t *testing.T, line string) {
		users, _ := Parse([]string{line})
		for _, u := range users {
			again, err := Parse([]string{u.String()})
			if err != nil || !u.Keeps(again[0]) || !again[0].Keeps(u) || len(u.passwords) > 0 && !reflect.DeepEqual(u.passwords, again[0].passwords) {
				t.Errorf("%q is printed as %s: %v", line, u, err)
			}
		}
	})
}

func TestListedScripts(t *testing.T) {
	a, b := " script="+strings.Repeat("a", 40), " script="+strings.Repeat("B", 40)
	parse := func(rules string) *User {
		users, err := Parse([]string{"user u on >p ~* +@all" + rules})
		if err != nil {
			t.Fatal(err)
		}
		return users[0]
	}
	free, one, both := parse(""), parse(a+" -set"), parse(a+b)
	if !both.Keeps(one) || !free.Keeps(both) || one.Keeps(both) || both.Keeps(parse(" -@write -@scripting +@scripting -eval -evalsha")) {
		t.Error("a change of the list is misjudged")
	}
	for _, name := range Names() {
		if c := Named(name); both.MayRun(c) != (!c.in("write") && !c.Publishes() || name == "reg.resolve") {
			t.Errorf("%s is misjudged", name)
		}
	}
	if publish := Named("publish"); !both.Reach().MayPublish(publish, []byte("c")) || parse(a+" -publish").Reach().MayPublish(publish, []byte("c")) {
		t.Error("a listed script's right to publish is misjudged")
	}
	if again, err := Parse([]string{both.String()}); err != nil || !again[0].MayRunScript(Digest([]byte(strings.Repeat("b", 40)))) || again[0].MayRunScript(Digest{}) {
		t.Errorf("%s: %v", both, err)
	}
	for _, bad := range []string{"script=", "script=abc", "script=" + strings.Repeat("x", 40)} {
		if _, err := Parse([]string{"user u " + bad}); err == nil {
			t.Errorf("%s passes", bad)
		}
	}
}
