package security

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// maxScopedTokenCount lets a fleet of 50,000 gateways rotate all its tokens at once.
const maxScopedTokenCount = 100_000

// AttachScopedTokens loads the node's scoped tokens, and serves its peers' calls about them. It must precede any other use of s.
func (s *TokenStore) AttachScopedTokens(local *localnode.Process, loadMap func() *clustermap.Map) {
	s.scoped = newScopedCopy(local, newGroupLog(local), loadMap)
	s.isDiskTrusted = func() bool { return hasRecoveredReplica(local) }
	saveProcedure.Serve(local.Endpoint, s.scoped.handleSave)
	revocationsProcedure.Serve(local.Endpoint, s.scoped.handleRevocations)
	restoreProcedure.Serve(local.Endpoint, s.scoped.handleRestore)
}

// readAllTokens is readCommittedTokens for the scoped tokens too.
func (s *TokenStore) readAllTokens(ctx context.Context) error {
	if err := s.readCommittedTokens(ctx); err != nil || s.scoped == nil || !s.IsRequired() {
		return err
	}
	return s.scoped.synchronize(ctx)
}

// findScopedEntry returns nil unless this node knows a scoped token with the hexadecimal hash, and no revocation of it.
func (s *TokenStore) findScopedEntry(hash []byte) *scopedEntry {
	if s.scoped == nil {
		return nil
	}
	if entry := s.scoped.findEntry(string(hash[:idLength])); entry != nil && entry.Hash == string(hash) {
		return entry
	}
	return nil
}

// prepareScopedChange reads the committed tokens, checks the author of ctx against them, and returns those of the cluster map.
func (s *TokenStore) prepareScopedChange(ctx context.Context) (*tokenIndex, error) {
	ctx, cancel := context.WithTimeout(ctx, scopedChangeTimeout)
	defer cancel()
	if err := s.readAllTokens(ctx); err != nil {
		return nil, err
	}
	index := s.index.Load()
	if index.err != nil {
		return nil, index.err
	}
	return index, index.checkAuthor(ctx, s.clock.Now())
}

const scopedChangeTimeout = 10 * time.Second

// CreateScoped is Create for a token that is limited to the series of the selectors match.
func (s *TokenStore) CreateScoped(ctx context.Context, roles Roles, match []string, description, hash string) (IssuedToken, error) {
	if err := CheckScopedToken(roles, match); err != nil {
		return IssuedToken{}, err
	}
	index, err := s.prepareScopedChange(ctx)
	switch {
	case err != nil:
		return IssuedToken{}, err
	case !s.IsRequired():
		return IssuedToken{}, errAdminTokenFirst
	case s.scoped == nil || !s.scoped.isSupported():
		return IssuedToken{}, refusef("a token with a scope needs cluster format %d; finish the upgrade of all nodes", topology.Format6)
	}
	if err := s.ensureRecord(ctx); err != nil {
		return IssuedToken{}, err
	}
	secret, token := newToken(hash)
	token.Roles, token.Match, token.Description = roles, match, description
	return s.issueScopedToken(ctx, index, secret, token)
}

// CheckScopedToken returns an error unless a token may have roles and the selectors match.
func CheckScopedToken(roles Roles, match []string) error {
	if roles&Admin != 0 {
		return refusef("a token with the role admin cannot have a scope, since it can create other tokens; expected read, write or read,write")
	}
	_, err := ParseScope(match)
	return err
}

// issueScopedToken commits token together with otherChanges.
func (s *TokenStore) issueScopedToken(ctx context.Context, index *tokenIndex, secret string, token storedToken, otherChanges ...scopedState) (IssuedToken, error) {
	checkExisting := func() (*scopedEntry, error) {
		switch existing := s.scoped.findEntry(token.ID); {
		case existing != nil && !existing.isValid(s.clock.Now()), slices.Contains(index.revokedIDs, token.ID):
			return nil, refusef("token %s was revoked or has expired; generate a new secret", token.ID)
		case existing != nil && !existing.hasDefinitionOf(token), index.byHash[token.Hash] != nil:
			return nil, newRedefinitionError(token.ID)
		default:
			return existing, nil
		}
	}
	existing, err := checkExisting()
	if err != nil {
		return IssuedToken{}, err
	}
	if existing == nil && s.scoped.countEntries() >= maxScopedTokenCount && len(s.listScopedTokens()) >= maxScopedTokenCount {
		return IssuedToken{}, refusef("the cluster has %d tokens with a scope, which is the limit; revoke one first", maxScopedTokenCount)
	}
	if existing == nil && !s.hasScopedMemory(token.estimateBytes()) {
		return IssuedToken{}, refusef("the tokens with a scope fill their limit of %s, a share of --memory-limit; revoke one first, use shorter scopes, or raise that flag on all nodes",
			humanize.IBytes(uint64(s.MaxScopedBytes)))
	}
	if err := s.commitScopedStates(ctx, append(otherChanges, scopedState{storedToken: token})); err != nil {
		return IssuedToken{}, err
	}
	if existing, err = checkExisting(); err != nil { // Another request with this secret may have committed first.
		return IssuedToken{}, err
	} else if existing == nil {
		return IssuedToken{}, refusef("the metadata group has lost token %s; repeat the command", token.ID)
	}
	return IssuedToken{Token: existing.Token, Secret: secret}, nil
}

func (s *TokenStore) commitScopedStates(ctx context.Context, states []scopedState) error {
	ctx, cancel := context.WithTimeout(ctx, scopedChangeTimeout)
	defer cancel()
	if err := s.scoped.log.appendStates(ctx, states); err != nil {
		return err
	}
	return s.scoped.synchronize(ctx)
}

// findScopedTarget returns the committed state of the scoped token id, which may be revoked.
func (s *TokenStore) findScopedTarget(ctx context.Context, id string) (*tokenIndex, *scopedEntry, error) {
	if s.scoped == nil {
		return nil, nil, errUnknownID
	}
	index, err := s.prepareScopedChange(ctx)
	entry := s.scoped.findEntry(id)
	if err == nil && entry == nil {
		err = errUnknownID
	}
	return index, entry, err
}

// rotateScoped is Rotate for a scoped token. replacement lacks its roles, scope and description.
func (s *TokenStore) rotateScoped(ctx context.Context, id string, overlap time.Duration, expiry time.Time, secret string, replacement storedToken) (issued IssuedToken, err error) {
	index, previous, err := s.findScopedTarget(ctx, id)
	if err != nil {
		return IssuedToken{}, err
	}
	if previous.isValid(s.clock.Now()) {
		ended := newRevocation(id)
		if overlap > 0 {
			ended = previous.scopedState
			ended.ExpiresAt = expiry
		}
		replacement.Roles, replacement.Match, replacement.Description = previous.Roles, previous.Match, previous.Description
		issued, err = s.issueScopedToken(ctx, index, secret, replacement, ended)
	} else if existing := s.findScopedEntry([]byte(replacement.Hash)); existing != nil { // An earlier copy of the request has ended the overlap.
		issued = IssuedToken{Token: existing.Token, Secret: secret}
	} else {
		err = errUnknownID
	}
	if err == nil && overlap == 0 {
		issued.UnconfirmedNodes, err = s.revokeScoped(ctx, id)
	}
	return issued, err
}

func (s *TokenStore) revokeScoped(ctx context.Context, id string) (unconfirmedNodes []string, err error) {
	_, _, err = s.findScopedTarget(ctx, id)
	if err == nil { // A revocation in the table may have come from a peer, so it does not prove one in the log.
		err = s.commitScopedStates(ctx, []scopedState{newRevocation(id)})
	}
	if err != nil {
		return nil, err
	}
	return s.scoped.replicateRevocation(ctx, id), nil
}

// listScopedTokens returns the valid tokens of the node's copy, in no particular order.
func (s *TokenStore) listScopedTokens() (tokens []Token) {
	if s.scoped == nil {
		return nil
	}
	for _, entry := range s.scoped.listEntries() {
		if entry.isValid(s.clock.Now()) {
			tokens = append(tokens, entry.Token)
		}
	}
	return tokens
}

// hasScopedMemory reports whether sizeBytes fit in MaxScopedBytes beside the valid tokens.
func (s *TokenStore) hasScopedMemory(sizeBytes int64) bool {
	if s.MaxScopedBytes == 0 || s.scoped.sizeBytes.Load()+sizeBytes <= s.MaxScopedBytes {
		return true
	}
	now := s.clock.Now()
	for _, entry := range s.scoped.listEntries() {
		if entry.isValid(now) {
			sizeBytes += entry.estimateBytes()
		}
	}
	return sizeBytes <= s.MaxScopedBytes
}
