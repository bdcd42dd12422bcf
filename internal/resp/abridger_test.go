package resp

import (
	"slices"
	"testing"
)

func FuzzAnAbridgerKeepsTheShortWordsOfWhatTheParserTakes(f *testing.F) {
	f.Add([]byte("*3\r\n$3\r\nSET\r\n$9\r\nlong word\r\n$0\r\n\r\nPING\r\n"), uint8(1))
	f.Add([]byte("*2\r\n$9223372036854775807\r\n"), uint8(7))
	f.Fuzz(func(t *testing.T, input []byte, step uint8) {
		const longest = 4
		if count, size, ok := numberLine(input); !ok || size == 0 || count < 1 || Kind(input[0]) != Array {
			return
		}
		a, at := Abridge(input, longest, 1<<30)
		var failure error
		for end := at; a.Active() && end < len(input) && failure == nil; {
			var used int
			end = min(end+1+int(step), len(input))
			used, failure = a.Skip(input[at:end])
			at += used
		}
		args, size, err := new(Parser).Parse(input)
		if IsOversized(input); err != nil || size > len(input) {
			return
		}
		isKept := func(word string, arg []byte) bool { return word == string(arg) || word == "" && len(arg) > longest }
		if failure != nil || a.Active() || at != size || !slices.EqualFunc(a.Words, args, isKept) {
			t.Errorf("it took %d bytes and %q, %v, where the parser takes %d and %q", at, a.Words, failure, size, args)
		}
	})
}
