package main

import (
	"debug/buildinfo"
	"fmt"
	"go/build"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	// maxPackageCoreCount keeps a package that uses all of its cores, such as that of the Spin searches, from growing with each record.
	maxPackageCoreCount = 6
	// maxTestCoreCount suffices for a test with two clusters under load.
	maxTestCoreCount = 12
	// framingMarker starts each status line of a test executable that runs with -test.v=test2json.
	framingMarker = "\x16"
)

var packageResultPattern = regexp.MustCompile(`(?m)^` + framingMarker + `?(PASS|FAIL)\n\z`)

// listTestJobs divides the command of a test executable into jobs. The working directory must be that of its package.
func listTestJobs(command []string) ([]job, error) {
	info, err := buildinfo.ReadFile(command[0])
	if err != nil {
		return nil, fmt.Errorf("a command without -name must be a test executable: %w", err)
	}
	packageName := strings.TrimPrefix(strings.TrimSuffix(info.Path, ".test"), info.Main.Path+"/")
	wholePackage := []job{{name: packageName, command: command, maxCoreCount: maxPackageCoreCount}}
	source, err := build.ImportDir(".", 0)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(slices.Concat(source.Imports, source.TestImports, source.XTestImports), info.Main.Path+"/test/harness") {
		return wholePackage, nil
	}
	testPattern, subtestPattern := splitRunPattern(command)
	listing, err := exec.Command(command[0], "-test.list="+testPattern).Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w", packageName, err)
	}
	var jobs []job
	for name := range strings.FieldsSeq(string(listing)) {
		if !strings.HasPrefix(name, "Benchmark") {
			// The last of several -test.run flags takes effect.
			testCommand := append(slices.Clone(command), "-test.run=^"+name+"$"+subtestPattern)
			jobs = append(jobs, job{name: packageName + "." + name, command: testCommand, maxCoreCount: maxTestCoreCount})
		}
	}
	if len(jobs) == 0 {
		return wholePackage, nil
	}
	return jobs, harness.ExportBinaries()
}

// splitRunPattern divides the value of -test.run before its first slash.
func splitRunPattern(command []string) (testPattern, subtestPattern string) {
	var pattern string
	for _, argument := range command {
		if value, isRunFlag := strings.CutPrefix(argument, "-test.run="); isRunFlag {
			pattern = value
		}
	}
	testPattern, _, _ = strings.Cut(pattern, "/")
	return "(?:" + testPattern + ")", pattern[len(testPattern):]
}

// removePackageResult removes the final PASS or FAIL, which go test would take for the result of the whole package.
func removePackageResult(output string) string {
	return packageResultPattern.ReplaceAllString(output, "")
}

func printPackageResult(command []string, isPassed bool) {
	if slices.Contains(command, "-test.v=test2json") {
		fmt.Print(framingMarker)
	}
	if isPassed {
		fmt.Println("PASS")
	} else {
		fmt.Println("FAIL")
	}
}
