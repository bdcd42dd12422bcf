package backup

import (
	"bytes"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// Nearly all lines of a large file are plain: a key and a value as text, a version, perhaps an expiry, and a checksum.
// This file writes and reads those without reflection, which took most of the time. It gives just what package json does.

const keyField, versionField, valueField, expiresField, crcField = `{"key":`, `,"version":`, `,"value":`, `,"expires_unix_ms":`, `,"crc32":`

// isPlain is for a line that register.line has made.
func (l *line) isPlain() bool {
	return l.Key != nil && l.Value != nil && l.Version != 0 && l.LeaseToken == 0 && !l.isBound()
}

func (l *line) appendPlain(dst []byte) []byte {
	dst, _ = jsontext.AppendQuote(append(dst, keyField...), *l.Key) // Text is valid UTF-8.
	dst = strconv.AppendInt(append(dst, versionField...), l.Version, 10)
	dst, _ = jsontext.AppendQuote(append(dst, valueField...), *l.Value)
	if l.Expires != nil {
		dst = strconv.AppendInt(append(dst, expiresField...), *l.Expires, 10)
	}
	return append(strconv.AppendInt(append(dst, crcField...), *l.CRC32, 10), '}')
}

// plain has what a plain line's fields point to.
type plain struct {
	key, value   string
	expires, crc int64
}

// read sets a line from text that is just as appendPlain writes it. For any other it reports false.
func (p *plain) read(text []byte, l *line) bool {
	r := plainReader{rest: text}
	p.key = r.text(keyField)
	*l = line{Key: &p.key, Version: r.number(versionField), Value: &p.value, CRC32: &p.crc}
	p.value = r.text(valueField)
	if bytes.HasPrefix(r.rest, []byte(expiresField)) {
		l.Expires, p.expires = &p.expires, r.number(expiresField)
	}
	p.crc = r.number(crcField)
	if string(r.rest) != "}" {
		*l = line{}
		return false
	}
	return true
}

// plainReader has no rest once it has met anything unexpected.
type plainReader struct{ rest []byte }

func (r *plainReader) skip(expected string) {
	if len(r.rest) >= len(expected) && string(r.rest[:len(expected)]) == expected {
		r.rest = r.rest[len(expected):]
	} else {
		r.rest = nil
	}
}

// number takes only one that is positive, and too short to overflow.
func (r *plainReader) number(field string) (n int64) {
	const safeDigits = 18
	r.skip(field)
	size := 0
	for ; size < min(len(r.rest), safeDigits) && r.rest[size]-'0' <= 9; size++ {
		n = 10*n + int64(r.rest[size]-'0')
	}
	if size == 0 || r.rest[0] == '0' {
		size = len(r.rest)
	}
	r.rest = r.rest[size:]
	return n
}

func (r *plainReader) text(field string) string {
	r.skip(field)
	end := 1
	for ; end < len(r.rest) && r.rest[end] != '"'; end++ {
		if r.rest[end] == '\\' {
			end++
		}
	}
	end = min(end+1, len(r.rest))
	var room [128]byte
	text, err := jsontext.AppendUnquote(room[:0], r.rest[:end])
	if r.rest = r.rest[end:]; err != nil {
		r.rest = nil
	}
	return string(text)
}
