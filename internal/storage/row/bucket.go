package row

import "cmp"

// DefaultBucket is the name of the bucket whose sources have no BucketLabel.
const DefaultBucket = "default"

const defaultRetentionPolicy = "autogen"

// BucketAliasSuffixes are what InfluxDB's clients append to a database's name for its default retention policy.
var BucketAliasSuffixes = [...]string{"/", "/" + defaultRetentionPolicy}

// FormatBucket returns the bucket of an InfluxDB 1 database and retention policy, as
// InfluxDB 2 names it. Either may be empty.
func FormatBucket(database, retentionPolicy string) string {
	if retentionPolicy == "" || retentionPolicy == defaultRetentionPolicy {
		return database
	}
	return cmp.Or(database, DefaultBucket) + "/" + retentionPolicy
}

// NormalizeBucket returns the value of BucketLabel for a bucket name from any writer. It is a prefix of name, and empty for
// the default bucket. As in InfluxDB, wind, wind/ and wind/autogen all mean the default retention policy of the database wind.
func NormalizeBucket[Text string | []byte](name Text) Text {
	const suffix = "/" + defaultRetentionPolicy
	for {
		switch length := len(name); {
		case length > 0 && name[length-1] == '/':
			name = name[:length-1]
		case length >= len(suffix) && string(name[length-len(suffix):]) == suffix:
			name = name[:length-len(suffix)]
		case string(name) == DefaultBucket:
			return name[:0]
		default:
			return name
		}
	}
}

// AppendKeyWithBucket appends the source key with bucket as its BucketLabel, or without that label if bucket is empty.
func AppendKeyWithBucket(dst, key, bucket []byte) []byte {
	for name, value, rest, ok := CutLabel(key); ok; name, value, rest, ok = CutLabel(rest) {
		if len(bucket) > 0 && string(name) >= BucketLabel {
			dst, bucket = appendText(appendText(dst, BucketLabel), bucket), nil
		}
		if string(name) != BucketLabel {
			dst = AppendLabel(dst, name, value)
		}
	}
	if len(bucket) > 0 {
		dst = appendText(appendText(dst, BucketLabel), bucket)
	}
	return dst
}

// AppendWithKey appends a copy of the named row r that has another source key.
func (r Row) AppendWithKey(dst, key []byte) []byte {
	_, names := r.Names()
	start := len(dst)
	dst = append(BeginNamedRow(dst, key), names...)
	valuesOffset := len(dst) - start
	dst = append(dst, r[r.valuesOffset():]...)
	PutNamedHeader(dst[start:], valuesOffset, r.Timestamp())
	return dst
}

// AppendNormalizedRows appends valid rows, with the bucket of each named one normalized if mayRename is true for its two source keys.
// The result is never longer.
func AppendNormalizedRows(dst, rows []byte, mayRename func(key, normalizedKey []byte) bool) (_ []byte, isRenamed bool) {
	var normalizedKey []byte
	for len(rows) > 0 {
		var current Row
		current, rows = NextRow(rows)
		if current.Named() {
			if key, _ := current.Names(); HasBucketAlias(key) {
				normalizedKey = AppendKeyWithBucket(normalizedKey[:0], key, NormalizeBucket(FindLabel(key, BucketLabel)))
				if len(normalizedKey) > 0 && mayRename(key, normalizedKey) {
					dst, isRenamed = current.AppendWithKey(dst, normalizedKey), true
					continue
				}
			}
		}
		dst = append(dst, current...)
	}
	return dst, isRenamed
}

// HasBucketAlias reports whether NormalizeBucket changes the bucket of a source key.
func HasBucketAlias(key []byte) bool {
	bucket := FindLabel(key, BucketLabel)
	return len(NormalizeBucket(bucket)) < len(bucket)
}
