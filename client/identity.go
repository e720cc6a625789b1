package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
)

// Addresses are reused, so an answer alone does not make a node a member of the client's cluster.
// Only Config.URLs select that cluster, by the rules of docs/client.md.

// errUndecidedCluster means that the URLs name several clusters, or too few of them name a new one.
var errUndecidedCluster = errors.New("the URLs do not agree on a cluster")

// ErrClusterReplaced accompanies ErrClosed after Config.RequiredClusterID has closed the Client.
var ErrClusterReplaced = errors.New("the cluster has been replaced")

var errForeignAnswer = errors.New("the answer does not name the client's cluster")

const (
	// maxWitnessCount bounds the advertised addresses that are asked whether the client's cluster still runs.
	maxWitnessCount = 16
	// confirmationInterval is how often a client in use asks the URLs again, until a majority has named one cluster and the spool has its ID.
	confirmationInterval = 2 * time.Second
	// maxSelectionAge is the age of the URLs' answers up to which a write may bypass them. They are renewed from confirmationInterval on.
	maxSelectionAge = 3 * time.Second
	// maxPollWait is how long after its start a poll of the URLs delays writes.
	maxPollWait = suspicionDelay + pingMargin
)

// clusterSelection is the client's cluster. A spool keeps it as JSON.
type clusterSelection struct {
	ID string `json:"cluster_id"`
	// IsConfirmed means that a majority of the URLs has named it. Until then, any majority replaces it.
	IsConfirmed bool `json:"confirmed"`
}

// openSession returns the current session, asking the URLs to describe the cluster if there is none. ctx bounds only the wait.
func (c *cluster) openSession(ctx context.Context) (*session, error) {
	if current := c.session.Load(); current != nil {
		if due := c.confirmationTime.Load(); due != nil && time.Now().After(*due) && c.confirmationTime.CompareAndSwap(due, nil) {
			c.handshake.DoChan("", c.updateSession)
		}
		return current, nil
	}
	select {
	case result := <-c.handshake.DoChan("", c.updateSession):
		return c.session.Load(), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// renewSelection precedes a write. A write to an advertised address would not notice that the URLs have moved to a restored cluster,
// and the abandoned one would acknowledge it. URLs that do not answer leave the selection as it is.
func (c *cluster) renewSelection() {
	polledAt := c.polledAt.Load()
	if len(c.view.Load().nodes) == len(c.seeds) || isWithin(polledAt, confirmationInterval) {
		return
	}
	wait := maxPollWait
	if startedAt := c.pollStartedAt.Load(); startedAt != nil {
		wait -= time.Since(*startedAt)
	}
	if wait <= 0 {
		return
	}
	if finished := c.handshake.DoChan("", c.updateSession); !isWithin(polledAt, maxSelectionAge) {
		select {
		case <-finished:
		case <-time.After(wait):
		}
	}
}

// noteOtherCluster stops the use of target. If that is one of the URLs, it checks in the background whether they have all moved.
func (c *cluster) noteOtherCluster(target *node) {
	target.isUp.Store(false)
	if slices.Contains(c.seeds, target) {
		c.polledAt.Store(nil)
		c.handshake.DoChan("", c.updateSession)
	}
}

// updateSession runs under c.handshake. It keeps the session, with its cached IDs, unless the URLs select another cluster.
func (c *cluster) updateSession() (any, error) {
	c.pollStartedAt.Store(new(time.Now()))
	defer func() {
		c.polledAt.Store(new(time.Now()))
		c.pollStartedAt.Store(nil)
		if !c.selection.IsConfirmed || c.isSelectionUnsaved {
			c.confirmationTime.Store(new(time.Now().Add(confirmationInterval)))
		}
	}()
	votes, err := c.pollSeeds()
	if len(votes) == 0 {
		return nil, err
	}
	selected, isConfirmed, err := c.selectCluster(votes)
	if err != nil {
		return nil, err
	}
	if required := c.config.RequiredClusterID; required != "" && required != selected.ID {
		err := fmt.Errorf("%w, because its URLs name the cluster %s, expected %s: %w", ErrClosed, selected.ID, required, ErrClusterReplaced)
		c.stopClient(err)
		return nil, err
	}
	for _, vote := range votes {
		for _, seed := range vote.seeds {
			seed.isUp.Store(vote.ID == selected.ID)
		}
	}
	if next := (clusterSelection{selected.ID, isConfirmed}); next != c.selection || c.isSelectionUnsaved {
		c.selection = next
		c.isSelectionUnsaved = c.saveSelection(next) != nil
	}
	current := c.session.Load()
	if current != nil && current.hash == selected.Hash() {
		return nil, nil
	}
	c.view.Store(&leaderView{nodes: c.seeds})
	c.refreshedAt.Store(0)
	c.session.Store(&session{Cluster: selected, hash: selected.Hash()})
	return nil, nil
}

// selectCluster returns the cluster to use. isConfirmed means that a majority of the URLs has named it, now or earlier.
func (c *cluster) selectCluster(votes []clusterVote) (selected binarywrite.Cluster, isConfirmed bool, err error) {
	leading := votes[0]
	hasMajority := c.isMajority(len(leading.seeds))
	own := c.selection
	ownIndex := slices.IndexFunc(votes, func(vote clusterVote) bool { return vote.ID == own.ID })
	switch {
	case hasMajority && (!own.IsConfirmed || leading.RestoredFrom == own.ID):
		return leading.Cluster, true, nil
	case ownIndex >= 0:
		return votes[ownIndex].Cluster, own.IsConfirmed, nil
	case own.ID == "" && (len(votes) == 1 || len(leading.seeds) > len(votes[1].seeds)):
		return leading.Cluster, false, nil
	case own.ID == "":
		return selected, false, fmt.Errorf("%w: they name the clusters %s and %s", errUndecidedCluster, leading.ID, votes[1].ID)
	case hasMajority && !c.isAnyAdvertisedNodeUp():
		return leading.Cluster, true, nil
	}
	return selected, false, fmt.Errorf("%w: %d of %d name the cluster %s, expected %s", errUndecidedCluster, len(leading.seeds), len(c.seeds), leading.ID, own.ID)
}

func (c *cluster) isMajority(seedCount int) bool { return 2*seedCount > len(c.seeds) }

// clusterVote lists the URLs that have named one cluster.
type clusterVote struct {
	binarywrite.Cluster
	seeds []*node
}

// pollSeeds returns the clusters that the URLs name, the most frequent first, and the most telling error of the other URLs.
func (c *cluster) pollSeeds() (votes []clusterVote, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, c.config.RequestTimeout)
	defer cancel()
	type answer struct {
		seed      *node
		described binarywrite.Cluster
		err       error
	}
	answers := make(chan answer, len(c.seeds))
	for _, seed := range c.seeds {
		go func() {
			described, err := c.describeCluster(ctx, seed)
			answers <- answer{seed, described, err}
		}()
	}
	start := time.Now()
	for range c.seeds {
		received := <-answers
		_, isRefusal := errors.AsType[*StatusError](received.err)
		if received.err == nil || isRefusal {
			time.AfterFunc(pingMargin+time.Since(start), cancel)
		}
		if received.err != nil {
			if err == nil || isRefusal {
				err = received.err
			}
			continue
		}
		index := slices.IndexFunc(votes, func(vote clusterVote) bool { return vote.ID == received.described.ID })
		if index < 0 {
			index = len(votes)
			votes = append(votes, clusterVote{Cluster: received.described})
		}
		votes[index].seeds = append(votes[index].seeds, received.seed)
		if c.isMajority(len(votes[index].seeds)) && (!c.selection.IsConfirmed || c.selection.ID == received.described.ID) {
			break
		}
	}
	slices.SortStableFunc(votes, func(first, second clusterVote) int { return cmp.Compare(len(second.seeds), len(first.seeds)) })
	return votes, err
}

// describeCluster asks target for its cluster, which may be any.
func (c *cluster) describeCluster(ctx context.Context, target *node) (described binarywrite.Cluster, err error) {
	response, err := c.send(ctx, target, call{path: binarywrite.Path, acceptsAnyCluster: true})
	if err != nil {
		return described, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&described); err != nil {
		return described, fmt.Errorf("%s is not a sensorlog node: %w", target.url, err)
	}
	if described.ShardCount < 1 || described.ShardCount > binarywrite.MaxParts {
		return described, fmt.Errorf("%s reports %d shards, expected 1 to %d", target.url, described.ShardCount, binarywrite.MaxParts)
	}
	if !described.HasNameChecksums {
		return described, fmt.Errorf("the cluster at %s has nodes of a release before 0.5.0; upgrade them, or use that release's client", target.url)
	}
	return described, nil
}

// isAnyAdvertisedNodeUp reports whether the session's cluster answers at an address that is not among the URLs.
func (c *cluster) isAnyAdvertisedNodeUp() bool {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	advertised := c.view.Load().nodes[len(c.seeds):]
	witnessCount := min(len(advertised), maxWitnessCount)
	answers := make(chan bool, witnessCount)
	for _, index := range rand.Perm(len(advertised))[:witnessCount] {
		go func() { answers <- c.probeNode(ctx, advertised[index]) }()
	}
	for range witnessCount {
		if <-answers {
			return true
		}
	}
	return false
}

// probeNode reports whether target answers as a node of the session's cluster. An address
// that is not among the URLs receives the token only once it has answered as a sensorlog node.
func (c *cluster) probeNode(ctx context.Context, target *node) bool {
	response, err := c.send(ctx, target, call{path: pingPath})
	if err != nil {
		return false
	}
	response.Body.Close()
	current := c.session.Load()
	if current == nil || response.Header.Get(binarywrite.ClusterHeader) != "" { // send has compared the header.
		return true
	}
	// A proxy may remove the header.
	if !slices.Contains(c.seeds, target) && response.Header.Get("X-Influxdb-Build") != "sensorlog" {
		return false
	}
	described, err := c.describeCluster(ctx, target)
	if err == nil && described.Hash() != current.hash {
		c.noteOtherCluster(target)
		return false
	}
	return err == nil
}

// checkResponder returns an error if response does not, or may not, speak for the client's cluster.
func (c *cluster) checkResponder(target *node, request call, response *http.Response) error {
	current := c.session.Load()
	responder := response.Header.Get(binarywrite.ClusterHeader)
	isOther := current != nil && responder != "" && responder != binarywrite.FormatClusterHash(current.hash)
	isTolerated := request.acceptsAnyCluster && response.StatusCode == http.StatusOK
	if isOther && !isTolerated {
		if !request.acceptsAnyCluster {
			c.noteOtherCluster(target)
		}
		return fmt.Errorf("%w: %s answered %d for another cluster, expected %s", errForeignAnswer, target.url+request.path, response.StatusCode, current.ID)
	}
	if request.path == pingPath {
		return nil
	}
	if response.StatusCode == http.StatusPreconditionFailed {
		c.noteOtherCluster(target)
	}
	// Any HTTP server can refuse a request. Without the header, it takes a majority of the URLs to fail a batch.
	isAboutRequest := response.StatusCode == http.StatusRequestEntityTooLarge ||
		request.isRead && (response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusUnprocessableEntity)
	isAnonymousRefusal := responder == "" && isFinalStatus(response.StatusCode) && !isAboutRequest
	target.isRefusing.Store(isAnonymousRefusal)
	if !isAnonymousRefusal {
		return nil
	}
	refusingCount := 0
	for _, seed := range c.seeds {
		if seed.isRefusing.Load() {
			refusingCount++
		}
	}
	if slices.Contains(c.seeds, target) && c.isMajority(refusingCount) {
		return nil
	}
	return fmt.Errorf("%w: %s", errForeignAnswer, readStatusError(target, request, response).Error())
}

// isFinalStatus reports whether statusCode is a failure that does not pass by itself.
func isFinalStatus(statusCode int) bool {
	isTemporary := statusCode == http.StatusRequestTimeout || statusCode == http.StatusPreconditionFailed || statusCode == http.StatusTooManyRequests
	return statusCode >= http.StatusMultipleChoices && statusCode < http.StatusInternalServerError && !isTemporary
}
