package node

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

// hasHugePageAdvice reports whether the kernel has the flag hg on the mapping of address.
func hasHugePageAdvice(t *testing.T, address uintptr) bool {
	file, err := os.Open("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	isInside := false
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var start, end uintptr
		if _, err := fmt.Sscanf(lines.Text(), "%x-%x ", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if isInside && strings.HasPrefix(lines.Text(), "VmFlags:") {
			return strings.Contains(lines.Text(), " hg")
		}
	}
	return false
}

// The advice relies on the runtime to reuse the freed range without mapping it anew, which a new version of Go may change.
func TestHeapGrowsIntoTheRangeWithHugePageAdvice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const rangeBytes = 1 << 30
	adviseHugePages(rangeBytes)
	// No earlier test has left a free range of this size.
	allocated := make([]byte, rangeBytes/2)
	if !hasHugePageAdvice(t, uintptr(unsafe.Pointer(&allocated[len(allocated)-1]))) {
		t.Error("a new allocation has no huge page advice")
	}
	runtime.KeepAlive(allocated)
}

func TestProgramGetsHugePageAdviceExceptForItsVariables(t *testing.T) {
	if setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || bytes.Contains(setting, []byte("[never]")) {
		t.Skip("the kernel has no transparent huge pages")
	}
	collapseProgram()
	if !hasHugePageAdvice(t, reflect.ValueOf(ConfigureMemory).Pointer()) {
		t.Error("the code has no huge page advice")
	}
	if !hasHugePageAdvice(t, uintptr(unsafe.Pointer(unsafe.StringData("a constant")))) {
		t.Error("the constants have no huge page advice")
	}
	if hasHugePageAdvice(t, uintptr(unsafe.Pointer(&os.Stdout))) {
		t.Error("the variables have huge page advice")
	}
}
