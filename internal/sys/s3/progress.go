package s3

import (
	"context"
	"io"
)

type progressKey struct{}

// WithProgress returns a context whose requests call onProgress whenever their connection accepts a piece of their body.
func WithProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

// reportProgress returns body, with the callback of WithProgress if ctx has one.
func reportProgress(ctx context.Context, body io.Reader) io.Reader {
	if onProgress, isSet := ctx.Value(progressKey{}).(func()); isSet {
		return progressReader{body, onProgress}
	}
	return body
}

type progressReader struct {
	body       io.Reader
	onProgress func()
}

func (r progressReader) Read(dst []byte) (int, error) {
	r.onProgress()
	return r.body.Read(dst)
}
