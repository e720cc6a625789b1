package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// isolateCredentials removes every source of credentials of the machine, and returns the path of an absent credentials file.
func isolateCredentials(t *testing.T) string {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	directory := t.TempDir()
	t.Setenv("HOME", directory)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(directory, "credentials"))
	return filepath.Join(directory, "credentials")
}

// startTokenRecorder returns a function that requires the session token of a new request, and of the exported configuration.
func startTokenRecorder(t *testing.T) (requireToken func(expected string)) {
	var received atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		received.Store(request.Header.Get("X-Amz-Security-Token"))
		response.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	bucket, err := NewFromEnvironment(t.Context(), Config{URL: "s3://backups/wind", Endpoint: server.URL, Region: "test"})
	if err != nil {
		t.Fatal(err)
	}
	return func(expected string) {
		t.Helper()
		if err := bucket.Remove(objectPath); err != nil || received.Load() != expected {
			t.Fatalf("the request had the session token %q and the error %v, expected %q", received.Load(), err, expected)
		}
		if config, err := bucket.ExportConfig(); err != nil || config.SessionToken != expected {
			t.Fatalf("ExportConfig returned the session token %q and the error %v, expected %q", config.SessionToken, err, expected)
		}
	}
}

func TestSessionTokenIsRefreshedFromTheCredentialsFile(t *testing.T) {
	const profile = "[default]\naws_access_key_id = key\naws_secret_access_key = secret\naws_session_token = "
	path := isolateCredentials(t)
	writeFile := func(content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeFile(profile + "first")
	requireToken := startTokenRecorder(t)
	requireToken("first")
	writeFile("") // A rewrite has truncated the file.
	time.Sleep(credentialCacheTime)
	requireToken("first")
	writeFile(profile + "second")
	time.Sleep(credentialCacheTime)
	requireToken("second")
}

func TestSessionTokenOfARoleIsRefreshed(t *testing.T) {
	for _, variable := range []string{"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_EC2_METADATA_SERVICE_ENDPOINT"} {
		t.Run(variable, func(t *testing.T) {
			isolateCredentials(t)
			var token atomic.Value
			token.Store("first")
			issuer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut || strings.HasSuffix(request.URL.Path, "/security-credentials/") {
					fmt.Fprint(response, "name")
					return
				}
				fmt.Fprintf(response, `{"Code": "Success", "AccessKeyId": "key", "SecretAccessKey": "secret", "Token": %q, "Expiration": %q}`,
					token.Load(), time.Now().Add(credentialCacheTime).Format(time.RFC3339Nano))
			}))
			defer issuer.Close()
			t.Setenv(variable, issuer.URL)
			requireToken := startTokenRecorder(t)
			requireToken("first")
			token.Store("second")
			time.Sleep(credentialCacheTime)
			requireToken("second")
		})
	}
}

// The error is that of the absent file, which shows that no later source was asked.
func TestDefaultCredentialsEndAtTheFile(t *testing.T) {
	isolateCredentials(t)
	_, err := selectCredentials().GetWithContext(nil)
	if !os.IsNotExist(err) {
		t.Fatalf("error = %v, expected that of an absent file", err)
	}
}

func TestNodeNeverUsesTheCredentialsOfItsMachine(t *testing.T) {
	isolateCredentials(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	if _, err := New(t.Context(), Config{URL: "s3://backups/wind"}); err == nil {
		t.Fatal("New accepted a configuration without keys")
	}
}
