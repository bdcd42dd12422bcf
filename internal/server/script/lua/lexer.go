package lua

import (
	"fmt"
	"strings"
)

// token is a kind of word. An operator of one character is that character.
type token uint8

const (
	tokenAnd token = 128 + iota
	tokenBreak
	tokenDo
	tokenElse
	tokenElseif
	tokenEnd
	tokenFalse
	tokenFor
	tokenFunction
	tokenIf
	tokenIn
	tokenLocal
	tokenNil
	tokenNot
	tokenOr
	tokenRepeat
	tokenReturn
	tokenThen
	tokenTrue
	tokenUntil
	tokenWhile
	tokenDots
	tokenConcat
	tokenEqual
	tokenAtLeast
	tokenAtMost
	tokenUnequal
	tokenNumber
	tokenName
	tokenString
	tokenEOF
	tokenCount
)

var spellings = strings.Fields(`and break do else elseif end false for function if in local nil not or
	repeat return then true until while ... .. == >= <= ~= <number> <name> <string> <eof>`)

var keywords = func() map[string]token {
	words := map[string]token{}
	for word := tokenAnd; word <= tokenWhile; word++ {
		words[word.String()] = word
	}
	return words
}()

func (t token) String() string {
	if t < tokenAnd {
		return string(rune(t))
	}
	return spellings[t-tokenAnd]
}

// lexer holds the current word. A copy of it can look ahead.
type lexer struct {
	source string
	// The word lies from start to end, on line. The one before it ended on lastLine.
	start, end     int
	line, lastLine int
	token          token
	// text is a name or the contents of a string.
	text   string
	number float64
	// steps is the work of compiling so far.
	steps int
	// peeked is set once the next word has been looked at. Errors then name that word's line.
	peeked bool
}

// SyntaxError is raised by a panic, which Compile recovers.
type SyntaxError string

func (e SyntaxError) Error() string { return string(e) }

func (l *lexer) fail(format string, args ...any) {
	near := l.source[l.start:l.end]
	if l.start == len(l.source) {
		near = tokenEOF.String()
	}
	panic(SyntaxError(fmt.Sprintf("%s:%d: %s near '%.80s'", ChunkName, l.line, fmt.Sprintf(format, args...), near)))
}

// peek returns zero at the end of the source.
func (l *lexer) peek() byte {
	if l.end == len(l.source) {
		return 0
	}
	return l.source[l.end]
}

func (l *lexer) rest() string { return l.source[l.end:] }

func isDigit(c byte) bool   { return c-'0' < 10 }
func isLetter(c byte) bool  { return c|0x20-'a' < 26 || c == '_' }
func isNewline(c byte) bool { return c == '\n' || c == '\r' }

func (l *lexer) spend(steps int) {
	l.steps += steps
	if l.steps > MaxCompileSteps {
		panic(Abort("script takes too long to compile"))
	}
}

func (l *lexer) next() {
	l.lastLine = l.line
	l.spend(tokenSteps)
	l.skipBlanks()
	l.start = l.end
	if l.peeked {
		l.lastLine, l.peeked = l.line, false
	}
	switch c := l.peek(); {
	case l.end == len(l.source):
		l.token = tokenEOF
	case isLetter(c):
		l.skipWord()
		l.text = l.source[l.start:l.end]
		l.token = keywords[l.text]
		if l.token == 0 {
			l.token = tokenName
		}
	case isDigit(c) || c == '.' && len(l.rest()) > 1 && isDigit(l.rest()[1]):
		l.readNumber()
	case c == '"' || c == '\'':
		l.token, l.text = tokenString, l.readQuoted()
	case l.longLevel('[') >= 0:
		l.token, l.text = tokenString, l.readLong("string")
	default:
		l.readOperator()
	}
}

func (l *lexer) skipWord() {
	for isLetter(l.peek()) || isDigit(l.peek()) {
		l.end++
	}
}

// skipNewline takes CR LF and LF CR for one.
func (l *lexer) skipNewline() {
	first := l.peek()
	l.end++
	l.line++
	if isNewline(l.peek()) && l.peek() != first {
		l.end++
	}
}

func (l *lexer) skipBlanks() {
	for {
		switch c := l.peek(); {
		case isNewline(c):
			l.skipNewline()
		case c == ' ' || c == '\t' || c == '\v' || c == '\f':
			l.end++
		case strings.HasPrefix(l.rest(), "--"):
			l.end += 2
			l.skipComment()
		default:
			return
		}
	}
}

func (l *lexer) skipComment() {
	if l.longLevel('[') >= 0 {
		l.readLong("comment")
		return
	}
	for l.end < len(l.source) && !isNewline(l.peek()) {
		l.end++
	}
}

func (l *lexer) readOperator() {
	c := l.peek()
	if strings.IndexByte(".=><~", c) >= 0 {
		for operator := tokenDots; operator <= tokenUnequal; operator++ {
			if strings.HasPrefix(l.rest(), operator.String()) {
				l.token, l.end = operator, l.end+len(operator.String())
				return
			}
		}
	}
	l.token, l.end = token(c), l.end+1
	if l.token >= tokenAnd {
		l.fail("unexpected symbol")
	}
}

func (l *lexer) readNumber() {
	for isDigit(l.peek()) || l.peek() == '.' {
		l.end++
	}
	if l.peek()|0x20 == 'e' {
		l.end++
		if l.peek() == '+' || l.peek() == '-' {
			l.end++
		}
	}
	l.skipWord()
	number, steps, ok := ParseNumber(l.source[l.start:l.end])
	if !ok {
		l.fail("malformed number")
	}
	l.spend(steps)
	l.token, l.number = tokenNumber, number
}

// longLevel returns the number of equals signs in the long bracket that comes next, or -1.
func (l *lexer) longLevel(bracket byte) int {
	if l.peek() != bracket {
		return -1
	}
	after := strings.TrimLeft(l.rest()[1:], "=")
	if after == "" || after[0] != bracket {
		return -1
	}
	return len(l.rest()) - 1 - len(after)
}

func (l *lexer) readLong(what string) string {
	level := l.longLevel('[')
	l.end += level + 2
	if isNewline(l.peek()) {
		l.skipNewline()
	}
	var text []byte
	for l.longLevel(']') != level {
		switch c := l.peek(); {
		case l.end == len(l.source):
			l.start = l.end
			l.fail("unfinished long %s", what)
		case isNewline(c):
			l.skipNewline()
			text = append(text, '\n')
		default:
			text = append(text, c)
			l.end++
		}
	}
	l.end += level + 2
	return string(text)
}

func (l *lexer) readQuoted() string {
	quote := l.peek()
	l.end++
	var text []byte
	for l.peek() != quote {
		c := l.peek()
		if l.end == len(l.source) || isNewline(c) {
			l.fail("unfinished string")
		}
		l.end++
		if c == '\\' && l.end < len(l.source) {
			c = l.readEscape()
		}
		text = append(text, c)
	}
	l.end++
	return string(text)
}

func (l *lexer) readEscape() byte {
	c := l.peek()
	if isNewline(c) {
		l.skipNewline()
		return '\n'
	}
	if isDigit(c) {
		code := 0
		for digits := 0; digits < 3 && isDigit(l.peek()); digits++ {
			code = code*10 + int(l.peek()-'0')
			l.end++
		}
		if code > 255 {
			l.fail("escape sequence too large")
		}
		return byte(code)
	}
	l.end++
	if i := strings.IndexByte("abfnrtv", c); i >= 0 {
		return "\a\b\f\n\r\t\v"[i]
	}
	return c
}
