package s3

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

func TestCredentialProcessIsACommandLine(t *testing.T) {
	credentialsPath, directory := isolateCredentials(t), t.TempDir()
	const script = "#!/bin/sh\n" + `printf '{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "secret", "SessionToken": "%s"}' "$#:$1"`
	for _, name := range []string{"plain", "two words"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for setting, expected := range map[string]string{
		`%s/plain`: "0:", `%s/plain "a b"`: "1:a b", `"%s/two words"`: "0:", `"%s/two words" "a"`: "1:a",
		`%s/plain keys?a=1&b=2`: "1:keys?a=1&b=2", `%s/plain $HOME|(*)`: "1:$HOME|(*)", `%s/plain 'a b' c\ d`: "2:a b",
		"%s/plain\naws_access_key_id = key\naws_secret_access_key = secret\naws_session_token = static": "static",
	} {
		if err := os.WriteFile(credentialsPath, []byte("[default]\ncredential_process = "+fmt.Sprintf(setting, directory)), 0o600); err != nil {
			t.Fatal(err)
		}
		if keys, err := selectCredentials().GetWithContext(nil); err != nil || keys.SessionToken != expected {
			t.Errorf("%s: the session token is %q with error %v, expected %q", setting, keys.SessionToken, err, expected)
		}
	}
}

func TestMalformedCommandLineIsAnError(t *testing.T) {
	for _, commandLine := range []string{`true "argument`, `true \`, " ", `""`} {
		if _, err := runCommandLine(t.Context(), commandLine); err == nil {
			t.Errorf("the command line %q has succeeded", commandLine)
		}
	}
}

// blockingProvider returns the session tokens that it receives.
type blockingProvider struct {
	credentials.Provider
	tokens chan string
}

func (blockingProvider) IsExpired() bool { return true }

func (p blockingProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return credentials.Value{AccessKeyID: "key", SecretAccessKey: "secret", SessionToken: <-p.tokens}, nil
}

func TestValidKeysAreUsedWhileTheirRefreshHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := make(chan string, 1)
		defer close(tokens)
		cache := credentialCache{source: credentials.New(blockingProvider{tokens: tokens})}
		requireToken := func(expected string, expectedDelay time.Duration) {
			t.Helper()
			startTime := time.Now()
			if keys, err := cache.Retrieve(); err != nil || keys.SessionToken != expected || time.Since(startTime) != expectedDelay {
				t.Fatalf("got %q with error %v after %v, expected %q after %v", keys.SessionToken, err, time.Since(startTime), expected, expectedDelay)
			}
		}
		tokens <- "first"
		requireToken("first", 0)
		requireToken("first", refreshWaitTime)
		requireToken("first", 0)
		tokens <- "second"
		synctest.Wait()
		requireToken("second", refreshWaitTime)
	})
}
