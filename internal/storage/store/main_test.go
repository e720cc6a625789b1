package store

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The tests open thousands of small stores, and collection took a quarter of their time.
	m.Run()
}
