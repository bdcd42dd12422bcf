package quota

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Parse reads lines such as "promo: 512MiB" and "surge: none".
func Parse(lines []string) (list []Prefix, err error) {
	if strings.TrimSpace(strings.Join(lines, "")) == "" { // as after a copy that failed
		return nil, errors.New("the file is empty: if there are to be no prefixes, leave a comment in it")
	}
	for i, line := range lines {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		p, err := parseLine(line)
		if err == nil {
			err = p.mayFollow(list)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		list = append(list, p)
	}
	return list, nil
}

// errForm is also for a line without a limit, so that "promo:=1GiB" cannot pass for a prefix.
var errForm = errors.New(`write a prefix, a space and its limit, as in "promo: 512MiB" or "promo: none"; a comment starts with #`)

func parseLine(line string) (p Prefix, err error) {
	if p.Text, line, err = cutPrefix(line); err != nil {
		return p, err
	}
	limit, _, _ := strings.Cut(line, "#")
	p.Limit, err = parseLimit(strings.Join(strings.Fields(limit), " "))
	return p, err
}

// doubtful finds what was more likely meant as a pattern, a separator or a quote than as part of a key.
var doubtful = regexp.MustCompile("^~|[,;=]$|[*?[\\\\'\"`‘’“”„]")

// cutPrefix allows one star at the end, since a users file has its prefixes so.
func cutPrefix(line string) (prefix, rest string, err error) {
	if quoted, err := strconv.QuotedPrefix(line); err == nil && line[0] == '"' {
		if strings.HasSuffix(quoted, `*"`) {
			return "", "", fmt.Errorf(`%s ends in a star: leave that out, or write \x2a if the keys have one`, quoted)
		}
		prefix, err = strconv.Unquote(quoted)
		return prefix, line[len(quoted):], err
	}
	word := strings.Fields(line)[0]
	if prefix = strings.TrimSuffix(word, "*"); doubtful.MatchString(prefix) {
		err = fmt.Errorf("%.40q has %q, but a prefix is plain text: leave that out, or use double quotes if the keys have it", word, doubtful.FindString(prefix))
	}
	return prefix, line[len(word):], err
}

// size has a unit, and no separator that could be one of thousands.
var size = regexp.MustCompile(`^\d+(\.\d\d?)? ?[a-zA-Z]+$`)

func parseLimit(text string) (int64, error) {
	bytes, err := humanize.ParseBytes(text)
	switch {
	case text == "":
		return 0, errForm
	case strings.EqualFold(text, "none"):
		return 0, nil
	case err != nil || !size.MatchString(text):
		return 0, fmt.Errorf(`%.40q is not a limit such as 512MiB, 1.5GB or "none"`, text)
	case bytes == 0 || bytes > largestLimit:
		return 0, errLimit
	}
	return int64(bytes), nil
}
