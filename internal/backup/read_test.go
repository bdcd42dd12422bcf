package backup

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"

	"github.com/regrid/regrid/internal/op"
)

const (
	header = `{"format":"regrid-export","format_version":1,"started":"2027-01-05T14:00:00Z"}` + "\n"
	sample = header +
		`{"key":"zone:é","version":3,"value":"1.5"}` + "\n" +
		`{"key_base64":"/w==","version":9,"value":"","expires_unix_ms":1799157600000}` + "\n" +
		`{"key":"lease","version":8,"value":"north","lease_token":7,"lease_ttl_ms":3000}` + "\n" +
		`{"registers":3,"highest_version":12}` + "\n"
)

func quiet(string, int64, int64) {}

func check(t *testing.T, text string, partial bool) (Contents, error) {
	return Check(t.Context(), strings.NewReader(text), partial, quiet)
}

func TestFileMayBeSavedInOtherWays(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	if err != nil {
		t.Fatal(err)
	}
	want := Contents{Registers: 3, Selected: 3, Leases: 1, Expiring: 1, Bytes: 21, HighestVersion: 12}
	for name, text := range map[string]string{
		"as written":       sample,
		"CRLF":             strings.ReplaceAll(sample, "\n", "\r\n"),
		"blank lines":      strings.ReplaceAll(sample, "\n", "\n \n"),
		"no last newline":  strings.TrimSpace(sample),
		"byte-order mark":  "\ufeff" + sample,
		"UTF-16":           wide,
		"escaped":          strings.ReplaceAll(sample, "é", `\u00e9`),
		"in another order": strings.TrimPrefix(sample, header) + header,
	} {
		if got, err := check(t, text, false); err != nil || got != want {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

func TestEveryTruncationIsDetected(t *testing.T) {
	for size := range len(sample) - 1 {
		if _, err := check(t, sample[:size], false); err == nil {
			t.Errorf("accepted %q", sample[:size])
		}
	}
}

func TestPartialAcceptsAFilteredFile(t *testing.T) {
	lines := strings.SplitAfter(sample, "\n")
	for _, text := range []string{lines[1], lines[0] + lines[1], lines[0] + lines[1] + lines[4]} {
		if _, err := check(t, text, false); err == nil || !strings.Contains(err.Error(), "--partial") {
			t.Errorf("without partial, %q: %v", text, err)
		}
		if got, err := check(t, text, true); err != nil || got.Registers != 1 {
			t.Errorf("%q: %+v, %v", text, got, err)
		}
	}
}

func TestBadLineIsNamed(t *testing.T) {
	for _, test := range [][2]string{
		{`{"key":"zone:é","version":1,"value":"v"}`, "also on line 2"},
		{"\x1f\x8b\x08", "gunzip"},
		{`{"key":"k","version":1}`, `one of "value"`},
		{`{"key":"k","version":1,"value":null}`, `one of "value"`},
		{`{"key":"k","key_base64":"aw==","version":1,"value":"v"}`, `one of "key"`},
		{`{"key":"k","value":"v"}`, `"version" is 0`},
		{`{"key":"k","version":9007199254740992,"value":"v"}`, `"version" is 9007199254740992`},
		{`{"key":"k","version":"1","value":"v"}`, `"version" must be a whole number`},
		{`{"key":"k","version":1,"value":12}`, `"value" must be a string`},
		{`{"key":"k","version":1,"value_base64":"*"}`, "base64"},
		{`{"key":"k","version":1,"value":"v","ttl":5}`, `unknown field "ttl"`},
		{`{"key":"k","version":1,"value":"v","value":"w"}`, "duplicate"},
		{`{"key":"k","version":1,"value":"` + "\xe9" + `"}`, "UTF-8"},
		{`{"key":"k","version":1,"value":"\ud800"}`, "surrogate"},
		{`{"key":"k","version":1,"value":"v","expires_unix_ms":1799157600}`, `"expires_unix_ms" is 1799157600`},
		{`{"key":"k","version":1,"value":"v","lease_token":2,"lease_ttl_ms":5}`, `"lease_token" is 2`},
		{`{"key":"k","version":1,"value":"v","lease_token":1}`, `"lease_ttl_ms" is 0`},
		{`{"key":"` + strings.Repeat("k", 1025) + `","version":1,"value":"v"}`, "over the limit"},
		{`{"key":"k","version":1,"value":"v"} {}`, "not one JSON object"},
		{`{"key":"k","version":1,"type":"stream","items":["a"]}`, `"type" is "stream"`},
		{`{"key":"k","version":1,"items":["a"]}`, `"type" is ""`},
		{`{"key":"k","version":1,"type":"set"}`, `one of "items"`},
		{`{"key":"k","version":1,"type":"set","items":"a"}`, `"items" must be a list`},
		{`{"key":"k","version":1,"type":"zset","items":["a",1]}`, `"items/1" must be a string`},
		{`{"key":"k","version":1,"type":"set","items":["a"],"value":"v"}`, "has no value"},
		{`{"key":"k","version":1,"type":"set","items":["a","a"]}`, `"a" twice`},
		{`{"key":"k","version":1,"type":"list","items":[]}`, "0 items"},
		{`{"key":"k","version":1,"type":"hash","items":["a"]}`, "1 items"},
		{`{"key":"k","version":1,"type":"zset","items":["a","nan"]}`, "no score"},
		{`{"key":"k","version":1,"type":"list","items":["` + strings.Repeat("v", 1<<20) + `"]}`, "over the limit"},
		{`{"key":"k",`, "cut short"},
		{`[1]`, "not a JSON object"},
		{`{}`, "neither"},
		{`{"registers":3}`, "second end line"},
		{header, "second header"},
		{strings.Repeat(" ", maxLine), "bytes long"},
	} {
		_, err := check(t, sample+test[0], true)
		if err == nil || !strings.HasPrefix(err.Error(), "line 6: ") || !strings.Contains(err.Error(), test[1]) {
			t.Errorf("%.100s: got %v, want %q", test[0], err, test[1])
		}
	}
}

func TestLaterFormatIsNamed(t *testing.T) {
	_, err := check(t, `{"format":"regrid-export","format_version":8,"new":1}`, false)
	if err == nil || !strings.Contains(err.Error(), "version 8") {
		t.Errorf("got %v", err)
	}
}

func FuzzAnyBytesSurviveALine(f *testing.F) {
	f.Add("", "")
	f.Add("a\nb\u2028", "\xff\x00\"")
	f.Add("\xed\xa0\x80", "\ufeff\r")
	f.Fuzz(func(t *testing.T, key, value string) {
		want := register{key: key[:min(len(key), 1024)], value: value[:min(len(value), 1<<20)], version: 1}
		written, _ := want.line()
		text, err := json.Marshal(&written)
		if err != nil {
			t.Fatal(err)
		}
		var got register
		err = readLines(t.Context(), bytes.NewReader(text), func(l *parsed) error {
			got = l.holds
			return nil
		})
		if err != nil || got != want {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	})
}

func TestAFilterThatMatchedNothingIsAnError(t *testing.T) {
	_, err := Check(t.Context(), strings.NewReader("\r\n"), true, func(string, int64, int64) {})
	if err == nil || !strings.Contains(err.Error(), "empty") {
		t.Errorf("got %v", err)
	}
}

// meaning is all that an import takes from a file, but for the header's date.
func meaning(t *testing.T, text []byte) (string, error) {
	contents, err := Check(t.Context(), bytes.NewReader(text), false, quiet)
	if err != nil {
		return "", err
	}
	all := fmt.Sprint(contents.HighestVersion, contents.LatestID)
	return all, readLines(t.Context(), bytes.NewReader(text), func(l *parsed) error {
		if l.isRegister() {
			all += fmt.Sprintf("%#v", l.holds)
		}
		return nil
	})
}

func TestNoFlippedBitChangesWhatIsImported(t *testing.T) {
	text := []byte(header)
	lineOf := func(r register) *line {
		l, err := r.line()
		if err != nil {
			t.Fatal(err)
		}
		return &l
	}
	for _, l := range []*line{
		lineOf(register{key: "balance:é", value: "1000", version: 3}),
		lineOf(register{key: "\xff", value: "\xfe\x00", version: 9, expires: 1799157600000}),
		lineOf(register{key: "lease", value: "north", version: 8, token: 7, ttl: 3000}),
		lineOf(register{key: "hash", kind: op.Hash, value: "\x01a\x02bc", version: 2}),
		lineOf(register{key: "set", kind: op.PlainSet, value: "\x01\xff\x00", version: 2}),
		(&line{Registers: new(int64(5)), HighestVersion: 12, LatestID: 1799157639000}).sealed(),
	} {
		encoded, err := json.Marshal(l)
		if err != nil {
			t.Fatal(err)
		}
		text = append(append(text, encoded...), '\n')
	}
	want, err := meaning(t, text)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		if got, err := meaning(t, text); err == nil && got != want {
			t.Fatalf("accepted\n%s", text)
		}
		text[bit/8] ^= 1 << (bit % 8)
	}
}

// The sums are those of zlib's crc32, over what the manual says.
func TestTheChecksumIsAsDocumentedAndCanBeLeftOut(t *testing.T) {
	const lease = `{"value":"north","key":"dispatch:17","version":9,"lease_token":7,"lease_ttl_ms":2400,"crc32":1950774851}`
	const end = `{"registers":4,"highest_version":311,"latest_id_unix_ms":1799157639000,"crc32":1619372040}`
	edited := strings.Replace(lease, "north", "south", 1)
	for text, sound := range map[string]bool{lease: true, end: true, edited: false, strings.Replace(edited, `,"crc32":1950774851`, "", 1): true} {
		if _, err := check(t, text, true); (err == nil) != sound || err != nil && !strings.Contains(err.Error(), "damaged") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestMain(m *testing.M) {
	maxLine, keptBlocks = 16<<20, 100
	m.Run()
}

func TestAFilesPrefixHoldsForAllOfItsKeys(t *testing.T) {
	for keys, want := range map[[2]string]string{{"pay:", "pay:z"}: "", {"pay:1", "pay"}: `the key "pay" lacks`, {"ride", "pay:1"}: `the key "ride" lacks`} {
		const lines = `{"key":%q,"version":1,"value":""}` + "\n" + `{"format":"regrid-export","format_version":4,"prefix":"pay:"}` + "\n" + `{"key":%q,"version":1,"value":""}`
		contents, err := check(t, fmt.Sprintf(lines, keys[0], keys[1]), true)
		if contents.Prefix != "pay:" || (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %+v, %v", keys, contents, err)
		}
	}
}

func TestTheFirstFaultOfALongFileIsReported(t *testing.T) {
	var text strings.Builder
	for n := range 100_000 {
		fmt.Fprintf(&text, `{"key":"%d","version":%d,"value":""}`+"\r\n\n", n, 70_000-n)
	}
	if _, err := check(t, text.String(), true); !strings.HasPrefix(fmt.Sprint(err), `line 140001: "version" is 0`) {
		t.Errorf("got %v", err)
	}
}
