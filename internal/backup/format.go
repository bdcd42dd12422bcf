// Package backup exports a live cluster's registers as JSON Lines, and imports them.
//
// A file has a header line, a line for each register, and an end line that
// counts them, so that a file that was cut short is never taken for a backup.
package backup

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

const (
	formatName = "regrid-export"
	// formatVersion rises with each new field, since a reader refuses one that it does not know.
	// Version 2 added latest_id_unix_ms. Some files of version 1 have it too. Version 3 added crc32, and 4 collections, bound keys and prefix.
	// Version 5 added bound_holder_base64.
	// Version 6 added filtered, and 7 settings.
	formatVersion = 7

	// floorMargin is added to the highest exported version to get the one from
	// which new keys count after an import. It covers the versions that the
	// export could not see: keys deleted just before it, and changes after it.
	floorMargin = 1 << 32
	maxVersion  = op.MaxImportedVersion - floorMargin
	// maxLeaseMillis is the largest integer that every JSON reader keeps exact.
	maxLeaseMillis = 1<<53 - 1
	// minExpiry, a time in 2001, is far above any date given in seconds by mistake.
	minExpiry = 1e12
)

// line is any line of a file. Which fields are set says which kind it is.
type line struct {
	Format        string `json:"format,omitzero"`
	FormatVersion int    `json:"format_version,omitzero"`
	// Started is only for people.
	Started string `json:"started,omitzero"`
	// The export of one prefix names it, in either of a key's two ways.
	Prefix       *string `json:"prefix,omitzero"`
	PrefixBase64 []byte  `json:"prefix_base64,omitzero"`

	// A key or value is text or base64, as its spelling says.
	Key         *string `json:"key,omitzero"`
	KeyBase64   []byte  `json:"key_base64,omitzero"`
	Version     int64   `json:"version,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
	Expires     *int64  `json:"expires_unix_ms,omitzero"`
	LeaseToken  int64   `json:"lease_token,omitzero"`
	LeaseTTL    int64   `json:"lease_ttl_ms,omitzero"`

	// A bound key names its lease in the same two ways.
	BoundTo       *string `json:"bound_to,omitzero"`
	BoundToBase64 []byte  `json:"bound_to_base64,omitzero"`
	BoundToken    int64   `json:"bound_token,omitzero"`
	// BoundHolder is there only if the lease lies outside the export's prefix.
	BoundHolder []byte `json:"bound_holder_base64,omitzero"`

	// A collection's items are its members, each followed by any value or score. All have one spelling.
	Type        string            `json:"type,omitzero"`
	Items       *itemList[string] `json:"items,omitzero"`
	ItemsBase64 *itemList[[]byte] `json:"items_base64,omitzero"`

	Registers *int64 `json:"registers,omitzero"`
	// Filtered says whether the user's rights may have hidden keys that belong in the file. It is nil if that is not known.
	Filtered *bool `json:"filtered,omitzero"`
	// HighestVersion covers deleted keys too.
	HighestVersion int64 `json:"highest_version,omitzero"`
	// LatestID is a Unix time in milliseconds after which no id that has run is dated.
	LatestID int64 `json:"latest_id_unix_ms,omitzero"`
	// Settings is nil unless the export is of a whole cluster, and its user may see all of them.
	Settings *Settings `json:"settings,omitzero"`

	// CRC32 is on each line of an export but the header. A line that has been edited goes without.
	CRC32 *int64 `json:"crc32,omitzero"`
}

// checksum covers what a line means and not its text, which tools may spell in other ways.
func (l *line) checksum() int64 {
	const checkedAtOnce = 16 << 10
	text := make([]byte, 0, 128)
	numbers := func(all ...int64) {
		for _, n := range all {
			text = append(strconv.AppendInt(text, n, 10), ',')
		}
	}
	if l.isEnd() {
		numbers(orZero(l.Registers), l.HighestVersion, l.LatestID)
		text = l.Settings.appendChecked(text[:len(text)-1])
	} else {
		numbers(l.Version, orZero(l.Expires), l.LeaseToken, l.LeaseTTL, int64(len(orZero(l.Key))+len(l.KeyBase64)))
		text = append(append(text, orZero(l.Key)...), l.KeyBase64...)
		text = append(append(text, orZero(l.Value)...), l.ValueBase64...)
	}
	text = append(text, l.Type...)
	var sum uint32
	for item := range l.items().all {
		if len(text) >= checkedAtOnce {
			sum, text = crc32.Update(sum, crc32.IEEETable, text), text[:0]
		}
		text = append(text, ',')
		numbers(int64(len(item)))
		text = append(text, item...)
	}
	if l.isBound() {
		text = fmt.Appendf(text, ";%d,%s%s%s", l.BoundToken, orZero(l.BoundTo), l.BoundToBase64, l.BoundHolder)
	}
	return int64(crc32.Update(sum, crc32.IEEETable, text))
}

func (l *line) sealed() *line {
	l.CRC32 = new(l.checksum())
	return l
}

func (l *line) verify() error {
	if l.CRC32 != nil && *l.CRC32 != l.checksum() {
		return errors.New(`the line does not match its "crc32", so the file is damaged; if the line was edited on purpose, remove that field from it`)
	}
	return nil
}

func orZero[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}

// register is one key's state.
type register struct {
	key, value string
	kind       op.Type
	version    int64
	// expires is in Unix milliseconds, or zero for never.
	expires int64
	// token is zero unless the register is a lease, which has ttl milliseconds left.
	token, ttl int64
	// boundToken is zero unless the key is bound to the lease boundTo.
	boundTo    string
	boundToken int64
	// boundHolder, unless nil, has that lease.
	boundHolder *string
	// lapsed is set once an import has left a bound key out.
	lapsed bool
}

func (r *register) line() (l line, err error) {
	l = line{Version: r.version, LeaseToken: r.token, LeaseTTL: r.ttl}
	l.Key, l.KeyBase64 = spell(&r.key)
	if r.kind == op.String {
		l.Value, l.ValueBase64 = spell(&r.value)
	} else {
		err = l.setItems(r.kind, r.value)
	}
	if r.expires != 0 {
		l.Expires = &r.expires
	}
	if l.BoundToken = r.boundToken; r.boundToken != 0 {
		l.BoundTo, l.BoundToBase64 = spell(&r.boundTo)
	}
	if r.boundHolder != nil {
		l.BoundHolder = []byte(*r.boundHolder)
	}
	return *l.sealed(), err
}

// spelling finds out whether some bytes stand as text. They must be valid UTF-8. If they are many, they must
// also have few control characters, since JSON takes six bytes for one.
type spelling struct {
	bytes, controls int
	invalid         bool
}

func (s *spelling) add(text []byte) {
	s.bytes, s.invalid = s.bytes+len(text), s.invalid || !utf8.Valid(text)
	for _, b := range text {
		if b < ' ' && b != '\n' && b != '\r' && b != '\t' {
			s.controls++
		}
	}
}

func (s *spelling) isText() bool { return !s.invalid && (s.bytes <= 4<<10 || 5*s.controls <= s.bytes) }

func spell(s *string) (text *string, binary []byte) {
	var all spelling
	if all.add([]byte(*s)); all.isText() {
		return s, nil
	}
	return nil, []byte(*s)
}

func (l *line) isHeader() bool {
	return l.Format != "" || l.FormatVersion != 0 || l.Started != "" || l.hasPrefix()
}

func (l *line) isEnd() bool {
	return l.Registers != nil || l.Filtered != nil || l.HighestVersion != 0 || l.LatestID != 0 || l.Settings != nil
}

func (l *line) isRegister() bool {
	return l.Key != nil || l.KeyBase64 != nil || l.Value != nil || l.ValueBase64 != nil ||
		l.Version != 0 || l.Expires != nil || l.LeaseToken != 0 || l.LeaseTTL != 0 || l.isCollection() || l.isBound()
}

// register checks everything for which the cluster would refuse the line.
func (l *line) register() (r register, err error) {
	r = register{version: l.Version, token: l.LeaseToken, ttl: l.LeaseTTL}
	if l.isHeader() || l.isEnd() {
		return r, errors.New("a register has a field that belongs to the header or the end line")
	}
	if r.key, err = either("key", l.Key, l.KeyBase64, client.MaxKey); err != nil {
		return r, err
	}
	if l.isCollection() {
		r.kind, r.value, err = l.collection()
	} else {
		r.value, err = either("value", l.Value, l.ValueBase64, client.MaxValue)
	}
	if err != nil {
		return r, err
	}
	if err := errors.Join(within("version", r.version, 1, maxVersion), l.readBinding(&r)); err != nil {
		return r, err
	}
	switch lease := r.token != 0 || r.ttl != 0; {
	case lease && l.Expires != nil:
		err = errors.New(`a lease has "lease_ttl_ms", not "expires_unix_ms"`)
	case lease:
		err = errors.Join(within("lease_token", r.token, 1, r.version), within("lease_ttl_ms", r.ttl, 1, maxLeaseMillis))
	case l.Expires != nil:
		r.expires = *l.Expires
		err = within("expires_unix_ms", r.expires, minExpiry, math.MaxInt64) // as PXAT allows
	}
	return r, err
}

func either(name string, text *string, binary []byte, limit int) (string, error) {
	if (text == nil) == (binary == nil) {
		return "", fmt.Errorf(`a register needs exactly one of %q and "%s_base64"`, name, name)
	}
	s := string(binary)
	if text != nil {
		s = *text
	}
	if len(s) > limit {
		return "", fmt.Errorf("the %s has %d bytes, over the limit of %d", name, len(s), limit)
	}
	return s, nil
}

func within(name string, n, least, most int64) error {
	if n < least || n > most {
		return fmt.Errorf("%q is %d, but must be from %d to %d", name, n, least, most)
	}
	return nil
}
