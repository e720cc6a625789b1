package tiering

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// A published list is an object with all listings in a leader's log, replaced ones too. Its name ends with its size and its hash.
const (
	listSuffix       = ".list"
	listSuffixFormat = ".%d-%032x" + listSuffix
	maxListBytes     = 1 << 28
)

// publication is this replica's newest published list in one directory.
type publication struct {
	fileName string
	hash     [16]byte
	time     time.Time
	grace    time.Duration
}

// putList returns the name of the new list's file.
func (w *Worker) putList(ctx context.Context, directory string, name objectName, encoded []byte) (fileName string, err error) {
	fileName = name.String() + fmt.Sprintf(listSuffixFormat, len(encoded), xxh3.Hash128(encoded).Bytes())
	url := directory + "/" + fileName
	err = w.Node.Store.Put(ctx, url, int64(len(encoded)), func(dst io.Writer) error {
		_, err := dst.Write(encoded)
		return err
	})
	if err == nil {
		_, err = w.readList(ctx, directory, fileName)
	}
	if err != nil { // A damaged list would stop all deletions.
		_ = w.Node.Store.Remove(ctx, url)
	}
	return fileName, err
}

func (w *Worker) readList(ctx context.Context, directory, fileName string) (history []*segment.Listing, err error) {
	var content segment.Content
	var hash []byte
	if _, err := fmt.Sscanf(fileName[strings.IndexByte(fileName, '.'):], listSuffixFormat, &content.Size, &hash); err != nil || content.Size < 1 || content.Size > maxListBytes {
		return nil, fmt.Errorf("%s/%s does not have the name of a published list", directory, fileName)
	}
	copy(content.Hash[:], hash)
	var encoded []byte
	if err := w.Versions.Cache.ReadObject(ctx, directory+"/"+fileName, content, func(data []byte) { encoded = append(encoded, data...) }); err != nil {
		return nil, err
	}
	parser := segment.NewParser(encoded)
	history = parser.Listings()
	return history, parser.Finish("published list " + directory + "/" + fileName)
}
