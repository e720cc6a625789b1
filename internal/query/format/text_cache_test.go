package format

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy/zerocopytest"
)

const (
	testFieldCount  = 64
	testRunReadings = 64 * testFieldCount
)

type testSource struct {
	key      []byte
	readings latest.Row
}

// generateFarm returns sources whose last field is a string.
func generateFarm(name string, sourceCount int) []testSource {
	var names []byte
	for field := range testFieldCount {
		names = wire.AppendBytes(names, fmt.Appendf(nil, "gearbox_bearing_temperature_%02d", field))
	}
	sources := make([]testSource, sourceCount)
	for index := range sources {
		source := &sources[index]
		source.key = row.AppendSourceKey(nil, []row.Label{{Name: "farm", Value: name}, {Name: "turbine", Value: fmt.Sprintf("turbine-with-a-long-name-%05d", index)}})
		source.readings.Names = catalog.NameList(names)
		for field := range row.FieldIndex(testFieldCount - 1) {
			source.readings.AddReading(field, 1.7e18+int64(field), row.FloatValue(float64(index)+0.25))
		}
		source.readings.AddReading(testFieldCount-1, 1.7e18, row.StringValue([]byte("good")))
	}
	return sources
}

// printFarms returns the answer with one batch per farm, and the bytes of it that a socket would not copy.
func printFarms(t *testing.T, table Table, farms ...[]testSource) (answer []byte, zeroCopyBytes int) {
	writer := formats[0].NewWriter(func(data []byte, _ bool) error {
		answer = append(answer, data...)
		if zerocopy.Contains(data) {
			zeroCopyBytes += len(data)
		}
		return nil
	}, table)
	defer writer.Close()
	decoder := pages.Decoder{VisitLatest: NewLatestVisitor(writer)}
	for _, sources := range farms {
		var batch pages.LatestBatch
		for index := range sources {
			batch.AddRow(sources[index].key, &sources[index].readings)
		}
		for next := 0; next < batch.CountSources(); {
			next, _ = decoder.VisitBatch(&batch, next, testRunReadings)
		}
	}
	if err := writer.Finish(); err != nil {
		t.Error(err)
	}
	return answer, zeroCopyBytes
}

// checkFarms compares the answers with and without cache, and returns the share of the former that needs no copy.
func checkFarms(t *testing.T, cache *TextCache, precision int64, farms ...[]testSource) (zeroCopyShare float64) {
	t.Helper()
	expected, _ := printFarms(t, Table{Precision: precision}, farms...)
	actual, zeroCopyBytes := printFarms(t, Table{Precision: precision, TextCache: cache}, farms...)
	if !bytes.Equal(actual, expected) {
		t.Errorf("the answer has %d bytes with the cache, and differs from that of %d bytes without", len(actual), len(expected))
	}
	return float64(zeroCopyBytes) / float64(len(actual))
}

// repeatFarms makes a query twice, so that the cache serves it.
func repeatFarms(t *testing.T, cache *TextCache, farms ...[]testSource) (zeroCopyShare float64) {
	t.Helper()
	for range 2 {
		zeroCopyShare = checkFarms(t, cache, 1, farms...)
	}
	return zeroCopyShare
}

func newTestTextCache(t *testing.T, memoryLimitBytes int64) *TextCache {
	cache := NewTextCache(memory.NewBudget(memoryLimitBytes), nil)
	t.Cleanup(func() {
		cache.expireTexts(time.Now().Add(time.Hour))
		if cache.pool.SizeBytes() != 0 {
			t.Errorf("the cache keeps %d bytes after all texts have expired, expected 0", cache.pool.SizeBytes())
		}
	})
	return cache
}

func TestTextCacheNoticesEveryChange(t *testing.T) {
	cache := newTestTextCache(t, 4<<30)
	for name, change := range map[string]func(*testSource){
		"timestamp": func(s *testSource) { s.readings.Timestamps[testFieldCount-1]++ },
		"value":     func(s *testSource) { s.readings.Values.Bits[0]++ },
		"kind":      func(s *testSource) { s.readings.Values.Kinds[0] = row.KindInt },
		"string":    func(s *testSource) { s.readings.Values.Text[len(s.readings.Values.Text)-1]++ },
		"label":     func(s *testSource) { s.key[len(s.key)-1] = 'x' },
		"name":      func(s *testSource) { s.readings.Names = s.readings.Names[:len(s.readings.Names)-1] + "x" },
		"source":    func(s *testSource) { s.readings.Reset() },
	} {
		for _, index := range []int{0, 63, 64, 139} {
			farm := generateFarm(fmt.Sprint(name, index), 140)
			if share := repeatFarms(t, cache, farm); share < 0.99 {
				zerocopytest.SkipWithoutPages(t)
				t.Fatalf("%.2f of a repeated answer came from the cache, expected all", share)
			}
			checkFarms(t, cache, 1e6, farm)
			change(&farm[index])
			checkFarms(t, cache, 1, farm)
		}
	}
}

func TestTextCacheJoinsCachedAndPrintedRuns(t *testing.T) {
	cache := newTestTextCache(t, 4<<30)
	tiny, short, long := generateFarm("tiny", 2), generateFarm("short", minCachedReadings/testFieldCount), generateFarm("long", 200)
	for _, farms := range [][][]testSource{{tiny, long}, {long, tiny}, {short, tiny, long, short}, {long, long}} {
		if share := repeatFarms(t, cache, farms...); share < 0.9 {
			zerocopytest.SkipWithoutPages(t)
			t.Errorf("%.2f of an answer of %d farms came from the cache, expected at least 0.9", share, len(farms))
		}
	}
	if share := repeatFarms(t, cache, short, tiny); share != 0 {
		t.Errorf("%.2f of an answer below %d bytes was sent before its end, expected none", share, flushBytes)
	}
}

func TestTextCacheKeepsOneTextPerRun(t *testing.T) {
	cache := newTestTextCache(t, 4<<30)
	farm := generateFarm("f", 64)
	for range 10 {
		checkFarms(t, cache, 1, farm)
	}
	if cache.pool.SizeBytes() != zerocopy.PageBytes {
		zerocopytest.SkipWithoutPages(t)
		t.Errorf("10 equal answers took %d bytes, expected one page", cache.pool.SizeBytes())
	}
	for range 20 {
		farm[0].readings.Timestamps[0]++
		checkFarms(t, cache, 1, farm)
	}
	if cache.pool.SizeBytes() > 2*zerocopy.PageBytes {
		t.Errorf("20 versions of a run took %d bytes, expected at most two pages", cache.pool.SizeBytes())
	}
}

func TestTextCacheStaysWithinItsLimitUnderConcurrentQueries(t *testing.T) {
	cache := newTestTextCache(t, 400<<20)
	limitBytes := cache.budget.CacheCapacityBytes() / textCacheDivisor
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			for range 6 {
				farm := generateFarm(fmt.Sprint(random.IntN(8)), 400)
				repeatFarms(t, cache, slices.Delete(farm, 200, 200+random.IntN(2)))
				if sizeBytes := cache.pool.SizeBytes(); sizeBytes > limitBytes {
					t.Errorf("the cache has %d bytes, expected at most %d", sizeBytes, limitBytes)
				}
			}
		})
	}
	workers.Wait()
}
