package plan

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"runtime/debug"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Every error of a Service wraps one of these, unless it comes from the caller's visitor or context.
var (
	ErrInvalid     = aggregate.ErrInvalid
	ErrLimit       = aggregate.ErrLimit              // A narrower query may succeed.
	ErrOverloaded  = errors.New("too many queries")  // The same query may succeed later.
	ErrUnavailable = errors.New("shard unavailable") // The same query may succeed later.
	ErrTimeout     = errors.New("query timed out")
)

// WrapOverload turns a refusal of the admission queue or the memory budget into ErrOverloaded.
func WrapOverload(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrOverloaded, err)
}

// NewTimeoutError returns the ErrTimeout of a query whose Request.Timeout is timeout.
func NewTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w: it ran longer than timeout = %v", ErrTimeout, timeout)
}

// ReportPanic confines a defect to its query, which would otherwise stop every node that it reaches.
func ReportPanic(recovered any) error {
	slog.Error("query panicked", "panic", recovered, "stack", string(debug.Stack()))
	return fmt.Errorf("query panicked: %v", recovered)
}

// RecoverPanic must be deferred. It turns a panic of a query's goroutine, which would end the process, into *err.
func RecoverPanic(err *error) {
	if recovered := recover(); recovered != nil {
		*err = ReportPanic(recovered)
	}
}

// damagePrefix starts the message of a read that has met damage. It is part of the protocol between nodes.
const damagePrefix = "damaged replica of shard %d:"

// objectPrefix replaces it for a failure to read tiered data. Another replica may have a local copy, or reach the object store.
const objectPrefix = "shard %d has tiered data:"

// ReportDamagedShard names shard in err if that reports damage, or an unreadable file or object.
func ReportDamagedShard(shard topology.ShardID, err error) error {
	if errors.Is(err, store.ErrCorruption) || errors.Is(err, segment.ErrRead) {
		return fmt.Errorf(damagePrefix+" %w", shard, err)
	}
	if errors.Is(err, store.ErrObject) {
		return fmt.Errorf(objectPrefix+" %w", shard, err)
	}
	return err
}

// FindDamagedShard returns the shard that ReportDamagedShard has named in err, on any node.
func FindDamagedShard(err error) (shard topology.ShardID, isFound bool) {
	if _, scanErr := fmt.Sscanf(err.Error(), damagePrefix, &shard); scanErr != nil {
		return FindShardOfFailedObject(err)
	}
	return shard, true
}

// FindShardOfFailedObject is FindDamagedShard for failures to read tiered data only.
func FindShardOfFailedObject(err error) (shard topology.ShardID, isFound bool) {
	_, scanErr := fmt.Sscanf(err.Error(), objectPrefix, &shard)
	return shard, scanErr == nil
}

// storageErrorPattern finds either prefix in a message, which may have come from another node as text.
var storageErrorPattern = regexp.MustCompile(strings.ReplaceAll(damagePrefix+"|"+objectPrefix, "%d", `\d+`))

// redactedError has the class of its cause, and another message.
type redactedError struct {
	message string
	cause   error
}

func (e *redactedError) Error() string { return e.message }
func (e *redactedError) Unwrap() error { return e.cause }

// RedactStorageError removes the cause from an error of ReportDamagedShard, since that names files, or the object store's URL.
func RedactStorageError(err error) error {
	match := storageErrorPattern.FindStringIndex(err.Error())
	if match == nil {
		return err
	}
	return &redactedError{err.Error()[:match[1]] + " the data cannot be read; a token without a scope gets the cause", err}
}
