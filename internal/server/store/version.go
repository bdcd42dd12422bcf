package store

import "github.com/regrid/regrid/internal/server/release"

// SetFormat says which format later commits may have. They have at least Options.LeastFormat.
// The file's label is raised to it before the next commit or clean stop, and never falls.
func (s *Store) SetFormat(version release.Version) { s.format.Store(uint32(version)) }

// Outdated reports that the file still has a format from before Options.LeastFormat, so
// that the build that wrote it can open it. The next commit ends that.
func (s *Store) Outdated() bool { return s.label.version < s.leastFormat }

func (s *Store) wantedFormat() uint32 { return max(s.format.Load(), s.leastFormat) }

func (s *Store) labelIsCurrent() bool { return s.label.version >= s.wantedFormat() }

// upgradeLabel makes an older build refuse the file, where it would otherwise take
// new kinds of record for damage. The label lies in one sector, so it cannot tear.
func (s *Store) upgradeLabel() error {
	if s.labelIsCurrent() {
		return nil
	}
	s.label.version = s.wantedFormat()
	block := alignedBuffer(BlockSize)
	s.label.encode(block)
	if err := s.write(block, 0); err != nil {
		return err
	}
	s.raiseLayout()
	return s.sync()
}
