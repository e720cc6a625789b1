package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Run performs the run that config describes. If ctx ends first, the report
// covers the time until then and has no check. Report.Err tells whether the
// server passed; the error result is for a run that could not be completed,
// and may accompany a partial report.
func Run(ctx context.Context, config Config) (*Report, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	client := newHTTPClient(config.Target)
	defer client.close()
	if config.UsesRemoteWrite {
		if err := config.Fleet.UsePrometheusTypes(); err != nil {
			return nil, err
		}
		config.Protocol = remoteProtocol{client}
	}
	if config.Protocol == nil {
		config.Protocol = lineProtocol{client: client, gzip: config.Fleet.Gzip}
	}
	if err := requireReachable(ctx, client); err != nil {
		return nil, err
	}
	var dataChecker *checker
	var sampler *answerSampler
	if config.Check.Enabled && !config.DisableWrites {
		dataChecker = newChecker(&config, client)
		if config.Dashboards.Count > 0 && !config.Dashboards.PromQL {
			sampler = newAnswerSampler(config.Fleet)
			dataChecker.sampler = sampler
		}
		if err := dataChecker.requireEmptyPeriod(ctx); err != nil {
			return nil, err
		}
	}
	servers := newMonitor(config.Monitor, client)
	report, ledgers, err := measureLoad(ctx, &config, client, servers, sampler)
	if err != nil || dataChecker == nil {
		return report, err
	}
	if len(config.Check.FollowerURLs) > 0 {
		waitForReplicas(ctx, servers, config.RetryTimeout)
	}
	if ctx.Err() != nil {
		return report, errors.New("interrupted before the data check")
	}
	report.Check, err = dataChecker.run(ctx, ledgers)
	return report, err
}

// requireReachable fails if no URL gives any HTTP response.
func requireReachable(ctx context.Context, client *httpClient) error {
	var failures []error
	for urlIndex, baseURL := range client.URLs {
		attemptCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := client.get(attemptCtx, baseURL, "/ping", nil, discardBody)
		cancel()
		var response *statusError
		if err == nil || errors.As(err, &response) {
			return nil
		}
		client.reportFailure(urlIndex, err)
		failures = append(failures, err)
	}
	return fmt.Errorf("no server answers: %w", errors.Join(failures...))
}

// waitForReplicas returns when every replica has every committed entry, or after timeout.
func waitForReplicas(ctx context.Context, servers *monitor, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for attempt := 0; ; attempt++ {
		err := servers.readReplicaLag(ctx, servers.client.selectURL(attempt))
		// The delay also lets followers learn the commit index and apply.
		if !sleepUntil(ctx, time.Now().Add(time.Second)) || isPermanent(err) || (err == nil && servers.replicaLag.Load() == 0) {
			return
		}
	}
}

// measureLoad runs the writes and the dashboards, and samples each second until both have finished.
func measureLoad(parentCtx context.Context, config *Config, client *httpClient, servers *monitor, sampler *answerSampler) (*Report, []ledger, error) {
	queries, err := newQueryBuilder(config)
	if err != nil {
		return nil, nil, err
	}
	ctx, abort := context.WithCancelCause(parentCtx)
	defer abort(nil)
	writes := newLoad(config, client, abort)
	var preloaded *PreloadSummary
	if config.Preload > 0 {
		preloaded, err = writes.preload(ctx)
		if err != nil {
			return nil, nil, err
		}
	}
	if config.Launch.IsZero() {
		config.Launch = time.Now().Add(encodingLead)
	}
	measurementStart := config.Launch.Add(config.WarmUp)
	dispatchCtx, stopDispatch := context.WithCancel(ctx)
	defer stopDispatch()
	if config.Duration > 0 {
		var cancel context.CancelFunc
		dispatchCtx, cancel = context.WithDeadline(dispatchCtx, measurementStart.Add(config.Duration))
		defer cancel()
	}
	writes.recorder = newRecorder(measurementStart)
	var workers sync.WaitGroup
	if !config.DisableWrites {
		workers.Go(func() {
			writes.run(ctx, dispatchCtx)
			stopDispatch()
		})
	}
	if config.Dashboards.Count > 0 {
		workers.Go(func() { runDashboards(ctx, dispatchCtx, queries, sampler, writes) })
	}
	if config.Monitor.ReplicaLag {
		workers.Go(func() { servers.pollReplicaLag(dispatchCtx) })
	}
	activeCtx, finish := context.WithCancel(context.Background())
	go func() {
		workers.Wait()
		finish()
	}()
	report := sampleUntilDone(activeCtx, config, writes.recorder, servers)
	report.Preload = preloaded
	if parentCtx.Err() != nil {
		return report, writes.ledgers, nil
	}
	return report, writes.ledgers, context.Cause(ctx)
}

// sampleUntilDone closes an interval each second and when activeCtx ends, and sums those after the warm-up.
func sampleUntilDone(activeCtx context.Context, config *Config, recorder *recorder, servers *monitor) *Report {
	const sampleTimeout = 700 * time.Millisecond
	fleet := config.Fleet
	report := &Report{Profile: fleet.Config.Profile, Seed: fleet.Config.Seed, Series: fleet.CountSeries(), Concurrency: config.Concurrency, Server: newUsage()}
	for range servers.sources {
		report.Nodes = append(report.Nodes, newUsage())
	}
	var liveReadings, backfillReadings int64
	sleepUntil(activeCtx, config.Launch.Add(-encodingLead))
	servers.sampleUsage(sampleTimeout)
	for elapsed, active := time.Second, true; active; elapsed += time.Second {
		active = sleepUntil(activeCtx, config.Launch.Add(elapsed))
		interval := recorder.closeInterval()
		now := time.Now()
		interval.End, interval.UnixTime = now.Sub(config.Launch).Seconds(), float64(now.UnixMilli())/1000
		if active {
			interval.Nodes = servers.sampleUsage(sampleTimeout)
		} else {
			interval.Nodes = servers.sampleUsage(config.RequestTimeout) // No later sample makes up for this one.
		}
		interval.ReplicaLag = servers.replicaLag.Load()
		if elapsed > config.WarmUp {
			report.Seconds = interval.End - config.WarmUp.Seconds()
			liveReadings += interval.LiveReadings
			backfillReadings += interval.BackfillReadings
			report.Merges.addSample(interval.Nodes)
			for index, usage := range interval.Nodes {
				report.Nodes[index].addCounters(usage, 1)
				report.Nodes[index].ResidentBytes = max(report.Nodes[index].ResidentBytes, usage.ResidentBytes)
			}
		}
		if config.OnInterval != nil {
			config.OnInterval(interval)
		}
	}
	recorder.fillReport(report)
	report.Live.Readings, report.Backfill.Readings = liveReadings, backfillReadings
	completeReport(report, config, servers)
	return report
}

// completeReport derives the rates, and warns where a figure would mislead.
func completeReport(report *Report, config *Config, servers *monitor) {
	warn := func(format string, arguments ...any) {
		report.Warnings = append(report.Warnings, fmt.Sprintf(format, arguments...))
	}
	for index, usage := range report.Nodes {
		report.Server.addCounters(usage, 1)
		report.Server.ResidentBytes += usage.ResidentBytes
		if err := servers.sources[index].err; err != nil {
			warn("the resource use of server process %d is incomplete: %v", index+1, err)
		}
	}
	if report.Seconds > 0 {
		report.Live.ReadingsPerSecond = float64(report.Live.Readings) / report.Seconds
		report.Backfill.ReadingsPerSecond = float64(report.Backfill.Readings) / report.Seconds
	}
	if report.Server.CPUSeconds > 0 {
		report.ReadingsPerCPUSecond = float64(report.Live.Readings+report.Backfill.Readings) / report.Server.CPUSeconds
		if nodeCount := int(servers.nodeCount.Load()); nodeCount > len(report.Nodes) {
			warn("the server figures cover %d of the cluster's %d nodes", len(report.Nodes), nodeCount)
		}
		if partitionCount := config.Fleet.Config.PartitionCount; partitionCount > 1 {
			warn("the readings are those of 1 of %d partitions, while the server figures include the load of all", partitionCount)
		}
	}
	if merges := report.Merges; config.Preload > 0 && merges.FirstSegments > 0 && merges.MergeCount == 0 {
		warn("no merge ran during the measurement, so the figures omit their cost")
	}
	if late := report.Live.GeneratedLate; late*200 > report.Live.Batches {
		warn("%d of %d live batches were generated after their due time: the client lacked CPU or reached its in-flight limit", late, report.Live.Batches)
	}
}
