package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
)

var commands = map[string]string{
	"*2\r\n$3\r\nGET\r\n$0\r\n\r\n":        `["GET" ""]`,
	"*1\r\n$12\r\nline\r\nbreaks\r\n":      `["line\r\nbreaks"]`,
	"*0\r\n":                               `[]`,
	"*-1\r\n":                              `[]`,
	"\r\n":                                 `[]`,
	"  SET\tk  v \n":                       `["SET" "k" "v"]`,
	`a"b c" "\x41\n\"\q" '\'\n' ""` + "\n": `["ab c" "A\n\"q" "'\\n" ""]`,
	"\"open\r\n":                           "unbalanced quotes in request",
	"'a'b\r\n":                             "unbalanced quotes in request",
	"*x\r\n":                               "invalid multibulk length",
	"*1\n":                                 "invalid multibulk length",
	"*16401\r\n$3\r\nDEL\r\n":              "invalid multibulk length (at most 16400 arguments)",
	"*16403\r\n":                           "invalid multibulk length (at most 16400 arguments)",
	"*1\r\n+":                              "expected '$', got '+'",
	"*1\r\n$-1\r\n":                        "invalid bulk length",
	"*1\r\n$" + strings.Repeat("9", 30):    "invalid bulk length",
	"*1\r\n$9223372036854775807\r\n":       "invalid bulk length (a command holds at most 4194304 bytes)",
	"*1\r\n$1\r\nabc":                      "a bulk string does not end where its length says",
}

func TestParse(t *testing.T) {
	for input, want := range commands {
		args, size, err := new(Parser).Parse([]byte(input))
		got := fmt.Sprintf("%q", args)
		if fault, ok := errors.AsType[ProtocolError](err); ok {
			got = string(fault)
		} else if size != len(input) {
			t.Errorf("Parse(%q) has size %d", input, size)
		}
		if got != want {
			t.Errorf("Parse(%q) = %s, want %s", input, got, want)
		}
	}
}

func TestAnIDTakesNoRoomFromItsCommand(t *testing.T) {
	for _, longest := range [][]string{make([]string, MaxArgs), {strings.Repeat("x", MaxCommand-len("*1\r\n$4194304\r\n\r\n"))}} {
		for _, words := range [][]string{longest, append([]string{"ONCE", strings.Repeat("l", 64) + "@1799152846000000"}, longest...)} {
			if args, _, err := new(Parser).Parse(AppendCommand(nil, words...)); len(args) != len(words) {
				t.Errorf("%d words: %v", len(words), err)
			}
			if _, _, err := new(Parser).Parse(AppendCommand(nil, append(words, strings.Repeat("x", 128))...)); err == nil {
				t.Errorf("%d words and one more were taken", len(words))
			}
		}
	}
}

// A command must not depend on how it was cut up, and must survive being sent on.
func FuzzParse(f *testing.F) {
	for input := range commands {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		args, size, err := new(Parser).Parse(input)
		if err != nil || size > len(input) {
			return
		}
		var p Parser
		for cut := range min(size, 512) {
			if _, need, err := p.Parse(input[:cut]); err != nil || need <= cut || need > size {
				t.Fatalf("the first %d of %d bytes ask for %d, with error %v", cut, size, need, err)
			}
		}
		again, _, err := p.Parse(AppendCommand(nil, args...))
		if err != nil || !slices.EqualFunc(args, again, bytes.Equal) {
			t.Fatalf("%q came back as %q, with error %v", args, again, err)
		}
	})
}

func FuzzParseInt(f *testing.F) {
	for _, text := range []string{"", "-", "0", "-9223372036854775808", "9223372036854775808", "1x"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, ok := ParseInt([]byte(text))
		want, err := strconv.ParseInt(text, 10, 64)
		canonical := err == nil && text == strconv.FormatInt(want, 10)
		if ok && (err != nil || got != want) || !ok && canonical {
			t.Fatalf("ParseInt(%q) = %d, %v", text, got, ok)
		}
	})
}

var replies = map[string]string{
	string(AppendSimple(nil, "OK")):               "OK",
	string(AppendError(nil, "ERR a\r\n+OK")):      "-ERR a  +OK",
	string(AppendInt(nil, math.MinInt64)):         "-9223372036854775808",
	string(AppendBulkInt(nil, 1234)):              `"1234"`,
	string(AppendNull(nil, false)):                "nil",
	string(AppendNull(nil, true)):                 "nil",
	string(AppendVerbatim(nil, "a\r\n", true)):    `"a\r\n"`,
	string(AppendCommand(nil, "", "b")):           `["" "b"]`,
	"*3\r\n*2\r\n:1\r\n*0\r\n*-1\r\n~1\r\n#t\r\n": "[[1 []] nil [1]]",
	"%1\r\n+pi\r\n,3.14\r\n":                      "[pi 3.14]",
}

func TestReader(t *testing.T) {
	for input, want := range replies {
		for _, r := range []*Reader{
			NewReader(strings.NewReader(input + input)),
			NewReaderSize(iotest.OneByteReader(strings.NewReader(input+input)), 1),
		} {
			first, _ := r.Read()
			first = first.Clone()
			second, err := r.Read()
			if err != nil || first.String() != want || second.String() != want {
				t.Errorf("%q read as %v and %v, with error %v", input, first, second, err)
			}
			if _, err := r.Read(); !errors.Is(err, io.EOF) {
				t.Errorf("%q ends with %v", input, err)
			}
		}
	}
}

func TestReaderRefusesBadReplies(t *testing.T) {
	for _, input := range []string{"?\r\n", "+a\n", ":1.5\r\n", "$-2\r\n", "$999999999999\r\n", "*99999999\r\n"} {
		_, err := NewReader(strings.NewReader(input)).Read()
		if _, ok := errors.AsType[ProtocolError](err); !ok {
			t.Errorf("%q gives %v", input, err)
		}
	}
	if _, err := NewReader(strings.NewReader("*2\r\n:1\r\n")).Read(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("half a reply gives %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	for input := range replies {
		f.Add([]byte(input), uint8(3))
	}
	f.Fuzz(func(t *testing.T, input []byte, cut uint8) {
		whole, size, err := new(Decoder).Decode(input)
		if err != nil || size == 0 {
			return
		}
		var d Decoder
		if _, n, err := d.Decode(bytes.Clone(input[:int(cut)%size])); n != 0 || err != nil {
			t.Fatalf("part of a reply has size %d, with error %v", n, err)
		}
		if v, n, err := d.Decode(input); n != size || err != nil || v.String() != whole.String() {
			t.Fatalf("in two parts %v became %v, with error %v", whole, v, err)
		}
	})
}

func TestSteadyUseAllocatesNothing(t *testing.T) {
	var (
		p   Parser
		d   Decoder
		buf []byte
	)
	allocs := testing.AllocsPerRun(100, func() {
		buf = AppendBulkInt(AppendBulk(AppendArray(buf[:0], 2), "GET"), 123456)
		_, parsed, _ := p.Parse(buf)
		_, decoded, _ := d.Decode(buf)
		if parsed != len(buf) || decoded != len(buf) {
			t.Fatalf("sizes %d and %d for %q", parsed, decoded, buf)
		}
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}
