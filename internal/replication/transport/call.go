package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	callConnectTimeout = 3 * time.Second
	// callSilenceTimeout ends a call whose peer acknowledges neither data nor
	// keep-alive probes. A paused process still does: only ctx ends that call.
	callSilenceTimeout  = 15 * time.Second
	callIdleTimeout     = 30 * time.Second
	maxIdleCallsPerPeer = 64
	maxErrorBytes       = 4 << 10
)

// StatusError is a reply with a status other than 200. Status 421 means that
// the node at the address has another cluster, node ID or format version, or
// no identity yet.
type StatusError struct {
	StatusCode int
	Message    string // The start of the reply body.
}

func (err *StatusError) Error() string {
	return fmt.Sprintf("status %d: %s", err.StatusCode, err.Message)
}

func readStatusError(response *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // A partial message is still useful.
	return &StatusError{StatusCode: response.StatusCode, Message: strings.TrimSpace(string(message))}
}

func newCallDialer() *net.Dialer {
	return &net.Dialer{
		Timeout:         callConnectTimeout,
		Control:         buildTimeoutControl(callSilenceTimeout),
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: time.Second},
	}
}

func newCallClient(config *tls.Config) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialContext: newCallDialer().DialContext, TLSClientConfig: config, TLSHandshakeTimeout: handshakeTimeout,
			DisableCompression: true, IdleConnTimeout: callIdleTimeout, MaxIdleConnsPerHost: maxIdleCallsPerPeer,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Call posts body to the handler that node registered for path, which may carry
// a query string. The caller must close the reply. Reading it yields only
// verified bytes, and io.EOF only after the handler has returned normally. A
// status other than 200 is a *StatusError.
func (transport *Transport) Call(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	remote := transport.findPeer(node)
	remote.mutex.Lock()
	address := remote.address
	remote.mutex.Unlock()
	if address == "" {
		return nil, fmt.Errorf("call %s on node %d: address is unknown", path, node)
	}
	reply, err := transport.postRequest(ctx, address, node, path, body)
	if err != nil {
		return nil, fmt.Errorf("call %s on node %d at %s: %w", path, node, address, err)
	}
	return reply, nil
}

// CallAddress is Call for a HandleOpen path on whichever node is at address.
func (transport *Transport) CallAddress(ctx context.Context, address, path string, body []byte) (io.ReadCloser, error) {
	reply, err := transport.postRequest(ctx, address, 0, path, body)
	if err != nil {
		return nil, fmt.Errorf("call %s at %s: %w", path, address, err)
	}
	return reply, nil
}

func (transport *Transport) postRequest(ctx context.Context, address string, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	if transport.lifetime.Err() != nil {
		return nil, net.ErrClosed
	}
	if len(body) > MaxFrameBytes {
		return nil, fmt.Errorf("request body of %d bytes exceeds limit %d", len(body), MaxFrameBytes)
	}
	scheme := "http://"
	if transport.clientTLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = transport.buildHeader(*transport.identity.Load(), node)
	if node == 0 { // Open paths are the same in every format, and must reach old disks that run an earlier release.
		request.Header.Set(versionHeader, formatVersion(1))
	}
	request.Header.Set(checksumHeader, formatChecksum(body))
	response, err := transport.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readStatusError(response)
	}
	return &callReader{replyReader{frames: frameReader{source: response.Body}}, response.Body}, nil
}

func formatChecksum(body []byte) string { return strconv.FormatUint(uint64(computeChecksum(body)), 16) }

// replyReader decodes a reply: data frames, then one control frame.
type replyReader struct {
	frames frameReader
	unread []byte
	err    error
}

func (reader *replyReader) Read(dst []byte) (int, error) {
	for len(reader.unread) == 0 {
		if reader.err != nil {
			return 0, reader.err
		}
		stream, payload, err := reader.frames.readFrame()
		switch {
		case errors.Is(err, io.EOF):
			reader.err = io.ErrUnexpectedEOF
		case err != nil:
			reader.err = err
		case stream == controlStream:
			reader.err = io.EOF
		default:
			reader.unread = payload
		}
	}
	count := copy(dst, reader.unread)
	reader.unread = reader.unread[count:]
	return count, nil
}

// callReader is the reply of a call.
type callReader struct {
	replyReader
	body io.ReadCloser
}

func (reader *callReader) Close() error {
	if errors.Is(reader.err, io.EOF) { // Reaching the end of the body lets net/http reuse the connection.
		_, _ = io.CopyN(io.Discard, reader.body, 1)
	}
	return reader.body.Close()
}
