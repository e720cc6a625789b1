package ingest

import (
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/juniper-grid/sensorlog/internal/row"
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
	errProtobuf        = newError(Invalid, "the request body is not a valid remote write 1.0 message")
	errMetricName      = errors.New("expected exactly one non-empty __name__ label")
	errNativeHistogram = errors.New("native histograms are not supported")
)

// WriteRemote writes a Prometheus remote write 1.0 request, ignoring its metadata
// and exemplars. InvalidLine.Line is the ordinal of a series.
func (w *Writer) WriteRemote(request *Request) error {
	return w.handleRequest(RemoteWrite, request, func(b *batch, body []byte) error {
		parser := remoteParser{batch: b, namespace: newNamespace(RemoteWrite, b.bucket)}
		return b.writeParsedRows(RemoteWrite, time.Millisecond, body, func() error { return parser.parseRequest(body) })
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
	var size int
	if r.number, r.kind, size = protowire.ConsumeTag(r.rest); size >= 0 {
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
	if r.failed = r.failed || size < 0; r.failed {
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
	batch     *batch
	namespace namespace
	ordinal   int // The 1-based number of the current series.
	position  int // Its offset in the request.
	tags      []tag
	key, name []byte
}

func (p *remoteParser) parseRequest(body []byte) error {
	request := messageReader{rest: body}
	for request.next() {
		if request.isField(requestSeriesField, protowire.BytesType) {
			p.ordinal++
			if err := p.parseSeries(request.content); err != nil {
				return err
			}
			p.position = len(body) - len(request.rest)
		}
	}
	if request.failed {
		return errProtobuf
	}
	return nil
}

func (p *remoteParser) parseSeries(encoded []byte) error {
	// Senders put the labels first, so the bytes up to the last label identify the series.
	labelsEnd, hasHistogram := 0, false
	series := messageReader{rest: encoded}
	for series.next() {
		if series.isField(seriesLabelField, protowire.BytesType) {
			labelsEnd = len(encoded) - len(series.rest)
		}
		hasHistogram = hasHistogram || series.number == seriesHistogramField
	}
	if series.failed {
		return errProtobuf
	}
	hash := p.namespace.hashSource(encoded[:labelsEnd])
	source := p.batch.findSource(hash)
	if source.layout == nil {
		problem, err := p.parseLabels(encoded[:labelsEnd])
		if problem.cause != causeNone {
			p.batch.rejectLine(p.ordinal, problem, p.name)
		}
		if problem.cause != causeNone || err != nil {
			return err
		}
	}
	if hasHistogram {
		p.batch.rejectLine(p.ordinal, lineProblem{cause: causeValue, err: errNativeHistogram}, nil)
	}
	for series = (messageReader{rest: encoded}); series.next(); {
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
func (p *remoteParser) parseLabels(encoded []byte) (problem lineProblem, err error) {
	p.tags, p.name = p.tags[:0], nil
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
		case isReservedLabel(label.name):
			return lineProblem{cause: causeName, subject: label.name, err: errReservedTag}, nil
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
		p.key, problem = p.batch.appendSourceKey(p.key[:0], p.tags)
	}
	return problem, nil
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

func (p *remoteParser) parseSample(encoded []byte, source cachedSource, hash sourceHash) error {
	b := p.batch
	var valueBits uint64
	var milliseconds int64
	sample := messageReader{rest: encoded}
	for sample.next() {
		if sample.isField(sampleValueField, protowire.Fixed64Type) {
			valueBits = sample.scalar
		} else if sample.isField(sampleTimestampField, protowire.VarintType) {
			milliseconds = int64(sample.scalar)
		}
	}
	if sample.failed {
		return errProtobuf
	}
	if err := b.checkProgress(p.position); err != nil {
		return err
	}
	timestamp := milliseconds * int64(time.Millisecond)
	problem := lineProblem{cause: causeTimestamp, err: errTimestampRange}
	if timestamp/int64(time.Millisecond) == milliseconds {
		problem = b.checkTimestamp(timestamp)
	}
	if problem.cause != causeNone {
		b.rejectLine(p.ordinal, problem, nil)
		return nil
	}
	value := row.FloatValue(math.Float64frombits(valueBits))
	if source.layout != nil {
		b.addRow(row.AppendRow(b.rows, source.id, timestamp, row.Field{Index: source.layout.indexes[0], Value: value}), source.shard, p.ordinal, 1)
		return nil
	}
	output := row.AppendName(row.BeginNamedRow(b.rows, p.key), p.name)
	valuesOffset := len(output) - len(b.rows)
	output = row.AppendValue(output, value)
	row.PutNamedHeader(output[len(b.rows):], valuesOffset, timestamp)
	b.addNamedRow(output, p.key, hash, p.ordinal, 1)
	return nil
}
