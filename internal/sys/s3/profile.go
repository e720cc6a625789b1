package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// profileProvider is the library's provider, except that it runs a credential_process with a timeout, and parses its quotes as the
// AWS CLI does. The library splits the command line at spaces, refuses a single word, and waits without a limit.
type profileProvider struct{ credentials.FileAWSCredentials }

func (p *profileProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

func (p *profileProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	commandLine := findCredentialProcess()
	if commandLine == "" {
		return p.FileAWSCredentials.RetrieveWithCredContext(credentialContext)
	}
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	output, err := runCommandLine(ctx, commandLine)
	var keys struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		err = json.Unmarshal(output, &keys)
	}
	if err != nil {
		return credentials.Value{}, fmt.Errorf("credential_process: %w", cmp.Or(ctx.Err(), err))
	}
	p.SetExpiration(keys.Expiration, credentials.DefaultExpiryWindow)
	return credentials.Value{
		AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken,
		Expiration: keys.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}

// runCommandLine returns the standard output. It uses no shell, since the container image has none.
func runCommandLine(ctx context.Context, commandLine string) ([]byte, error) {
	words, err := shellquote.Split(commandLine)
	if err != nil {
		return nil, err
	}
	if len(words) == 0 {
		return nil, errors.New("the command line is empty")
	}
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.WaitDelay = time.Second // A child of the process may keep the output open.
	return command.Output()
}

// findCredentialProcess returns the profile's command line, unless keys or single sign-on take precedence. The library reports bad files.
func findCredentialProcess() string {
	profile, settings := cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	readSettings := func(variable, defaultName string, sectionNames ...string) {
		path := os.Getenv(variable)
		if home, err := os.UserHomeDir(); path == "" && err == nil {
			path = filepath.Join(home, ".aws", defaultName)
		}
		file, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}, path)
		if err != nil {
			return
		}
		if index := slices.IndexFunc(sectionNames, file.HasSection); index >= 0 {
			maps.Copy(settings, file.Section(sectionNames[index]).KeysHash())
		}
	}
	configSections := []string{"profile " + profile}
	if profile == "default" {
		configSections = append(configSections, profile)
	}
	readSettings("AWS_CONFIG_FILE", "config", configSections...)
	readSettings("AWS_SHARED_CREDENTIALS_FILE", "credentials", profile)
	for name, value := range settings {
		if value != "" && (name == "aws_access_key_id" || name == "aws_secret_access_key" || strings.HasPrefix(name, "sso_")) {
			return ""
		}
	}
	return settings["credential_process"]
}
