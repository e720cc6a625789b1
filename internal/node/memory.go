package node

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// MinMemoryLimit is the smallest supported memory limit in bytes.
	MinMemoryLimit = 64 << 20
	// defaultMemoryShare is the part of the machine's or cgroup's memory that the heap may take by default.
	defaultMemoryShare = 0.75
	// MaxDefaultBudgetBytes caps the default size of buffers and caches. The series
	// index may still grow up to the memory limit.
	MaxDefaultBudgetBytes = 4 << 30
	// gcPercent is below Go's default: the heap is mostly free of pointers, so a
	// cycle is cheap and the headroom would be wasted.
	gcPercent = 50
)

// ballast is never touched, so it occupies no physical memory. It keeps cycles
// rare while the live heap is still small.
var ballast []byte //nolint:unused // Only the garbage collector reads it.

// ConfigureMemory sets the garbage collector's targets for the process, unless
// GOMEMLIMIT or GOGC do. limitBytes zero selects the default. It returns the value for Config.MemoryBytes.
func ConfigureMemory(limitBytes int64) (int64, error) {
	budgetBytes := limitBytes
	if limitBytes == 0 {
		defaultBytes, err := FindDefaultMemoryLimit()
		if err != nil {
			return 0, err
		}
		limitBytes, budgetBytes = defaultBytes, min(defaultBytes, MaxDefaultBudgetBytes)
	}
	prefault := adviseHugePages(budgetBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		ballast = make([]byte, budgetBytes/16)
	}
	go prefault() // After the ballast, which must not count as growth.
	return budgetBytes, nil
}

// FindDefaultMemoryLimit returns a share of the cgroup's memory, or else of the machine's.
func FindDefaultMemoryLimit() (int64, error) {
	totalBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return max(MinMemoryLimit, int64(float64(totalBytes)*defaultMemoryShare)), err
}
