//go:build go1.26 && !go1.27 && (amd64 || arm64) && !purego && !goexperiment.staticlockranking

package runqueue

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

// loadSchedulerType type-checks the source of the runtime that this test is built with.
func loadSchedulerType(t *testing.T) *types.Struct {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output() // A build with -trimpath does not know it.
	if err != nil {
		t.Fatal(err)
	}
	build.Default.GOROOT = strings.TrimSpace(string(root))
	description, err := build.Import("runtime", "", 0)
	if err != nil {
		t.Fatal(err)
	}
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, name := range description.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(description.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "source", nil), IgnoreFuncBodies: true}
	checked, err := config.Check("runtime", fileSet, files, nil)
	if err != nil {
		t.Fatal(err)
	}
	return checked.Scope().Lookup("schedt").Type().Underlying().(*types.Struct)
}

func TestSchedulerPrefixMatchesTheRuntimeSource(t *testing.T) {
	if spinningThreadCount == nil {
		t.Error("the layout check at startup has failed")
	}
	fields := slices.Collect(loadSchedulerType(t).Fields())
	offsets := types.SizesFor("gc", runtime.GOARCH).Offsetsof(fields)
	var prefix schedulerPrefix
	for name, actual := range map[string]uintptr{"maxmcount": unsafe.Offsetof(prefix.maxThreadCount), "nmspinning": unsafe.Offsetof(prefix.spinningThreadCount)} {
		expected := offsets[slices.IndexFunc(fields, func(field *types.Var) bool { return field.Name() == name })]
		if int64(actual) != expected {
			t.Errorf("%s is at offset %d of schedulerPrefix, expected %d", name, actual, expected)
		}
	}
}
