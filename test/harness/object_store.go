package harness

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The keys of the server of StartS3Server.
const (
	S3AccessKeyID     = "test-key"
	S3SecretAccessKey = "test-secret"
)

// StartS3Server runs SeaweedFS on the loopback address of cluster, creates a bucket, and returns a client of it. It skips the test without that server.
func StartS3Server(t testing.TB, cluster *Cluster, bucket string) *minio.Client {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs the weed command of SeaweedFS")
	}
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
		S3AccessKeyID, S3SecretAccessKey)
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	address := cluster.AllocateAddress()
	host, port, _ := net.SplitHostPort(address) // The address is valid.
	arguments := []string{
		"server", "-dir=.", "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=20",
		"-s3", "-s3.config=s3.json", "-s3.port=" + port, "-s3.port.iceberg=0",
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		_, port, _ := net.SplitHostPort(cluster.AllocateAddress())
		arguments = append(arguments, "-"+flag+"="+port)
	}
	// The test's context ends before its cleanups, and that of a failed test still reads tiered data.
	ctx, stop := context.WithCancel(context.WithoutCancel(t.Context()))
	command := exec.CommandContext(ctx, "weed", arguments...)
	command.Dir = directory
	command.Stderr = t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append(os.Environ(), "TMPDIR="+directory) // It keeps its logs there.
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Pdeathsig fires when the parent thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(exited)
		started <- command.Start()
		if err := command.Wait(); ctx.Err() == nil {
			t.Errorf("the S3 server has exited: %v", err)
		}
	}()
	t.Cleanup(func() {
		stop()
		<-exited
	})
	if err := <-started; err != nil {
		t.Fatal(err)
	}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(S3AccessKeyID, S3SecretAccessKey, "")})
	if err != nil {
		t.Fatal(err)
	}
	cluster.WaitUntil("the bucket is created", func() error { return client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) })
	return client
}

// The bucket of an ObjectStore, and the URL for sensorlog tiering set.
const (
	TieringBucket = "history"
	TieringURL    = "s3://" + TieringBucket + "/wind"
)

// objectLatency is added to each request, as by a cloud's object store.
const objectLatency = 30 * time.Millisecond

// ObjectFaults are the probabilities with which a request to an ObjectStore meets each fault.
type ObjectFaults struct {
	Throttling float64 // Status 503.
	Failure    float64 // Status 500. Half of those requests still take effect.
	Truncation float64 // The connection ends within the response.
	Stall      float64 // No response until the client gives up, or the faults change.
}

// ObjectStore is an S3 server behind a proxy that adds latency and faults.
type ObjectStore struct {
	// Client bypasses the proxy. Start sets it.
	Client *minio.Client
	proxy  *httptest.Server
	target atomic.Pointer[url.URL]
	faults atomic.Pointer[ObjectFaults]

	deletedSegmentCount, transferredBytes atomic.Int64
}

// NewObjectStore starts the proxy, so that the options of a cluster can name it. Start then adds the server.
func NewObjectStore(t testing.TB) *ObjectStore {
	s := &ObjectStore{}
	s.SetFaults(ObjectFaults{})
	forwarder := &httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	forwarder.Rewrite = func(request *httputil.ProxyRequest) {
		request.SetURL(s.target.Load())
		request.Out.Host = request.In.Host // The signature covers it.
	}
	forwarder.ModifyResponse = func(response *http.Response) error {
		if request := response.Request; request.Method == http.MethodDelete && response.StatusCode == http.StatusNoContent &&
			request.URL.RawQuery == "" && strings.HasSuffix(request.URL.Path, ".segment") {
			s.deletedSegmentCount.Add(1)
		}
		if response.Request.Method != http.MethodHead {
			s.transferredBytes.Add(max(0, response.Request.ContentLength) + max(0, response.ContentLength))
		}
		return nil
	}
	s.proxy = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { s.serve(forwarder, response, request) }))
	t.Cleanup(func() {
		s.SetFaults(ObjectFaults{})
		s.proxy.CloseClientConnections()
		s.proxy.Close()
	})
	return s
}

// Environment returns the variables with which a node reaches the proxy, and no other server.
func (s *ObjectStore) Environment() []string {
	return []string{
		"SENSORLOG_S3_ENDPOINT=" + s.proxy.URL, "AWS_ACCESS_KEY_ID=" + S3AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + S3SecretAccessKey, "AWS_SESSION_TOKEN=",
	}
}

// Start starts the server, with TieringBucket.
func (s *ObjectStore) Start(t testing.TB, cluster *Cluster) {
	s.Client = StartS3Server(t, cluster, TieringBucket)
	s.target.Store(s.Client.EndpointURL())
	// For its first 15 s, the server delays every write to a bucket but the first.
	for range 2 {
		if _, err := s.Client.PutObject(t.Context(), TieringBucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
}

// CountDeletedSegments returns the number of successful requests that deleted the object of a segment.
func (s *ObjectStore) CountDeletedSegments() int64 { return s.deletedSegmentCount.Load() }

// CountTransferredBytes returns the size of the bodies of all requests and responses so far.
func (s *ObjectStore) CountTransferredBytes() int64 { return s.transferredBytes.Load() }

// SetFaults applies to later requests, and ends the stalled ones.
func (s *ObjectStore) SetFaults(faults ObjectFaults) { s.faults.Store(&faults) }

func (s *ObjectStore) serve(forwarder http.Handler, response http.ResponseWriter, request *http.Request) {
	time.Sleep(objectLatency)
	switch faults := s.faults.Load(); {
	case rand.Float64() < faults.Stall:
		for s.faults.Load() == faults && request.Context().Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		panic(http.ErrAbortHandler)
	case rand.Float64() < faults.Throttling:
		response.WriteHeader(http.StatusServiceUnavailable)
	case rand.Float64() < faults.Failure:
		if rand.IntN(2) == 0 {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
		}
		response.WriteHeader(http.StatusInternalServerError)
	case rand.Float64() < faults.Truncation:
		recorded := httptest.NewRecorder()
		forwarder.ServeHTTP(recorded, request)
		if body := recorded.Body.Bytes(); len(body) > 0 {
			for name, values := range recorded.Header() {
				response.Header()[name] = values
			}
			response.WriteHeader(recorded.Code)
			_, _ = response.Write(body[:rand.IntN(len(body))]) // The connection is about to end.
			_ = http.NewResponseController(response).Flush()
		}
		panic(http.ErrAbortHandler)
	default:
		forwarder.ServeHTTP(response, request)
	}
}
