package regridredis

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
)

// This file has as much of RESP as it takes to find where values end, and to rewrite commands.

func appendCommands(dst []byte, commands ...command) []byte {
	for _, c := range commands {
		dst = appendHeader(dst, '*', len(c))
		for _, word := range c {
			dst = append(append(appendHeader(dst, '$', len(word)), word...), "\r\n"...)
		}
	}
	return dst
}

func appendHeader(dst []byte, kind byte, count int) []byte {
	return append(strconv.AppendInt(append(dst, kind), int64(count), 10), "\r\n"...)
}

func bulk(word string) string { return "$" + strconv.Itoa(len(word)) + "\r\n" + word + "\r\n" }

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func errorReply(text string) string { return "-" + oneLine.Replace(text) + "\r\n" }

// errorOf returns an error's text, and "" for any other reply.
func errorOf(reply string) string {
	if text, ok := strings.CutPrefix(reply, "-"); ok {
		return strings.TrimSuffix(text, "\r\n")
	}
	return ""
}

// splitter collects bytes, and hands them out as whole values.
type splitter struct {
	bytes.Buffer
	// at is how far the first value has been read, and lacks how many values it lacks there, less one.
	at, lacks int
}

// next returns "" if the first value is not whole yet.
func (s *splitter) next() string {
	held := s.Bytes()
	for ; s.lacks >= 0; s.lacks-- {
		line, _, whole := bytes.Cut(held[min(s.at, len(held)):], []byte("\r\n"))
		if !whole {
			return ""
		}
		kind := held[s.at]
		s.at += len(line) + 2
		if strings.IndexByte("$=*~%>", kind) < 0 {
			continue
		}
		count, err := strconv.ParseInt(string(line[1:]), 10, 32)
		switch {
		case err != nil || count < 0:
		case kind == '%':
			s.lacks += 2 * int(count)
		case kind == '*' || kind == '~' || kind == '>':
			s.lacks += int(count)
		default:
			s.at += int(count) + 2
		}
	}
	if s.at > len(held) {
		return ""
	}
	whole := string(s.Next(s.at))
	s.at, s.lacks = 0, 0
	return whole
}

// wordsOf splits a whole command.
func wordsOf(value string) (words command) {
	for _, rest, _ := strings.Cut(value, "\r\n"); rest != ""; {
		header, body, _ := strings.Cut(rest, "\r\n")
		size, _ := strconv.Atoi(header[1:])
		words, rest = append(words, body[:size]), body[size+2:]
	}
	return words
}

// value is a decoded reply. A map's elements are its names and values in turn.
type value struct {
	text  string
	elems []value
}

// decode takes the first value of a reply that has no line ends within its words.
func decode(reply string) (v value, rest string) {
	line, rest, _ := strings.Cut(reply, "\r\n")
	if line == "" {
		return v, rest
	}
	v.text = line[1:]
	switch count := v.number(); line[0] {
	case '$':
		if count >= 0 {
			v.text, rest, _ = strings.Cut(rest, "\r\n")
		}
	case '%':
		count *= 2
		fallthrough
	case '*', '~':
		v.elems = make([]value, max(count, 0))
		for i := range v.elems {
			v.elems[i], rest = decode(rest)
		}
	}
	return v, rest
}

// number is 0 for anything else, and so are at and field.
func (v value) number() int {
	n, _ := strconv.Atoi(v.text)
	return n
}

func (v value) at(position int) value {
	if position < 0 || position >= len(v.elems) {
		return value{}
	}
	return v.elems[position]
}

func (v value) has(word string) bool {
	return slices.ContainsFunc(v.elems, func(elem value) bool { return elem.text == word })
}

func (v value) field(name string) value {
	for i := 0; i < len(v.elems); i += 2 {
		if v.elems[i].text == name {
			return v.at(i + 1)
		}
	}
	return value{}
}
