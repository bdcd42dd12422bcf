package lua

// Words parts a source into its names, keywords, numbers, operators and strings. Each string is its contents
// behind a double quote. A source that has anything else gives nil.
func Words(source string) (words []string) {
	defer func() {
		switch raised := recover().(type) {
		case nil:
		case SyntaxError, Abort:
			words = nil
		default:
			panic(raised)
		}
	}()
	l := lexer{source: source}
	for l.next(); l.token != tokenEOF; l.next() {
		if l.token == tokenString {
			words = append(words, `"`+l.text)
		} else {
			words = append(words, source[l.start:l.end])
		}
	}
	return words
}

// IsName reports whether one of those words is a name.
func IsName(word string) bool { return word != "" && isLetter(word[0]) && keywords[word] == 0 }
