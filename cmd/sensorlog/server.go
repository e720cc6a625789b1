package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"regexp"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/api/httpapi"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// shutdownTimeout bounds each of the two phases of a shutdown: finishing requests, and handing over leadership.
const shutdownTimeout = 5 * time.Second

var nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// byteSize is a flag value such as 512MiB or 4GB.
type byteSize int64

func (size *byteSize) UnmarshalText(text []byte) error {
	parsed, err := humanize.ParseBytes(string(text))
	if err != nil || parsed > math.MaxInt64/100 {
		return fmt.Errorf("%q is not a size such as 512MiB or 4GB", text)
	}
	*size = byteSize(parsed)
	return nil
}

type serverCommand struct {
	Name    string   `required:"" help:"Name of this node, unique in the cluster."`
	DataDir string   `required:"" type:"path" placeholder:"DIR" help:"Data directory; created if absent."`
	Seeds   []string `required:"" placeholder:"ADDRESS" help:"Peer addresses of the founding nodes. A node that is not listed joins through them."`

	HTTPAddress          string `group:"Network" default:"127.0.0.1:8086" help:"Listen address for clients."`
	PeerAddress          string `group:"Network" default:"127.0.0.1:7086" help:"Listen address for other nodes."`
	AdvertiseHTTPAddress string `group:"Network" placeholder:"ADDRESS" help:"Client address shown in the cluster status (default: --http-address)."`
	AdvertisePeerAddress string `group:"Network" placeholder:"ADDRESS" help:"Address that other nodes dial (default: --peer-address)."`

	serverTLSFlags

	TieringS3Endpoint string `name:"tiering-s3-endpoint" group:"Tiering" env:"SENSORLOG_TIERING_S3_ENDPOINT,SENSORLOG_S3_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"S3-compatible server of sensorlog tiering (default: Amazon S3). The credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, an AWS profile or a role."`
	TieringS3Region   string `name:"tiering-s3-region" group:"Tiering" env:"SENSORLOG_TIERING_S3_REGION,SENSORLOG_S3_REGION,AWS_REGION,AWS_DEFAULT_REGION" placeholder:"NAME" help:"Region of its bucket (default: as the server reports)."`

	Shards      int           `group:"Placement" help:"Number of shards of a new cluster (default: 120). sensorlog shard add raises it later."`
	ShardKey    string        `group:"Placement" help:"Tag that selects a source's shard, fixed when the cluster is created (default: turbine)."`
	LocalityKey *string       `group:"Placement" placeholder:"TAG" help:"Tag whose sources are kept on few shards, fixed when the cluster is created. An empty value hashes the shard key instead (default: farm)."`
	GroupSize   int           `group:"Placement" default:"112" help:"Most turbines of one farm that are assigned to one shard together. A smaller value spreads a small fleet over more machines."`
	Zone        string        `group:"Placement" help:"Failure domain, such as an availability zone or a rack."`
	Host        string        `group:"Placement" help:"Physical machine (default: the host name)."`
	HealDelay   time.Duration `group:"Placement" default:"5m" help:"Time after which an unreachable node's replicas are rebuilt elsewhere."`

	MemoryLimit    byteSize      `group:"Resources" placeholder:"SIZE" help:"Memory for the heap, which sizes all buffers and caches (default: 75% of the machine or cgroup, with buffers sized as for at most 4GiB)."`
	SeriesLimit    int           `group:"Resources" default:"2000000" help:"Maximum number of series in one shard."`
	DirectoryLimit int           `group:"Resources" help:"Maximum number of turbines plus farms' shards in the directory. The default is one for each 512 bytes of --memory-limit, up to 2000000."`
	CatchUp        string        `group:"Resources" default:"auto" enum:"auto,entries" help:"How a lagging replica catches up: auto chooses between segments and entries; entries is plain Raft."`
	EntryRetention byteSize      `group:"Resources" default:"1GiB" help:"With --catch-up entries, the entries kept in memory for lagging replicas, up to half of what the memtables leave free of their share of --memory-limit."`
	SealSize       byteSize      `group:"Resources" placeholder:"SIZE" help:"Size at which a shard's memtable becomes a segment (default: derived from --memory-limit)."`
	ScaleDown      int           `group:"Resources" default:"1" hidden:"" help:"For measurements with the shard profile: divides the size of merged segments, and the rows that justify a rollup."`
	BatchDelay     time.Duration `group:"Resources" default:"25ms" help:"Longest wait of a write for concurrent ones, to share messages and syncs with them. 0 gives the lowest latency, at about three times the CPU."`
	TransferRate   byteSize      `group:"Resources" default:"256MiB" help:"Bytes per second at which this node receives segments that no write waits for."`
	WitnessDir     string        `group:"Resources" default:"/dev/shm" type:"path" help:"Directory on tmpfs for the evidence that the data directory is not an old copy."`
	LogLevel       slog.Level    `group:"Resources" default:"info" help:"debug, info, warn or error."`

	restore *node.Restore
}

func (c *serverCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig(ctx)
	if err != nil {
		return err
	}
	n, err := node.Open(config)
	if err != nil {
		return err
	}
	defer n.Close()
	listener, err := net.Listen("tcp", c.HTTPAddress)
	if err != nil {
		return err
	}
	server := httpapi.Serve(listener, n, config)
	if err := n.Start(ctx); err != nil {
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	server.Activate()
	if !runqueue.IsSupported() {
		config.Logger.Warn("this build cannot limit thread wake-ups, and takes up to a quarter more CPU time; build with the Go release in go.mod, without -tags purego", "go_version", runtime.Version())
	}
	config.Logger.Info("serving", "http_address", c.HTTPAddress, "peer_address", c.PeerAddress, "tls", c.TLSDir != "", "cluster", n.Agent.Map().ClusterID)

	// The node keeps running while requests finish, so it outlives ctx.
	runCtx, stopRun := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRun()
	runResult := make(chan error, 1)
	go func() { runResult <- n.Run(runCtx) }()
	select {
	case <-ctx.Done():
	case err = <-runResult:
	case err = <-server.Failure():
	}
	if errors.Is(err, mapsync.ErrRemoved) {
		config.Logger.Info(err.Error())
		server.ReportRemoval(ctx, c.Name)
		err = nil
	}
	config.Logger.Info("stopping")
	requestsCtx, cancel := context.WithTimeout(runCtx, shutdownTimeout)
	defer cancel()
	server.Shutdown(requestsCtx)
	stopRun()
	handoverCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return errors.Join(err, n.Stop(handoverCtx))
}

func (c *serverCommand) buildConfig(ctx context.Context) (node.Config, error) {
	if err := c.checkFlags(ctx); err != nil {
		return node.Config{}, err
	}
	peerTLS, httpTLS, tlsErr := c.loadTLSConfigs()
	node.ConfigureProcessors()
	budget, memoryErr := node.ConfigureMemory(int64(c.MemoryLimit))
	hostName, hostErr := os.Hostname()
	catchUp := replica.CatchUpAuto
	if c.CatchUp == "entries" {
		catchUp = replica.CatchUpEntries
	}
	return node.Config{
		Name: c.Name, Zone: c.Zone, Host: cmp.Or(c.Host, hostName), DataDirectory: c.DataDir, WitnessDirectory: c.WitnessDir,
		PeerAddress: c.PeerAddress, AdvertisedPeerAddress: c.AdvertisePeerAddress, Seeds: c.Seeds,
		HTTPAddress: c.HTTPAddress, AdvertisedHTTPAddress: c.AdvertiseHTTPAddress, PeerTLS: peerTLS, HTTPTLS: httpTLS,
		ObjectStore: objectstore.Config{Endpoint: c.TieringS3Endpoint, Region: c.TieringS3Region},
		LocalityKey: c.LocalityKey, GroupSize: c.GroupSize, DirectoryLimit: c.DirectoryLimit,
		ShardCount: c.Shards, ShardKey: c.ShardKey, HealDelay: c.HealDelay, Restore: c.restore,
		CatchUp: catchUp, EntryRetentionBytes: int64(c.EntryRetention), SeriesLimitPerShard: c.SeriesLimit, Memory: budget,
		SealBytes: int64(c.SealSize), ScaleDown: c.ScaleDown, TransferBytesPerSecond: int64(c.TransferRate), MaxBatchDelay: c.BatchDelay,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel})).With("node", c.Name),
	}, errors.Join(tlsErr, memoryErr, hostErr)
}

func (c *serverCommand) checkFlags(ctx context.Context) error {
	switch {
	case !nodeNamePattern.MatchString(c.Name):
		return fmt.Errorf("--name is %q, expected 1 to 128 letters, digits, dots, hyphens or underscores", c.Name)
	case c.Shards < 0 || c.Shards > clustermap.MaxShardCount:
		return fmt.Errorf("--shards is %d, expected 1 to %d", c.Shards, clustermap.MaxShardCount)
	case c.MemoryLimit != 0 && c.MemoryLimit < node.MinMemoryLimit:
		return fmt.Errorf("--memory-limit is %d bytes, expected at least %s", c.MemoryLimit, humanize.IBytes(node.MinMemoryLimit))
	case c.SeriesLimit < 1:
		return fmt.Errorf("--series-limit is %d, expected at least 1", c.SeriesLimit)
	case c.HealDelay < 0:
		return fmt.Errorf("--heal-delay is %v, expected 0 or more", c.HealDelay)
	case c.BatchDelay < 0 || c.BatchDelay > time.Second:
		return fmt.Errorf("--batch-delay is %v, expected 0 to 1s", c.BatchDelay)
	case len(c.Seeds) == 0:
		return errors.New("--seeds is empty, expected the peer addresses of the founding nodes")
	}
	for _, address := range append([]string{c.HTTPAddress, c.PeerAddress, cmp.Or(c.AdvertisePeerAddress, c.PeerAddress)}, c.Seeds...) {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || port == "0" {
			return fmt.Errorf("address %q is not of the form host:port with a non-zero port", address)
		}
	}
	for _, address := range []string{c.HTTPAddress, c.PeerAddress} {
		if isLoopback, err := node.IsLoopback(ctx, address); err != nil {
			return err
		} else if !isLoopback && !c.Insecure && c.TLSDir == "" {
			return fmt.Errorf("%s is not a loopback address: anyone who reaches it could read, write and administer; pass --tls-dir (see sensorlog certificates --help), or --insecure to allow that", address)
		}
	}
	return nil
}
