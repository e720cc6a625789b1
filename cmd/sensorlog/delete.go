package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/httpapi"
	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	deletionPath = "/api/v1/delete"
	// deletionHedgeDelay leaves the second copy of an unanswered deletion the time to count, for up to 10 s, within replica.NonceLifetime.
	deletionHedgeDelay = 12 * time.Second
)

type deleteCommand struct {
	clientFlags
	Selectors []string `arg:"" name:"selector" sep:"none" help:"Series selectors, such as 'power{turbine=\"t00412\"}'."`
	Start     *string  `help:"Start of the range: a date with --time-zone, RFC 3339, Unix seconds, or now-1h (default: unbounded)."`
	End       *string  `help:"End of the range, exclusive (default: unbounded)."`
	TimeZone  string   `help:"IANA time zone of dates in --start and --end."`
	Confirm   bool     `env:"-" help:"Delete. Without it, the command only shows what it would delete."`
}

// deletionReply has a nil Preview if the node has not counted.
type deletionReply struct {
	*retention.Preview
	Warning string `json:"warning"`
}

// describeResult says what a confirmed deletion has removed.
func (r deletionReply) describeResult() string {
	switch {
	case r.Preview == nil:
		return fmt.Sprintf("Deleted, but %s.", cmp.Or(r.Warning, "the node's release does not count the deleted data"))
	case r.SeriesCount == 0:
		return "Deleted nothing: no matching series has a reading in the range."
	}
	return fmt.Sprintf("Deleted from %d series: %d numeric readings, and any strings in the range. The disk space is freed in the background.",
		r.SeriesCount, r.NumericReadingCount)
}

// describeDeletedRange states the parameters start and end in UTC. It leaves a relative edge as it is, since the node's clock resolves that.
func describeDeletedRange(form url.Values) string {
	describeEdge := func(name, unbounded string) string {
		text := form.Get(name)
		if instant, isValid := httpapi.ParseTime(text, time.Time{}); isValid && !strings.HasPrefix(text, "now") {
			return instant.UTC().Format(time.RFC3339Nano)
		}
		return cmp.Or(text, unbounded)
	}
	return fmt.Sprintf("Range: from %s to %s.", describeEdge("start", "the earliest reading"), describeEdge("end", "the latest reading"))
}

func (c *deleteCommand) Run(ctx context.Context) error {
	form := buildRemovalForm(c.Confirm, map[string]*string{"start": c.Start, "end": c.End})
	form["match[]"] = c.Selectors
	location, err := loadTimeZone(c.TimeZone)
	if err != nil {
		return err
	}
	hasLocalBounds, err := resolveLocalBounds(form, location)
	if err != nil {
		return err
	}
	if hasLocalBounds != (c.TimeZone != "") {
		return errors.New("--time-zone is required for a --start or --end without an offset, and applies to nothing else")
	}
	if c.Confirm {
		result, err := c.confirmDeletion(ctx, form)
		if err == nil {
			fmt.Println(result.describeResult())
			fmt.Println(describeDeletedRange(form))
		}
		return err
	}
	var preview deletionReply
	if err := c.tryURLs(ctx, func(node clientFlags) error { return node.postWatched(ctx, deletionPath, form, &preview) }); err != nil {
		return err
	}
	if preview.Preview == nil {
		return errors.New("the node's reply has no counts")
	}
	fmt.Printf("This would permanently delete from %d series: %d numeric readings, and any strings in the range.\n",
		preview.SeriesCount, preview.NumericReadingCount)
	for _, example := range preview.Examples {
		fmt.Println(" ", example)
	}
	if otherCount := preview.SeriesCount - len(preview.Examples); otherCount > 0 {
		fmt.Printf("  and %d more\n", otherCount)
	}
	fmt.Println(describeDeletedRange(form))
	return errNotConfirmed
}

// confirmDeletion sends the deletion with a nonce, so that no shard deletes twice.
// After an unknown outcome it returns only once the nonce has expired, so that no copy can remove a later write.
func (c *deleteCommand) confirmDeletion(ctx context.Context, form url.Values) (result deletionReply, err error) {
	var expiryTime time.Time
	requestNonce := func(node clientFlags) error {
		nonceForm := maps.Clone(form)
		nonceForm.Del("confirm")
		var issued struct{ Nonce string }
		err := node.exchangeJSON(ctx, http.MethodPost, deletionPath+"/nonce", nonceForm, preparationTimeout, &issued)
		if issued.Nonce != "" {
			form.Set("nonce", issued.Nonce)
			expiryTime = time.Now().Add(replica.NonceLifetime)
		}
		return ignoreUnknownPath(err)
	}
	if err := c.tryURLs(ctx, requestNonce); err != nil {
		return result, err
	}
	isBound, needsRenewal := form.Has("nonce"), false
	if !isBound {
		c.preferConnectedURL(ctx)
	}
	err = c.sendChange(ctx, isBound, func(node clientFlags) (err error) {
		for range retention.MaxNonceAttempts {
			if needsRenewal {
				if err := requestNonce(node); err != nil {
					return err
				}
			}
			result, err = c.postDeletion(ctx, node, maps.Clone(form))
			failure, isResponse := errors.AsType[*responseError](err)
			needsRenewal = isBound && isResponse && failure.isFromNode // The nonce may lack the shards that this node has not reached.
			if !hasStatus(err, http.StatusPreconditionFailed) {
				break
			}
		}
		return err
	})
	if remaining := time.Until(expiryTime); errors.Is(err, errOutcomeUnknown) && remaining > 0 {
		fmt.Fprintf(os.Stderr, "The deletion is not confirmed. Waiting %.0f s, after which it cannot remove a later write.\n", remaining.Seconds())
		if sleep(ctx, remaining) != nil {
			return result, fmt.Errorf("%w; it may remove writes until %s", err, expiryTime.Format(time.TimeOnly))
		}
	}
	return result, err
}

// postDeletion sends form to node. If form has a nonce and node has not answered after deletionHedgeDelay, it sends a copy to the next URL
// while the nonce is still valid. That URL may be the same proxy, which then picks another node.
func (c *deleteCommand) postDeletion(ctx context.Context, node clientFlags, form url.Values) (deletionReply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		reply deletionReply
		err   error
	}
	attempts := make(chan attempt, 2)
	post := func(node clientFlags) {
		var result attempt
		result.err = node.exchangeJSON(ctx, http.MethodPost, deletionPath, form, operationTimeout, &result.reply)
		attempts <- result
	}
	go post(node)
	var hedgeTimer <-chan time.Time
	if form.Has("nonce") {
		hedgeTimer = time.After(deletionHedgeDelay)
	}
	select {
	case result := <-attempts:
		return result.reply, result.err
	case <-hedgeTimer:
	}
	node.URL = []string{c.URL[(slices.Index(c.URL, node.URL[0])+1)%len(c.URL)]}
	go post(node)
	result := <-attempts
	if result.err != nil {
		if other := <-attempts; other.err == nil || !mayTakeEffect(result.err) {
			result = other
		}
	}
	return result.reply, result.err
}
