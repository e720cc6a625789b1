package metadata

import (
	"context"
	"math/rand/v2"
	"slices"
)

// fetchMapAnonymously installs the map of the first seed or member that answers. Unlike exchangeHello, it does not announce
// this process's address, which would displace a running node of the same name.
func (a *Agent) fetchMapAnonymously(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := a.Map()
	addresses := append(sampleAddresses(a.config.Seeds), sampleAddresses(a.findAddresses(current.listNodeIDs()...))...)
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	replies := make(chan helloReply, len(addresses))
	for _, address := range addresses {
		go func() {
			reply, _ := a.helloProcedure.callAddress(ctx, address, callTimeout, helloRequest{ExpectsMap: true, MapVersion: current.Version})
			replies <- reply // It is empty after an error.
		}()
	}
	for range addresses {
		if reply := <-replies; reply.ClusterID == current.ClusterID && reply.Nonce != a.nonce && !reply.IsStale {
			if reply.Map != nil {
				_ = a.installEncoded(reply.Map) // The next hello reports an invalid map.
			}
			return
		}
	}
}

func sampleAddresses(addresses []string) (sample []string) {
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), seedSampleSize)] {
		sample = append(sample, addresses[index])
	}
	return sample
}

// reclaimAddress announces this node to all others whenever a second process of its name has found it, and may have announced itself.
func (a *Agent) reclaimAddress(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.duplicateFound:
		}
		sleep(ctx, callTimeout) // The other process's calls end.
		a.exchangeHellos(ctx, a.findAddresses(a.Map().listNodeIDs()...))
	}
}
