package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	maxExampleCount = 10
	// MaxNonceAttempts bounds the nonces that one deletion uses while leaders change.
	MaxNonceAttempts = 3
	// maxDeletionClockError is how far the clock that resolves a relative edge may be from that of the majority.
	maxDeletionClockError = time.Minute
)

// Deletion names the readings within Range of the series that match any of the Prometheus selectors.
type Deletion struct {
	Selectors []string
	Range     row.TimeRange
	// Parameters is the text of the request, to which a Nonce is bound. Unlike Range, it is equal in all copies of a request with a relative time.
	Parameters string
}

// Preview describes what a Deletion would remove.
type Preview struct {
	SeriesCount int `json:"series_count"`
	// NumericReadingCount includes the readings of which only rollups remain. It excludes strings.
	NumericReadingCount uint64   `json:"numeric_reading_count"`
	Examples            []string `json:"examples"`
}

// ConfirmClock fails unless a majority of the metadata group's clocks agrees with now, which has resolved a relative edge of a deletion.
func (s *Service) ConfirmClock(ctx context.Context, now time.Time) error {
	agreed, err := s.readPreciseTime(ctx)
	if err != nil {
		return fmt.Errorf("a relative start or end needs the cluster's time, so give absolute ones: %w", err)
	}
	if now.Sub(agreed).Abs() > maxDeletionClockError {
		return fmt.Errorf("%w: this node's clock shows %s, and the cluster's %s; correct it, or give an absolute start and end",
			query.ErrInvalid, now.UTC().Format(time.RFC3339), agreed.UTC().Format(time.RFC3339))
	}
	return nil
}

// prepareDeletion returns the query for the readings of deletion. nonce may be nil. Its errors wrap query.ErrInvalid.
func (s *Service) prepareDeletion(deletion Deletion, nonce *Nonce) (query.Request, error) {
	selectors, err := query.ParseSelectors(deletion.Selectors)
	if err != nil {
		return query.Request{}, err
	}
	if err := s.current.Load().findWidestFloors().CheckDeletion(deletion.Range); err != nil {
		return query.Request{}, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	return query.Request{Selectors: selectors, Range: deletion.Range, MaxSeries: math.MaxInt32}, s.checkNonce(deletion, nonce)
}

// PreviewDeletion counts the data of deletion, and changes nothing.
func (s *Service) PreviewDeletion(ctx context.Context, deletion Deletion) (Preview, error) {
	request, err := s.prepareDeletion(deletion, nil)
	if err != nil {
		return Preview{}, err
	}
	preview := Preview{Examples: []string{}}
	err = s.config.Queries.Series(ctx, request, func(series *query.Series) error {
		preview.SeriesCount++
		if len(preview.Examples) < maxExampleCount {
			preview.Examples = append(preview.Examples, series.Labels().String())
		}
		return nil
	})
	if err != nil {
		return Preview{}, err
	}
	slices.Sort(preview.Examples)
	total := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCount}, Grouping: &aggregate.Grouping{}}
	err = s.config.Queries.Aggregate(ctx, request, total, func(_ *query.Series, buckets []aggregate.Bucket) error {
		for index := range buckets {
			count, _ := total.Evaluate(aggregate.FunctionCount, &buckets[index])
			preview.NumericReadingCount += count.Bits
		}
		return nil
	})
	return preview, err
}

// Delete returns nil once every shard that may hold a matching series has committed deletion. If nonce is nil,
// it issues and renews one itself, for as long as ctx shows that the client is waiting.
// isRepeated says that a shard may have applied another copy of the request before this call.
func (s *Service) Delete(ctx context.Context, deletion Deletion, nonce *Nonce) (isRepeated bool, err error) {
	if nonce != nil {
		return s.applyDeletion(deletion, nonce)
	}
	for range MaxNonceAttempts {
		var issueErr error
		nonce, issueErr = s.IssueNonce(deletion, nonce)
		// A client that has disconnected before the issue must not lose what it has written since.
		if issueErr = cmp.Or(issueErr, ctx.Err()); issueErr != nil {
			err = cmp.Or(err, issueErr)
			break
		}
		if _, err = s.applyDeletion(deletion, nonce); !errors.Is(err, ErrStaleNonce) {
			break
		}
	}
	if errors.Is(err, ErrStaleNonce) { // The client has no nonce to renew.
		return false, errors.New(err.Error())
	}
	return false, err
}

// applyDeletion takes a nil nonce only in a cluster that supports none.
func (s *Service) applyDeletion(deletion Deletion, nonce *Nonce) (isRepeated bool, err error) {
	request, err := s.prepareDeletion(deletion, nonce)
	if err != nil {
		return false, err
	}
	command, err := store.EncodeDeletion(deletion.Selectors, deletion.Range)
	if err != nil {
		return false, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	shardCount := s.config.Shards.ShardCount()
	shards := nonce.addShards(s.config.Queries.ListCurrentShards(request))
	var failed []replica.Part
	if nonce == nil {
		failed = s.writeParts(buildParts(shards, command), writeTimeout)
	} else {
		failed, isRepeated = s.writeWithNonce(shards, shardCount, command, nonce)
	}
	err = describeFailures(failed, len(shards))
	if err != nil && !slices.ContainsFunc(failed, func(part replica.Part) bool { return part.Reason != replica.StaleNonceReason }) {
		err = fmt.Errorf("%d of %d shards have not deleted: %w", len(failed), len(shards), ErrStaleNonce)
	}
	s.config.Logger.Info("deletion", "selectors", deletion.Selectors, "min_timestamp", deletion.Range.Min, "max_timestamp", deletion.Range.Max, "error", err)
	if err != nil {
		return false, fmt.Errorf("the deletion may be incomplete, so repeat it: %w", err)
	}
	return isRepeated, nil
}
