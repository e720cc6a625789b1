// Package zerocopytest supports the tests of code that uses package zerocopy.
package zerocopytest

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
)

// SkipWithoutPages skips the test if the process gets no page now. A kernel can run out of huge pages at any
// time, and the process then requests none for a while. So a test calls it before it reports a missing buffer.
func SkipWithoutPages(t *testing.T) {
	t.Helper()
	var pool zerocopy.Pool
	builder := pool.NewBuilder(zerocopy.PageBytes)
	hasPage := builder.AvailableBuffer() != nil
	builder.Finish().Release()
	pool.Trim()
	if !hasPage {
		t.Skip("the kernel provides no transparent huge pages, or refuses vmsplice")
	}
}
