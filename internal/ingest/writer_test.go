package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func requireWritten(t testing.TB, writer *Writer, request *Request) {
	t.Helper()
	if err := writer.WriteLines(request); err != nil {
		t.Fatal(err)
	}
}

func newRequestWithID(id, body string) *Request {
	request := newRequest(body)
	request.BatchID = id
	return request
}

// formatTurbineLines returns one line for each of count turbines.
func formatTurbineLines(count int, value, timestamp int64) string {
	var text strings.Builder
	for turbine := range count {
		fmt.Fprintf(&text, "m,turbine=t%d v=%di %d\n", turbine, value, timestamp)
	}
	return text.String()
}

// newTestBudget allows limitBytes for requests in flight, and the same for the source cache.
func newTestBudget(limitBytes int64) *memory.Budget {
	budget := memory.NewBudget(0)
	budget.SetLimitBytes(memory.Writes, limitBytes)
	budget.SetLimitBytes(memory.Routes, limitBytes)
	return budget
}

func requireNoMemoryHeld(t testing.TB, writer *Writer) {
	t.Helper()
	flow := writer.flow
	liveCount, _ := flow.window.CountSlots(admission.LiveWrite)
	backfillCount, _ := flow.window.CountSlots(admission.Backfill)
	coreCount, _ := flow.queue.Cores.CountSlots(admission.LiveWrite)
	held := []int64{flow.memory.UsedBytes(memory.Writes), flow.lowPriorityBytes.Load(), int64(liveCount + backfillCount + coreCount), flow.window.LoadHeldBytes(admission.Backfill), 0}
	for _, load := range *flow.shards.Load() {
		heldCount, waiterCount := load.turn.CountSlots(admission.LiveWrite)
		held[4] += load.pendingBytes.Load() + int64(heldCount+waiterCount)
	}
	if slices.ContainsFunc(held, func(count int64) bool { return count != 0 }) {
		t.Fatalf("an idle writer holds bytes, low-priority bytes, slots, backfill turns and shard load: %v", held)
	}
}

func compress(t testing.TB, encoding string, plain []byte) []byte {
	t.Helper()
	var output bytes.Buffer
	var compressor io.WriteCloser = gzip.NewWriter(&output)
	switch encoding {
	case "":
		return plain
	case "snappy":
		return snappy.Encode(nil, plain)
	case "zstd":
		var err error
		compressor, err = zstd.NewWriter(&output)
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := compressor.Write(plain); err != nil || compressor.Close() != nil {
		t.Fatalf("compression failed: %v", err)
	}
	return output.Bytes()
}

func TestRetryIsRecognizedWhateverTheEncodingAndCache(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	original := strings.Repeat("m v=1 5\n", 100000)
	requireWritten(t, writer, newRequestWithID("first", original))
	requireWritten(t, writer, newRequestWithID("second", "m v=2 5"))
	for _, encoding := range []string{"", "gzip", "zstd", "snappy"} {
		for _, receiver := range []*Writer{writer, newTestWriter(engine)} {
			body := bytes.NewReader(compress(t, encoding, []byte(original)))
			requireWritten(t, receiver, &Request{Body: body, ContentLength: -1, Encoding: encoding, BatchID: "first", Bucket: "default"})
		}
	}
	for _, change := range []func(*Request){
		func(request *Request) { request.Body = strings.NewReader("m v=3 5") },
		func(request *Request) { request.Precision = time.Second },
	} {
		request := newRequestWithID("first", original)
		change(request)
		requireClass(t, writer.WriteLines(request), Conflict)
	}
	if lines := listInvalidLines(t, writer.WriteLines(newRequestWithID("third", "m v=4"))); !slices.Equal(lines, []int{1}) {
		t.Fatalf("invalid lines = %v, expected the one without a timestamp", lines)
	}
	requireReadings(t, engine, readings{{Series: "v{_measurement=m}", Timestamp: 5}: "2"})
	requireNoMemoryHeld(t, writer)
}

func TestBucketsDoNotShareCachedSources(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for index, bucket := range []string{"", "a", "b", "a", "default"} {
		request := newRequest(fmt.Sprintf("m,Z=1,z=1 v=%d 1", index))
		request.Bucket = bucket
		requireWritten(t, writer, request)
	}
	requireReadings(t, engine, readings{
		{Series: "v{Z=1,_measurement=m,z=1}", Timestamp: 1}:           "4",
		{Series: "v{Z=1,_bucket=a,_measurement=m,z=1}", Timestamp: 1}: "3",
		{Series: "v{Z=1,_bucket=b,_measurement=m,z=1}", Timestamp: 1}: "2",
	})
}

func TestOutcomesCombine(t *testing.T) {
	for _, test := range []struct {
		first, others replica.Outcome
		expected      ErrorClass
	}{
		{replica.Rejected, replica.Rejected, Rejected},
		{replica.Rejected, replica.Committed, Unknown},
		{replica.Unknown, replica.Rejected, Unknown},
		{replica.Conflict, replica.Rejected, Rejected},
		{replica.Conflict, replica.Committed, Conflict},
		{replica.Invalid, replica.Committed, Invalid},
	} {
		attempts := map[string]int{}
		writer := newTestWriter(&ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, _ func()) {
			part.Outcome = test.others
			part.Reason = "unable to parse a partial write"
			if len(attempts) == 0 {
				part.Outcome = test.first
			}
			attempts[string(part.Command)]++
			if attempts[string(part.Command)] > 1 {
				t.Errorf("shard %d was sent its part again", part.Shard)
			}
		}})
		failure := requireClass(t, writer.WriteLines(newRequest(formatTurbineLines(50, 1, 1)+"invalid")), test.expected)
		if test.expected >= Rejected && (strings.Contains(failure.Message, "unable to parse") || strings.Contains(failure.Message, "partial write")) {
			t.Errorf("message %q makes clients discard the batch", failure.Message)
		}
		requireNoMemoryHeld(t, writer)
	}
}

func TestChangedEpochInvalidatesCachedIDs(t *testing.T) {
	engine := &ingesttest.Engine{}
	engine.ChangeEpoch()
	writer := newTestWriter(engine)
	requireWritten(t, writer, newRequest("m,turbine=t v=1 1"))
	engine.ChangeEpoch()
	requireWritten(t, newTestWriter(engine), newRequest("other,turbine=t w=7 1")) // Takes source ID 0.
	requireClass(t, writer.WriteLines(newRequest("m,turbine=t v=2 2")), Rejected)
	requireWritten(t, writer, newRequest("m,turbine=t v=2 2"))
	requireWritten(t, writer, newRequest("m,turbine=t v=3 3"))
	requireReadings(t, engine, readings{
		{Series: "v{_measurement=m,turbine=t}", Timestamp: 1}:     "1",
		{Series: "v{_measurement=m,turbine=t}", Timestamp: 2}:     "2",
		{Series: "v{_measurement=m,turbine=t}", Timestamp: 3}:     "3",
		{Series: "w{_measurement=other,turbine=t}", Timestamp: 1}: "7",
	})
	if actual := engine.NamedRowCount(); actual != 3 {
		t.Fatalf("%d rows were named, expected 3", actual)
	}
}

func TestSeriesLimitAndRetentionRefuseOnlyTheirLines(t *testing.T) {
	engine := &ingesttest.Engine{SeriesLimit: 2, Floor: 10}
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(1 << 20)})
	for range 2 { // The retry must report the same lines.
		err := writer.WriteLines(newRequestWithID("id", "m a=1 10\nn x=1,y=1 10\nm a=9 9\no b=2 10\np c=3 10"))
		if lines := listInvalidLines(t, err); !slices.Equal(lines, []int{2, 3, 5}) {
			t.Fatalf("invalid lines = %v, expected [2 3 5]", lines)
		}
	}
	requireWritten(t, writer, newRequest("o b=4 10"))
	requireReadings(t, engine, readings{{Series: "a{_measurement=m}", Timestamp: 10}: "1", {Series: "b{_measurement=o}", Timestamp: 10}: "4"})
	if actual := engine.NamedRowCount(); actual != 2 {
		t.Fatalf("%d rows were named, expected 2", actual)
	}
}

func TestDamagedOrLargeBodiesWriteNothing(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(4 << 20)})
	plain := []byte(formatTurbineLines(1000, 1, 1))
	for _, encoding := range []string{"gzip", "zstd", "snappy"} {
		compressed := compress(t, encoding, plain)
		requireClass(t, writer.WriteLines(&Request{Body: bytes.NewReader(compressed[:len(compressed)-5]), Encoding: encoding}), Invalid)
		bomb := compress(t, encoding, bytes.Repeat([]byte("m v=1 1\n"), 1<<20))
		requireClass(t, writer.WriteLines(&Request{Body: bytes.NewReader(bomb), Encoding: encoding}), TooLarge)
	}
	requireClass(t, writer.WriteLines(&Request{Body: io.MultiReader(bytes.NewReader(plain), iotest.ErrReader(io.ErrUnexpectedEOF))}), Rejected)
	requireClass(t, writer.WriteLines(&Request{Body: bytes.NewReader(plain), Encoding: "br"}), Unsupported)
	requireClass(t, writer.WriteLines(&Request{ContentLength: MaxBodyBytes + 1}), TooLarge)
	// Named rows can be far larger than their text.
	requireClass(t, writer.WriteLines(&Request{Body: strings.NewReader(strings.Repeat("m v=1\n", 20000)), Bucket: strings.Repeat("b", 255)}), TooLarge)
	requireReadings(t, engine, nil)
	requireNoMemoryHeld(t, writer)
}

func TestStalledUploadHoldsMemoryOnlyForReceivedBytes(t *testing.T) {
	writer := NewWriter(Config{ShardCount: 1, Engine: &ingesttest.Engine{}, Memory: newTestBudget(1 << 30)})
	body, sender := io.Pipe()
	result := make(chan error)
	go func() { result <- writer.WriteLines(&Request{Body: body, ContentLength: MaxBodyBytes}) }()
	for receivedBytes := int64(10 << 10); receivedBytes < 10<<20; receivedBytes += 10 << 10 {
		// The empty write returns once the receiver has grown its buffer and reads again.
		for _, size := range []int{10 << 10, 0} {
			if _, err := sender.Write(make([]byte, size)); err != nil {
				t.Fatal(err)
			}
		}
		if used := writer.config.Memory.UsedBytes(memory.Writes); used > max(64<<10, uploadGrowthFactor*(receivedBytes+paddingBytes)) {
			t.Fatalf("an upload holds %d bytes after receiving %d", used, receivedBytes)
		}
	}
	sender.CloseWithError(io.ErrUnexpectedEOF)
	requireClass(t, <-result, Rejected)
	requireNoMemoryHeld(t, writer)
}

func TestBackfillLeavesMemoryForLiveWrites(t *testing.T) {
	entered := make(chan bool)
	unblock := make(chan struct{})
	writer := NewWriter(Config{ShardCount: 1, Memory: newTestBudget(2 << 20), Engine: &ingesttest.Engine{
		Intercept: func(part *replica.Part, backfill bool, _ func()) {
			entered <- backfill
			<-unblock
			part.Outcome = replica.Committed
		},
	}})
	var group sync.WaitGroup
	countAdmitted := func(timestamp int64, expectedBackfill bool) (count int) {
		for ; count < 100; count++ {
			result := make(chan error, 1)
			group.Go(func() { result <- writer.WriteLines(newRequest(formatTurbineLines(1000, 1, timestamp))) })
			select {
			case backfill := <-entered:
				if backfill != expectedBackfill {
					t.Errorf("backfill = %t for timestamp %d", backfill, timestamp)
				}
			case err := <-result:
				requireClass(t, err, Rejected)
				return count
			}
		}
		return count
	}
	backfillCount := countAdmitted(1, true)
	liveCount := countAdmitted(time.Now().UnixNano(), false)
	if used := writer.config.Memory.UsedBytes(memory.Writes); backfillCount < 5 || liveCount < 5 || used > 2<<20 {
		t.Errorf("admitted %d backfill and %d live requests in %d bytes", backfillCount, liveCount, used)
	}
	close(unblock)
	group.Wait()
	requireNoMemoryHeld(t, writer)
}

// Each goroutine writes its own timestamps of shared sources whose fields appear in random order.
func TestConcurrentWritersConvergeToNumberedRows(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	expected := readings{}
	var bodies [4][]string
	random := rand.New(rand.NewPCG(4, 0))
	for timestamp := range int64(400) {
		var body strings.Builder
		for range 100 {
			turbine := random.IntN(3000) / (1 + random.IntN(50))
			separator := " "
			fmt.Fprintf(&body, "m,turbine=t%d", turbine)
			for range 1 + random.IntN(4) {
				field := random.IntN(12)
				value := random.IntN(1000)
				fmt.Fprintf(&body, "%sf%d=%d", separator, field, value)
				expected[ingesttest.Reading{Series: fmt.Sprintf("f%d{_measurement=m,turbine=t%d}", field, turbine), Timestamp: timestamp}] = fmt.Sprint(value)
				separator = ","
			}
			fmt.Fprintf(&body, " %d\n", timestamp)
		}
		bodies[timestamp%4] = append(bodies[timestamp%4], body.String())
	}
	for pass := range 2 {
		engine.ClearReadings()
		namedBefore := engine.NamedRowCount()
		var group sync.WaitGroup
		for _, sequence := range bodies {
			group.Go(func() {
				for _, body := range sequence {
					if err := writer.WriteLines(newRequest(body)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		requireReadings(t, engine, expected)
		if named := engine.NamedRowCount() - namedBefore; pass == 1 && named > 0 {
			t.Fatalf("%d rows were named although every name was cached", named)
		}
	}
}

func TestSourcesWithSparseLinesShareADictionary(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	const turbineCount, fieldCount = 400, 30
	random := rand.New(rand.NewPCG(7, 0))
	expected := readings{}
	for timestamp := range int64(40) {
		var body strings.Builder
		for turbine := range turbineCount {
			var fields []string
			for field := range fieldCount {
				if random.IntN(3) == 0 || field == turbine%fieldCount {
					fields = append(fields, fmt.Sprintf("f%02d=%d", field, field))
					expected[ingesttest.Reading{Series: fmt.Sprintf("f%02d{_measurement=m,turbine=t%d}", field, turbine), Timestamp: timestamp}] = fmt.Sprint(field)
				}
			}
			fmt.Fprintf(&body, "m,turbine=t%d %s %d\n", turbine, strings.Join(fields, ","), timestamp)
		}
		requireWritten(t, writer, newRequest(body.String()))
	}
	requireReadings(t, engine, expected)
	var common *dictionary
	for _, names := range writer.cache.Load().dictionaryByHash {
		if common == nil || names.references > common.references {
			common = names
		}
	}
	if names := strings.Split(strings.TrimSuffix(string(common.text), "="), "="); common.references < turbineCount*3/4 || !slices.IsSorted(names) {
		t.Fatalf("%d of %d layouts have the most common order %v, expected three quarters with that of the lines", common.references, turbineCount, names)
	}
}

func TestFullCacheStaysBoundedAndIsReplaced(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	const limitBytes = 72 << 10
	full := newSourceCache(limitBytes)
	writer.cache.Store(full)
	body := formatTurbineLines(20000, 1, 1)
	requireWritten(t, writer, newRequest(body))
	requireWritten(t, writer, newRequest(body))
	if used, named := full.usedBytes.Load(), engine.NamedRowCount(); used > limitBytes*11/10 || named > 39000 || writer.cache.Load() != full {
		t.Fatalf("the cache uses %d bytes, and %d of 40000 rows were named", used, named)
	}
	full.fullSince = full.fullSince.Add(-fullCacheLifetime)
	requireWritten(t, writer, newRequest(body))
	if writer.cache.Load() == full {
		t.Fatal("the expired cache was not replaced")
	}
}

func TestCacheKeepsNoScratchMemoryOfAWideLayout(t *testing.T) {
	writer := newTestWriter(&ingesttest.Engine{})
	var fields []string
	for index := range 2 * maxIdleMergedFields {
		fields = append(fields, fmt.Sprintf("f%d=1", index))
	}
	requireWritten(t, writer, newRequest("wtg,turbine=t1 "+strings.Join(fields, ",")))
	cache := writer.cache.Load()
	if layoutCount, nodeCount := len(cache.layoutsByHash), cap(cache.merger.nodes); layoutCount != 1 || nodeCount > maxIdleMergedFields {
		t.Fatalf("the cache has %d layouts and scratch memory for %d fields, expected 1 and at most %d", layoutCount, nodeCount, maxIdleMergedFields)
	}
}

func TestPrecisionScalesTimestamps(t *testing.T) {
	for _, test := range []struct {
		text      string
		precision time.Duration
		expected  int64
	}{
		{"-3", time.Hour, -3 * int64(time.Hour)},
		{"9223372036", time.Second, 9223372036e9},
		{"0009223372036854775807", time.Nanosecond, math.MaxInt64},
		{"1700000000", AutoPrecision, 17e17},
		{"1700000000000", AutoPrecision, 17e17},
		{"1700000000000000", AutoPrecision, 17e17},
		{"1700000000000000000", AutoPrecision, 17e17},
	} {
		text := padText(slices.Grow([]byte(test.text), paddingBytes))
		if actual, _, err := text.parseTimestamp(0, test.precision); err != nil || actual != test.expected {
			t.Errorf("%s in %v = %d, %v, expected %d", test.text, test.precision, actual, err, test.expected)
		}
	}
	if _, _, err := padText(slices.Grow([]byte("9223372037"), paddingBytes)).parseTimestamp(0, time.Second); !errors.Is(err, errTimestampRange) {
		t.Errorf("error = %v, expected %v", err, errTimestampRange)
	}
}
