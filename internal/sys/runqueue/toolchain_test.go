//go:build (amd64 || arm64) && !purego

package runqueue

import (
	"runtime"
	"testing"
)

// The other tests pass without the gain, and that of the layout is not built with a new Go release.
func TestThisGoReleaseIsSupported(t *testing.T) {
	if !IsSupported() {
		t.Fatalf("KeepLocal has no effect with %s; raise the release in this package's build constraints, and renew schedulerPrefix until its test passes", runtime.Version())
	}
}
