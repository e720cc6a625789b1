package main

import (
	"context"
	"net/http"
	"slices"
)

// urlProbe sends a read-only request to the only URL of flags. An error means that other URLs are preferable.
type urlProbe func(ctx context.Context, flags clientFlags) error

func probeReadiness(ctx context.Context, flags clientFlags) error {
	return flags.callAdmin(ctx, http.MethodGet, "/ready", statusTimeout, new(any))
}

// probeMetadataGroup lists the tokens, which is a linearizable read of the metadata group.
func probeMetadataGroup(ctx context.Context, flags clientFlags) error {
	return flags.callAdmin(ctx, http.MethodGet, tokensPath, statusTimeout, new(any))
}

// selectURL returns the flags of a probe of baseURL.
func (f clientFlags) selectURL(baseURL string) clientFlags {
	f.URL = []string{baseURL}
	f.isFinal = false
	return f
}

// prepareChange returns the flags for a change whose delayed copy could undo a later one.
// Each of probes reorders the URLs, so the last one that passes at any URL determines the first URL.
func (f clientFlags) prepareChange(ctx context.Context, probes ...urlProbe) clientFlags {
	for _, probe := range probes {
		f.deferUnresponsiveURLs(ctx, probe)
	}
	f.isFinal = true
	return f
}

// prepareMetadataChange is prepareChange for a change of the cluster map.
// Readiness alone does not identify a partitioned node, because no node is ready while any shard has no leader.
func (f clientFlags) prepareMetadataChange(ctx context.Context) clientFlags {
	return f.prepareChange(ctx, probeReadiness, probeMetadataGroup)
}

// deferUnresponsiveURLs moves the leading URLs at which probe fails to the end, with those that time out last.
func (f *clientFlags) deferUnresponsiveURLs(ctx context.Context, probe urlProbe) (haveAllFailed bool) {
	var unready, timedOut []string
	remaining := f.URL
	for ; len(remaining) > 0 && len(remaining)+len(unready) > 1; remaining = remaining[1:] {
		if err := probe(ctx, f.selectURL(remaining[0])); err == nil {
			break
		} else if isTimeout(err) {
			timedOut = append(timedOut, remaining[0])
		} else {
			unready = append(unready, remaining[0])
		}
	}
	f.URL = slices.Concat(remaining, unready, timedOut)
	return len(remaining) == 0
}
