package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// BinaryProtocol writes through one Go client, which chooses nodes and retries by itself.
type BinaryProtocol struct {
	*client.Client
	bucket  string
	sources sync.Map // From sourceIdentity to client.Source.
}

type sourceIdentity struct {
	turbine *generator.Turbine
	nodeID  string
}

// NewBinaryProtocol returns a Protocol that the caller closes after the run.
func NewBinaryProtocol(target Target) (*BinaryProtocol, error) {
	writer, err := client.New(client.Config{
		URLs: target.URLs, Token: target.Token, TLS: target.TLS, MaxInFlight: maximumBatchesInFlight, MaxQueuedBytes: 2 << 30,
	})
	return &BinaryProtocol{Client: writer, bucket: target.Bucket}, err
}

// NewRequest implements Protocol.
func (p *BinaryProtocol) NewRequest() Request { return &binaryRequest{protocol: p} }

func (p *BinaryProtocol) findSource(generated *generator.Row) client.Source {
	identity := sourceIdentity{generated.Turbine, generated.Fields[0].Sensor.NodeID()}
	if source, found := p.sources.Load(identity); found {
		return source.(client.Source)
	}
	tags := map[string]string{}
	for _, tag := range generated.AppendTags(nil) {
		tags[tag.Key] = tag.Value
	}
	source, _ := client.NewSource(p.bucket, generated.Turbine.Measurement(), tags) // Batch.Add refuses a zero Source.
	p.sources.Store(identity, source)
	return source
}

type binaryRequest struct {
	protocol *BinaryProtocol
	batch    client.Batch
	fields   []client.Field
	err      error
	receipt  *client.Receipt
}

// Encode returns the size of the rows with their names, which exceeds what is sent.
func (r *binaryRequest) Encode(batch *generator.Batch, batchID string) int {
	r.batch.Reset()
	r.batch.ID = batchID
	r.receipt = nil
	r.err = nil
	for index := 0; index < len(batch.Rows) && r.err == nil; index++ {
		generated := &batch.Rows[index]
		r.fields = r.fields[:0]
		for _, field := range generated.Fields {
			r.fields = append(r.fields, convertField(field))
		}
		r.err = r.batch.Add(r.protocol.findSource(generated), time.Unix(0, generated.Timestamp), r.fields...)
	}
	return r.batch.SizeBytes()
}

func convertField(field generator.Field) client.Field {
	switch name, value := field.Sensor.Name, field.Value; value.Kind {
	case generator.KindInteger:
		return client.Int(name, int64(value.Bits))
	case generator.KindBoolean:
		return client.Bool(name, value.Bits != 0)
	case generator.KindString:
		return client.String(name, value.Text())
	default:
		return client.Float(name, value.Float64())
	}
}

// Send queues the batch once; a further attempt only waits longer.
func (r *binaryRequest) Send(ctx context.Context, _ int) (err error) {
	if err = r.err; err == nil && r.receipt == nil {
		r.receipt, err = r.protocol.Send(ctx, &r.batch)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return r.receipt.Wait(ctx)
}
