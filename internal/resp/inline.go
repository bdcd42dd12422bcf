package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const errUnbalanced = ProtocolError("unbalanced quotes in request")

// parseInline reads a line of words, as typed into telnet or nc.
func (p *Parser) parseInline(buf []byte) (args [][]byte, size int, err error) {
	end := bytes.IndexByte(buf[:min(len(buf), MaxInline)], '\n')
	if end < 0 {
		if len(buf) >= MaxInline {
			return nil, 0, ProtocolError("too big inline request")
		}
		return nil, len(buf) + 1, nil
	}
	p.args, p.words = p.args[:0], p.words[:0]
	for line := skipBlanks(buf[:end]); len(line) > 0; line = skipBlanks(line) {
		if len(p.args) == MaxArgs {
			return nil, 0, ProtocolError("too many arguments in inline request")
		}
		start := len(p.words)
		if line, err = p.readWord(line); err != nil {
			return nil, 0, err
		}
		p.args = append(p.args, p.words[start:len(p.words):len(p.words)])
	}
	return p.args, end + 1, nil
}

const blanks = " \t\r"

func isBlank(c byte) bool { return strings.IndexByte(blanks, c) >= 0 }

func skipBlanks(line []byte) []byte { return bytes.TrimLeft(line, blanks) }

func (p *Parser) readWord(line []byte) (rest []byte, err error) {
	for ; len(line) > 0 && !isBlank(line[0]); line = line[1:] {
		if line[0] == '"' || line[0] == '\'' {
			return p.readQuoted(line[1:], line[0])
		}
		p.words = append(p.words, line[0])
	}
	return line, nil
}

// readQuoted reads up to the closing quote, which must also end the word.
func (p *Parser) readQuoted(line []byte, quote byte) (rest []byte, err error) {
	for len(line) > 0 && line[0] != quote {
		c, size := unescape(line, quote)
		p.words, line = append(p.words, c), line[size:]
	}
	if len(line) == 0 || len(line) > 1 && !isBlank(line[1]) {
		return nil, errUnbalanced
	}
	return line[1:], nil
}

// unescape reads one character. Within single quotes only \' is an escape.
func unescape(line []byte, quote byte) (c byte, size int) {
	if line[0] != '\\' || len(line) == 1 || quote == '\'' && line[1] != quote {
		return line[0], 1
	}
	if line[1] == 'x' && len(line) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], line[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", line[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return line[1], 2
}
