package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/juniper-grid/sensorlog/internal/cluster/tiering"
)

const (
	tieringPath = "/api/v1/tiering"
	// tieringRequestTimeout bounds one request of tiering or tiering run, which waits for every node.
	tieringRequestTimeout = 15 * time.Second
)

type tieringCommand struct {
	Show tieringShowCommand `cmd:"" default:"withargs" help:"Show the local and remote bytes, the backlog and any errors (the default)."`
	Set  tieringSetCommand  `cmd:"" help:"Check an object store from every node, and move old segments there from now on."`
	Run  tieringRunCommand  `cmd:"" help:"Upload all that is due, partial files too, and wait until the local copies are gone."`
}

type tieringShowCommand struct{ clientFlags }

func (c *tieringShowCommand) Run(ctx context.Context) error {
	var status tiering.Status
	if err := c.callAdmin(ctx, http.MethodGet, tieringPath, tieringRequestTimeout, &status); err != nil {
		return err
	}
	printTiering(status)
	return nil
}

func printTieringSettings(settings tiering.Settings) {
	if settings.URL == "" {
		fmt.Println("store:   none; turn tiering on with sensorlog tiering set")
		return
	}
	fmt.Printf("store:   %s, for writes older than %v; replaced objects stay for %v\n", settings.URL, settings.After, settings.Grace)
}

func printTiering(status tiering.Status) {
	printTieringSettings(status.Settings)
	fmt.Printf("remote:  %s in %d objects\n", humanize.IBytes(uint64(status.RemoteBytes)), status.ObjectCount)
	fmt.Printf("local:   %s on all replicas\n", humanize.IBytes(uint64(status.LocalBytes)))
	fmt.Printf("backlog: %s on all replicas\n", humanize.IBytes(uint64(status.BacklogBytes)))
	for _, node := range status.Nodes {
		if node.Error != "" {
			fmt.Printf("error:   %s: %s\n", node.Name, node.Error)
		}
	}
}

type tieringSetCommand struct {
	clientFlags
	Location   string `arg:"" placeholder:"URL" help:"s3://BUCKET/PREFIX, or file:///PATH on a file system that all nodes share. The S3 endpoint and credentials come from each node's environment."`
	After      string `default:"2d" placeholder:"AGE" help:"Age of a write from which it moves, such as 2d, 12h or 0s (default: 2d)."`
	Grace      string `placeholder:"PERIOD" help:"How long a replaced object stays. It must outlast a query, a backup, and the age of any disk copy that may return (default: 1d)."`
	Encryption string `placeholder:"METHOD" help:"Server-side encryption of new objects: AES256 or aws:kms (default: the bucket's)."`
	KMSKeyID   string `name:"kms-key-id" placeholder:"ID" help:"Key for --encryption aws:kms (default: the account's)."`
}

func (c *tieringSetCommand) Run(ctx context.Context) error {
	var settings tiering.Settings
	form := url.Values{"url": {c.Location}, "after": {c.After}, "grace": {c.Grace}, "encryption": {c.Encryption}, "kms_key_id": {c.KMSKeyID}}
	if err := c.changeMap(ctx, http.MethodPost, tieringPath, form, &settings); err != nil {
		return err
	}
	fmt.Println("Every node can write, read and delete there.")
	printTieringSettings(settings)
	return nil
}

type tieringRunCommand struct {
	clientFlags
	FailureTimeout time.Duration `default:"1m" placeholder:"DURATION" help:"Give up once errors have kept the backlog from shrinking for this long. The uploads continue."`
}

func (c *tieringRunCommand) Run(ctx context.Context) error {
	var status tiering.RunStatus
	for progressTime := time.Now(); ; {
		var next tiering.RunStatus
		err := c.postForm(ctx, tieringPath+"/run", url.Values{"cursor": {status.Cursor}}, tieringRequestTimeout, &next)
		if err != nil && (status.Cursor == "" || time.Since(progressTime) > c.FailureTimeout || sleep(ctx, time.Second) != nil) {
			return err
		} else if err != nil {
			continue
		}
		hasErrors := slices.ContainsFunc(next.Nodes, func(node tiering.NodeStatus) bool { return node.Error != "" })
		if !hasErrors || next.RemoteBytes > status.RemoteBytes {
			progressTime = time.Now()
		}
		status = next
		if status.IsDone {
			printTiering(status.Status)
			return nil
		}
		if time.Since(progressTime) > c.FailureTimeout {
			printTiering(status.Status)
			return fmt.Errorf("local copies remain, and nothing was uploaded for %v; see the errors above", c.FailureTimeout)
		}
	}
}
