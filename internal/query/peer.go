package query

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const peerPath = "/query"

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

// A node that computes or waits sends keepalives, so silence means that it is paused or cut off.
// A keepalive that cannot be sent cancels the execution.
const (
	keepaliveInterval = 200 * time.Millisecond
	// headerIdleTimeout applies until the header, while a retry is cheap; streamIdleTimeout after it.
	headerIdleTimeout = time.Second
	streamIdleTimeout = 4 * time.Second
)

// peerErrors gives the errors their codes in a frameError. Any other is sent as ErrUnavailable.
var peerErrors = []error{ErrUnavailable, ErrInvalid, ErrLimit, ErrOverloaded, ErrTimeout}

// peerError is an error that another node reported.
type peerError struct {
	kind    error
	message string
}

func (e peerError) Error() string { return e.message }
func (e peerError) Unwrap() error { return e.kind }

// peerExecutor runs the part of a query that another node assigned to this one.
type peerExecutor func(ctx context.Context, p *plan, assigned assignment, sink resultSink) error

func (s *Service) executeShards(ctx context.Context, p *plan, assigned assignment, sink resultSink) error {
	buffers := bufferCharge{account: s.openAccount(p)}
	defer buffers.release()
	if err := buffers.resize(baseBufferBytes + p.estimatePeerBytes()); err != nil {
		return err
	}
	return s.execute(ctx, p, assigned, buffers.account, sink)
}

func (s *Service) newPeerHandler(path string, execute peerExecutor) transport.ExchangeHandler {
	return func(ctx context.Context, request []byte, response *transport.Reply) {
		s.servePeer(ctx, path, execute, request, response)
	}
}

func (s *Service) servePeer(ctx context.Context, path string, execute peerExecutor, request []byte, response *transport.Reply) {
	writer := &frameWriter{response: response}
	writer.mutex.Lock() // After a pause, the timer can fire before the assignment.
	writer.keepalive = runqueue.AfterFunc(keepaliveInterval, writer.sendKeepalive)
	writer.mutex.Unlock()
	defer writer.close()
	// A failed write means that the coordinator is gone.
	if err := s.executeForPeer(ctx, path, execute, request, writer); err == nil {
		_ = writer.writeFrame(frameEnd, nil)
	} else {
		code := max(0, slices.IndexFunc(peerErrors, func(kind error) bool { return errors.Is(err, kind) }))
		_ = writer.writeFrame(frameError, append([]byte{byte(code)}, err.Error()...))
	}
}

func (s *Service) executeForPeer(ctx context.Context, path string, execute peerExecutor, request []byte, writer *frameWriter) error {
	var slot admission.Slot
	if err := s.admitForPeer(ctx, &slot); err != nil {
		return err
	}
	defer slot.Release()
	p, assigned, err := decodeRequest(request)
	if err != nil {
		return err
	}
	s.memory.queryCount.Add(1)
	defer s.memory.queryCount.Add(-1)
	// The coordinator cancels the call at its timeout. This deadline is for a coordinator that is paused.
	defer runqueue.AfterFunc(p.Timeout+time.Second, writer.response.Abort).Stop()
	ctx = WithInterruption(ctx, writer.response.Abort)
	if p.aggregation.Grouping == nil { // Its answer is as large as its input, so sharing would save little and hold much.
		return execute(ctx, p, assigned, frameSink(writer.sendFrame))
	}
	return s.sharedFrames.run(ctx, s, path+string(request), writer.sendFrame, func(sink pieceSink[byte]) error {
		return execute(ctx, p, assigned, frameSink(sink))
	})
}

// frameSink is the resultSink of a query that another node coordinates.
type frameSink pieceSink[byte]

// frameWriter sends the frames of one answer.
type frameWriter struct {
	response  *transport.Reply
	mutex     sync.Mutex
	keepalive *time.Timer
	isClosed  bool
}

func (send frameSink) writeHeader(answer header) error {
	payload := wire.AppendUvarints(appendShards(nil, answer.refusedShards), uint64(answer.seriesCount))
	return send(directory.AppendConditions(appendStrings(payload, answer.reason), answer.refuted), frameHeader)
}

func (send frameSink) writePage(page []byte, unfinished bool) error {
	if unfinished {
		return send(page, frameUnfinishedPage)
	}
	return send(page, framePage)
}

// markPart uses the payload of a keepalive, which a coordinator of release 0.5.0 skips.
func (send frameSink) markPart(shards []topology.ShardID, isComplete bool) error {
	return send(wire.AppendBool(appendShards(nil, shards), isComplete), frameKeepalive)
}

// sendFrame flushes a header that refuses shards, so that their retry starts at once.
func (w *frameWriter) sendFrame(payload []byte, frameType byte) error {
	err := w.writeFrame(frameType, payload)
	if frameType == frameHeader && payload[0] != 0 {
		w.sendKeepalive()
	}
	return err
}

func (w *frameWriter) writeFrame(frameType byte, payload []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return writeFrame(w.response, frameType, payload)
}

func writeFrame(output io.Writer, frameType byte, payload []byte) error {
	if _, err := output.Write(binary.LittleEndian.AppendUint32(append(make([]byte, 0, frameHeaderBytes), frameType), uint32(len(payload)))); err != nil {
		return err
	}
	_, err := output.Write(payload)
	return err
}

func (w *frameWriter) sendKeepalive() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed && writeFrame(w.response, frameKeepalive, nil) == nil && w.response.Flush() == nil {
		w.keepalive.Reset(keepaliveInterval)
	}
}

func (w *frameWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.keepalive.Stop()
}

var errPeerSilent = errors.New("no data or keepalive within the idle timeout")

// callPeer has node execute assigned, and passes its answer to sink.
func (s *Service) callPeer(ctx context.Context, node topology.NodeID, p *plan, assigned assignment, sink resultSink) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	source := &idleReader{timeout: headerIdleTimeout, timer: runqueue.AfterFunc(headerIdleTimeout, func() { cancel(errPeerSilent) })}
	defer source.timer.Stop()
	path := peerPath
	if assigned.isRelayed {
		path = relayPath
	}
	body, err := s.config.Transport.Exchange(ctx, node, path, appendRequest(make([]byte, 0, 256), p, assigned))
	if err == nil {
		defer body.Close()
		source.reader = body
		err = readAnswer(source, sink, func() { source.timeout = streamIdleTimeout })
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// idleReader runs timer only during a Read, so that a slow sink does not count against the peer.
type idleReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *idleReader) Read(dst []byte) (int, error) {
	runqueue.ResetTimer(r.timer, r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(dst)
}

// readAnswer returns nil only after a complete answer.
func readAnswer(source io.Reader, sink resultSink, onHeader func()) error {
	var prefix [frameHeaderBytes]byte
	payload := acquireBuffer()
	defer func() { releaseBuffer(payload) }()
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
			shards, isComplete := decodeShards(&decoder), decoder.Bool()
			if err = decoder.Err(); err == nil {
				err = sink.markPart(shards, isComplete)
			}
		case frameType == frameHeader && !hasHeader:
			decoder := wire.NewDecoder(payload)
			answer := header{refusedShards: decodeShards(&decoder), seriesCount: int(decoder.Uvarint()), reason: string(decoder.Bytes())}
			if decoder.Len() > 0 {
				answer.refuted = directory.DecodeConditions(&decoder)
			}
			if err = decoder.Err(); err == nil {
				hasHeader = true
				onHeader()
				err = sink.writeHeader(answer)
			}
		case (frameType == framePage || frameType == frameUnfinishedPage) && hasHeader:
			err = sink.writePage(payload, frameType == frameUnfinishedPage)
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
