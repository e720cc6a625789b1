package objectstore

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/encrypt"

	"github.com/juniper-grid/sensorlog/internal/sys/s3"
)

const (
	s3Scheme = "s3://"
	// bucketTimeout bounds a removal, and a listing of the objects of one shard.
	bucketTimeout = time.Minute
)

// Encryption selects the server-side encryption of new objects in a bucket. The zero value leaves it to the bucket's default.
type Encryption struct {
	// Method is empty, AES256 or aws:kms.
	Method string `json:"method,omitempty"`
	// KMSKeyID is empty for the account's default key.
	KMSKeyID string `json:"kms_key_id,omitempty"`
}

func (e Encryption) parse() (encrypt.ServerSide, error) {
	switch {
	case e.Method == "aws:kms":
		return encrypt.NewSSEKMS(e.KMSKeyID, nil)
	case e.KMSKeyID != "":
		return nil, fmt.Errorf("a KMS key needs the encryption aws:kms, not %.20q", e.Method)
	case e.Method == "AES256":
		return encrypt.NewSSE(), nil
	case e.Method != "":
		return nil, fmt.Errorf("the encryption is %.20q, expected AES256 or aws:kms", e.Method)
	}
	return nil, nil
}

// bucketStore keeps the objects of one bucket.
type bucketStore struct {
	bucket           *s3.FS
	readStallTimeout time.Duration
}

// splitBucketURL returns s3://BUCKET, and the key after a slash.
func splitBucketURL(url string) (bucketURL, path string) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(url, s3Scheme), "/")
	return s3Scheme + bucket, "/" + key
}

func (s bucketStore) Put(ctx context.Context, url string, sizeBytes int64, write func(io.Writer) error) error {
	_, path := splitBucketURL(url)
	return s.bucket.WithContext(ctx).Upload(ctx, path, sizeBytes, write)
}

func (s bucketStore) ReadAt(ctx context.Context, url string, dst []byte, offset int64) error {
	_, path := splitBucketURL(url)
	return s.bucket.WithContext(ctx).ReadRange(path, dst, offset, s.readStallTimeout)
}

func (s bucketStore) Remove(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	_, path := splitBucketURL(url)
	return s.bucket.WithContext(ctx).Remove(path)
}

func (s bucketStore) List(ctx context.Context, url string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	_, path := splitBucketURL(url)
	return s.bucket.WithContext(ctx).List(path)
}
