package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// mutationSeedCount is the number of seeds within which the simulation must find a mutant.
const mutationSeedCount = 4000

// substitution replaces the only occurrence of original in a file below internal/.
type substitution struct{ file, original, replacement string }

// mutant is a deliberately inserted bug.
type mutant struct {
	name string
	// script, if set, is a test that must fail, as "package.TestName".
	script string
	// isFoundBySeeds means that the random simulation must fail.
	isFoundBySeeds bool
	substitutions  []substitution
}

var seedFailure = regexp.MustCompile(`seed (\d+) at [^\n]{0,120}`)

// TestMutantsAreDetected builds each mutant through an overlay, without changing the source tree.
func TestMutantsAreDetected(t *testing.T) {
	if os.Getenv("SENSORLOG_TEST_MUTANTS") == "" {
		t.Skip("set SENSORLOG_TEST_MUTANTS=1 to build and run the mutants, which takes minutes")
	}
	for _, m := range slices.Concat(mutants, directoryMutants, controllerMutants, tieringMutants, answerMutants) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, m.substitutions)
			if packageName, test, ok := strings.Cut(m.script, "."); ok {
				var flags []string
				if packageName == "simulation" { // The script may be a search over seeds, of which one failure is enough.
					flags = []string{"-max-failures=1"}
				}
				output := runMutant(t, overlay, packageName, test, flags...)
				if !strings.Contains(output, "--- FAIL: "+test) {
					t.Errorf("%s did not fail:\n%s", m.script, output)
				} else if failure := seedFailure.FindString(output); failure != "" {
					t.Logf("%s: %s", m.name, failure)
				}
			}
			if m.isFoundBySeeds {
				// One worker runs the seeds in order, so the failure is the first.
				output := runMutant(t, overlay, "simulation", "TestPromisesHoldUnderFaults", "-cpu=1", "-max-failures=1", "-seeds="+strconv.Itoa(mutationSeedCount))
				failure := seedFailure.FindStringSubmatch(output)
				if failure == nil {
					t.Fatalf("none of %d seeds failed:\n%s", mutationSeedCount, output)
				}
				t.Logf("%s: %s", m.name, failure[0])
				seed, _ := strconv.ParseUint(failure[1], 10, 64)
				_, err := Run(seed, nil)
				if err != nil {
					t.Errorf("the seed also fails without the mutation: %v", err)
				}
			}
		})
	}
}

// TestMutantsMatchTheSource fails as soon as an edit makes a mutant inapplicable.
func TestMutantsMatchTheSource(t *testing.T) {
	for _, m := range slices.Concat(mutants, directoryMutants, controllerMutants, tieringMutants, answerMutants) {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m.substitutions) })
	}
}

func writeOverlay(t *testing.T, substitutions []substitution) (path string) {
	directory := t.TempDir()
	replacements := map[string]string{}
	for i, s := range substitutions {
		original, err := filepath.Abs(filepath.Join("..", s.file))
		if err != nil {
			t.Fatal(err)
		}
		current, ok := replacements[original]
		if !ok {
			current = original
		}
		source, err := os.ReadFile(current)
		if count := strings.Count(string(source), s.original); err != nil || count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1 (error: %v)", s.file, count, s.original, err)
		}
		replacements[original] = filepath.Join(directory, fmt.Sprintf("%d.go", i))
		err = os.WriteFile(replacements[original], []byte(strings.Replace(string(source), s.original, s.replacement, 1)), 0o600)
		if err != nil {
			t.Fatal(err)
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	path = filepath.Join(directory, "overlay.json")
	if err == nil {
		err = os.WriteFile(path, encoded, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// runMutant returns the output of one test. Its exit status is ignored, because a build failure must not count as a detection.
func runMutant(t *testing.T, overlay, packageName, test string, flags ...string) string {
	// Compiling takes most of a mutant's time, and a third less without inlining and debug information.
	arguments := append([]string{
		"test", "-overlay", overlay, "-gcflags=github.com/juniper-grid/sensorlog/...=-l -dwarf=false", "-vet=off", "-count=1", "-timeout=5m",
		"-run", "^" + test + "$", "../" + packageName,
	}, flags...)
	output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(output)
}
