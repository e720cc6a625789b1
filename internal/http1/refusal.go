package http1

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// A Refuser sees the path of a request before its header is parsed. It returns a result of FormatRefusal, which
// then is the response, or nil to serve the request. It must not keep path.
type Refuser func(path []byte) (response []byte)

// SetRefuser makes the server consult refuse for each plain request that arrives in one piece with its body.
func (s *Server) SetRefuser(refuse Refuser) { s.refuser.Store(&refuse) }

// FormatRefusal returns a whole response with status 503 and a JSON body.
func FormatRefusal(body []byte) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

var lineEnd = []byte("\r\n")

// refuseRequest answers and discards the request at the start of received, which is buffered, if the Refuser wants that.
// It does not allocate.
func (c *connection) refuseRequest(received []byte) (isRefused bool, err error) {
	refuse := c.server.refuser.Load()
	if refuse == nil {
		return false, nil
	}
	path, requestBytes := scanRequest(received)
	if requestBytes == 0 {
		return false, nil
	}
	response := (*refuse)(path)
	if response == nil {
		return false, nil
	}
	_, _ = c.reader.Discard(requestBytes) // It is buffered.
	now := time.Now()
	c.usage.waitStart.Store(now.UnixNano())
	c.setDeadlines(time.Time{}, now.Add(c.server.standard.ReadHeaderTimeout))
	_, err = c.socket.Write(response)
	return true, err
}

// scanRequest returns the path and the size of the first request in received. The size is 0 if the request
// is incomplete, or if anything in it could make net/http find another end or close the connection.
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
			size, err := strconv.ParseUint(string(bytes.Trim(value, " ")), 10, 16)
			if err != nil || bodyBytes >= 0 {
				return nil, 0
			}
			bodyBytes = int(size)
		case isEqualFold(name, "Connection") && !isEqualFold(bytes.Trim(value, " "), "keep-alive"),
			isEqualFold(name, "Transfer-Encoding"), isEqualFold(name, "Expect"), isEqualFold(name, "Upgrade"):
			return nil, 0
		}
	}
	if len(rest) < bodyBytes {
		return nil, 0
	}
	path, _, _ = bytes.Cut(target, []byte("?"))
	return path, len(received) - len(rest) + max(bodyBytes, 0)
}

func isEqualFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}
