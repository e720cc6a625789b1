package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The cursors that start a subscription.
const (
	CursorNow      = "now"      // Only later changes.
	CursorSnapshot = "snapshot" // All stored readings first.
)

// Subscription selects a part of the change feed.
type Subscription struct {
	// Selectors are Prometheus selectors, as in a Query.
	Selectors []string
	// Cursor is CursorNow, CursorSnapshot, or the Cursor of an earlier Change.
	Cursor string
	// Follow continues after the writes that were acknowledged before the call, until the context ends.
	Follow bool
	// Step, unless 0, replaces readings and deletions with the buckets of that length that they change.
	Step time.Duration
	// MaxGap is that of the Query which reads those buckets. It adds the neighboring buckets that a reading covers.
	MaxGap time.Duration
	// EndField is that of the states which are read from those buckets. It adds the buckets from each change until now.
	EndField string
}

// ChangeType is the kind of a Change. Later releases may add types.
type ChangeType uint8

// The types of changes.
const (
	// ChangeReading sets the series' value at Time to Value.
	ChangeReading ChangeType = iota
	// ChangeDeletion removes the series' readings in [Time, End).
	ChangeDeletion
	// ChangeBucket says that the series' bucket [Time, End) may have changed.
	ChangeBucket
	// ChangeFloor says that retention has removed all readings before End, and before OtherEnd those of the series
	// that match none of the selectors Keep.
	ChangeFloor
	// ChangeCursor has the Cursor that continues the feed after the preceding changes. Store it once those are processed.
	ChangeCursor
	// ChangeExpiry says that retention has removed the series' readings before End, although a selector keeps it.
	ChangeExpiry
)

// Change is one event of the feed. Applied in order, the changes give the stored state. They may repeat.
type Change struct {
	Type ChangeType
	// Source has the series' labels except __name__, which is Field. Consecutive changes share the map, so do not modify it.
	Source    Labels
	Field     string
	Time, End time.Time
	Value     any // float64, int64, uint64, bool or string.
	Cursor    string
	// Keep and OtherEnd are set for a ChangeFloor.
	Keep     []string
	OtherEnd time.Time
}

// Labels returns a new map with all labels of the series.
func (c *Change) Labels() Labels {
	labels := Labels{row.FieldLabel: c.Field}
	maps.Copy(labels, c.Source)
	return labels
}

// ErrCursorGone means that a forced recovery or a restore has replaced the history that the cursor refers to.
// Discard what was derived from the feed, and start again with CursorSnapshot.
var ErrCursorGone = errors.New("the change feed has a gap")

// maxFeedSilence is how long a Changes call waits for its node's next byte. A node sends a cursor each second, unless it waits for a shard or for tiered data.
const maxFeedSilence = 30 * time.Second

var (
	errFeedSilent     = fmt.Errorf("the change feed has sent nothing for %v", maxFeedSilence)
	errFeedIncomplete = errors.New("the change feed has ended early")
	errLoopEnded      = errors.New("the caller has ended its loop")
)

// Changes streams the change feed. After a failure it continues from the last cursor on any node, and passes the failure
// to Config.OnError. With Follow it does so until ctx ends. An error ends the sequence.
func (c *Client) Changes(ctx context.Context, subscription Subscription) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		reader := &changeReader{Subscription: subscription, yield: yield, names: map[string]string{}}
		var target *node
		for attempt := 1; ; attempt++ {
			startCursor, startTime := reader.Cursor, time.Now()
			err := c.cluster.prepareRead(ctx)
			if err == nil {
				target = c.cluster.selectNode(target)
				err = reader.readAnswer(ctx, c.cluster, target)
			}
			if err == nil || errors.Is(err, errLoopEnded) {
				return
			}
			// Without Follow, a shard that keeps failing must end the sequence, although the others advance the cursor.
			if reader.Cursor != startCursor && (subscription.Follow || time.Since(startTime) > maxFeedSilence) {
				attempt = 1
			}
			refusal, isAnswered := errors.AsType[*StatusError](err)
			if isAnswered && refusal.StatusCode == http.StatusGone {
				err = fmt.Errorf("%w: %w", ErrCursorGone, err)
			}
			isFinal := ctx.Err() != nil || isAnswered && !refusal.isGatewayFailure() || !subscription.Follow && attempt == maxReadAttempts
			if !isFinal && c.config.OnError != nil {
				c.config.OnError(err)
			}
			if isFinal || !waitBeforeRetry(ctx, attempt) {
				yield(Change{}, errors.Join(err, ctx.Err()))
				return
			}
		}
	}
}

// changeReader turns the answers of one Changes call into changes. Its Cursor is the last one that it has yielded.
type changeReader struct {
	Subscription
	yield   func(Change, error) bool
	decoder changepage.Decoder
	page    []byte

	key            []byte
	source         Labels
	names          map[string]string // Saves an allocation per reading.
	endsWithCursor bool
}

func (r *changeReader) readAnswer(ctx context.Context, nodes *cluster, target *node) error {
	form := url.Values{"match[]": r.Selectors, "cursor": {r.Cursor}, "follow": {strconv.FormatBool(r.Follow)}, "format": {"compact"}}
	Bucketing{Step: r.Step}.addTo(form)
	setUnlessEmpty(form, "end_field", r.EndField)
	if r.MaxGap != 0 {
		form.Set("max_gap", formatDuration(r.MaxGap))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(maxFeedSilence, func() { cancel(errFeedSilent) })
	defer silence.Stop()
	request := call{path: "/api/v1/changes", contentType: "application/x-www-form-urlencoded", body: []byte(form.Encode()), isRead: true}
	return nodes.call(ctx, target, request, func(body io.Reader) (err error) {
		buffered := bufio.NewReaderSize(body, changepage.TargetBytes)
		for r.endsWithCursor = false; err == nil; {
			silence.Reset(maxFeedSilence)
			r.page, err = changepage.ReadFramedPage(buffered, r.page)
			silence.Stop() // The caller's loop may take any time.
			if err == nil {
				err = r.decoder.VisitEvents(r.page, r.yieldEvent)
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		if r.Follow || !r.endsWithCursor {
			return errFeedIncomplete
		}
		return nil
	})
}

func (r *changeReader) yieldEvent(event *changepage.Event) error {
	r.endsWithCursor = event.Type == changepage.EventCursor
	isContinued := true
	switch event.Type {
	case changepage.EventReadings:
		change := r.describeSeries(ChangeReading, event)
		for index := 0; index < len(event.Values) && isContinued; index++ {
			change.Time, change.Value = time.Unix(0, event.Timestamps[index]), convertValue(&event.Values[index])
			isContinued = r.yield(change, nil)
		}
	case changepage.EventChanged:
		change := r.describeSeries(ChangeBucket, event)
		for index := 0; index < len(event.Timestamps) && isContinued; index++ {
			change.Time = time.Unix(0, event.Timestamps[index])
			change.End = change.Time.Add(r.Step)
			isContinued = r.yield(change, nil)
		}
	case changepage.EventDeletion:
		change := r.describeSeries(ChangeDeletion, event)
		change.Time, change.End = time.Unix(0, event.Times.Min), time.Unix(0, event.Times.Max).Add(time.Nanosecond)
		isContinued = r.yield(change, nil)
	case changepage.EventExpiry:
		change := r.describeSeries(ChangeExpiry, event)
		change.Time, change.End = time.Unix(0, math.MinInt64), time.Unix(0, event.ReadingsFloor)
		isContinued = r.yield(change, nil)
	case changepage.EventFloors:
		isContinued = r.yield(Change{
			Type: ChangeFloor, Time: time.Unix(0, math.MinInt64), End: time.Unix(0, event.ReadingsFloor),
			Keep: event.Keep, OtherEnd: time.Unix(0, event.OtherReadingsFloor),
		}, nil)
	case changepage.EventCursor:
		r.Cursor = string(event.Text)
		isContinued = r.yield(Change{Type: ChangeCursor, Cursor: r.Cursor}, nil)
	case changepage.EventError:
		return fmt.Errorf("%w: %s", errFeedIncomplete, event.Text)
	}
	if !isContinued {
		return errLoopEnded
	}
	return nil
}

// maxRememberedNames bounds changeReader.names.
const maxRememberedNames = 1 << 16

func (r *changeReader) describeSeries(changeType ChangeType, event *changepage.Event) Change {
	if r.source == nil || !bytes.Equal(r.key, event.Key) {
		r.key, r.source = append(r.key[:0], event.Key...), Labels{}
		for name, value, rest, ok := row.CutLabel(r.key); ok; name, value, rest, ok = row.CutLabel(rest) {
			r.source[r.internText(name)] = string(value)
		}
	}
	return Change{Type: changeType, Source: r.source, Field: r.internText(event.Name)}
}

func (r *changeReader) internText(text []byte) string {
	interned, isKnown := r.names[string(text)]
	if !isKnown {
		if len(r.names) == maxRememberedNames {
			clear(r.names)
		}
		interned = string(text)
		r.names[interned] = interned
	}
	return interned
}

func convertValue(value *row.Value) any {
	switch value.Type() {
	case row.TypeInt:
		return int64(value.Bits)
	case row.TypeUint:
		return value.Bits
	case row.TypeBool:
		return value.Bits != 0
	case row.TypeString:
		return string(value.Text)
	default:
		return value.Float64()
	}
}
