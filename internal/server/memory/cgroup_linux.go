package memory

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// cgroupLimit returns the size from which the kernel would stall or kill this process, or math.MaxInt64.
func cgroupLimit() (uint64, error) {
	most, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) {
		most, err = math.MaxInt64, nil
	}
	if err != nil {
		return 0, err
	}
	// The library knows nothing of memory.high.
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	groups, groupsErr := self.Cgroups()
	mounts, mountsErr := self.MountInfo()
	high, err := leastHigh(groups, mounts)
	return min(most, high), errors.Join(groupsErr, mountsErr, err)
}

// leastHigh returns the lowest memory.high of the process's cgroup and those above it. Only version 2 has any.
func leastHigh(groups []procfs.Cgroup, mounts []*procfs.MountInfo) (uint64, error) {
	least := uint64(math.MaxInt64)
	own := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
	for _, mount := range mounts {
		if own < 0 || mount.FSType != "cgroup2" {
			continue
		}
		below, err := filepath.Rel(mount.Root, groups[own].Path)
		for ; err == nil && filepath.IsLocal(below); below = filepath.Join(below, "..") {
			text, err := os.ReadFile(filepath.Join(mount.MountPoint, below, "memory.high"))
			if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
				return 0, err
			}
			if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil { // It is "max" if there is none.
				least = min(least, high)
			}
		}
	}
	return least, nil
}
