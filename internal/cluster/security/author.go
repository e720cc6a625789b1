package security

import (
	"context"
	"slices"
	"time"
)

// authorKey is the context key of the secret that an admin request carries, which may be empty.
type authorKey struct{}

// WithAuthor makes the methods that list or change tokens check secret again, against the committed tokens.
// The node's own copy, which admitted the request, may lack the first token or a revocation.
func WithAuthor(ctx context.Context, secret string) context.Context {
	return context.WithValue(ctx, authorKey{}, secret)
}

// checkAuthor returns ErrInvalidToken if ctx has an author that the encoded record does not authorize.
func checkAuthor(ctx context.Context, encoded string, record tokenRecord, now time.Time) error {
	secret, hasAuthor := ctx.Value(authorKey{}).(string)
	if !hasAuthor || encoded == "" {
		return nil
	}
	hash := HashSecret(secret)
	if !slices.ContainsFunc(record.Tokens, func(token storedToken) bool {
		return token.Hash == hash && token.Roles.Grants(Admin) && !token.isExpired(now)
	}) {
		return ErrInvalidToken
	}
	return nil
}

// checkAuthor is the function of that name for an index, which saves decoding the record.
func (index *tokenIndex) checkAuthor(ctx context.Context, now time.Time) error {
	var record tokenRecord
	secret, _ := ctx.Value(authorKey{}).(string)
	hash := HashSecret(secret)
	if token := index.byHash[hash]; token != nil {
		record.Tokens = []storedToken{{*token, hash}}
	}
	return checkAuthor(ctx, index.encoded, record, now)
}
