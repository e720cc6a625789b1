package ingest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestEveryProtocolNormalizesBuckets(t *testing.T) {
	for bucket, label := range map[string]string{
		"wind": "_bucket=wind,", "wind/": "_bucket=wind,", "wind/autogen": "_bucket=wind,", "wind/autogen/": "_bucket=wind,",
		"default/autogen": "", "/autogen": "", "wind/week": "_bucket=wind/week,", "autogen": "_bucket=autogen,",
	} {
		engine := &ingesttest.Engine{}
		writer := newTestWriter(engine)
		lines := newRequest("m,turbine=t1 line=1 5")
		lines.Bucket = bucket
		requireWritten(t, writer, lines)
		for _, remote := range []*Request{
			{Body: bytes.NewReader(encodeSeries(t, "__name__", "parameter", "turbine", "t1")), Bucket: bucket},
			{Body: bytes.NewReader(encodeSeries(t, "__name__", "label", "_bucket", bucket, "turbine", "t1")), Bucket: "other"},
		} {
			if err := writer.WriteRemote(remote); err != nil {
				t.Fatal(err)
			}
		}
		request := buildBinaryRequest(writer)
		request.HasNameChecksums = true
		key := row.AppendSourceKey(nil, []row.Label{{Name: row.BucketLabel, Value: bucket}, {Name: "turbine", Value: "t1"}})
		request.Parts[0].Rows = row.AppendNamedRow(nil, key, 5, row.NamedField{Name: "binary", Value: row.FloatValue(1)})
		encoded, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, request))
		results, _ := binarywrite.DecodeResults(encoded)
		if err != nil || results[0].Outcome != binarywrite.Committed || (len(results[0].Resolution) > 0) != (row.NormalizeBucket(bucket) == bucket) {
			t.Fatalf("%s: results = %+v (%v), expected a commit, with IDs only for the client's own names", bucket, results, err)
		}
		requireReadings(t, engine, readings{
			{Series: "line{" + label + "_measurement=m,turbine=t1}", Timestamp: 5}: "1",
			{Series: "parameter{" + label + "turbine=t1}", Timestamp: 1e6}:         "1",
			{Series: "label{" + label + "turbine=t1}", Timestamp: 1e6}:             "1",
			{Series: "binary{" + label + "turbine=t1}", Timestamp: 5}:              "1",
		})
	}
}

// computeReleasedFingerprint returns the fingerprint under which 0.5.0 records a batch.
func computeReleasedFingerprint(protocol Protocol, precision time.Duration, id, bucket, body string) uint64 {
	var identity []byte
	for _, number := range []uint64{xxh3.HashString(id), uint64(protocol), uint64(precision), xxh3.HashString(body)} {
		identity = binary.LittleEndian.AppendUint64(identity, number)
	}
	return xxh3.Hash(append(identity, bucket...))
}

// newFingerprintRecorder returns a writer that appends the fingerprint of each submitted part to fingerprints.
func newFingerprintRecorder(fingerprints *[]uint64) *Writer {
	return newTestWriter(&ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		header, _, _ := row.ParseBatch(part.Command)
		if !header.IsLookup {
			*fingerprints = append(*fingerprints, header.Key.Content)
		}
		apply()
	}})
}

func TestRetryHasTheFingerprintOfTheBucketAsSent(t *testing.T) {
	var withoutShardKey string
	for index := range 20 {
		withoutShardKey += fmt.Sprintf("m,mast=%d v=1 1\n", index)
	}
	// Rows without a shard key change their shard, which would take them for a duplicate under the earlier fingerprint.
	for body, expectedBucket := range map[string]string{"m,turbine=t1 v=1 1": "wind/autogen", withoutShardKey: "wind"} {
		var fingerprints []uint64
		writer := newFingerprintRecorder(&fingerprints)
		for range 2 { // The second attempt finds its sources in the cache.
			request := newRequestWithID("id", body)
			request.Bucket = "wind/autogen"
			requireWritten(t, writer, request)
		}
		expected := []uint64{computeReleasedFingerprint(LineProtocol, time.Nanosecond, "id", expectedBucket, body)}
		if !slices.Equal(slices.Compact(fingerprints), expected) {
			t.Errorf("%.20q: fingerprints = %x, expected %x, that of the bucket %s", body, fingerprints, expected, expectedBucket)
		}
	}
}

// A shard stores nothing of a batch whose fingerprint it knows, and 0.5.0 recorded such a batch without the series that it refused.
func TestRemoteWriteKeepsItsFingerprintOnlyIfItKeepsItsSeries(t *testing.T) {
	for _, test := range []struct {
		name, value string
		wasRefused  bool
	}{{"_measurement", "m", true}, {"_bucket", "wind", true}, {"_bucket", "", false}, {"job", "_bucket", false}} {
		body := slices.Concat(encodeSeries(t, "__name__", "up", "turbine", "t1"),
			encodeSeries(t, "__name__", "power:mean", test.name, test.value, "turbine", "t1"))
		var fingerprints []uint64
		writer := newFingerprintRecorder(&fingerprints)
		for range 2 { // The second attempt finds its sources in the cache.
			if err := writer.WriteRemote(&Request{Body: bytes.NewReader(body), BatchID: "id"}); err != nil {
				t.Fatal(err)
			}
		}
		released := computeReleasedFingerprint(RemoteWrite, time.Millisecond, "id", "", string(body))
		if distinct := slices.Compact(fingerprints); len(distinct) != 1 || (distinct[0] != released) != test.wasRefused {
			t.Errorf("%+v: fingerprints = %x, expected one, which differs from %x only if 0.5.0 refused a series", test, distinct, released)
		}
	}
}

// A node below format 6 writes such a batch as release 0.5.0 does.
func TestRetryKeepsTheBucketOfTheFirstAttempt(t *testing.T) {
	body := "m,turbine=t1 v=1i 1\n"
	for index := range 20 {
		body += fmt.Sprintf("m,mast=%d v=1i 1\n", index)
	}
	for _, expectedBucket := range []string{"wind/autogen", "wind"} {
		engine := &ingesttest.Engine{}
		writers := []*Writer{newTestWriter(engine), newTestWriter(engine)}
		writers[0].config.Format = new(topology.ClusterFormat)
		if expectedBucket == "wind" {
			slices.Reverse(writers)
		}
		for _, writer := range append(writers, writers...) {
			request := newRequestWithID("id", body)
			request.Bucket = "wind/autogen"
			requireWritten(t, writer, request)
			requireNoMemoryHeld(t, writer)
		}
		stored := slices.Collect(maps.Keys(engine.Readings()))
		if len(stored) != 21 || slices.ContainsFunc(stored, func(r ingesttest.Reading) bool { return !strings.Contains(r.Series, "="+expectedBucket+",") }) {
			t.Errorf("readings = %v, expected 21 in the bucket %s", stored, expectedBucket)
		}
	}
}

// formatMastLines returns lines without a turbine, whose shards depend on the bucket's name.
func formatMastLines(timestamp int) (lines string) {
	for index := range 20 {
		lines += fmt.Sprintf("met,mast=m%d wind_speed=1 %d\n", index, timestamp)
	}
	return lines
}

func TestBucketAliasIsCheckedUnderItsNormalizedName(t *testing.T) {
	engine := &ingesttest.Engine{}
	request := newRequestWithID("id", formatMastLines(5))
	request.Bucket = "wind/autogen"
	request.Scope = scope.New([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, row.BucketLabel, "wind")}})
	requireWritten(t, newTestWriter(engine), request)
	if actual := engine.Readings(); len(actual) != 20 || actual[ingesttest.Reading{Series: "wind_speed{_bucket=wind,_measurement=met,mast=m0}", Timestamp: 5}] != "1" {
		t.Fatalf("readings = %v, expected 20 in the bucket wind", actual)
	}
}

func TestIdentityOfABatchWithABucketAliasIgnoresTheFloor(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for _, floor := range []int64{0, 10} {
		engine.Floor, writer.config.RetentionFloor = floor, func() int64 { return floor }
		engine.ClearReadings()
		request := newRequestWithID("id", "m,turbine=t1 power=1 20\n"+formatMastLines(5))
		request.Bucket = "wind/autogen"
		requireWritten(t, writer, request)
	}
	requireReadings(t, engine, readings{})
}
