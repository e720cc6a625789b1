package http1

import (
	"fmt"
	"net"
	"time"
)

// A Refuser sees the path and the body size of a request before its header is parsed, and returns nil to serve it. It must not keep path.
type Refuser func(path []byte, bodyBytes int) *Refusal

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

// discardStepBytes is what any client can send within the timeout for a header.
const discardStepBytes = 256 << 10

// refuseRequest answers and discards c.scanned, if the Refuser wants that.
// After an error the connection must be closed. It does not allocate.
func (c *connection) refuseRequest() (isRefused bool, err error) {
	refuse := c.server.refuser.Load()
	if refuse == nil {
		return false, nil
	}
	c.usage.busyCount.Add(1) // The Refuser may wait.
	refusal := (*refuse)(c.scanned.findPath(), c.scanned.bodyBytes)
	c.usage.busyCount.Add(-1)
	if refusal == nil {
		return false, nil
	}
	c.renewDeadlines()
	if !refusal.isLast { // A client may not read before it has sent everything.
		err = c.discardInput(len(c.scanned.header) + c.scanned.bodyBytes)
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
