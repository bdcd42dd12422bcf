package clustermap

import "github.com/regrid/regrid/internal/server/release"

// formats has the map's format for each version that a cluster can run at.
var formats = map[release.Version]int{release.Previous: 1, release.Current: 2}

// Version is what the cluster runs at, or zero if this release does not know its format.
// At release.Previous any field that is newer is lost when an old node edits the map.
func (c *Contents) Version() release.Version {
	for version, format := range formats {
		if format == c.Format {
			return version
		}
	}
	return 0
}

// FinishUpgrade moves the cluster to release.Current, which shuts the previous release out.
func (d *Editor) FinishUpgrade() { d.Format = formats[release.Current] }
