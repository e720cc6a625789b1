package admission

import (
	"math"
	"runtime"
	"sync"

	"go.uber.org/automaxprocs/maxprocs"
)

// CountCores returns the cores that the process may use: the least of its CPU affinity, its cgroup's quota and
// the GOMAXPROCS variable. The first call fixes the result, so it must precede any change of runtime.GOMAXPROCS.
var CountCores = sync.OnceValue(func() int {
	coreCount := min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	if coreCount != 2 {
		return coreCount
	}
	// The runtime follows the quota too, but rounds it up to at least 2.
	restore, _ := maxprocs.Set(maxprocs.RoundQuotaFunc(func(quota float64) int { return int(math.Ceil(quota)) })) // An error changes nothing.
	defer restore()
	return min(coreCount, runtime.GOMAXPROCS(0))
})
