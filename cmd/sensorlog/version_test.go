package main

import (
	"os"
	"regexp"
	"testing"
)

func TestDocumentsStateTheReleaseVersion(t *testing.T) {
	for path, pattern := range map[string]string{"../../CHANGELOG.md": `(?m)^## ([0-9.]+)`, "../../docs/openapi.yaml": `(?m)^  version: "(.*)"`} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if match := regexp.MustCompile(pattern).FindStringSubmatch(string(content)); match == nil || match[1] != releaseVersion {
			t.Errorf("%s states the version %q, expected releaseVersion %s", path, match, releaseVersion)
		}
	}
}
