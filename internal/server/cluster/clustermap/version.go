package clustermap

import "github.com/regrid/regrid/internal/server/release"

// formats has the map's format for each version that a cluster can run at.
var formats = map[release.Version]int{release.V3: 1, release.V4: 2, release.V5: 3, release.V6: 4, release.V7: 5, release.V8: 6}

// FormatOf returns the format that a map has at a version.
func FormatOf(version release.Version) int { return formats[version] }

// Version is what the cluster runs at, or zero if this release does not know its format.
// Any field that is newer than that version is lost when an old node edits the map.
func (c *Contents) Version() release.Version {
	for version, format := range formats {
		if format == c.Format {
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
	d.Format = formats[version]
	return d.seal()
}
