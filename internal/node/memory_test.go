package node

import (
	"strings"
	"testing"
)

func TestLimitAboveTheMachineIsRefused(t *testing.T) {
	_, err := ConfigureMemory(1 << 55)
	if err == nil || !strings.Contains(err.Error(), "--memory-limit is 32 PiB, expected at most") {
		t.Errorf("error = %v, expected one that names the flag and the machine's memory", err)
	}
}
