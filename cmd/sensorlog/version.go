package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by packaging/build.sh. Other builds report the module's version.
var releaseVersion string

func formatVersion() string {
	moduleVersion, commit := "unknown", ""
	if info, found := debug.ReadBuildInfo(); found {
		moduleVersion = info.Main.Version
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = fmt.Sprintf("commit %.12s, ", setting.Value)
			}
		}
	}
	return fmt.Sprintf("sensorlog %s (%s%s, %s/%s)", cmp.Or(releaseVersion, moduleVersion), commit, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
