package http1

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"
)

// A Refuser sees the path of a request before its header is parsed, and returns nil to serve it. It must not keep path.
type Refuser func(path []byte) *Refusal

// SetRefuser makes the server consult refuse for each plain request whose header arrives in one piece.
func (s *Server) SetRefuser(refuse Refuser) { s.refuser.Store(&refuse) }

// Refusal is a whole response with status 503.
type Refusal struct {
	response []byte
	isLast   bool
}

// NewRefusal returns a Refusal with a JSON body. With isLast the server does not receive the request's body, and closes the connection.
func NewRefusal(body []byte, isLast bool) *Refusal {
	header := "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\n"
	if isLast {
		header += "Connection: close\r\n"
	}
	return &Refusal{fmt.Appendf(nil, "%sContent-Length: %d\r\n\r\n%s", header, len(body), body), isLast}
}

const (
	// contentLengthBits bounds the bodies that are discarded to 128 MiB.
	contentLengthBits = 27
	// discardStepBytes is what any client can send within the timeout for a header.
	discardStepBytes = 256 << 10
)

var lineEnd = []byte("\r\n")

// refuseRequest answers and discards the request at the start of received, which is buffered, if the Refuser wants that.
// After an error the connection must be closed. It does not allocate.
func (c *connection) refuseRequest(received []byte) (isRefused bool, err error) {
	refuse := c.server.refuser.Load()
	if refuse == nil {
		return false, nil
	}
	path, requestBytes := scanRequest(received)
	if requestBytes == 0 {
		return false, nil
	}
	c.usage.busyCount.Add(1) // The Refuser may wait.
	refusal := (*refuse)(path)
	c.usage.busyCount.Add(-1)
	if refusal == nil {
		return false, nil
	}
	c.renewDeadlines()
	if !refusal.isLast { // A client may not read before it has sent everything.
		err = c.discardInput(requestBytes)
	}
	if err == nil {
		_, err = c.socket.Write(refusal.response)
	}
	if err != nil || !refusal.isLast {
		return true, err
	}
	if closeWrite(c.socket) == nil {
		time.Sleep(lingerTime)
	}
	return true, net.ErrClosed
}

func (c *connection) renewDeadlines() {
	now := time.Now()
	c.usage.waitStart.Store(now.UnixNano())
	deadline := now.Add(c.server.standard.ReadHeaderTimeout)
	c.setDeadlines(deadline, deadline)
}

func (c *connection) discardInput(byteCount int) (err error) {
	discarder, canDiscard := c.socket.(interface{ Discard(byteCount int) error })
	bufferedBytes, _ := c.reader.Discard(min(byteCount, c.reader.Buffered())) // It reads nothing.
	for byteCount -= bufferedBytes; byteCount > 0 && err == nil; byteCount -= discardStepBytes {
		if canDiscard {
			err = discarder.Discard(min(byteCount, discardStepBytes))
		} else {
			_, err = c.reader.Discard(min(byteCount, discardStepBytes))
		}
		c.renewDeadlines()
	}
	return err
}

// scanRequest returns the path and the size of the first request in received. The size is 0 if the header
// is incomplete, the body is large, or anything in it could make net/http find another end or close the connection.
func scanRequest(received []byte) (path []byte, requestBytes int) {
	line, rest, _ := bytes.Cut(received, lineEnd)
	method, target, _ := bytes.Cut(line, []byte(" "))
	target, protocol, _ := bytes.Cut(target, []byte(" "))
	if string(method) != http.MethodGet && string(method) != http.MethodPost || string(protocol) != "HTTP/1.1" || bytes.IndexByte(target, '\n') >= 0 {
		return nil, 0
	}
	bodyBytes := -1
	for {
		var isComplete bool
		line, rest, isComplete = bytes.Cut(rest, lineEnd)
		if isComplete && len(line) == 0 {
			break
		}
		name, value, hasColon := bytes.Cut(line, []byte(":"))
		switch {
		case !isComplete || !hasColon || bytes.IndexByte(line, '\n') >= 0 || len(bytes.TrimSpace(name)) != len(name):
			return nil, 0
		case isEqualFold(name, "Content-Length"):
			size, err := strconv.ParseUint(string(bytes.Trim(value, " ")), 10, contentLengthBits)
			if err != nil || bodyBytes >= 0 {
				return nil, 0
			}
			bodyBytes = int(size)
		case isEqualFold(name, "Connection") && !isEqualFold(bytes.Trim(value, " "), "keep-alive"),
			isEqualFold(name, "Transfer-Encoding"), isEqualFold(name, "Expect"), isEqualFold(name, "Upgrade"):
			return nil, 0
		}
	}
	path, _, _ = bytes.Cut(target, []byte("?"))
	return path, len(received) - len(rest) + max(bodyBytes, 0)
}

func isEqualFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}
