package s3

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialCacheTime bounds the rate at which a source without an expiry time, such as a file, is read.
const credentialCacheTime = time.Second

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
	return credentials.NewFileAWSCredentials("", "")
}

// credentialCache keeps the last credentials while their refresh fails, as when a file is being rewritten, unless they have expired.
// The credentials.Credentials that holds it serializes the calls.
type credentialCache struct {
	source        *credentials.Credentials
	last          credentials.Value
	retrievalTime time.Time
}

func (c *credentialCache) IsExpired() bool { return time.Since(c.retrievalTime) >= credentialCacheTime }

func (c *credentialCache) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialCache) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	keys, err := c.source.GetWithContext(credentialContext)
	if err == nil && (keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = errors.New("the access key ID or the secret key is empty")
	}
	if err == nil {
		c.last = keys
	} else if c.last.AccessKeyID == "" || !c.last.Expiration.IsZero() && time.Now().After(c.last.Expiration) {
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
