package ingest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The field numbers of the remote write 1.0 messages.
const (
	requestSeriesField   = 1
	seriesLabelField     = 1
	seriesSampleField    = 2
	seriesHistogramField = 4
	labelNameField       = 1
	labelValueField      = 2
	sampleValueField     = 1
	sampleTimestampField = 2
)

var (
	errProtobuf           = newError(Invalid, "the request body is not a valid remote write 1.0 message")
	errMetricName         = errors.New("expected exactly one non-empty __name__ label")
	errBucketLabel        = fmt.Errorf("expected at most one _bucket label, of at most %d bytes", MaxBucketBytes)
	timestampRangeProblem = &lineProblem{cause: causeTimestamp, err: errTimestampRange}
	errNativeHistogram    = errors.New("native histograms are not supported")
)

// WriteRemote writes a Prometheus remote write 1.0 request, ignoring its metadata
// and exemplars. InvalidLine.Line is the ordinal of a series.
func (w *Writer) WriteRemote(request *Request) error {
	return w.handleRequest(RemoteWrite, request, func(r *requestState, body []byte) error {
		return r.writeParsedRows(request, RemoteWrite, time.Millisecond, body, func() error {
			parser := remoteParser{request: r, namespace: r.buildNamespace(RemoteWrite)}
			return parser.parseRequest(body)
		})
	})
}

// messageReader iterates over the fields of a protobuf message without allocating.
type messageReader struct {
	rest    []byte
	failed  bool
	number  protowire.Number
	kind    protowire.Type
	content []byte // For protowire.BytesType.
	scalar  uint64 // For protowire.VarintType and protowire.Fixed64Type.
}

func (r *messageReader) next() bool {
	if len(r.rest) == 0 {
		return false
	}
	// Nearly every field has a one-byte tag and a one-byte length.
	if rest := r.rest; len(rest) >= 2 && rest[0]&0x87 == byte(protowire.BytesType) && rest[0] >= 8 && rest[1] < 0x80 && int(rest[1]) <= len(rest)-2 && !r.failed {
		r.number = protowire.Number(rest[0] >> 3)
		r.kind = protowire.BytesType
		r.content = rest[2 : 2+rest[1]]
		r.rest = rest[2+rest[1]:]
		return true
	}
	var size int
	r.number, r.kind, size = protowire.ConsumeTag(r.rest)
	if size >= 0 {
		r.rest = r.rest[size:]
		switch r.kind {
		case protowire.BytesType:
			r.content, size = protowire.ConsumeBytes(r.rest)
		case protowire.VarintType:
			r.scalar, size = protowire.ConsumeVarint(r.rest)
		case protowire.Fixed64Type:
			r.scalar, size = protowire.ConsumeFixed64(r.rest)
		default:
			size = protowire.ConsumeFieldValue(r.number, r.kind, r.rest)
		}
	}
	r.failed = r.failed || size < 0
	if r.failed {
		return false
	}
	r.rest = r.rest[size:]
	return true
}

// isField reports whether the current field has number. Another kind fails the message.
func (r *messageReader) isField(number protowire.Number, kind protowire.Type) bool {
	r.failed = r.failed || (r.number == number && r.kind != kind)
	return r.number == number && r.kind == kind
}

// remoteParser converts each sample to a row with one value.
type remoteParser struct {
	request    *requestState
	namespace  namespace
	ordinal    int // The 1-based number of the current series.
	position   int // About its offset in the request.
	labelBytes int // The size of its encoded labels.
	tags       []tag
	key, name  []byte
}

// remoteSeries is one TimeSeries message.
type remoteSeries struct {
	encoded []byte
	// Senders put the labels first, so the bytes up to the last label identify the series. No sample precedes samplesStart.
	labelsEnd, samplesStart int
	hasHistogram            bool
	// hasOnlyOneSample means that one sample with a length of one byte follows the labels, as Prometheus sends it.
	hasOnlyOneSample bool
}

// parseRequest handles lookaheadLines series at a time, so that their cache lookups overlap.
func (p *remoteParser) parseRequest(body []byte) error {
	var lookaheads [lookaheadLines]remoteSeries
	request := messageReader{rest: body}
	lookup := &p.request.lookup
	for len(request.rest) > 0 && !request.failed {
		count := 0
		for p.position = len(body) - len(request.rest); count < len(lookaheads) && request.next(); {
			if request.isField(requestSeriesField, protowire.BytesType) {
				series := &lookaheads[count]
				isValid := series.scan(request.content)
				if !isValid {
					return errProtobuf
				}
				lookup.hashes[count] = p.namespace.hashSource(series.encoded[:series.labelsEnd])
				count++
			}
		}
		p.request.findSources(count)
		for index := range count {
			p.ordinal++
			p.labelBytes = lookaheads[index].labelsEnd
			if err := p.parseSeries(&lookaheads[index], lookup.hashes[index], &lookup.sources[index]); err != nil {
				return err
			}
		}
	}
	if request.failed {
		return errProtobuf
	}
	return nil
}

func (series *remoteSeries) scan(encoded []byte) (ok bool) {
	const labelTag = seriesLabelField<<3 | byte(protowire.BytesType)
	const sampleTag = seriesSampleField<<3 | byte(protowire.BytesType)
	start := 0
	for start+1 < len(encoded) && encoded[start] == labelTag && encoded[start+1] < 0x80 {
		start += 2 + int(encoded[start+1])
	}
	if start > len(encoded) {
		return false
	}
	*series = remoteSeries{encoded: encoded, labelsEnd: start, samplesStart: start}
	rest := encoded[start:]
	series.hasOnlyOneSample = len(rest) >= 2 && rest[0] == sampleTag && rest[1] < 0x80 && int(rest[1]) == len(rest)-2
	if series.hasOnlyOneSample {
		return true
	}
	fields := messageReader{rest: rest}
	for fields.next() {
		if fields.isField(seriesLabelField, protowire.BytesType) {
			series.labelsEnd = len(encoded) - len(fields.rest)
		}
		series.hasHistogram = series.hasHistogram || fields.number == seriesHistogramField
	}
	return !fields.failed
}

func (p *remoteParser) parseSeries(current *remoteSeries, hash sourceHash, source *foundSource) error {
	encoded := current.encoded
	if source.layout == nil {
		problem, err := p.parseLabels(encoded[:current.labelsEnd])
		if problem.cause == causeNone && err == nil {
			if scopeErr := p.request.checkSeries(p.key, p.name, p.ordinal); scopeErr != nil {
				problem = lineProblem{cause: causeScope, err: scopeErr}
			}
		}
		if problem.cause != causeNone {
			p.request.rejectLine(p.ordinal, problem, p.name)
		}
		if problem.cause != causeNone || err != nil {
			return err
		}
	}
	if current.hasOnlyOneSample {
		return p.parseSample(encoded[current.samplesStart+2:], source, hash)
	}
	if current.hasHistogram {
		p.request.rejectLine(p.ordinal, lineProblem{cause: causeValue, err: errNativeHistogram}, nil)
	}
	series := messageReader{rest: encoded[current.samplesStart:]}
	for series.next() {
		if series.isField(seriesSampleField, protowire.BytesType) {
			if err := p.parseSample(series.content, source, hash); err != nil {
				return err
			}
		}
	}
	if series.failed {
		return errProtobuf
	}
	return nil
}

// parseLabels sets key and name. As in Prometheus, a label with an empty value is absent.
// A rule writes the labels of a query result back, so those of a measurement and a bucket keep their meaning.
func (p *remoteParser) parseLabels(encoded []byte) (problem lineProblem, err error) {
	p.tags = p.tags[:0]
	p.name = nil
	bucket, hasBucket := p.request.bucket, false
	for series := (messageReader{rest: encoded}); series.next(); {
		if !series.isField(seriesLabelField, protowire.BytesType) {
			continue
		}
		label, ok := decodeLabel(series.content)
		switch {
		case !ok:
			return lineProblem{}, errProtobuf
		case len(label.value) == 0:
		case string(label.name) == row.FieldLabel && p.name == nil:
			p.name = label.value
		case string(label.name) == row.FieldLabel:
			return lineProblem{cause: causeName, err: errMetricName}, nil
		case string(label.name) == row.BucketLabel && (hasBucket || len(label.value) > MaxBucketBytes):
			return lineProblem{cause: causeName, err: errBucketLabel}, nil
		case string(label.name) == row.BucketLabel:
			bucket, hasBucket = row.NormalizeBucket(label.value), true
		case len(p.tags) > row.MaxKeyBytes:
			return lineProblem{cause: causeLimit, err: errSourceSize}, nil
		default:
			p.tags = append(p.tags, label)
		}
	}
	if p.name == nil {
		return lineProblem{cause: causeName, err: errMetricName}, nil
	}
	if invalid := row.ValidateFieldName(p.name); invalid != nil {
		problem = lineProblem{cause: causeName, err: invalid}
	} else {
		p.key, problem = appendSourceKey(p.key[:0], bucket, p.tags)
	}
	return problem, nil
}

// hasSourceLabels reports whether a series of a remote write request has the label of a measurement or a bucket.
func hasSourceLabels(body []byte) bool {
	for request := (messageReader{rest: body}); request.next(); {
		if !request.isField(requestSeriesField, protowire.BytesType) {
			continue
		}
		for series := (messageReader{rest: request.content}); series.next(); {
			if !series.isField(seriesLabelField, protowire.BytesType) {
				continue
			}
			label, _ := decodeLabel(series.content) // The parser reports a malformed one.
			if len(label.value) > 0 && (string(label.name) == row.MeasurementLabel || string(label.name) == row.BucketLabel) {
				return true
			}
		}
	}
	return false
}

func decodeLabel(encoded []byte) (label tag, ok bool) {
	message := messageReader{rest: encoded}
	for message.next() {
		if message.isField(labelNameField, protowire.BytesType) {
			label.name = message.content
		} else if message.isField(labelValueField, protowire.BytesType) {
			label.value = message.content
		}
	}
	return label, !message.failed
}

func decodeSample(encoded []byte) (valueBits uint64, milliseconds int64, ok bool) {
	const valueTag = sampleValueField<<3 | byte(protowire.Fixed64Type)
	const timestampTag = sampleTimestampField<<3 | byte(protowire.VarintType)
	if len(encoded) > 10 && encoded[0] == valueTag && encoded[9] == timestampTag {
		if number, size := protowire.ConsumeVarint(encoded[10:]); size == len(encoded)-10 {
			return binary.LittleEndian.Uint64(encoded[1:]), int64(number), true
		}
	}
	sample := messageReader{rest: encoded}
	for sample.next() {
		if sample.isField(sampleValueField, protowire.Fixed64Type) {
			valueBits = sample.scalar
		} else if sample.isField(sampleTimestampField, protowire.VarintType) {
			milliseconds = int64(sample.scalar)
		}
	}
	return valueBits, milliseconds, !sample.failed
}

func (p *remoteParser) parseSample(encoded []byte, source *foundSource, hash sourceHash) error {
	r := p.request
	valueBits, milliseconds, ok := decodeSample(encoded)
	if !ok {
		return errProtobuf
	}
	if err := r.checkProgress(p.position); err != nil {
		return err
	}
	timestamp := milliseconds * int64(time.Millisecond)
	if timestamp/int64(time.Millisecond) != milliseconds {
		r.rejectLine(p.ordinal, *timestampRangeProblem, nil)
		return nil
	}
	r.observeTimestamp(timestamp)
	r.spellingBytes += p.labelBytes
	kind, compactBits := row.CompactFloat(math.Float64frombits(valueBits))
	payload := row.Payload(kind, compactBits)
	if source.layout != nil {
		output := slices.Grow(r.rows, row.HeaderBytes+2*row.MaxNumberBytes)[:len(r.rows)+row.HeaderBytes]
		field := source.layout.indexes[0]
		if field != 0 {
			output = row.AppendNumber(output, row.KindJump, uint64(field))
		}
		output = row.AppendNumber(output, kind, payload)
		row.PutHeader(output[len(r.rows):], source.id, timestamp)
		r.addNumberedRow(output, source.destinationIndex, source.hash.ChecksumField(field, source.layout.nameHashes[0]), p.ordinal, 1)
		r.fragmentCount++
		return nil
	}
	output := row.AppendName(row.BeginNamedRow(r.rows, p.key), p.name)
	valuesOffset := len(output) - len(r.rows)
	output = row.AppendNumber(output, kind, payload)
	row.PutNamedHeader(output[len(r.rows):], valuesOffset, timestamp)
	r.addNamedRow(output, p.key, hash, p.ordinal, 1)
	return nil
}
