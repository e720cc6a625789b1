package pages

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// An answer is a sequence of frames: a type byte, a 32-bit length and a payload.
const (
	frameHeader = iota
	framePage
	frameUnfinishedPage
	frameKeepalive
	frameEnd
	frameError

	frameHeaderBytes = 5
	maxFrameBytes    = 4 << 20
)

// keepaliveInterval is how often a node that computes or waits sends a keepalive. One that cannot be sent cancels the execution.
const keepaliveInterval = 200 * time.Millisecond

// peerErrors gives the errors their codes in a frameError. Any other is sent as ErrUnavailable.
var peerErrors = []error{plan.ErrUnavailable, plan.ErrInvalid, plan.ErrLimit, plan.ErrOverloaded, plan.ErrTimeout}

// peerError is an error that another node reported.
type peerError struct {
	kind    error
	message string
}

func (e peerError) Error() string { return e.message }
func (e peerError) Unwrap() error { return e.kind }

// FrameSink is the Sink of a query that another node coordinates.
type FrameSink func(payload []byte, frameType byte) error

// FrameWriter sends the frames of one answer.
type FrameWriter struct {
	Response  *transport.Reply
	mutex     sync.Mutex
	keepalive *time.Timer
	isClosed  bool
}

func (send FrameSink) WriteHeader(answer Header) error {
	payload := wire.AppendUvarints(plan.AppendShards(nil, answer.RefusedShards), uint64(answer.SeriesCount))
	return send(directory.AppendConditions(wire.AppendStrings(payload, answer.Reason), answer.Refuted), frameHeader)
}

func (send FrameSink) WritePage(page []byte, unfinished bool) error {
	if unfinished {
		return send(page, frameUnfinishedPage)
	}
	return send(page, framePage)
}

// MarkPart uses the payload of a keepalive, which a coordinator of release 0.5.0 skips.
func (send FrameSink) MarkPart(shards []topology.ShardID, isComplete bool) error {
	return send(wire.AppendBool(plan.AppendShards(nil, shards), isComplete), frameKeepalive)
}

// NewFrameWriter starts the keepalives of an answer. The caller must close it.
func NewFrameWriter(response *transport.Reply) *FrameWriter {
	w := &FrameWriter{Response: response}
	w.mutex.Lock() // After a pause, the timer can fire before the assignment.
	defer w.mutex.Unlock()
	w.keepalive = runqueue.AfterFunc(keepaliveInterval, w.sendKeepalive)
	return w
}

// WriteEnd sends the last frame, which reports err unless that is nil. A failed write means that the coordinator is gone.
func (w *FrameWriter) WriteEnd(err error) {
	if err == nil {
		_ = w.writeFrame(frameEnd, nil)
		return
	}
	code := max(0, slices.IndexFunc(peerErrors, func(kind error) bool { return errors.Is(err, kind) }))
	_ = w.writeFrame(frameError, append([]byte{byte(code)}, err.Error()...))
}

// SendFrame flushes a header that refuses shards, so that their retry starts at once.
func (w *FrameWriter) SendFrame(payload []byte, frameType byte) error {
	err := w.writeFrame(frameType, payload)
	if frameType == frameHeader && payload[0] != 0 {
		w.sendKeepalive()
	}
	return err
}

func (w *FrameWriter) writeFrame(frameType byte, payload []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return writeFrame(w.Response, frameType, payload)
}

func writeFrame(output io.Writer, frameType byte, payload []byte) error {
	if _, err := output.Write(binary.LittleEndian.AppendUint32(append(make([]byte, 0, frameHeaderBytes), frameType), uint32(len(payload)))); err != nil {
		return err
	}
	_, err := output.Write(payload)
	return err
}

func (w *FrameWriter) sendKeepalive() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed && writeFrame(w.Response, frameKeepalive, nil) == nil && w.Response.Flush() == nil {
		w.keepalive.Reset(keepaliveInterval)
	}
}

func (w *FrameWriter) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.keepalive.Stop()
}

// ReadAnswer returns nil only after a complete answer.
func ReadAnswer(source io.Reader, sink Sink, onHeader func()) error {
	var prefix [frameHeaderBytes]byte
	payload := AcquireBuffer()
	defer func() { ReleaseBuffer(payload) }()
	for hasHeader := false; ; {
		if _, err := io.ReadFull(source, prefix[:]); err != nil {
			return fmt.Errorf("reading a frame: %w", err)
		}
		length := int(binary.LittleEndian.Uint32(prefix[1:]))
		if length > maxFrameBytes {
			return fmt.Errorf("frame of %d bytes exceeds limit %d", length, maxFrameBytes)
		}
		payload = slices.Grow(payload[:0], length)[:length]
		_, err := io.ReadFull(source, payload)
		switch frameType := prefix[0]; {
		case err != nil || frameType == frameKeepalive && length == 0:
		case frameType == frameKeepalive && hasHeader:
			decoder := wire.NewDecoder(payload)
			shards, isComplete := plan.DecodeShards(&decoder), decoder.Bool()
			if err = decoder.Err(); err == nil {
				err = sink.MarkPart(shards, isComplete)
			}
		case frameType == frameHeader && !hasHeader:
			decoder := wire.NewDecoder(payload)
			answer := Header{RefusedShards: plan.DecodeShards(&decoder), SeriesCount: int(decoder.Uvarint()), Reason: string(decoder.Bytes())}
			if decoder.Len() > 0 {
				answer.Refuted = directory.DecodeConditions(&decoder)
			}
			if err = decoder.Err(); err == nil {
				hasHeader = true
				onHeader()
				err = sink.WriteHeader(answer)
			}
		case (frameType == framePage || frameType == frameUnfinishedPage) && hasHeader:
			err = sink.WritePage(payload, frameType == frameUnfinishedPage)
		case frameType == frameEnd && hasHeader:
			_, _ = source.Read(prefix[:]) // Reaching the end of the body lets the connection be reused.
			return nil
		case frameType == frameError && length > 0 && int(payload[0]) < len(peerErrors):
			err = peerError{peerErrors[payload[0]], string(payload[1:])}
			_, _ = source.Read(prefix[:]) // Otherwise each refusal would cost an overloaded node a handshake.
		default:
			err = fmt.Errorf("unexpected frame of type %d with %d bytes", frameType, length)
		}
		if err != nil {
			return err
		}
	}
}
