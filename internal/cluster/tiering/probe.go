package tiering

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	storetiering "github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

const (
	// probeTimeout bounds one node's requests, which the S3 client repeats for some seconds.
	probeTimeout = 12 * time.Second
	// maxNamedNodes bounds the failures in one message.
	maxNamedNodes = 5
)

type probeRequest struct {
	Settings Settings `json:"settings"`
	// SharedURL is an object that the calling node has just written.
	SharedURL string `json:"shared_url"`
}

var probeProcedure = rpc.Procedure[probeRequest, struct{}]{Path: "/tiering/v1/probe"}

func (s *Service) locateProbes(settings Settings) string {
	return settings.URL + "/" + s.config.Cluster.Map().ClusterID + "/probes"
}

// putName stores an object that holds its own name.
func putName(ctx context.Context, objects objectstore.Store, url string) error {
	name := path.Base(url)
	return objects.Put(ctx, url, int64(len(name)), func(dst io.Writer) error {
		_, err := io.WriteString(dst, name)
		return err
	})
}

// checkName reads an object of putName.
func checkName(ctx context.Context, objects objectstore.Store, url string) error {
	expected := path.Base(url)
	actual := make([]byte, len(expected))
	err := objects.ReadAt(ctx, url, actual, 0)
	if err == nil && string(actual) != expected {
		return fmt.Errorf("%s holds %q, expected %q", url, actual, expected)
	}
	return err
}

// listLiveNodes leaves out the nodes that the cluster has given up.
func (s *Service) listLiveNodes() []clustermap.Node {
	return slices.DeleteFunc(slices.Clone(s.config.Cluster.Map().Nodes), func(node clustermap.Node) bool { return node.Dead })
}

// probeNodes returns a refusal that names the nodes which cannot use the object store. Otherwise it stores the cluster's marker there.
func (s *Service) probeNodes(ctx context.Context, settings Settings) error {
	objects := s.config.Objects.WithEncryption(settings.Encryption)
	request := probeRequest{Settings: settings, SharedURL: s.locateProbes(settings) + "/" + rand.Text()}
	localCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := putName(localCtx, objects, request.SharedURL); err != nil {
		return rpc.Refusef("node %s cannot write: %v", s.config.Cluster.Map().NodeName(s.config.Endpoint.NodeID()), err)
	}
	nodes := s.listLiveNodes()
	failures := make([]string, len(nodes))
	rpc.ForEachConcurrently(nodes, func(index int, node clustermap.Node) {
		if _, err := probeProcedure.Call(ctx, s.config.Endpoint, node.ID, probeTimeout+rpc.CallTimeout, request); rpc.IsRefusal(err) {
			failures[index] = fmt.Sprintf("node %s %v", node.Name, err)
		} else if err != nil {
			failures[index] = fmt.Sprintf("node %s does not answer: %v", node.Name, err)
		}
	})
	localCtx, cancel = context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := objects.Remove(localCtx, request.SharedURL)
	if failures = slices.DeleteFunc(failures, func(failure string) bool { return failure == "" }); len(failures) > 0 {
		return rpc.Refusef("%d of %d nodes cannot use %s: %s", len(failures), len(nodes), settings.URL, strings.Join(failures[:min(len(failures), maxNamedNodes)], "; "))
	}
	if err != nil {
		return err
	}
	return PutMarker(localCtx, objects, settings.URL, s.config.Cluster.Map().ClusterID)
}

// PutMarker stores the object without which no node of the cluster uploads to location.
func PutMarker(ctx context.Context, objects objectstore.Store, location, clusterID string) error {
	return putName(ctx, objects, storetiering.LocateMarker(location, clusterID))
}

// ProbeLocation checks every kind of request for a node that has no cluster yet.
func ProbeLocation(ctx context.Context, objects objectstore.Store, location string) error {
	if err := probeStore(ctx, objects, location+"/probes"); err != nil {
		return fmt.Errorf("this node %w", err)
	}
	return nil
}

func (s *Service) handleProbe(ctx context.Context, request probeRequest) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	objects := s.config.Objects.WithEncryption(request.Settings.Encryption)
	err := checkName(ctx, objects, request.SharedURL)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("does not see what another node has written, so they do not share this storage: %w", err)
	case err != nil:
		err = fmt.Errorf("cannot read: %w", err)
	default:
		err = probeStore(ctx, objects, s.locateProbes(request.Settings))
	}
	if err != nil {
		return struct{}{}, &rpc.RefusalError{Message: err.Error()}
	}
	return struct{}{}, nil
}

// probeStore performs every kind of request in directory. Its error continues a sentence about the node.
func probeStore(ctx context.Context, objects objectstore.Store, directory string) error {
	name := rand.Text()
	url := directory + "/" + name
	if err := putName(ctx, objects, url); err != nil {
		return fmt.Errorf("cannot write: %w", err)
	}
	readErr := checkName(ctx, objects, url)
	names, listErr := objects.List(ctx, directory)
	switch removeErr := objects.Remove(ctx, url); {
	case readErr != nil:
		return fmt.Errorf("cannot read: %w", readErr)
	case listErr != nil:
		return fmt.Errorf("cannot list: %w", listErr)
	case !slices.Contains(names, name):
		return fmt.Errorf("does not find its new object in a listing of %s", directory)
	case removeErr != nil:
		return fmt.Errorf("cannot delete: %w", removeErr)
	}
	return nil
}
