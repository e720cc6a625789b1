package ingest

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A retry on another node has hardly any cached source. Parsing its lines with names, only to number them after the lookup, would cost
// several times as much as the first attempt. So the node reads just the source keys, caches their IDs, and then parses the lines as
// cached ones. The prefetch changes nothing but the cache, and lookUpUncachedSources covers what it omits (journal/source-lookup.md).

// maxPrefetchBytes bounds the text that one prefetch scans, and so its memory and the size of its lookups.
const maxPrefetchBytes = 4 << 20

// uncachedSource is one spelling that a prefetch looks up.
type uncachedSource struct {
	hash sourceHash
	key  []byte
	// routeIndex is the index of its sharding.Key in sourcePrefetch.routeKeys, or -1 if hashing gives its shard.
	routeIndex int
}

// sourcePrefetch is the state of one call of prefetchSources.
type sourcePrefetch struct {
	sources   []uncachedSource
	routeKeys []sharding.Key
	// requests and groups are parallel.
	requests []replica.Part
	groups   []sourceGroup
	// isComplete means that every uncached source up to the end of the text is described or does not exist.
	isComplete bool
}

// sourceGroup lists the sources in one lookup.
type sourceGroup struct {
	route         sharding.Route
	sourceIndexes []int // In sourcePrefetch.sources.
}

// mayPrefetchSources is false for a request with a scope, whose entries of the cache must have passed checkSeries and checkFarms.
func (r *requestState) mayPrefetchSources() bool {
	return r.scope == nil && r.writer.config.Format.Allows(topology.Format6) && r.cache.usedBytes.Load() < r.cache.limitBytes
}

// needsPrefetch reports whether most of the next count lines have an uncached source.
func (p *lineParser) needsPrefetch(count int) bool {
	if !p.mayPrefetch || !p.request.lookup.hasMiss {
		return false
	}
	uncachedCount := 0
	for index, next := range p.lookaheads[:count] {
		if _, isIgnored := p.text.skipIgnoredLine(next.start); !isIgnored && p.request.lookup.sources[index].layout == nil {
			uncachedCount++
		}
	}
	return 2*uncachedCount > count
}

// prefetchSources caches the existing sources of the lines from position on.
func (p *lineParser) prefetchSources(position int) error {
	r := p.request
	p.mayPrefetch = false
	// A gateway retries several batches at once. The others wait for the first one's prefetch, which has their sources too.
	finished, firstHash := make(chan struct{}), r.lookup.hashes[0]
	if running, isRunning := r.writer.runningPrefetches.LoadOrStore(firstHash, finished); !isRunning {
		defer close(finished)
		defer r.writer.runningPrefetches.Delete(firstHash)
	} else if err := r.waitForPrefetch(running.(chan struct{})); err != nil {
		return err
	}
	var prefetch sourcePrefetch
	if err := p.collectUncachedSources(&prefetch, position); err != nil || len(prefetch.sources) == 0 {
		return err
	}
	var routes []sharding.Route
	if len(prefetch.routeKeys) > 0 {
		deadline := r.findLookupDeadline()
		if time.Until(deadline) < minLookupTime {
			return nil
		}
		var err error
		if routes, err = r.writer.router.FindAssignedRoutes(prefetch.routeKeys, deadline, r.releaseForDirectory); err != nil {
			return r.resumeParsing() // routeRows waits for the directory, unless every line is invalid.
		}
	}
	r.buildLookups(&prefetch, routes)
	if len(prefetch.requests) > 0 {
		isOverloaded, err := r.sendLookups(prefetch.requests, len(p.text))
		if err != nil {
			return err
		}
		slotErr := r.acquireSlot()
		r.learnDescriptions(&prefetch)
		if isOverloaded { // Rows with names would cost several times as much, and probably time out too.
			return ErrQueueFull
		} else if slotErr != nil {
			return slotErr
		}
	}
	r.hasOnlyNewSources = prefetch.isComplete && len(r.namedHashes) == 0
	return r.resumeParsing()
}

// waitForPrefetch waits for another request's prefetch, for as long as a lookup may take.
func (r *requestState) waitForPrefetch(finished <-chan struct{}) error {
	r.releaseForDirectory()
	select {
	case <-finished:
	case <-time.After(time.Until(r.findLookupDeadline())):
	}
	if err := r.reenterWindow(len(r.parser.text)); err != nil {
		return err
	}
	return r.acquireSlot()
}

// releaseForDirectory is releaseSlots, but a deferred request keeps its slot of the write window, which holds up no live write.
func (r *requestState) releaseForDirectory() {
	r.slot.Release()
	if !r.isDeferred {
		r.windowSlot.Release()
	}
}

// resumeParsing returns once the request holds a core.
func (r *requestState) resumeParsing() error {
	if r.slot.IsHeld() {
		return nil
	}
	return r.acquireSlot()
}

// collectUncachedSources sets sources, routeKeys and isComplete. It may take the text in a string for a line, which costs only a lookup.
func (p *lineParser) collectUncachedSources(prefetch *sourcePrefetch, position int) error {
	r, text := p.request, p.text
	limit := min(position+maxPrefetchBytes, len(text))
	isCollected := map[sourceHash]bool{}
	var keys []byte
	for nextYield := position + yieldBytes; position < limit; {
		count := p.lookUpSources(position)
		for index, next := range p.lookaheads[:count] {
			hash := r.lookup.hashes[index]
			if r.lookup.sources[index].layout != nil || text.byteAt(next.start) == '#' || isCollected[hash] {
				continue
			}
			isCollected[hash] = true
			if end, problem := p.parseSource(next.start); problem.cause != causeNone || end != next.prefixEnd {
				continue
			}
			keys = append(keys, p.key...) // Earlier keys stay in the array that they were appended to.
			source := uncachedSource{hash: hash, key: keys[len(keys)-len(p.key):], routeIndex: -1}
			if routeKey := r.writer.layout.FindKey(p.key); routeKey != (sharding.Key{}) {
				if count := len(prefetch.routeKeys); count == 0 || prefetch.routeKeys[count-1] != routeKey {
					prefetch.routeKeys = append(prefetch.routeKeys, routeKey)
				}
				source.routeIndex = len(prefetch.routeKeys) - 1
			}
			prefetch.sources = append(prefetch.sources, source)
		}
		position = text.findNewline(p.lookaheads[count-1].prefixEnd) + 1
		if len(keys)+len(prefetch.sources)*prefetchBytesPerSource > maxPrefetchBytes {
			break
		}
		if position >= nextYield {
			nextYield = position + yieldBytes
			if err := r.yieldSlot(); err != nil {
				return err
			}
		}
	}
	prefetch.isComplete = position >= len(text)
	return nil
}

// prefetchBytesPerSource is about the memory of a collected source beside its key.
const prefetchBytesPerSource = 128

// buildLookups sets requests and groups. routes is parallel to routeKeys.
func (r *requestState) buildLookups(prefetch *sourcePrefetch, routes []sharding.Route) {
	stalls := r.flow.loadStalls()
	groupIndex := 0
	for index := range prefetch.sources {
		source := &prefetch.sources[index]
		var route sharding.Route
		if source.routeIndex >= 0 {
			route = routes[source.routeIndex]
		} else {
			route.Destination = r.writer.layout.HashSource(source.key)
			route.Epoch = sharding.JoinEpochs(r.directoryEpoch, r.writer.router.LoadEpoch(route.Shard))
		}
		if route.Shard == sharding.NoShard || stalls.Includes(route.Shard) {
			continue
		}
		if groupIndex == len(prefetch.groups) || prefetch.groups[groupIndex].route != route {
			groupIndex = slices.IndexFunc(prefetch.groups, func(group sourceGroup) bool { return group.route == route })
		}
		if groupIndex < 0 {
			groupIndex = len(prefetch.groups)
			prefetch.groups = append(prefetch.groups, sourceGroup{route: route})
			prefetch.requests = append(prefetch.requests, replica.Part{Shard: route.Shard, Command: store.BeginSourceLookup(route.Epoch)})
		}
		if request := &prefetch.requests[groupIndex]; len(request.Command) < maxLookupBytes {
			request.Command = wire.AppendBytes(request.Command, source.key)
			prefetch.groups[groupIndex].sourceIndexes = append(prefetch.groups[groupIndex].sourceIndexes, index)
		} else {
			prefetch.isComplete = false
		}
	}
}

// learnDescriptions caches the sources that the leaders have described.
func (r *requestState) learnDescriptions(prefetch *sourcePrefetch) {
	// Entries in the order of their lines let the next request read the cache in sequence.
	resolved := make([]resolvedRow, len(prefetch.sources))
	groups := make([][]resolvedRow, len(prefetch.sources))
	for index, group := range prefetch.groups {
		request := &prefetch.requests[index]
		descriptions, err := row.DecodeDescriptions(request.Resolution)
		if request.Outcome != replica.Described || err != nil || len(descriptions.Sources) > len(group.sourceIndexes) {
			prefetch.isComplete = false
			continue
		}
		table := newNameTable(descriptions.Names)
		isUsable := table.hasOnlyLineNames && sharding.DirectoryEpochOf(group.route.Epoch) == r.directoryEpoch
		prefetch.isComplete = prefetch.isComplete && isUsable && len(descriptions.Sources) == len(group.sourceIndexes)
		for ordinal, described := range descriptions.Sources {
			if sourceIndex := group.sourceIndexes[ordinal]; isUsable && len(described.Fields) > 0 {
				source := &prefetch.sources[sourceIndex]
				resolved[sourceIndex] = resolvedRow{
					hash: source.hash, source: described.ID, destination: group.route.Destination, epoch: group.route.Epoch,
					key: source.key, described: described.Fields, describedNames: table,
				}
				groups[sourceIndex] = resolved[sourceIndex : sourceIndex+1]
				r.prefetchedSourceCount++
			}
		}
	}
	r.cacheGroups(groups)
	prefetch.isComplete = prefetch.isComplete && r.cache.usedBytes.Load() < r.cache.limitBytes
}
