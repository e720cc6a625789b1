package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
)

type statusCommand struct {
	clientFlags
	// These flags have their own variables, since SENSORLOG_SHARDS and SENSORLOG_JSON belong to other commands.
	Shards        bool          `env:"SENSORLOG_STATUS_SHARDS" help:"List every shard."`
	JSON          bool          `env:"SENSORLOG_STATUS_JSON" help:"Print the body of /api/v1/cluster."`
	Check         bool          `env:"SENSORLOG_STATUS_CHECK" help:"Exit with status 1 unless the cluster is healthy."`
	Wait          time.Duration `env:"SENSORLOG_STATUS_WAIT" placeholder:"DURATION" help:"Like --check, but first wait up to this long for a healthy cluster. Without --check, a reached series or directory limit passes, as does paused retention."`
	AllowDegraded bool          `env:"SENSORLOG_STATUS_ALLOW_DEGRADED" help:"Like --check, but require only that every shard has a leader."`
}

// statusPollInterval is the time between the requests of --wait.
const statusPollInterval = 250 * time.Millisecond

func (c *statusCommand) Run(ctx context.Context) error {
	deadline := time.Now().Add(c.Wait)
	for {
		status, err := c.fetchStatus(ctx)
		if err == nil {
			err = c.checkHealth(status)
			if err == nil || !time.Now().Before(deadline) {
				return errors.Join(c.printStatus(status), err)
			}
		} else if !time.Now().Before(deadline) {
			return err
		}
		if err := sleep(ctx, statusPollInterval); err != nil {
			return err
		}
	}
}

func (c *statusCommand) checkHealth(status clusterstatus.Status) error {
	if !c.Check && status.IsOnlyAtLimits() { // Only a rolling restart raises a limit, and each of its steps ends with --wait.
		return nil
	}
	health := status.Health
	isChecked := c.Check || c.Wait > 0 || c.AllowDegraded
	if !isChecked || health == clusterstatus.Healthy || health == clusterstatus.Degraded && c.AllowDegraded {
		return nil
	}
	return fmt.Errorf("the cluster is %s", health)
}

func (c *statusCommand) printStatus(status clusterstatus.Status) error {
	if c.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	}
	fmt.Printf("Cluster %s: %s; %s\n%s\n\n", status.ClusterID, status.Summarize(), status.Health, describeFormat(status))
	if err := printNodes(os.Stdout, status); err != nil {
		return err
	}
	fmt.Print(describeStorage(status))
	if c.Shards {
		if err := printShards(os.Stdout, status); err != nil {
			return err
		}
	}
	if status.IsScoped {
		fmt.Println("\nThe token has a scope, so sizes, log positions and problems are omitted.")
	}
	for _, problem := range status.Problems {
		fmt.Printf("\n%s: %s\n  %s\n", problem.Condition, formatList(problem.Subjects), problem.Remedy)
	}
	return nil
}

// describeStorage returns the lines about tiering and about the disk that is full first, or nothing.
func describeStorage(status clusterstatus.Status) (lines string) {
	var tieredBytes, backlogBytes int64
	var first clusterstatus.NodeStatus
	for _, node := range status.Nodes {
		tieredBytes, backlogBytes = tieredBytes+node.TieredBytes, backlogBytes+node.TieringBacklogBytes
		if node.SecondsUntilFull > 0 && (first.Name == "" || node.SecondsUntilFull < first.SecondsUntilFull) {
			first = node
		}
	}
	if tieredBytes+backlogBytes > 0 {
		lines += fmt.Sprintf("\nThe object store has %s; the backlog is %s on all replicas.\n", humanize.IBytes(uint64(tieredBytes)), humanize.IBytes(uint64(backlogBytes)))
	}
	if first.Name != "" {
		var start time.Time
		remaining := humanize.RelTime(start, start.Add(time.Duration(first.SecondsUntilFull)*time.Second), "", "")
		lines += fmt.Sprintf("\nAt the rate of the last hour, the disk of %s is full first, in %s.\n", first.Name, strings.TrimSpace(remaining))
	}
	return lines
}

// describeFormat names the cluster's format version and, during an upgrade, the nodes that hold it back.
func describeFormat(status clusterstatus.Status) string {
	var awaitedNames []string
	isUpgrading := false
	for _, node := range status.Nodes {
		if node.SupportedFormat > status.FormatVersion {
			isUpgrading = true
		} else {
			awaitedNames = append(awaitedNames, node.Name)
		}
	}
	description := fmt.Sprintf("Format version %d", status.FormatVersion)
	if isUpgrading && len(awaitedNames) > 0 {
		description += "; it is raised once these nodes run the new release: " + formatList(awaitedNames)
	}
	return description
}

func printNodes(output io.Writer, status clusterstatus.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tZONE\tHTTP ADDRESS\tREPLICAS\tLEADERS\tDATA\tFREE")
	for _, node := range status.Nodes {
		diskSize := "-"
		freeSize := "-"
		if node.IsReachable && !status.IsScoped {
			diskSize, freeSize = humanize.IBytes(uint64(node.DiskBytes)), humanize.IBytes(uint64(node.FreeBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n",
			node.Name, node.State, cmp.Or(node.Zone, "-"), node.HTTPAddress, node.ReplicaCount, node.LeaderCount, diskSize, freeSize)
	}
	return table.Flush()
}

func printShards(output io.Writer, status clusterstatus.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSHARD\tLEADER\tTERM\tCOMMIT\tSERIES\tDATA\tREPLICAS (STATE, MATCH INDEX)")
	for _, shard := range status.ListGroups() {
		var replicas []string
		for _, replica := range shard.Replicas {
			replicas = append(replicas, fmt.Sprintf("%s (%s, %s)", replica.Node, replica.State, formatOptional(replica.MatchIndex)))
		}
		diskSize := "?"
		if shard.DiskBytes != nil {
			diskSize = humanize.IBytes(uint64(*shard.DiskBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\t%s\n", clustermap.FormatShard(shard.ID), cmp.Or(shard.Leader, "-"), shard.Term,
			shard.CommitIndex, formatOptional(shard.SeriesCount), diskSize, strings.Join(replicas, "  "))
	}
	return table.Flush()
}

// formatOptional prints a question mark for an unknown value.
func formatOptional[Value any](value *Value) string {
	if value == nil {
		return "?"
	}
	return fmt.Sprint(*value)
}
