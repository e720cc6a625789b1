package security

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
)

const (
	// recordKey names the cluster map's record of tokens. Once written, it is never deleted.
	recordKey           = "tokens"
	recordFormatVersion = 1
	// secretPrefix separates tokens from the placeholder passwords of stock clients.
	secretPrefix = "slt_"
	// maxSecretBytes is one SHA-256 block without its padding.
	maxSecretBytes = 55
	idLength       = 12
	maxTokenCount  = 2000
	// MaxDescriptionBytes bounds Token.Description.
	MaxDescriptionBytes = 128
)

// Token describes an access token. It does not contain the secret.
type Token struct {
	ID          string    `json:"id"`
	Roles       Roles     `json:"roles"`
	Description string    `json:"description"`
	CreatedAt   time.Time `json:"created_at"`
	// ExpiresAt is zero until the token is rotated.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

func (t *Token) isExpired() bool { return !t.ExpiresAt.IsZero() && !time.Now().Before(t.ExpiresAt) }

// IssuedToken is a new token with its secret, which the cluster does not keep.
type IssuedToken struct {
	Token
	Secret string `json:"token"`
}

// storedToken is a token with the hash of its secret. A secret has 130 random
// bits, so a salt or a slow hash would add nothing.
type storedToken struct {
	Token
	Hash string `json:"sha256"`
}

// tokenRecord is the value at recordKey: docs/formats/node.md.
type tokenRecord struct {
	FormatVersion int           `json:"format_version"`
	Tokens        []storedToken `json:"tokens"`
}

func decodeRecord(encoded string) (tokenRecord, error) {
	if encoded == "" {
		return tokenRecord{FormatVersion: recordFormatVersion}, nil
	}
	var record tokenRecord
	if err := json.Unmarshal([]byte(encoded), &record); err != nil {
		return tokenRecord{}, fmt.Errorf("token record: %w", err)
	}
	if record.FormatVersion != recordFormatVersion {
		return tokenRecord{}, fmt.Errorf("token record has format version %d, expected %d", record.FormatVersion, recordFormatVersion)
	}
	record.Tokens = slices.DeleteFunc(record.Tokens, func(token storedToken) bool { return token.isExpired() })
	return record, nil
}

func (r *tokenRecord) findToken(id string) *storedToken {
	if index := slices.IndexFunc(r.Tokens, func(token storedToken) bool { return token.ID == id }); index >= 0 {
		return &r.Tokens[index]
	}
	return nil
}

func refusef(format string, arguments ...any) error {
	return &metadata.RefusalError{Message: fmt.Sprintf(format, arguments...)}
}

// errUnknownID does not repeat the ID, since a secret may have been given in its place.
var errUnknownID = refusef("no token has that ID; see sensorlog token list")

func hashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// ComputeTokenID returns the ID of the token that has secret.
func ComputeTokenID(secret string) string { return hashSecret(secret)[:idLength] }

func generateToken() (secret string, token storedToken) {
	secret = secretPrefix + rand.Text()
	token.Hash = hashSecret(secret)
	token.ID, token.CreatedAt = ComputeTokenID(secret), time.Now().UTC().Truncate(time.Second)
	return secret, token
}

// Create adds a token.
func (s *TokenStore) Create(ctx context.Context, roles Roles, description string) (IssuedToken, error) {
	isFirst := !s.IsRequired() && roles&Admin != 0
	if isFirst {
		if err := s.announceFirstToken(ctx); err != nil {
			return IssuedToken{}, err
		}
	}
	secret, token := generateToken()
	token.Roles = roles
	token.Description = description
	err := s.updateRecord(ctx, func(record *tokenRecord) error {
		if record.findToken(token.ID) == nil {
			record.Tokens = append(record.Tokens, token)
		}
		return nil
	})
	if err == nil && isFirst {
		s.enforceFirstToken(ctx)
	}
	return IssuedToken{token.Token, secret}, err
}

// Rotate adds a token with the roles and description of token id, which expires after overlap at the latest.
func (s *TokenStore) Rotate(ctx context.Context, id string, overlap time.Duration) (IssuedToken, error) {
	secret, token := generateToken()
	err := s.updateRecord(ctx, func(record *tokenRecord) error {
		if record.findToken(token.ID) != nil {
			return nil
		}
		previous := record.findToken(id)
		if previous == nil {
			return errUnknownID
		}
		if expiry := time.Now().UTC().Add(overlap); previous.ExpiresAt.IsZero() || expiry.Before(previous.ExpiresAt) {
			previous.ExpiresAt = expiry
		}
		token.Roles = previous.Roles
		token.Description = previous.Description
		record.Tokens = append(record.Tokens, token)
		return nil
	})
	return IssuedToken{token.Token, secret}, err
}

// Revoke deletes token id.
func (s *TokenStore) Revoke(ctx context.Context, id string) error {
	wasFound := false
	return s.updateRecord(ctx, func(record *tokenRecord) error {
		wasFound = wasFound || record.findToken(id) != nil
		if !wasFound {
			return errUnknownID
		}
		record.Tokens = slices.DeleteFunc(record.Tokens, func(token storedToken) bool { return token.ID == id })
		return nil
	})
}

// List returns the unexpired tokens of the committed cluster map, oldest first.
func (s *TokenStore) List(ctx context.Context) ([]Token, error) {
	if err := s.refresh.await(ctx); err != nil {
		return nil, err
	}
	encoded := s.index.Load().encoded
	record, err := decodeRecord(encoded)
	if err == nil {
		err = checkAuthor(ctx, encoded, record)
	}
	if err != nil {
		return nil, err
	}
	tokens := []Token{}
	for _, token := range record.Tokens {
		tokens = append(tokens, token.Token)
	}
	return tokens, nil
}

// updateRecord commits the result of change, which may run again on its own result.
func (s *TokenStore) updateRecord(ctx context.Context, change func(*tokenRecord) error) error {
	var ownResult []byte
	return s.cluster.UpdateRecord(ctx, recordKey, func(previous string) (string, error) {
		record, err := decodeRecord(previous)
		if err == nil && previous != string(ownResult) { // The change itself may have locked its author out.
			err = checkAuthor(ctx, previous, record)
		}
		if err == nil {
			err = change(&record)
		}
		if err != nil {
			return "", err
		}
		if len(record.Tokens) > maxTokenCount {
			return "", refusef("the cluster has %d tokens, which is the limit; revoke one first", maxTokenCount)
		}
		isPermanentAdmin := func(token storedToken) bool { return token.Roles&Admin != 0 && token.ExpiresAt.IsZero() }
		if !s.hasCertificates && !slices.ContainsFunc(record.Tokens, isPermanentAdmin) {
			return "", refusef("a cluster without --tls-dir needs an admin token before any other, and must keep one; create an admin token first")
		}
		ownResult, err = json.Marshal(record)
		return string(ownResult), err
	})
}
