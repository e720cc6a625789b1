package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialCacheTime bounds the rate at which a source without an expiry time, such as a file, is read.
const credentialCacheTime = time.Second

// refreshWaitTime is how long after the start of a refresh requests wait for it, if the last credentials are still valid.
const refreshWaitTime = time.Second

// refreshTimeout is the timeout that the AWS SDK for Go gives a credential_process.
const refreshTimeout = time.Minute

// NewFromEnvironment is New with the credentials of this process, which are refreshed before they expire.
func NewFromEnvironment(ctx context.Context, config Config) (*FS, error) {
	bucket, err := newFS(ctx, config, credentials.New(&credentialCache{source: selectCredentials()}))
	if err == nil {
		_, err = bucket.ExportConfig()
	}
	return bucket, err
}

// selectCredentials returns the first source that the environment names. The library's Chain is not used, because it hides the error
// of a failed refresh, and continues under another identity. The instance metadata service is asked only at an explicit address.
func selectCredentials() *credentials.Credentials {
	isSet := func(name string) bool { return os.Getenv(name) != "" }
	switch {
	case isSet("AWS_ACCESS_KEY_ID"):
		return credentials.NewEnvAWS()
	case isSet("AWS_PROFILE"):
	case isSet("AWS_WEB_IDENTITY_TOKEN_FILE"), isSet("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), isSet("AWS_CONTAINER_CREDENTIALS_FULL_URI"):
		return credentials.NewIAM("")
	case isSet("AWS_EC2_METADATA_SERVICE_ENDPOINT"):
		return credentials.NewIAM(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"))
	}
	return credentials.New(&profileProvider{})
}

// credentialCache keeps the last credentials while their refresh fails or hangs, as when a file is being rewritten, unless they have expired.
// The credentials.Credentials that holds it serializes the calls.
type credentialCache struct {
	source        *credentials.Credentials
	last          credentials.Value
	retrievalTime time.Time

	refresh     chan refreshResult // Nil unless a refresh has started whose result has not been taken.
	refreshTime time.Time
}

type refreshResult struct {
	keys credentials.Value
	err  error
}

func (c *credentialCache) hasValidKeys() bool {
	return c.last.AccessKeyID != "" && (c.last.Expiration.IsZero() || time.Now().Before(c.last.Expiration))
}

// refreshKeys returns the source's present credentials. If the source is slow and the last ones are valid, it returns those, and a
// later call takes the result.
func (c *credentialCache) refreshKeys(credentialContext *credentials.CredContext) (credentials.Value, error) {
	detached := *cmp.Or(credentialContext, &credentials.CredContext{Client: http.DefaultClient})
	ctx := cmp.Or(detached.Context, context.Background())
	if len(c.refresh) > 0 { // This result may be old, so another refresh follows.
		if result := <-c.refresh; result.err == nil {
			c.last = result.keys
		}
		c.refresh = nil
	}
	if c.refresh == nil {
		results := make(chan refreshResult, 1)
		c.refresh, c.refreshTime = results, time.Now()
		go func() { results <- c.readSource(detached) }()
	}
	var timeout <-chan time.Time
	if c.hasValidKeys() {
		timeout = time.After(time.Until(c.refreshTime.Add(refreshWaitTime)))
	}
	select {
	case result := <-c.refresh:
		c.refresh = nil
		return result.keys, result.err
	case <-timeout:
		return c.last, nil
	case <-ctx.Done():
		return credentials.Value{}, context.Cause(ctx)
	}
}

// readSource outlives the request that has started it.
func (c *credentialCache) readSource(credentialContext credentials.CredContext) refreshResult {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	credentialContext.Context = ctx
	keys, err := c.source.GetWithContext(&credentialContext)
	if err == nil && (keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = errors.New("the access key ID or the secret key is empty")
	}
	return refreshResult{keys, err}
}

func (c *credentialCache) IsExpired() bool { return time.Since(c.retrievalTime) >= credentialCacheTime }

func (c *credentialCache) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialCache) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	keys, err := c.refreshKeys(credentialContext)
	if err == nil {
		c.last = keys
	} else if !c.hasValidKeys() {
		return keys, fmt.Errorf("an S3 URL needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, an AWS profile or a role: %w", err)
	}
	c.retrievalTime = time.Now()
	return c.last, nil
}

// ExportConfig returns the argument of New with which another process reaches the prefix, until the present credentials expire.
func (f *FS) ExportConfig() (Config, error) {
	credentialContext := f.client.CredContext()
	credentialContext.Context = f.ctx
	keys, err := f.credentials.GetWithContext(credentialContext)
	config := f.config
	config.AccessKeyID, config.SecretAccessKey, config.SessionToken = keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken
	return config, err
}
