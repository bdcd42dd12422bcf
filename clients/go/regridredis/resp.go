package regridredis

import (
	"bytes"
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

// nextValue takes the first value from b, or returns "" if it is not whole yet.
func nextValue(b *bytes.Buffer) string {
	held, at := b.Bytes(), 0
	for left := 1; left > 0; left-- {
		line, _, whole := bytes.Cut(held[at:], []byte("\r\n"))
		if !whole {
			return ""
		}
		kind := held[at]
		at += len(line) + 2
		if strings.IndexByte("$=*~%>", kind) < 0 {
			continue
		}
		count, err := strconv.ParseInt(string(line[1:]), 10, 32)
		switch {
		case err != nil || count < 0:
		case kind == '%':
			left += 2 * int(count)
		case kind == '*' || kind == '~' || kind == '>':
			left += int(count)
		default:
			at += int(count) + 2
		}
		if at > len(held) {
			return ""
		}
	}
	return string(b.Next(at))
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
