package store

import "github.com/regrid/regrid/internal/server/release"

// This file handles files of earlier formats; see release.Formats.

// predatesPast reports that the file's release kept no account of its earlier incarnations.
func (s *Store) predatesPast() bool { return s.Outdated() && s.label.version < uint32(release.V5) }

// raiseLayout has later commits checked, in an extent of their own, if the label allows that.
func (s *Store) raiseLayout() {
	if s.layout == plain && s.label.version >= uint32(release.V4) {
		s.layout, s.filled = checked, s.label.extentSize
	}
}

// prepareSectors precedes the first commit into an extent. What a torn one leaves of the
// extent's past must be sound, or it would pass for damage.
func (s *Store) prepareSectors(extent int) error {
	if s.layout == plain || !s.space.unchecked[extent] {
		s.space.unchecked[extent] = s.layout == plain
		return nil
	}
	s.space.unchecked[extent], s.unwritten = false, true
	if err := s.blank(s.space.offset(extent), s.label.extentSize); err != nil {
		return err
	}
	return s.sync()
}
