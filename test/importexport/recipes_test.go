//go:build linux

package importexport

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// recipePattern captures a script and its expected output.
var recipePattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n```text\n(.*?)```")

func TestRecipes(t *testing.T) {
	f := startFixture(t)
	page, err := os.ReadFile("../../docs/recipes.md")
	if err != nil {
		t.Fatal(err)
	}
	recipes := recipePattern.FindAllStringSubmatch(string(page), -1)
	if scriptCount := strings.Count(string(page), "```sh"); len(recipes) != scriptCount || scriptCount == 0 {
		t.Fatalf("%d of %d scripts are followed by their output", len(recipes), scriptCount)
	}
	if err := os.Symlink(harness.Binary(t), filepath.Join(f.directory, "sensorlog")); err != nil {
		t.Fatal(err)
	}
	for _, recipe := range recipes {
		command := exec.CommandContext(t.Context(), "bash", "-e", "-o", "pipefail", "-c", recipe[1])
		command.Dir = f.directory
		command.Env = slices.Concat(f.newCommand().Env, []string{"PATH=" + f.directory + ":" + os.Getenv("PATH")})
		command.Stderr = t.Output()
		if actual, err := command.Output(); err != nil || string(actual) != recipe[2] {
			t.Errorf("%s\nreturned %v and printed\n%s\nexpected\n%s", recipe[1], err, actual, recipe[2])
		}
	}
}

func TestReadableExportsImportBack(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m.lp", "m,turbine=t1,a/b\\ c=x power=1.5,wind=7 1711922400000000001\nm,turbine=t1,a/b\\ c=x power=2 1711922401000000000\n")
	f.runCommand("import", "m.lp")
	f.requireOutput("x\n", "list", "values", "a/b c")
	const all = `{__name__!=""}`
	for name, flags := range map[string][]string{"long.csv": nil, "wide.csv": {"--wide"}} {
		f.runCommand(append([]string{"export", all, "--timestamps", "rfc3339", "--time-zone", "Asia/Kolkata", "-o", name}, flags...)...)
		f.requireOutput("Wrote 0 readings in 2 series from", "import", name)
		f.requireCount(all, 3)
	}
}
