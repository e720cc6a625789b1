package cache

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	testLimitBytes = 10 << 20
	testEntryBytes = 1000
)

func TestCacheMatchesMap(t *testing.T) {
	budget := memory.NewBudget(1 << 30)
	actual := New[int, int](budget, 4)
	expected := map[int]int{}
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 20_000 {
		key := random.IntN(300)
		expectedValue, isExpected := expected[key]
		value, isFound := actual.Get(key)
		if value != expectedValue || isFound != isExpected {
			t.Fatalf("step %d: Get(%d) = %d, %v, expected %d, %v", step, key, value, isFound, expectedValue, isExpected)
		}
		switch {
		case step/2000%2 == 1:
			actual.Delete(key)
			delete(expected, key)
		case step%2 == 0:
			actual.Put(key, step, int64(step))
			expected[key] = step
		default:
			if !isExpected {
				expected[key] = step
			}
			Resize(actual, key, actual.GetOrCreate(key, 1, func() int { return step }), int64(key))
		}
	}
	if entries := maps.Collect(actual.All()); !maps.Equal(entries, expected) {
		t.Errorf("entries = %v, expected %v", entries, expected)
	}
	actual.Clear()
	if actual.SizeBytes() != 0 || budget.UsedBytes(memory.Caches) != 0 {
		t.Errorf("an empty cache has %d bytes and is charged %d", actual.SizeBytes(), budget.UsedBytes(memory.Caches))
	}
}

func TestCachesShareOneLimitAndYieldToOtherClasses(t *testing.T) {
	budget := memory.NewBudget(testLimitBytes)
	caches := []*Cache[int, int]{New[int, int](budget, 1), New[int, int](budget, 16)}
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			for key := range 20_000 {
				caches[writer%2].Put(4*key+writer, key, testEntryBytes)
			}
		})
	}
	writers.Wait()
	limitBytes := budget.LimitBytes(memory.Caches)
	if sizeBytes := caches[0].SizeBytes() + caches[1].SizeBytes(); sizeBytes > limitBytes || sizeBytes < limitBytes*9/10 {
		t.Fatalf("the caches hold %d bytes, expected just under %d", sizeBytes, limitBytes)
	}
	budget.ForceCharge(memory.Series, testLimitBytes*65/100)
	if sizeBytes := caches[0].SizeBytes() + caches[1].SizeBytes(); sizeBytes > testLimitBytes*5/100 {
		t.Errorf("the caches hold %d bytes beside 65%% of other use, expected at most 5%% of %d", sizeBytes, testLimitBytes)
	}
}

func TestEntriesInUseOutlastScan(t *testing.T) {
	const hotCount = 100
	tested := New[int, int](memory.NewBudget(testLimitBytes), 1)
	missCount := 0
	for key := hotCount; key < 50_000; key++ {
		tested.Put(key, key, testEntryBytes)
		tested.GetOrCreate(key%hotCount, testEntryBytes, func() int { missCount++; return 0 })
	}
	if missCount > 4*hotCount {
		t.Errorf("%d entries in use had %d misses during a scan", hotCount, missCount)
	}
}

func TestLargeEntriesInUseOutlastScanOfAnotherCache(t *testing.T) {
	budget := memory.NewBudget(testLimitBytes)
	scanned := New[int, int](budget, 16)
	hotCaches := make([]*Cache[int, int], 10)
	for index := range hotCaches {
		hotCaches[index] = New[int, int](budget, 1)
	}
	missCount := 0
	for key := range 50_000 {
		scanned.Put(key, key, testEntryBytes)
		hotCaches[key%len(hotCaches)].GetOrCreate(0, budget.LimitBytes(memory.Caches)/25, func() int { missCount++; return 0 })
	}
	if missCount != len(hotCaches) {
		t.Errorf("%d entries in use had %d misses during a scan", len(hotCaches), missCount)
	}
}

func TestCyclicScanThatDoesNotFitHasHits(t *testing.T) {
	budget := memory.NewBudget(testLimitBytes)
	tested := New[int, int](budget, 1)
	keyCount := int(budget.LimitBytes(memory.Caches) / testEntryBytes * 5 / 4)
	missCount := 0
	for step := range 10 * keyCount {
		tested.GetOrCreate(step%keyCount, testEntryBytes, func() int { missCount++; return 0 })
	}
	if missCount > 7*keyCount {
		t.Errorf("%d of %d reads missed", missCount, 10*keyCount)
	}
}

func TestOversizedValueRemovesTheOldOne(t *testing.T) {
	tested := New[int, int](memory.NewBudget(testLimitBytes), 1)
	tested.Put(1, 1, testEntryBytes)
	tested.Put(1, 2, testLimitBytes)
	if value, isFound := tested.Get(1); isFound || tested.SizeBytes() != 0 {
		t.Errorf("Get = %d, %v with %d bytes cached, expected an empty cache", value, isFound, tested.SizeBytes())
	}
}

func TestUnreachableCacheReturnsItsMemory(t *testing.T) {
	budget := memory.NewBudget(testLimitBytes)
	New[int, int](budget, 1).Put(1, 1, testEntryBytes)
	for deadline := time.Now().Add(time.Minute); budget.UsedBytes(memory.Caches) != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still charged", budget.UsedBytes(memory.Caches))
		}
		runtime.GC()
	}
}

func TestGetDoesNotAllocate(t *testing.T) {
	tested := New[string, int](nil, 16)
	tested.Put("key", 1, 0)
	if count := testing.AllocsPerRun(100, func() { tested.Get("key") }); count != 0 {
		t.Errorf("Get allocates %v times", count)
	}
}
