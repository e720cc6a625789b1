package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is the newest version in CHANGELOG.md.
const releaseVersion = "0.7.0"

// releaseCommit is set by packaging/build.sh. Other builds report what the go command recorded.
var releaseCommit string

func formatVersion() string {
	var moduleVersion, moduleCommit string
	info, found := debug.ReadBuildInfo()
	if found {
		moduleVersion = info.Main.Version
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				moduleCommit = setting.Value
			}
		}
	}
	source := "module " + cmp.Or(moduleVersion, "unknown")
	if commit := cmp.Or(releaseCommit, moduleCommit); commit != "" {
		source = fmt.Sprintf("commit %.12s", commit)
	}
	return fmt.Sprintf("sensorlog %s (%s, %s, %s/%s)", releaseVersion, source, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
