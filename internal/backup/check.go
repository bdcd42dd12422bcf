package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Contents describes a file.
type Contents struct {
	Registers, Leases, Expiring, Bound int64
	// Bytes counts keys and values.
	Bytes          int64
	HighestVersion int64
	// LatestID is the end line's, in Unix milliseconds or zero.
	LatestID int64
	// Prefix is that to which the export was confined.
	Prefix string
	// Selected counts the registers within the scope of a check.
	Selected int64
	// Settings is nil if the file does not say which the cluster had.
	Settings *Settings
}

func (c *Contents) add(r *register) {
	c.Registers++
	c.Bytes += int64(len(r.key) + len(r.value))
	c.HighestVersion = max(c.HighestVersion, r.version)
	if r.token != 0 {
		c.Leases++
	} else if r.expires != 0 {
		c.Expiring++
	}
	if r.boundToken != 0 {
		c.Bound++
	}
}

func (c *Contents) addAll(more Contents) {
	c.Registers, c.Leases, c.Expiring, c.Bound = c.Registers+more.Registers, c.Leases+more.Leases, c.Expiring+more.Expiring, c.Bound+more.Bound
	c.Bytes, c.HighestVersion = c.Bytes+more.Bytes, max(c.HighestVersion, more.HighestVersion)
}

func (c Contents) String() string {
	return fmt.Sprintf("%d registers (%d leases, %d with an expiry, %d bytes, highest version %d)",
		c.Registers, c.Leases, c.Expiring, c.Bytes, c.HighestVersion)
}

// Check reads a whole file and reports its first fault. The lines may be in any
// order. With partial set, the header and end line may be missing, and the
// count is not compared.
func Check(ctx context.Context, source io.Reader, partial bool, progress Progress) (Contents, error) {
	return CheckFor(ctx, source, ImportOptions{Partial: partial, Progress: progress})
}

// CheckFor is the Check that precedes an import.
func CheckFor(ctx context.Context, source io.Reader, options ImportOptions) (Contents, error) {
	keys := new(keySet)
	defer keys.close()
	return checkKeys(ctx, source, options, keys)
}

// checkKeys also fills an empty set.
func checkKeys(ctx context.Context, source io.Reader, options ImportOptions, keys *keySet) (Contents, error) {
	if err := options.Validate(); err != nil {
		return Contents{}, err
	}
	c := checker{keys: keys, scope: options.Scope, progress: options.Progress}
	readErr := readLines(ctx, source, c.visit)
	if err := cmp.Or(context.Cause(ctx), c.checkRepeats(), readErr); err != nil { // A repeat precedes the line that has ended the reading.
		return Contents{}, err
	}
	if c.header == 0 && c.end == 0 && c.contents.Registers == 0 {
		return Contents{}, errors.New("the input is empty")
	}
	if err := c.complete(); err != nil && !options.Partial {
		return c.contents, err
	}
	err := c.checkPrefixes()
	if err == nil && options.Replace {
		err = c.checkReplaces(options.Unfiltered)
	}
	return c.contents, err
}

// checkReplaces refuses a file that cannot say which keys the scope had.
func (c *checker) checkReplaces(vouched bool) error {
	switch own, asked := c.contents.Prefix, c.scope.Prefix; {
	case own == "" && asked == "":
		return errReplacesAll
	case !strings.HasPrefix(own, asked) && !strings.HasPrefix(asked, own):
		return fmt.Errorf("the export of the prefix %.100q cannot replace the keys of %.100q", own, asked)
	case c.filtered != nil && *c.filtered:
		return errors.New("the file lacks any keys that its user was not allowed to read, so it cannot replace a prefix; export just the prefix, as a user who may read all of it")
	case c.filtered == nil && !vouched:
		return errors.New("an export by release 7 or earlier, or from a node of those, does not say whether its user could read all keys, and --replace would delete any " +
			"that it left out; add --unfiltered if that user could read the whole prefix")
	}
	return nil
}

type checker struct {
	contents    Contents
	keys        *keySet
	filtered    *bool
	header, end int // line numbers
	promised    int64
	extremes    extremes
	scope       Scope
	progress    Progress
}

func (c *checker) visit(p *parsed) error {
	switch number, l := p.number, &p.line; {
	case l.isRegister():
		c.visitRegister(number, &p.holds)
		return nil
	case l.isHeader() && !l.isEnd():
		return c.visitHeader(number, l)
	case l.Registers != nil && !l.isHeader():
		return c.visitEnd(number, l)
	default:
		return errors.New("neither a register, the header nor the end line")
	}
}

func (c *checker) visitRegister(number int, r *register) {
	c.keys.add(r.key, number)
	c.contents.add(r)
	if c.extremes.add(r.key); c.scope.has(r.key) {
		c.contents.Selected++
	}
	if c.contents.Registers%batchRegisters == 0 {
		c.progress("checking", c.contents.Registers, 0)
	}
}

func (c *checker) checkRepeats() error {
	found, err := c.keys.sort()
	if found.again != 0 {
		return atLine(found.again, fmt.Errorf("its key is also on line %d", found.first))
	}
	return err
}

func (c *checker) visitHeader(number int, l *line) (err error) {
	switch {
	case c.header != 0:
		return fmt.Errorf("a second header, after the one on line %d; import one export at a time", c.header)
	case l.Format != formatName || l.FormatVersion < 1 || l.FormatVersion > formatVersion:
		return fmt.Errorf("the format is %.40q version %d, but this regrid reads %q versions 1 to %d",
			l.Format, l.FormatVersion, formatName, formatVersion)
	}
	c.header = number
	c.contents.Prefix, err = l.prefix()
	return err
}

func (c *checker) visitEnd(number int, l *line) error {
	if c.end != 0 {
		return fmt.Errorf("a second end line, after the one on line %d", c.end)
	}
	c.end, c.promised, c.contents.LatestID = number, *l.Registers, l.LatestID
	c.filtered, c.contents.Settings = l.Filtered, l.Settings
	c.contents.HighestVersion = max(c.contents.HighestVersion, l.HighestVersion)
	return errors.Join(within("highest_version", l.HighestVersion, 0, maxVersion), l.Settings.validate())
}

func (c *checker) complete() error {
	const advice = "if that is intended, use --partial"
	switch found := c.contents.Registers; {
	case c.header == 0:
		return fmt.Errorf("no header line, so this is not a whole export; %s", advice)
	case c.end == 0:
		return fmt.Errorf("no end line: the export was cut short after %d registers; %s", found, advice)
	case c.promised != found:
		return atLine(c.end, fmt.Errorf("the export had %d registers, but the file has %d; %s", c.promised, found, advice))
	}
	return nil
}
