package engine

import (
	"syscall"
	"testing"
)

func TestOpenSegmentsLeaveMostDescriptorsFree(t *testing.T) {
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max}); err != nil {
		t.Fatal(err)
	}
	actual := computeMaxOpenFiles()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	if actual != 256 {
		t.Fatalf("%d of 1024 descriptors may be open segments, expected 256", actual)
	}
}
