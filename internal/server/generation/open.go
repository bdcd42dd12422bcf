package generation

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
)

// Open takes these as well as a source's name.
const (
	Auto = "auto"
	None = "none"
)

const (
	missesAll    = "every revert"
	missesSameID = "a revert that keeps the generation id"
)

// kind is a place where hypervisors publish a generation. Its open is given the folder that has the
// machine's dev and sys, and returns fs.ErrNotExist if the machine has no such place.
type kind struct {
	Source
	open func(root string) (reader, error)
}

// kinds has the best first. Each sees whatever a later one would see on its machine, so one is enough.
var kinds = []kind{
	{Source{"vmclock", "no revert"}, openVMClock},
	{Source{"qemu-event", "no revert"}, openQEMUEvent},
	{Source{"qemu-id", missesSameID}, openQEMUID},
	{Source{"kernel-log", missesSameID + ", and the first moments after any"}, openKernelLog},
}

// Open returns a guard, which keeps its files open until the process ends. The choice is one of:
//
//   - Auto, for the best source that this process may read, if there is any;
//   - a folder in which the machine's dev and sys are mounted, for the same;
//   - the name of a source, or None;
//   - a file whose first bytes are the generation.
func Open(choice string) (*Guard, error) {
	switch choice {
	case Auto:
		return openBest("/"), nil
	case None:
		return nil, nil //nolint:nilnil // the nil Guard watches nothing
	}
	names := []string{Auto, None}
	for _, k := range kinds {
		if k.Name == choice {
			return k.guard("/")
		}
		names = append(names, k.Name)
	}
	if !filepath.IsAbs(choice) {
		return nil, fmt.Errorf("%q is neither an absolute path nor one of %s", choice, strings.Join(names, ", "))
	}
	switch info, err := os.Stat(choice); {
	case err != nil:
		return nil, err
	case info.IsDir():
		return openBest(choice), nil
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is neither a file nor a folder", choice)
	}
	return kind{Source{"file", "a revert that leaves the file as it was"}, openFile}.guard(choice)
}

func (k kind) guard(root string) (*Guard, error) {
	read, err := k.open(root)
	if err != nil {
		return nil, err
	}
	return newGuard(k.Source, read)
}

func openBest(root string) *Guard {
	var refusal string
	for _, k := range kinds {
		k.Misses += refusal
		guard, err := k.guard(root)
		if err == nil {
			return guard
		}
		if refusal == "" && !errors.Is(err, fs.ErrNotExist) {
			refusal = fmt.Sprintf(" (%s would be better, but: %v)", k.Name, err)
		}
	}
	guard := &Guard{source: Source{None, missesAll + refusal}}
	guard.passed.Store(math.MaxUint64)
	return guard
}
