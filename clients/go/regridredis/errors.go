package regridredis

import (
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
)

// This file tells what an error says about the attempt that got it. Only its code counts: see clients/SPEC.md.

var (
	// refused: this attempt did not run. At these bare words go-redis would send its
	// pipeline again, and that would get new ids.
	refused = []string{"TRYAGAIN", "CLUSTERDOWN"}
	// misdated: the register's clock does not fit the id.
	misdated = []string{"IDEXPIRED", "IDAHEAD"}
	// barred: this attempt did not run, and nothing is said of earlier ones.
	barred = append([]string{"IDREUSED", "NOSCRIPT", "NOAUTH", "WRONGPASS", "NOPERM", "OOM", "DAMAGED"}, misdated...)
	// failed: the command's own failure, which changed nothing.
	failed = []string{"ERR", "WRONGTYPE", "CROSSSLOT", "EXECABORT"}
)

// unknownWrite quotes no other error unless the id is the caller's, since libraries act on words such as NOSCRIPT wherever they stand.
const unknownWrite = "UNKNOWN the write may or may not have taken effect; resolve id="

const unknownFlush = "UNKNOWN the flush may have deleted keys, or may yet"

func codeOf(text string) string {
	if strings.HasSuffix(text, " (IDAHEAD)") {
		return "IDAHEAD"
	}
	first, rest, _ := strings.Cut(text, " ")
	if second, _, _ := strings.Cut(rest, " "); first == "ERR" && slices.Contains(refused, second) {
		return second
	}
	return first
}

func hasCode(text string, codes ...string) bool { return slices.Contains(codes, codeOf(text)) }

// fenceOf returns the time that ends a NOTAPPLIED, or 0.
func fenceOf(text string) int64 {
	fence, _ := strconv.ParseInt(text[strings.LastIndexByte(text, ' ')+1:], 10, 64)
	return fence
}

func masked(text string) string {
	if first, _, _ := strings.Cut(text, " "); slices.Contains(refused, first) {
		return "ERR " + text
	}
	return text
}

var respell = strings.NewReplacer("+", "%20", "%3A", ":", "%40", "@")

// unknown names an id, which may have any bytes, in an error, which is text. All but the plainest are written as in a URL.
func unknown(id string) string { return unknownWrite + respell.Replace(url.QueryEscape(id)) }

// UnknownID returns the id of the write, for Registers.Resolve, if an error says that its outcome is unknown.
func UnknownID(err error) (id string, ok bool) {
	if reply, isReply := errors.AsType[redis.Error](err); isReply && strings.HasPrefix(reply.Error(), unknownWrite) {
		spelled, _, _ := strings.Cut(reply.Error()[len(unknownWrite):], " ")
		id, err = url.PathUnescape(spelled)
		return id, err == nil
	}
	return "", false
}
