package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/metadata"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

type statusCommand struct {
	clientFlags
	// These flags have their own variables, since SENSORLOG_SHARDS and SENSORLOG_JSON belong to other commands.
	Shards bool `env:"SENSORLOG_STATUS_SHARDS" help:"List every shard."`
	JSON   bool `env:"SENSORLOG_STATUS_JSON" help:"Print the body of /api/v1/cluster."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	}
	fmt.Printf("Cluster %s: %s\n%s\n\n", status.ClusterID, status.Summarize(), describeFormat(status))
	if err := printNodes(os.Stdout, status); err != nil {
		return err
	}
	if c.Shards {
		if err := printShards(os.Stdout, status); err != nil {
			return err
		}
	}
	for _, problem := range status.FindProblems() {
		fmt.Printf("\n%s: %s\n  %s\n", problem.Condition, formatList(problem.Subjects), problem.Remedy)
	}
	return nil
}

// describeFormat names the cluster's format version and, during an upgrade, the nodes that hold it back.
func describeFormat(status metadata.Status) string {
	var awaitedNames []string
	isUpgrading := false
	for _, node := range status.Nodes {
		if node.SupportedFormat > status.FormatVersion {
			isUpgrading = true
		} else {
			awaitedNames = append(awaitedNames, node.Name)
		}
	}
	description := fmt.Sprintf("Format version %d", max(status.FormatVersion, topology.Format1))
	if isUpgrading && len(awaitedNames) > 0 {
		description += "; it is raised once these nodes run the new release: " + formatList(awaitedNames)
	}
	return description
}

func printNodes(output io.Writer, status metadata.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tZONE\tHTTP ADDRESS\tREPLICAS\tLEADERS\tDATA\tFREE")
	for _, node := range status.Nodes {
		diskSize, freeSize := "-", "-"
		if node.IsReachable {
			diskSize, freeSize = humanize.IBytes(uint64(node.DiskBytes)), humanize.IBytes(uint64(node.FreeBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n",
			node.Name, node.State, cmp.Or(node.Zone, "-"), node.HTTPAddress, node.ReplicaCount, node.LeaderCount, diskSize, freeSize)
	}
	return table.Flush()
}

func printShards(output io.Writer, status metadata.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSHARD\tLEADER\tTERM\tCOMMIT\tSERIES\tDATA\tREPLICAS (STATE, MATCH INDEX)")
	for _, shard := range status.ListGroups() {
		var replicas []string
		for _, replica := range shard.Replicas {
			replicas = append(replicas, fmt.Sprintf("%s (%s, %d)", replica.Node, replica.State, replica.MatchIndex))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%s\n", metadata.FormatShard(shard.ID), cmp.Or(shard.Leader, "-"), shard.Term,
			shard.CommitIndex, shard.SeriesCount, humanize.IBytes(uint64(shard.DiskBytes)), strings.Join(replicas, "  "))
	}
	return table.Flush()
}
