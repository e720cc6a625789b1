package main

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/juniper-grid/sensorlog/internal/backup"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// bucketLease is how long the lock of a crashed backup command lasts.
const bucketLease = time.Minute

// remotePattern matches a URL, or a location like host:path, [::1]:path or remote:bucket. As for scp, that is any colon before the first slash.
var remotePattern = regexp.MustCompile(`^[^/]*:`)

// backupDirectoryFlags name a directory of backups.
type backupDirectoryFlags struct {
	Directory   string `arg:"" help:"Directory of backups on this machine, or s3://BUCKET/PREFIX."`
	Concurrency int    `default:"4" help:"Shards that are processed at once."`
	S3Endpoint  string `name:"s3-endpoint" env:"SENSORLOG_S3_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"S3-compatible server (default: Amazon S3). The credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, an AWS profile or a role."`
	S3Region    string `name:"s3-region" env:"SENSORLOG_S3_REGION,AWS_REGION,AWS_DEFAULT_REGION" placeholder:"NAME" help:"Region of the bucket (default: as the server reports)."`
}

func (f backupDirectoryFlags) isBucket() bool { return strings.HasPrefix(f.Directory, "s3://") }

// formatLocation identifies the directory without opening it.
func (f backupDirectoryFlags) formatLocation() string {
	if f.isBucket() {
		return strings.TrimSpace(f.Directory + " " + f.S3Endpoint)
	}
	return filepath.Clean(kong.ExpandPath(f.Directory))
}

func (f backupDirectoryFlags) openDirectory(ctx context.Context) (backup.Directory, error) {
	switch {
	case f.Concurrency < 1:
		return backup.Directory{}, fmt.Errorf("--concurrency is %d, expected at least 1", f.Concurrency)
	case f.isBucket():
		bucket, err := s3.NewFromEnvironment(ctx, s3.Config{URL: f.Directory, Endpoint: f.S3Endpoint, Region: f.S3Region})
		if err != nil {
			return backup.Directory{}, err
		}
		return backup.Directory{FS: bucket, Path: bucket.Root, Concurrency: f.Concurrency}, nil
	case remotePattern.MatchString(f.Directory):
		return backup.Directory{}, fmt.Errorf("the location %q is not supported, expected a directory or s3://BUCKET/PREFIX; for a directory of that name, start with ./", f.Directory)
	}
	return backup.Directory{FS: vfs.OS, Path: kong.ExpandPath(f.Directory), Concurrency: f.Concurrency}, nil
}

// runLocked calls run while it excludes other backup commands. A bucket's lock can expire, so run gets a directory
// whose operations then fail, and is called again under a new lock.
func runLocked(directory backup.Directory, run func(backup.Directory) error) error {
	if bucket, isBucket := directory.FS.(*s3.FS); isBucket {
		return bucket.RunLocked(bucketLease, func(locked *s3.FS) error {
			directory.FS = locked
			return run(directory)
		})
	}
	lock, err := node.LockDirectory(directory.Path, "backup directory")
	if err != nil {
		return err
	}
	defer lock.Close()
	return run(directory)
}
