package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/regrid/regrid/internal/server/release"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	fmt.Println(versionLine())
	return nil
}

func versionLine() string {
	return fmt.Sprintf("regrid %s %s %s/%s", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

// version is the release's name and, if the Go tool has stamped one on this binary, its commit.
func version() string {
	info, _ := debug.ReadBuildInfo()
	return versionOf(info.Settings)
}

func versionOf(settings []debug.BuildSetting) string {
	var commit, changed string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			commit = fmt.Sprintf("+%.7s", s.Value)
		case s.Key == "vcs.modified" && s.Value == "true":
			changed = ".dirty"
		}
	}
	return release.Name + commit + changed
}
