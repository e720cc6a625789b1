package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion and releaseCommit are set by packaging/build.sh. Other builds report what the go command recorded.
var releaseVersion, releaseCommit string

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
	return fmt.Sprintf("sensorlog %s (commit %.12s, %s, %s/%s)", cmp.Or(releaseVersion, moduleVersion, "unknown"),
		cmp.Or(releaseCommit, moduleCommit, "unknown"), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
