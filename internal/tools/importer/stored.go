package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const readRetryInterval = time.Second

// readFunction is client.Client.Latest or client.Client.Readings.
type readFunction func(context.Context, client.Query) iter.Seq2[client.Reading, error]

// visitStored passes the selected readings within times to visit, until it returns false.
// It repeats a failed read for Config.Timeout, so visit may receive a reading twice.
func (c *Config) visitStored(ctx context.Context, read readFunction, selector string, times row.TimeRange, visit func(client.Reading) bool) error {
	query := client.Query{Selectors: []string{selector}, End: time.Unix(0, times.Max).Add(time.Nanosecond)}
	if times.Min > math.MinInt64 {
		query.Start = time.Unix(0, times.Min)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	for {
		var failure error
		for reading, err := range read(ctx, query) {
			if failure = err; err == nil && !visit(reading) {
				return nil
			}
		}
		status, hasStatus := errors.AsType[*client.StatusError](failure)
		if failure == nil || errors.Is(failure, client.ErrClosed) || hasStatus && status.StatusCode < http.StatusInternalServerError && status.StatusCode != http.StatusTooManyRequests {
			return failure
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no answer within --timeout %v: %w", c.Timeout, failure)
		case <-time.After(readRetryInterval):
		}
	}
}

// convertStoredValue converts the Value of a client.Reading.
func convertStoredValue(value any) row.Value {
	switch typed := value.(type) {
	case float64:
		return row.FloatValue(typed)
	case int64:
		return row.IntValue(typed)
	case uint64:
		return row.UintValue(typed)
	case bool:
		return row.BoolValue(typed)
	default:
		return row.StringValue([]byte(fmt.Sprint(typed)))
	}
}

func isForbidden(err error) bool {
	status, hasStatus := errors.AsType[*client.StatusError](err)
	return hasStatus && status.StatusCode == http.StatusForbidden
}
