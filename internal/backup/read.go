package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"sync"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/server/collection"
)

// maxLine holds the largest register with every byte escaped as \u0000. Tests lower it.
var maxLine = 6*(collection.MaxSize+2*client.MaxKey) + 1<<10

var strictly = json.RejectUnknownMembers(true)

// Chunks of about chunkBytes are decoded side by side, up to decodedAhead of the file at a time.
const chunkBytes, decodedAhead = 64 << 10, 2 << 20

// parsed is a line with its number, and its register if it has one.
type parsed struct {
	line
	number int
	holds  register
	plain  plain
}

// chunk is some whole lines. Once it is decoded it has them up to the first that is wrong.
type chunk struct {
	text    []byte
	first   int
	decoded sync.WaitGroup
	lines   []parsed
	err     error
}

var spareChunks = sync.Pool{New: func() any { return new(chunk) }}

// readLines calls visit with each line that is not blank, in order.
func readLines(ctx context.Context, source io.Reader, visit func(*parsed) error) error {
	lines := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(source, 256<<10), unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 256<<10), maxLine)
	lines.Split(splitLongLines())
	var queue []*chunk
	number, queued := 1, 0
	for more := true; more && ctx.Err() == nil; {
		c := spareChunks.Get().(*chunk)
		for c.text, c.first = c.text[:0], number; len(c.text) < chunkBytes && lines.Scan(); number++ {
			c.text = append(append(c.text, lines.Bytes()...), '\n')
		}
		c.decoded.Go(c.decode)
		queue, queued, more = append(queue, c), queued+len(c.text), len(c.text) >= chunkBytes
		for ; len(queue) > 0 && (queued >= decodedAhead || !more); queue = queue[1:] {
			queued -= len(queue[0].text)
			if err := queue[0].drain(visit); err != nil {
				return err
			}
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return atLine(number, fmt.Errorf("over %d bytes long; a line holds one register", maxLine))
	}
	return errors.Join(lines.Err(), context.Cause(ctx))
}

func (c *chunk) decode() {
	c.lines, c.err = c.lines[:0], nil
	number := c.first - 1
	for text := range bytes.Lines(c.text) {
		if number, text = number+1, bytes.TrimSpace(text); len(text) == 0 {
			continue
		}
		lines := append(c.lines, parsed{number: number})
		if err := lines[len(c.lines)].decode(text); err != nil {
			c.err = atLine(number, err)
			return
		}
		c.lines = lines
	}
}

// drain visits the chunk's lines, and ends its use.
func (c *chunk) drain(visit func(*parsed) error) error {
	c.decoded.Wait()
	defer spareChunks.Put(c)
	for i := range c.lines {
		if err := visit(&c.lines[i]); err != nil {
			return atLine(c.lines[i].number, err)
		}
	}
	return c.err
}

// decode cannot use the standard JSON package: that replaces invalid UTF-8 and lone
// surrogates without a word, which here would restore the wrong bytes.
func (p *parsed) decode(text []byte) error {
	if bytes.HasPrefix(text, []byte("\x1f\x8b")) {
		return errors.New("the input is compressed; pass it through gunzip")
	}
	var err error
	if !p.plain.read(text, &p.line) {
		err = explain(json.Unmarshal(text, &p.line, strictly), &p.line)
	}
	if err == nil && !p.isHeader() {
		err = p.verify()
	}
	if err == nil && p.isRegister() {
		p.holds, err = p.register()
	}
	return err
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
	if err == nil {
		return nil
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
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
