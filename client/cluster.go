package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	leaderRefreshInterval     = 30 * time.Second
	leaderRefreshAfterFailure = time.Second
	// minDirectBytes is the size from which a leader's parts get their own request.
	// Forwarding fewer bytes costs the cluster less than another request does
	// (journal/client-protocol.md).
	minDirectBytes = 64 << 10
)

// cluster is the client's view of the nodes. Any node accepts any part, so a stale
// view costs only a forwarding step.
type cluster struct {
	// stallCheckInterval, unless zero, replaces defaultStallCheckInterval. Tests use it.
	stallCheckInterval time.Duration

	ctx        context.Context
	stopClient func(cause error) // Ends ctx.
	config     *Config
	httpClient *http.Client
	scheme     string
	seeds      []*node

	session            atomic.Pointer[session]
	handshake          singleflight.Group
	selection          clusterSelection // Guarded by handshake.
	isSelectionUnsaved bool             // Guarded by handshake.
	saveSelection      func(clusterSelection) error
	confirmationTime   atomic.Pointer[time.Time] // When to ask the URLs again; nil if that is not pending.
	// polledAt is when the latest pollSeeds ended, and pollStartedAt when the running one began; nil for none.
	polledAt, pollStartedAt atomic.Pointer[time.Time]

	view         atomic.Pointer[leaderView]
	isRefreshing atomic.Bool
	refreshedAt  atomic.Int64 // Unix nanoseconds.
}

// leaderView is immutable.
type leaderView struct {
	nodes   []*node // The seeds, then the other advertised addresses.
	leaders []*node // By shard; nil where unknown.
	// isScoped means that the token has a scope. One node then gets all parts, so that it refuses a batch as a whole.
	isScoped bool
}

func newCluster(config *Config) (*cluster, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no URL is given")
	}
	c := &cluster{config: config, scheme: "http", saveSelection: func(clusterSelection) error { return nil }}
	for _, address := range config.URLs {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("URL %q is invalid, expected http://HOST:PORT or https://HOST:PORT", address)
		}
		if parsed.Scheme == "https" {
			c.scheme = parsed.Scheme
		}
		seed := &node{url: strings.TrimRight(address, "/")}
		seed.isUp.Store(true)
		c.seeds = append(c.seeds, seed)
	}
	c.view.Store(&leaderView{nodes: c.seeds})
	c.httpClient = &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
			TLSClientConfig: config.TLS, MaxIdleConnsPerHost: config.MaxInFlight + 2, IdleConnTimeout: 5 * time.Minute,
			WriteBufferSize: 64 << 10,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return c, nil
}

// selectNode returns a random node that is up and is not avoided, preferring the configured URLs, or failing that any configured URL.
// A node that has recently been unavailable may be cut off from its peers, so such nodes come last, and take turns.
func (c *cluster) selectNode(avoided *node) *node {
	var selected *node
	var selectedAt time.Time
	for _, candidates := range [...][]*node{c.seeds, c.view.Load().nodes} {
		first := rand.IntN(len(candidates))
		for offset := range candidates {
			candidate := candidates[(first+offset)%len(candidates)]
			if candidate == avoided || !c.isUsable(candidate) {
				continue
			}
			unavailableAt := candidate.unavailableAt.Load()
			if !isWithin(unavailableAt, unavailablePeriod) {
				return candidate
			} else if selected == nil || unavailableAt.Before(selectedAt) {
				selected, selectedAt = candidate, *unavailableAt
			}
		}
	}
	if selected != nil {
		return selected
	}
	if avoided != nil && avoided.isUp.Load() {
		return avoided
	}
	return c.seeds[rand.IntN(len(c.seeds))]
}

// getJSON decodes the answer of any node to a GET of path.
func (c *cluster) getJSON(path string, destination any) error {
	ctx, cancel := context.WithTimeout(c.ctx, c.config.RequestTimeout)
	defer cancel()
	return c.call(ctx, c.selectNode(nil), call{path: path}, func(body io.Reader) error {
		return json.NewDecoder(body).Decode(destination)
	})
}

// refreshLeaders updates the view in the background if it is older than maxAge.
func (c *cluster) refreshLeaders(maxAge time.Duration) {
	if c.config.DisableRouting || time.Since(time.Unix(0, c.refreshedAt.Load())) < maxAge {
		return
	}
	wasRefreshing := c.isRefreshing.Swap(true)
	if wasRefreshing {
		return
	}
	go func() {
		defer c.isRefreshing.Store(false)
		var status clusterStatus
		err := c.getJSON("/api/v1/cluster", &status)
		current := c.session.Load()
		if err == nil && current != nil && status.ClusterID == current.ID { // A token may lack the right; writes work without it.
			c.view.Store(c.buildView(&status))
		}
		c.refreshedAt.Store(time.Now().UnixNano())
	}()
}

type clusterStatus struct {
	ClusterID string `json:"cluster_id"`
	IsScoped  bool   `json:"is_scoped"`
	Nodes     []struct {
		Name        string `json:"name"`
		HTTPAddress string `json:"http_address"`
	} `json:"nodes"`
	Shards []struct {
		Leader string `json:"leader"`
	} `json:"shards"`
}

// buildView keeps the health of known addresses. A new one is down until it passes
// probeNode, because it may be unreachable from here, or belong to another server.
func (c *cluster) buildView(status *clusterStatus) *leaderView {
	view := &leaderView{nodes: slices.Clone(c.seeds), isScoped: status.IsScoped}
	nodeByURL := map[string]*node{}
	nodeByName := map[string]*node{}
	for _, known := range c.view.Load().nodes {
		nodeByURL[known.url] = known
	}
	for _, advertised := range status.Nodes {
		address := c.scheme + "://" + advertised.HTTPAddress
		member := nodeByURL[address]
		if member == nil {
			member = &node{url: address}
		}
		nodeByName[advertised.Name] = member
		if !slices.Contains(c.seeds, member) {
			view.nodes = append(view.nodes, member)
		}
	}
	for _, shard := range status.Shards {
		view.leaders = append(view.leaders, nodeByName[shard.Leader])
	}
	return view
}

// routeParts assigns parts to nodes, keeping their order. The leader of the most bytes
// takes all parts, except those of leaders with minDirectBytes. With ignoreLeaders any
// node takes them all, in case the usual one is cut off from its peers.
func (c *cluster) routeParts(parts []*part, ignoreLeaders bool) map[*node][]*part {
	c.refreshLeaders(leaderRefreshInterval)
	view := c.view.Load()
	findLeader := func(p *part) *node {
		if ignoreLeaders || int(p.Shard) >= len(view.leaders) {
			return nil
		}
		return view.leaders[p.Shard]
	}
	var primary *node
	bytesByLeader := map[*node]int{}
	for _, p := range parts {
		if leader := findLeader(p); leader != nil && c.isUsable(leader) {
			bytesByLeader[leader] += len(p.sent.Rows)
			if bytesByLeader[leader] > bytesByLeader[primary] {
				primary = leader
			}
		}
	}
	if primary == nil {
		primary = c.selectNode(nil)
	}
	routes := map[*node][]*part{}
	for _, p := range parts {
		target := findLeader(p)
		if bytesByLeader[target] < minDirectBytes || view.isScoped {
			target = primary
		}
		routes[target] = append(routes[target], p)
	}
	return routes
}
