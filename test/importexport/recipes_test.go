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

// loadRecipes returns the matches of recipePattern in docs/recipes.md, and puts the binary on the path of their scripts.
func loadRecipes(f *fixture) [][]string {
	page, err := os.ReadFile("../../docs/recipes.md")
	if err != nil {
		f.Fatal(err)
	}
	recipes := recipePattern.FindAllStringSubmatch(string(page), -1)
	if scriptCount := strings.Count(string(page), "```sh"); len(recipes) != scriptCount || scriptCount == 0 {
		f.Fatalf("%d of %d scripts are followed by their output", len(recipes), scriptCount)
	}
	if err := os.Symlink(harness.Binary(f), filepath.Join(f.directory, "sensorlog")); err != nil {
		f.Fatal(err)
	}
	return recipes
}

func runScript(f *fixture, script string) (output string, err error) {
	command := exec.CommandContext(f.Context(), "bash", "-e", "-o", "pipefail", "-c", script)
	command.Dir = f.directory
	command.Env = slices.Concat(f.newCommand().Env, []string{"PATH=" + f.directory + ":" + os.Getenv("PATH")})
	command.Stderr = f.Output()
	stdout, err := command.Output()
	return string(stdout), err
}

func TestRecipes(t *testing.T) {
	f := startFixture(t)
	for _, recipe := range loadRecipes(f) {
		if actual, err := runScript(f, recipe[1]); err != nil || actual != recipe[2] {
			t.Errorf("%s\nreturned %v and printed\n%s\nexpected\n%s", recipe[1], err, actual, recipe[2])
		}
	}
}

// Expired events would understate the downtime.
func TestDowntimeRecipeRefusesAnExpiredRange(t *testing.T) {
	f := startFixture(t)
	script := recipeRunner{f, loadRecipes(f)}.adaptRecipe("for sensor in", "sensorlog retention set --readings 1d --confirm > /dev/null\nfor sensor in")
	if output, err := runScript(f, "exec 2>&1\n"+script); err == nil || !strings.Contains(output, "only rollups are retained") {
		t.Errorf("the recipe returned %v and printed %q, expected a refusal of the expired range", err, output)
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
