package tiering

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// A published list is an object with one line for each listed object of its directory. Its name ends with its size and its hash.
const (
	listSuffix       = ".list"
	listSuffixFormat = ".%d-%032x" + listSuffix
	maxListBytes     = 1 << 28
)

// publication is this replica's newest published list in one directory.
type publication struct {
	fileName string
	hash     [16]byte
	seconds  int64
}

func encodeList(names []string) []byte { return []byte(strings.Join(names, "\n") + "\n") }

func (w *Worker) putList(ctx context.Context, directory, name string, encoded []byte) (publication, error) {
	written := publication{hash: xxh3.Hash128(encoded).Bytes(), seconds: w.Now().Unix()}
	written.fileName = name + fmt.Sprintf(listSuffixFormat, len(encoded), written.hash)
	url := directory + "/" + written.fileName
	err := w.Node.Store.Put(ctx, url, int64(len(encoded)), func(dst io.Writer) error {
		_, err := dst.Write(encoded)
		return err
	})
	if err == nil {
		_, err = w.readList(ctx, directory, written.fileName)
	}
	if err != nil { // A damaged list would stop all deletions.
		_ = w.Node.Store.Remove(ctx, url)
	}
	return written, err
}

func (w *Worker) readList(ctx context.Context, directory, fileName string) (names []string, err error) {
	var content segment.Content
	var hash []byte
	if _, err := fmt.Sscanf(fileName[strings.IndexByte(fileName, '.'):], listSuffixFormat, &content.Size, &hash); err != nil || content.Size < 1 || content.Size > maxListBytes {
		return nil, fmt.Errorf("%s/%s does not have the name of a published list", directory, fileName)
	}
	copy(content.Hash[:], hash)
	var encoded []byte
	err = w.Versions.Cache.ReadObject(ctx, directory+"/"+fileName, content, func(data []byte) { encoded = append(encoded, data...) })
	return strings.Fields(string(encoded)), err
}
