package clustermap

import "github.com/regrid/regrid/internal/server/release"

// FormatOf returns the format that a map has at a version.
func FormatOf(version release.Version) int { return release.Formats[version].Map }

// Version is what the cluster runs at, or zero if this release does not know its format.
// Any field that is newer than that version is lost when an old node edits the map.
func (c *Contents) Version() release.Version {
	for version := release.FirstMap; version <= release.Current; version++ {
		if FormatOf(version) == c.Format {
			return version
		}
	}
	return 0
}

// AtLeast returns m, or if its version is lower, a newer revision with that one. It keeps
// m's number, so that it hides no edit of m which has gone through the map's register meanwhile.
func (m *Map) AtLeast(version release.Version) (*Map, error) {
	if m.Version() >= version {
		return m, nil
	}
	d := m.Edit()
	d.Format = FormatOf(version)
	return d.seal()
}
