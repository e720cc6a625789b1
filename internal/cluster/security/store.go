package security

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/clock"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
)

// ErrInvalidToken reports a token that is certainly not valid.
var ErrInvalidToken = errors.New("the token is unknown, revoked or expired")

// Cluster is the part of metadata.Records that replicates the tokens.
type Cluster interface {
	Subscribe(observe func(*clustermap.Map))
	ReadMap(ctx context.Context, level mapsync.ReadLevel) (*clustermap.Map, error)
	ReplicateMap(ctx context.Context) (unconfirmedNodes []string)
	UpdateRecord(ctx context.Context, key string, change func(previous string) (string, error)) error
	ChangeRecord(ctx context.Context, subject, key string, change func(previous string) (string, error)) error
}

// TokenStore is one node's view of the cluster's tokens. It is safe for concurrent use.
type TokenStore struct {
	// MaxScopedBytes, unless zero, bounds the memory of the valid scoped tokens. It is set before any other use.
	MaxScopedBytes int64

	cluster         Cluster
	hasCertificates bool
	index           atomic.Pointer[tokenIndex]
	scoped          *scopedCopy  // Nil without AttachScopedTokens.
	clock           *clock.Clock // Nil without AttachClock.
	// isAnnounced says that the map has the record at announcementKey.
	isAnnounced atomic.Bool

	// refresh brings the index up to every change that was committed before it started.
	refresh, confirmation, scopedConfirmation sharedCall
	// hasCurrentDisk says that the map has been confirmed since this process started.
	hasCurrentDisk atomic.Bool
	// isDiskTrusted reports whether the node may rely on its own tokens if no other node answers.
	isDiskTrusted func() bool
}

// tokenIndex is the immutable, decoded form of one version of the token record.
type tokenIndex struct {
	encoded string
	// byHash has hexadecimal keys. The time of a lookup depends on the hash only, so it reveals no secret.
	byHash     map[string]*Token
	revokedIDs []string
	err        error
}

// NewTokenStore follows the tokens of cluster. hasCertificates says that the node runs with TLS.
func NewTokenStore(cluster Cluster, hasCertificates bool) *TokenStore {
	s := &TokenStore{cluster: cluster, hasCertificates: hasCertificates, isDiskTrusted: func() bool { return false }}
	s.refresh.function = s.readAllTokens
	s.confirmation.function = s.runConfirmation
	s.scopedConfirmation.function = s.runScopedConfirmation
	s.index.Store(&tokenIndex{})
	cluster.Subscribe(func(clusterMap *clustermap.Map) {
		if encoded := clusterMap.Records[recordKey]; encoded != s.index.Load().encoded {
			record, err := decodeRecord(encoded)
			index := &tokenIndex{encoded, make(map[string]*Token, len(record.Tokens)), record.RevokedIDs, err}
			for _, token := range record.Tokens {
				index.byHash[token.Hash] = &token.Token
			}
			s.index.Store(index)
		}
		s.isAnnounced.Store(clusterMap.Records[announcementKey] != "")
	})
	return s
}

// IsRequired reports whether clients must authenticate: always with TLS, and otherwise from the first token on.
// A false result holds only after Confirm.
func (s *TokenStore) IsRequired() bool {
	return s.hasCertificates || s.index.Load().encoded != "" || s.scoped != nil && s.scoped.hasEntries()
}

// Authenticate returns the roles of a secret, and its scope, which may be nil. An error other than ErrInvalidToken
// means that the node cannot check it now. Once the node has confirmed its disk, a known secret needs no other node.
func (s *TokenStore) Authenticate(ctx context.Context, secret string) (Roles, *scope.Scope, error) {
	token, scoped, confirmation := s.lookUpUnconfirmed(secret)
	if token == nil && strings.HasPrefix(secret, secretPrefix) && len(secret) <= maxSecretBytes {
		// The token may be newer than this node's copy, and clients discard their data on 401.
		err := errors.Join(s.refresh.await(ctx), s.index.Load().err)
		absenceErr := s.checkAbsence(secret) // Before the lookup, which then includes the restored tokens.
		token, scoped, confirmation = s.lookUpUnconfirmed(secret)
		if token == nil && err == nil {
			err = absenceErr
		}
		if err != nil && (token == nil || confirmation != nil) {
			return 0, nil, fmt.Errorf("this node cannot check the token yet: %w", err)
		}
	}
	if token == nil {
		return 0, nil, ErrInvalidToken
	}
	if err := s.checkExpiry(ctx, token); err != nil {
		return 0, nil, err
	}
	if confirmation != nil {
		if err := confirmation.await(ctx); err != nil {
			return 0, nil, fmt.Errorf("this node cannot check the token yet, because its disk may precede a revocation: %w", err)
		}
		return s.Authenticate(ctx, secret)
	}
	if scoped == nil {
		return token.Roles, nil, nil
	}
	permitted, err := scoped.loadScope()
	if err != nil {
		return 0, nil, fmt.Errorf("this node cannot parse the scope of token %s: %w", token.ID, err)
	}
	return token.Roles, permitted, nil
}

// MayHaveMissedFirstToken reports whether secret has the form of a token, although this node requires none and cannot ask the metadata group.
func (s *TokenStore) MayHaveMissedFirstToken(ctx context.Context, secret string) bool {
	if s.IsRequired() {
		return false
	}
	_, _, err := s.Authenticate(ctx, secret)
	return err != nil && !errors.Is(err, ErrInvalidToken)
}

// FindToken returns the token of a secret if this node knows it, and otherwise nil. It may have expired.
func (s *TokenStore) FindToken(secret string) *Token {
	token, _ := s.lookUpSecret(secret)
	return token
}

// lookUpSecret is FindToken. It also returns the entry of a scoped token.
func (s *TokenStore) lookUpSecret(secret string) (*Token, *scopedEntry) {
	var input [maxSecretBytes]byte
	var key [2 * sha256.Size]byte
	hash := sha256.Sum256(append(input[:0], secret...))
	hex.Encode(key[:], hash[:])
	if entry := s.findScopedEntry(key[:]); entry != nil {
		return &entry.Token, entry
	}
	return s.index.Load().byHash[string(key[:])], nil
}

var secretPattern = regexp.MustCompile(secretPrefix + `\w+`)

// RedactSecrets hides the secrets in text that is to be logged.
func RedactSecrets(text string) string {
	return secretPattern.ReplaceAllString(text, secretPrefix+"...")
}

// readCommittedTokens returns nil once the store has every change of the tokens that was acknowledged before the call.
func (s *TokenStore) readCommittedTokens(ctx context.Context) error {
	_, err := s.cluster.ReadMap(ctx, mapsync.Linearizable) // The subscription updates the index.
	if err == nil {
		s.hasCurrentDisk.Store(true)
	}
	return err
}
