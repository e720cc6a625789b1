// Package subscriber keeps a copy of a cluster's readings through the change feed of the public Go client,
// and compares it with the stored readings.
package subscriber

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// The violations that Verify reports.
var (
	ErrCopyDiffers = errors.New("the subscriber's copy differs from the stored readings")
	ErrUncommitted = errors.New("the subscriber has received a value that was never committed")
)

// Options configures a Subscriber.
type Options struct {
	URLs        []string
	Credentials apiclient.Credentials
	Selectors   []string
	Seed        uint64
	// MaxAbsence, unless 0, makes the subscriber leave after any event, and resume from its last cursor up to that much later.
	MaxAbsence time.Duration
	// NameProof returns the name of the write that a reading belongs to, or "". The stored readings must prove every write
	// that the feed has shown, even in a value that was overwritten later. It may be nil.
	NameProof func(labels client.Labels, value any) string
}

// Subscriber is a running or stopped subscriber.
type Subscriber struct {
	options Options
	client  *client.Client
	cancel  context.CancelFunc
	running sync.WaitGroup

	// The running goroutine owns these fields.
	cursor      string
	copied      readingSet
	labels      map[string]client.Labels // By the key of copied.
	shownWrites map[string]bool
	counts      map[string]int
	err         error
}

// readingSet holds apiclient.FormatValue of each reading, by series and timestamp.
type readingSet map[string]map[int64]string

func formatSeries(labels client.Labels) string { return fmt.Sprint(labels) } // It sorts the names.

func (r readingSet) addReading(labels client.Labels, timestamp time.Time, value any) {
	series := formatSeries(labels)
	if r[series] == nil {
		r[series] = map[int64]string{}
	}
	r[series][timestamp.UnixNano()] = apiclient.FormatValue(value)
}

func (r readingSet) removeRange(series string, start, end time.Time) {
	maps.DeleteFunc(r[series], func(timestamp int64, _ string) bool {
		return !time.Unix(0, timestamp).Before(start) && time.Unix(0, timestamp).Before(end)
	})
}

// Start subscribes from a snapshot. Call Stop to end the subscription.
func Start(options Options) (*Subscriber, error) {
	opened, err := client.New(client.Config{URLs: options.URLs, Token: options.Credentials.Token, TLS: options.Credentials.TLS.Clone()})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Subscriber{
		options: options, client: opened, cancel: cancel,
		cursor: client.CursorSnapshot, copied: readingSet{}, labels: map[string]client.Labels{}, shownWrites: map[string]bool{}, counts: map[string]int{},
	}
	s.running.Go(func() { s.followFeed(ctx) })
	return s, nil
}

func (s *Subscriber) followFeed(ctx context.Context) {
	random := rand.New(rand.NewPCG(s.options.Seed, 36))
	for ctx.Err() == nil {
		remainingCount := -1
		if s.options.MaxAbsence > 0 {
			remainingCount = 1 + random.IntN(2<<random.IntN(16))
		}
		if err := s.applyFeed(ctx, true, remainingCount); err != nil && ctx.Err() == nil {
			s.err = err
			return
		}
		select {
		case <-time.After(time.Duration(random.Float64() * random.Float64() * float64(s.options.MaxAbsence))):
		case <-ctx.Done():
		}
	}
}

// applyFeed applies up to remainingCount changes, or all if that is negative. After a gap it starts a new copy.
func (s *Subscriber) applyFeed(ctx context.Context, follows bool, remainingCount int) error {
	for change, err := range s.client.Changes(ctx, client.Subscription{Selectors: s.options.Selectors, Cursor: s.cursor, Follow: follows}) {
		if errors.Is(err, client.ErrCursorGone) {
			s.counts["gap"]++
			s.cursor, s.copied = client.CursorSnapshot, readingSet{}
			return s.applyFeed(ctx, follows, remainingCount)
		} else if err != nil {
			return err
		}
		s.applyChange(&change)
		if remainingCount--; remainingCount == 0 {
			s.counts["absence"]++
			break
		}
	}
	return nil
}

func (s *Subscriber) applyChange(change *client.Change) {
	switch change.Type {
	case client.ChangeReading:
		s.counts["reading"]++
		labels := change.Labels()
		s.copied.addReading(labels, change.Time, change.Value)
		s.labels[formatSeries(labels)] = labels
		s.shownWrites[s.nameProof(labels, change.Value)] = true
	case client.ChangeDeletion:
		s.counts["deletion"]++
		s.copied.removeRange(formatSeries(change.Labels()), change.Time, change.End)
	case client.ChangeExpiry:
		s.counts["expiry"]++
		s.copied.removeRange(formatSeries(change.Labels()), change.Time, change.End)
	case client.ChangeFloor:
		s.counts["floor"]++
		kept, err := parser.NewParser(parser.Options{}).ParseMetricSelectors(change.Keep)
		s.err = cmp.Or(s.err, err)
		for series := range s.copied {
			end := change.OtherEnd
			if slices.ContainsFunc(kept, func(matchers []*labels.Matcher) bool {
				return labels.Selector(matchers).Matches(labels.FromMap(s.labels[series]))
			}) {
				end = change.End
			}
			s.copied.removeRange(series, change.Time, end)
		}
	case client.ChangeCursor:
		s.cursor = change.Cursor
	}
}

func (s *Subscriber) nameProof(labels client.Labels, value any) string {
	if s.options.NameProof == nil {
		return ""
	}
	return s.options.NameProof(labels, value)
}

// Stop ends the subscription. Verify still works afterward.
func (s *Subscriber) Stop() {
	s.cancel()
	s.running.Wait()
}

// Close is Stop for a subscriber that is not used again.
func (s *Subscriber) Close() {
	s.Stop()
	s.client.Close()
}

// CountEvents returns the number of events of each kind. It requires a stopped subscriber.
func (s *Subscriber) CountEvents() map[string]int { return maps.Clone(s.counts) }

// Verify stops the subscriber, reads the rest of the feed, and compares the copy with the stored readings, which must not change meanwhile.
func (s *Subscriber) Verify(ctx context.Context) error {
	s.Stop()
	if s.err != nil {
		return fmt.Errorf("the subscription has ended: %w", s.err)
	}
	if err := s.applyFeed(ctx, false, -1); err != nil {
		return err
	}
	stored, unproven := readingSet{}, maps.Clone(s.shownWrites)
	delete(unproven, "")
	for reading, err := range s.client.Readings(ctx, client.Query{Selectors: s.options.Selectors}) {
		if err != nil {
			return err
		}
		stored.addReading(reading.Labels, reading.Time, reading.Value)
		delete(unproven, s.nameProof(reading.Labels, reading.Value))
	}
	var errs []error
	if len(unproven) > 0 {
		errs = append(errs, fmt.Errorf("%w: %d writes are not stored, such as %s", ErrUncommitted, len(unproven), slices.Min(slices.Collect(maps.Keys(unproven)))))
	}
	if differences := slices.Concat(listMissing(stored, s.copied, "the copy"), listMissing(s.copied, stored, "the cluster")); len(differences) > 0 {
		errs = append(errs, fmt.Errorf("%w in %d readings:\n%s", ErrCopyDiffers, len(differences), strings.Join(differences[:min(len(differences), 5)], "\n")))
	}
	return errors.Join(errs...)
}

// listMissing describes the readings of expected that actual lacks.
func listMissing(expected, actual readingSet, actualName string) (differences []string) {
	for series, values := range expected {
		for timestamp, value := range values {
			if found := actual[series][timestamp]; found != value {
				differences = append(differences, fmt.Sprintf("%s at %d is %q in %s, expected %q", series, timestamp, found, actualName, value))
			}
		}
	}
	return differences
}
