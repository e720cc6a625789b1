package query

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

// eofRecorder records whether its reader has returned io.EOF. Only then does the transport reuse the connection.
type eofRecorder struct {
	reader        io.Reader
	hasReachedEOF bool
}

func (r *eofRecorder) Read(dst []byte) (int, error) {
	count, err := r.reader.Read(dst)
	r.hasReachedEOF = errors.Is(err, io.EOF)
	return count, err
}

func TestPeerErrorKeepsTheConnectionReusable(t *testing.T) {
	for code, expected := range peerErrors {
		var answer bytes.Buffer
		if err := writeFrame(&answer, frameError, []byte{byte(code)}); err != nil {
			t.Fatal(err)
		}
		source := &eofRecorder{reader: &answer}
		if err := readAnswer(source, nil, nil); !errors.Is(err, expected) || !source.hasReachedEOF {
			t.Errorf("readAnswer returned %#v with hasReachedEOF = %t, expected %q and true", err, source.hasReachedEOF, expected)
		}
	}
}
