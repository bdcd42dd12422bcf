package resp

import "strconv"

// Text is either form in which callers hold bytes.
type Text interface{ ~string | ~[]byte }

func appendNumber(dst []byte, kind Kind, n int64) []byte {
	if uint64(n) < 10 {
		return append(dst, byte(kind), '0'+byte(n), '\r', '\n')
	}
	dst = strconv.AppendInt(append(dst, byte(kind)), n, 10)
	return append(dst, '\r', '\n')
}

// appendLine turns line breaks into spaces, so that text which quotes a
// client's input cannot pose as a second reply.
func appendLine[T Text](dst []byte, kind Kind, text T) []byte {
	dst = append(dst, byte(kind))
	for i := range len(text) {
		c := text[i]
		if c == '\r' || c == '\n' {
			c = ' '
		}
		dst = append(dst, c)
	}
	return append(dst, '\r', '\n')
}

// AppendSimple appends a status such as OK.
func AppendSimple[T Text](dst []byte, text T) []byte { return appendLine(dst, Simple, text) }

// AppendError appends an error. The text starts with its prefix, such as ERR.
func AppendError[T Text](dst []byte, text T) []byte { return appendLine(dst, Error, text) }

// AppendInt appends an integer reply.
func AppendInt(dst []byte, n int64) []byte { return appendNumber(dst, Integer, n) }

// AppendBulk appends a binary-safe string.
func AppendBulk[T Text](dst []byte, text T) []byte {
	dst = append(appendNumber(dst, Bulk, int64(len(text))), text...)
	return append(dst, '\r', '\n')
}

// AppendBulkHeader starts a string of n bytes, which must follow with a CRLF.
func AppendBulkHeader(dst []byte, n int) []byte { return appendNumber(dst, Bulk, int64(n)) }

// AppendBulkInt appends a number as a string, which is how commands carry one.
func AppendBulkInt(dst []byte, n int64) []byte {
	var digits [maxNumberLine]byte
	return AppendBulk(dst, strconv.AppendInt(digits[:0], n, 10))
}

// AppendArray appends the header of an array of n elements.
func AppendArray(dst []byte, n int) []byte { return appendNumber(dst, Array, int64(n)) }

// AppendMap appends the header of a map of n pairs: in RESP2, a flat array.
func AppendMap(dst []byte, n int, resp3 bool) []byte {
	if resp3 {
		return appendNumber(dst, Map, int64(n))
	}
	return AppendArray(dst, 2*n)
}

// AppendPush appends the header of n elements that are not in the line of replies.
func AppendPush(dst []byte, n int, resp3 bool) []byte {
	if resp3 {
		return appendNumber(dst, Push, int64(n))
	}
	return AppendArray(dst, n)
}

// AppendNull appends the absence of a value.
func AppendNull(dst []byte, resp3 bool) []byte {
	if resp3 {
		return append(dst, "_\r\n"...)
	}
	return append(dst, "$-1\r\n"...)
}

// AppendVerbatim appends text that redis-cli prints without escaping it.
func AppendVerbatim(dst []byte, text string, resp3 bool) []byte {
	if !resp3 {
		return AppendBulk(dst, text)
	}
	dst = appendNumber(dst, verbatim, int64(len(verbatimFormat)+len(text)))
	dst = append(append(dst, verbatimFormat...), text...)
	return append(dst, '\r', '\n')
}

// AppendCommand appends an array of strings: a command, or a reply of that shape.
func AppendCommand[T Text](dst []byte, args ...T) []byte {
	dst = AppendArray(dst, len(args))
	for _, arg := range args {
		dst = AppendBulk(dst, arg)
	}
	return dst
}

// AppendField appends a map's entry whose value is a text.
func AppendField(b []byte, name, value string) []byte { return AppendBulk(AppendBulk(b, name), value) }

// AppendIntField appends a map's entry whose value is a number.
func AppendIntField(b []byte, name string, value int64) []byte {
	return AppendInt(AppendBulk(b, name), value)
}
