package node

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
)

const (
	// MinMemoryLimit is the smallest supported memory limit in bytes.
	MinMemoryLimit = 64 << 20
	// defaultMemoryShare is the part of the machine's or cgroup's memory that the heap may take by default.
	defaultMemoryShare = 0.75
	// MaxDefaultBudgetBytes caps the default size of buffers and caches. The series
	// index may still grow up to the memory limit.
	MaxDefaultBudgetBytes = 4 << 30
	// programBytes is the resident part of the executable, which the runtime does not count.
	programBytes = 32 << 20
	// hugeProgramBytes replaces programBytes from a limit of minHugeProgramLimit on, where collapseProgram makes all of it resident.
	hugeProgramBytes    = 48 << 20
	minHugeProgramLimit = 1 << 30
	// gcPercent is below Go's default: the heap is mostly free of pointers, so a
	// cycle is cheap and the headroom would be wasted.
	gcPercent = 50
	// minHeadroomBytes may be allocated between two collections even at the limit. Without it they would run
	// back to back on all idle cores, and delay the requests whose end frees the memory.
	minHeadroomBytes = 12 << 20
	// heapSampleBytes is the mean distance between the allocations in a heap profile. Go's default costs 0.4% of a busy node's CPU time.
	heapSampleBytes        = 8 << 20
	defaultHeapSampleBytes = 512 << 10
)

// ballast is never touched, so it occupies no physical memory. It keeps cycles
// rare while the live heap is still small.
var ballast []byte

// ConfigureMemory sets the garbage collector's targets for the process, unless
// GOMEMLIMIT or GOGC do. limitBytes zero selects the default. It returns the value for Config.Memory.
func ConfigureMemory(limitBytes int64) (*memory.Budget, error) {
	if runtime.MemProfileRate == defaultHeapSampleBytes { // Otherwise GODEBUG has set it.
		runtime.MemProfileRate = heapSampleBytes
	}
	machineBytes, err := readMachineMemory()
	bufferBytes := limitBytes
	switch {
	case limitBytes == 0 && err != nil:
		return nil, err
	case limitBytes == 0:
		limitBytes = computeDefaultLimit(machineBytes)
		bufferBytes = min(limitBytes, MaxDefaultBudgetBytes)
	case err == nil && uint64(limitBytes) > machineBytes:
		return nil, fmt.Errorf("--memory-limit is %s, expected at most the %s of this machine or cgroup",
			humanize.IBytes(uint64(limitBytes)), humanize.IBytes(machineBytes))
	}
	ballastBytes := bufferBytes / 16
	// A huge page stays resident while any of it is in use, which the runtime does not count. So the top of the heap gets none.
	prefault := adviseHugePages(max(bufferBytes/2, bufferBytes-ballastBytes-8*programBytes))
	residentProgramBytes := min(programBytes, limitBytes/8)
	if limitBytes >= minHugeProgramLimit {
		residentProgramBytes = hugeProgramBytes
		go collapseProgram()
	}
	var runtimeLimitBytes int64
	if os.Getenv("GOMEMLIMIT") == "" {
		runtimeLimitBytes = limitBytes - residentProgramBytes
		debug.SetMemoryLimit(runtimeLimitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		ballast = allocateUntouched(ballastBytes)
	}
	go prefault() // After the ballast, which must not count as growth.
	budget := memory.NewBudgetWithBuffers(limitBytes, bufferBytes)
	watchLiveHeap(budget, runtimeLimitBytes)
	return budget, nil
}

// allocateUntouched returns heap memory that is not resident. make would clear all of it if its first page had been used before.
func allocateUntouched(sizeBytes int64) []byte {
	var builder strings.Builder
	builder.Grow(int(sizeBytes))
	builder.WriteByte(0) // The data of an empty string has no address.
	return unsafe.Slice(unsafe.StringData(builder.String()), sizeBytes)
}

// watchLiveHeap reports the live heap to budget after each garbage collection. The pages of package zerocopy count as heap.
// It also adjusts the runtime's limit from runtimeLimitBytes, unless that is zero.
func watchLiveHeap(budget *memory.Budget, runtimeLimitBytes int64) {
	runtime.AddCleanup(new(*byte), func(budget *memory.Budget) {
		liveBytes, overheadBytes := readRuntimeMemory()
		pageBytes := zerocopy.CountResidentBytes()
		budget.RecordLiveHeap(liveBytes - int64(len(ballast)) + pageBytes)
		// The runtime keeps its heap goal 3% below the limit.
		limitBytes := max(runtimeLimitBytes-pageBytes, liveBytes+liveBytes/32+overheadBytes+minHeadroomBytes)
		if runtimeLimitBytes != 0 && limitBytes != debug.SetMemoryLimit(-1) {
			debug.SetMemoryLimit(limitBytes)
		}
		watchLiveHeap(budget, runtimeLimitBytes)
	}, budget)
}

// readRuntimeMemory returns the live heap, and the stacks, metadata and fragmentation that also count toward the runtime's limit.
func readRuntimeMemory() (liveBytes, overheadBytes int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overheadBytes = int64(samples[1].Value.Uint64())
	for _, sample := range samples[2:] {
		overheadBytes -= int64(sample.Value.Uint64())
	}
	return int64(samples[0].Value.Uint64()), overheadBytes
}

// FindDefaultMemoryLimit returns a share of the cgroup's memory, or else of the machine's.
func FindDefaultMemoryLimit() (int64, error) {
	machineBytes, err := readMachineMemory()
	return computeDefaultLimit(machineBytes), err
}

func computeDefaultLimit(machineBytes uint64) int64 {
	return max(MinMemoryLimit, int64(float64(machineBytes)*defaultMemoryShare))
}

// readMachineMemory returns the machine's memory, or the cgroup's limit if that is lower.
func readMachineMemory() (uint64, error) {
	machineBytes, err := memlimit.FromSystem()
	cgroupBytes, cgroupErr := memlimit.FromCgroup()
	if cgroupErr == nil && (err != nil || cgroupBytes < machineBytes) {
		return cgroupBytes, nil
	}
	return machineBytes, err
}
