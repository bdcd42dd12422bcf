package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/server/collection"
)

// maxLine holds the largest register with every byte escaped as \u0000. Tests lower it.
var maxLine = 6*(collection.MaxSize+2*client.MaxKey) + 1<<10

var strictly = json.RejectUnknownMembers(true)

// readLines calls visit with each line that is not blank, and its number.
//
// The standard JSON package will not do: it replaces invalid UTF-8 and lone
// surrogates without a word, which here would restore the wrong bytes.
func readLines(ctx context.Context, source io.Reader, visit func(number int, l *line) error) error {
	lines := bufio.NewScanner(transform.NewReader(source, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 256<<10), maxLine)
	lines.Split(splitLongLines())
	var l line
	number := 1
	for ; lines.Scan() && ctx.Err() == nil; number++ {
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		if bytes.HasPrefix(text, []byte("\x1f\x8b")) {
			return atLine(number, errors.New("the input is compressed; pass it through gunzip"))
		}
		l = line{}
		err := explain(json.Unmarshal(text, &l, strictly), &l)
		if err == nil && !l.isHeader() {
			err = l.verify()
		}
		if err == nil {
			err = visit(number, &l)
		}
		if err != nil {
			return atLine(number, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return atLine(number, fmt.Errorf("over %d bytes long; a line holds one register", maxLine))
	}
	return errors.Join(lines.Err(), context.Cause(ctx))
}

// splitLongLines is bufio.ScanLines, but does not search a line from its start again after each read.
func splitLongLines() bufio.SplitFunc {
	searched := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if !atEOF && bytes.IndexByte(data[searched:], '\n') < 0 {
			searched = len(data)
			return 0, nil, nil
		}
		searched = 0
		return bufio.ScanLines(data, atEOF)
	}
}

func atLine(number int, err error) error { return fmt.Errorf("line %d: %w", number, err) }

// explain words a decoding error in terms of the file, not of Go's types.
func explain(err error, partial *line) error {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case err == nil:
		return nil
	case partial.FormatVersion > formatVersion:
		return nil // the header's own check has more to say than "unknown field"
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the JSON object is incomplete: the file has objects that span lines, or was cut short; in that case remove this line, and use --partial")
	case !ok:
		return fmt.Errorf("not one JSON object in UTF-8, ended by a line feed: %w", err)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.60q", semantic.JSONPointer.LastToken())
	case semantic.JSONPointer == "":
		return errors.New("not a JSON object; each line must be one")
	default:
		return fmt.Errorf("%q must be %s", semantic.JSONPointer[1:], kindOf(semantic.GoType))
	}
}

func kindOf(t reflect.Type) string {
	switch t.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Slice:
		if t.Elem().Kind() != reflect.Uint8 {
			return "a list of strings"
		}
		return "a string of padded base64"
	default:
		return "a whole number in plain digits, without quotes"
	}
}

// Contents describes a file.
type Contents struct {
	Registers, Leases, Expiring, Bound int64
	// Bytes counts keys and values.
	Bytes          int64
	HighestVersion int64
	// LatestID is the end line's, in Unix milliseconds or zero.
	LatestID int64
}

func (c *Contents) add(r *register) {
	c.Registers++
	c.Bytes += int64(len(r.key) + len(r.value))
	c.HighestVersion = max(c.HighestVersion, r.version)
	if r.token != 0 {
		c.Leases++
	} else if r.expires != 0 {
		c.Expiring++
	}
	if r.boundToken != 0 {
		c.Bound++
	}
}

func (c *Contents) addAll(more Contents) {
	c.Registers, c.Leases, c.Expiring, c.Bound = c.Registers+more.Registers, c.Leases+more.Leases, c.Expiring+more.Expiring, c.Bound+more.Bound
	c.Bytes, c.HighestVersion = c.Bytes+more.Bytes, max(c.HighestVersion, more.HighestVersion)
}

func (c Contents) String() string {
	return fmt.Sprintf("%d registers (%d leases, %d with an expiry, %d bytes, highest version %d)",
		c.Registers, c.Leases, c.Expiring, c.Bytes, c.HighestVersion)
}

// Check reads a whole file and reports its first fault. The lines may be in any
// order. With partial set, the header and end line may be missing, and the
// count is not compared.
func Check(ctx context.Context, source io.Reader, partial bool, progress Progress) (Contents, error) {
	c := checker{lines: make(map[xxh3.Uint128]int), progress: progress}
	if err := readLines(ctx, source, c.visit); err != nil {
		return Contents{}, err
	}
	if c.header == 0 && c.end == 0 && c.contents.Registers == 0 {
		return Contents{}, errors.New("the input is empty")
	}
	if partial {
		return c.contents, nil
	}
	return c.contents, c.complete()
}

type checker struct {
	contents Contents
	// lines says where each key stands, by its hash.
	lines       map[xxh3.Uint128]int
	header, end int // line numbers
	promised    int64
	progress    Progress
}

func (c *checker) visit(number int, l *line) error {
	switch {
	case l.isRegister():
		return c.visitRegister(number, l)
	case l.isHeader() && !l.isEnd():
		return c.visitHeader(number, l)
	case l.Registers != nil && !l.isHeader():
		return c.visitEnd(number, l)
	default:
		return errors.New("neither a register, the header nor the end line")
	}
}

func (c *checker) visitRegister(number int, l *line) error {
	r, err := l.register()
	if err != nil {
		return err
	}
	hash := xxh3.HashString128(r.key)
	if first, ok := c.lines[hash]; ok {
		return fmt.Errorf("the key %.100q is also on line %d", r.key, first)
	}
	c.lines[hash] = number
	c.contents.add(&r)
	c.progress("checking", c.contents.Registers, 0)
	return nil
}

func (c *checker) visitHeader(number int, l *line) error {
	switch {
	case c.header != 0:
		return fmt.Errorf("a second header, after the one on line %d; import one export at a time", c.header)
	case l.Format != formatName || l.FormatVersion < 1 || l.FormatVersion > formatVersion:
		return fmt.Errorf("the format is %.40q version %d, but this regrid reads %q versions 1 to %d",
			l.Format, l.FormatVersion, formatName, formatVersion)
	}
	c.header = number
	return nil
}

func (c *checker) visitEnd(number int, l *line) error {
	if c.end != 0 {
		return fmt.Errorf("a second end line, after the one on line %d", c.end)
	}
	c.end, c.promised, c.contents.LatestID = number, *l.Registers, l.LatestID
	c.contents.HighestVersion = max(c.contents.HighestVersion, l.HighestVersion)
	return within("highest_version", l.HighestVersion, 0, maxVersion)
}

func (c *checker) complete() error {
	const advice = "if that is intended, use --partial"
	switch found := c.contents.Registers; {
	case c.header == 0:
		return fmt.Errorf("no header line, so this is not a whole export; %s", advice)
	case c.end == 0:
		return fmt.Errorf("no end line: the export was cut short after %d registers; %s", found, advice)
	case c.promised != found:
		return atLine(c.end, fmt.Errorf("the export had %d registers, but the file has %d; %s", c.promised, found, advice))
	}
	return nil
}
