package pacing

import "io"

// ProgressReader calls OnProgress after each read from Source, so that a timeout can measure silence.
type ProgressReader struct {
	Source     io.Reader
	OnProgress func()
}

func (r ProgressReader) Read(dst []byte) (int, error) {
	defer r.OnProgress()
	return r.Source.Read(dst)
}
