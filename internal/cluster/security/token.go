package security

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

const (
	// recordKey names the cluster map's record of tokens. Once written, it is never deleted.
	recordKey           = "tokens"
	recordFormatVersion = 1
	// secretPrefix separates tokens from the placeholder passwords of stock clients.
	secretPrefix = "slt_"
	// maxSecretBytes is one SHA-256 block without its padding.
	maxSecretBytes  = 55
	idLength        = 12
	maxTokenCount   = 2000
	maxRevokedCount = 256
	// MaxDescriptionBytes bounds Token.Description.
	MaxDescriptionBytes = 128
)

// Token describes an access token. It does not contain the secret.
type Token struct {
	ID    string `json:"id"`
	Roles Roles  `json:"roles,omitzero"`
	// Match holds the selectors of the token's scope. Without any, it has all series.
	Match       []string  `json:"match,omitempty"`
	Description string    `json:"description"`
	CreatedAt   time.Time `json:"created_at,omitzero"`
	// ExpiresAt is zero until the token is rotated.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

func (t *Token) isExpired(now time.Time) bool {
	return !t.ExpiresAt.IsZero() && !now.Before(t.ExpiresAt)
}

// IssuedToken is a new token.
type IssuedToken struct {
	Token
	// Secret is empty if the client has generated it. The cluster does not keep it.
	Secret string `json:"token,omitempty"`
	// UnconfirmedNodes is the result of Revoke, for the token that a rotation without overlap has replaced.
	UnconfirmedNodes []string `json:"unconfirmed_nodes,omitempty"`
}

// storedToken is a token with the hash of its secret. GenerateSecret takes 130 random
// bits, so a salt or a slow hash would add nothing.
type storedToken struct {
	Token
	Hash string `json:"sha256"`
}

// tokenRecord is the value at recordKey: docs/formats/node.md.
type tokenRecord struct {
	FormatVersion int           `json:"format_version"`
	Tokens        []storedToken `json:"tokens"`
	// RevokedIDs lists the last maxRevokedCount revocations, so that one can be repeated until every node has saved it.
	RevokedIDs []string `json:"revoked_ids,omitempty"`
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
	return record, nil
}

func (r *tokenRecord) removeExpiredTokens(now time.Time) {
	r.Tokens = slices.DeleteFunc(r.Tokens, func(token storedToken) bool { return token.isExpired(now) })
}

func (r *tokenRecord) findToken(id string) *storedToken {
	if index := slices.IndexFunc(r.Tokens, func(token storedToken) bool { return token.ID == id }); index >= 0 {
		return &r.Tokens[index]
	}
	return nil
}

// addToken does nothing if the record has token already, so that a client can repeat its request.
func (r *tokenRecord) addToken(token storedToken) error {
	switch existing := r.findToken(token.ID); {
	case slices.Contains(r.RevokedIDs, token.ID):
		return refusef("token %s was revoked; generate a new secret", token.ID)
	case existing == nil:
		r.Tokens = append(r.Tokens, token)
	case !existing.hasDefinitionOf(token):
		return newRedefinitionError(token.ID)
	}
	return nil
}

func (t *storedToken) hasDefinitionOf(other storedToken) bool {
	return t.Hash == other.Hash && t.Roles == other.Roles && t.Description == other.Description && slices.Equal(t.Match, other.Match)
}

func newRedefinitionError(id string) error {
	return refusef("token %s exists with other roles or another description or scope; generate a new secret", id)
}

// revokeToken does nothing if id is among the last revocations.
func (r *tokenRecord) revokeToken(id string) error {
	if slices.Contains(r.RevokedIDs, id) {
		return nil
	}
	if r.findToken(id) == nil {
		return errUnknownID
	}
	r.Tokens = slices.DeleteFunc(r.Tokens, func(token storedToken) bool { return token.ID == id })
	r.RevokedIDs = append(r.RevokedIDs[max(0, len(r.RevokedIDs)+1-maxRevokedCount):], id)
	return nil
}

func refusef(format string, arguments ...any) error {
	return &rpc.RefusalError{Message: fmt.Sprintf(format, arguments...)}
}

// errUnknownID does not repeat the ID, since a secret may have been given in its place.
var errUnknownID = refusef("no token has that ID; see sensorlog token list")

var errAdminTokenFirst = refusef("a cluster without --tls-dir needs an admin token before any other, and must keep one; create an admin token first")

// GenerateSecret returns the secret of a token that no cluster has yet.
func GenerateSecret() string { return secretPrefix + rand.Text() }

// HashSecret returns the SHA-256 of secret in hexadecimal, whose first digits are the token's ID.
func HashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// ComputeTokenID returns the ID of the token that has secret.
func ComputeTokenID(secret string) string { return HashSecret(secret)[:idLength] }

// newToken returns the token whose secret has hash. For an empty hash, it generates a secret.
func newToken(hash string) (secret string, token storedToken) {
	if hash == "" {
		secret = GenerateSecret()
		hash = HashSecret(secret)
	}
	return secret, storedToken{Token{ID: hash[:idLength], CreatedAt: time.Now().UTC().Truncate(time.Second)}, hash}
}

// Create adds a token. hash is the result of HashSecret for the client's own secret, or empty.
func (s *TokenStore) Create(ctx context.Context, roles Roles, description, hash string) (IssuedToken, error) {
	isFirst := !s.IsRequired() && roles&Admin != 0
	if isFirst {
		if err := s.announceFirstToken(ctx); err != nil {
			return IssuedToken{}, err
		}
	}
	secret, token := newToken(hash)
	token.Roles, token.Description = roles, description
	if s.scoped != nil && s.scoped.findEntry(token.ID) != nil { // If the node has missed that token, Authenticate still prefers its scope.
		return IssuedToken{}, newRedefinitionError(token.ID)
	}
	if err := s.changeRecord(ctx, formatSubject(token.ID), func(record *tokenRecord) error { return record.addToken(token) }); err != nil {
		return IssuedToken{}, err
	}
	if isFirst {
		s.cluster.ReplicateMap(ctx) // A node that misses the token answers 503 until it reaches the metadata group.
	}
	return s.describeIssuedToken(token.Hash, secret)
}

// Rotate adds a token with the roles, scope and description of token id, which expires after overlap at the latest. hash is as for Create.
func (s *TokenStore) Rotate(ctx context.Context, id string, overlap time.Duration, hash string) (IssuedToken, error) {
	secret, token := newToken(hash)
	if token.ID == id {
		return IssuedToken{}, refusef("the replacement has the secret of token %s; generate a new secret", id)
	}
	expiry, err := s.computeExpiry(ctx, overlap)
	if err != nil {
		return IssuedToken{}, err
	}
	err = s.changeRecord(ctx, formatSubject(id), func(record *tokenRecord) error {
		previous := record.findToken(id)
		if previous == nil && record.findToken(token.ID) != nil { // The overlap of an earlier copy of the request has ended.
			return nil
		} else if previous == nil {
			return errUnknownID
		}
		if previous.ExpiresAt.IsZero() || expiry.Before(previous.ExpiresAt) {
			previous.ExpiresAt = expiry
		}
		token.Roles, token.Description = previous.Roles, previous.Description
		if err := record.addToken(token); err != nil || overlap > 0 {
			return err
		}
		return record.revokeToken(id)
	})
	if errors.Is(err, errUnknownID) {
		return s.rotateScoped(ctx, id, overlap, expiry, secret, token)
	} else if err != nil {
		return IssuedToken{}, err
	}
	issued, err := s.describeIssuedToken(token.Hash, secret)
	if err == nil && overlap == 0 {
		issued.UnconfirmedNodes = s.cluster.ReplicateMap(ctx)
	}
	return issued, err
}

// describeIssuedToken reads the committed token, which another copy of the request may have created.
func (s *TokenStore) describeIssuedToken(hash, secret string) (IssuedToken, error) {
	token := s.index.Load().byHash[hash]
	if token == nil || token.isExpired(s.clock.Now()) {
		return IssuedToken{}, refusef("an earlier copy of this request has created token %s, which has been revoked or has expired since", hash[:idLength])
	}
	return IssuedToken{Token: *token, Secret: secret}, nil
}

// Revoke deletes token id, and returns the names of the nodes that have not confirmed that they saved the revocation.
// Those may accept the token until they are reconnected, and a forced recovery from them restores it.
func (s *TokenStore) Revoke(ctx context.Context, id string) (unconfirmedNodes []string, err error) {
	if err := s.changeRecord(ctx, formatSubject(id), func(record *tokenRecord) error { return record.revokeToken(id) }); errors.Is(err, errUnknownID) {
		return s.revokeScoped(ctx, id)
	} else if err != nil {
		return nil, err
	}
	return s.cluster.ReplicateMap(ctx), nil
}

// formatSubject names a token in a refusal. A secret may have been given in place of id.
func formatSubject(id string) string { return "token " + RedactSecrets(id) }

// List returns the committed tokens that have not expired, oldest first.
func (s *TokenStore) List(ctx context.Context) ([]Token, error) {
	if err := s.refresh.await(ctx); err != nil {
		return nil, err
	}
	encoded := s.index.Load().encoded
	record, err := decodeRecord(encoded)
	if err == nil {
		err = checkAuthor(ctx, encoded, record, s.clock.Now())
	}
	if err != nil {
		return nil, err
	}
	record.removeExpiredTokens(s.clock.Now())
	tokens := []Token{}
	for _, token := range record.Tokens {
		tokens = append(tokens, token.Token)
	}
	scoped := s.listScopedTokens()
	slices.SortFunc(scoped, func(first, second Token) int { return cmp.Compare(first.ID, second.ID) })
	tokens = append(tokens, scoped...)
	slices.SortStableFunc(tokens, func(first, second Token) int { return first.CreatedAt.Compare(second.CreatedAt) })
	return tokens, nil
}

// changeRecord commits the result of change, which may run again on its own result. See mapupdate.Client.Updates.ChangeRecord.
func (s *TokenStore) changeRecord(ctx context.Context, subject string, change func(*tokenRecord) error) error {
	var ownResult []byte
	return s.cluster.ChangeRecord(ctx, subject, recordKey, func(previous string) (string, error) {
		record, err := decodeRecord(previous)
		if err == nil && previous != string(ownResult) { // The change itself may have locked its author out.
			err = checkAuthor(ctx, previous, record, s.clock.Now())
		}
		if earliest, _, isKnown := s.clock.GetBounds(); isKnown {
			record.removeExpiredTokens(earliest)
		}
		if err == nil {
			err = change(&record)
		}
		if err != nil {
			return "", err
		}
		if len(record.Tokens) > maxTokenCount {
			return "", refusef("the cluster has %d tokens without a scope, which is the limit; revoke one first, or give the new one a scope", maxTokenCount)
		}
		isPermanentAdmin := func(token storedToken) bool { return token.Roles&Admin != 0 && token.ExpiresAt.IsZero() }
		if !s.hasCertificates && !slices.ContainsFunc(record.Tokens, isPermanentAdmin) {
			return "", errAdminTokenFirst
		}
		ownResult, err = json.Marshal(record)
		return string(ownResult), err
	})
}
