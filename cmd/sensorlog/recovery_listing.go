package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The command keeps its latest listing of each cluster, because every node that has it may be down at the confirmation.

func locateListingDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "sensorlog", "force-recovery"), err
}

func saveListing(listing metadata.ForcedRecoveryResult) error {
	directory, err := locateListingDirectory()
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(listing.Shards)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, filepath.Join(directory, url.PathEscape(listing.ClusterID)+".json"), encoded)
}

func (c *nodeForceRecoveryCommand) postRecovery(ctx context.Context, form url.Values) (result metadata.ForcedRecoveryResult, err error) {
	flags := c.clientFlags
	if c.Confirm {
		flags = c.prepareChange(ctx, probeHealth)
	}
	body, err := flags.sendRequest(ctx, http.MethodPost, fmt.Sprintf("/api/v1/force-recovery?confirm=%t", c.Confirm), form, operationTimeout)
	if err != nil {
		return result, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&result)
	return result, err
}

func (c *nodeForceRecoveryCommand) listRecovery(ctx context.Context) (metadata.ForcedRecoveryResult, error) {
	result, err := c.postRecovery(ctx, nil)
	if err == nil && result.ClusterID != "" { // An earlier release takes no listing.
		if err := saveListing(result); err != nil {
			fmt.Fprintf(os.Stderr, "warning: only the nodes that are reachable now keep this listing: %v\n", err)
		}
	}
	return result, err
}

func (c *nodeForceRecoveryCommand) confirmRecovery(ctx context.Context) (result metadata.ForcedRecoveryResult, err error) {
	directory, err := locateListingDirectory()
	if err == nil {
		_, err = os.Stat(directory)
	}
	if err != nil { // No listing was ever saved.
		return c.postRecovery(ctx, nil)
	}
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return result, err
	}
	path := filepath.Join(directory, url.PathEscape(status.ClusterID)+".json")
	listing, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.postRecovery(ctx, nil)
	}
	if err == nil {
		result, err = c.postRecovery(ctx, url.Values{"listing": {string(listing)}})
	}
	if err == nil && result.IsComplete() {
		_ = os.Remove(path) // A listing that stays only makes a later confirmation ask for a new one.
	}
	return result, err
}
