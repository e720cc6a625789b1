package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

const tokensPath = "/api/v1/tokens"

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Create a token and print it. From the first token on, every node requires tokens."`
	List   tokenListCommand   `cmd:"" help:"List the tokens, without their secrets."`
	Rotate tokenRotateCommand `cmd:"" help:"Print a replacement for a token. Both work until the overlap ends."`
	Revoke tokenRevokeCommand `cmd:"" help:"Delete a token. Fails unless every node has saved that."`
}

// issueToken generates a secret, posts form with its hash to path, and prints nothing but the secret on stdout.
// No response holds the secret, so none can lose it: it is also printed if the outcome stays unknown.
// revokedID is the token that the request revokes at once, or empty.
func (f clientFlags) issueToken(ctx context.Context, path string, form url.Values, revokedID string) error {
	secret := security.GenerateSecret()
	form.Set("sha256", security.HashSecret(secret))
	var issued security.IssuedToken
	err := f.changeMap(ctx, http.MethodPost, path, form, &issued)
	if isRefusal(err) && !errors.Is(err, errOutcomeUnknown) && strings.Contains(err.Error(), `"sha256"`) {
		// During an upgrade, a node of release 0.5.0 refuses the parameter, and generates the secret itself.
		if revokedID != "" {
			return fmt.Errorf("%w; a lost response of that release would lose the secret, so use an upgraded node or a longer --overlap", err)
		}
		form.Del("sha256")
		if err = f.changeMap(ctx, http.MethodPost, path, form, &issued); err != nil {
			return err
		}
		secret = issued.Secret
	}
	isUnknown := errors.Is(err, errOutcomeUnknown)
	// A proxy may have repeated the request, so a refusal can be that of a second copy, whose credential the first has invalidated.
	if _, isResponse := errors.AsType[*responseError](err); isUnknown || isResponse {
		isListed, lookupErr := f.lookUpToken(ctx, secret)
		if isListed {
			err = nil
			issued.UnconfirmedNodes = f.recheckRevocation(ctx, revokedID)
		} else if lookupErr != nil && !isUnknown && hasStatus(err, http.StatusUnauthorized) {
			isUnknown, err = true, fmt.Errorf("%w; %w, because a proxy may have repeated the request: %w", err, errOutcomeUnknown, lookupErr)
		}
	}
	id := security.ComputeTokenID(secret)
	switch {
	case err == nil:
		fmt.Fprintf(os.Stderr, "Created token %s. It cannot be shown again.\n", id)
	case isUnknown:
		err = fmt.Errorf("%w; keep the printed secret, which is valid if `sensorlog token list` shows %s, or accepts it as --token", err, id)
	default:
		return err
	}
	if len(issued.UnconfirmedNodes) > 0 { // An exit status of 1 would make a script discard the secret.
		fmt.Fprintf(os.Stderr, "Warning: the old token is revoked, but %s\n", describeUnconfirmedNodes(issued.UnconfirmedNodes))
	}
	_, printErr := fmt.Println(secret)
	return errors.Join(err, printErr)
}

// lookUpToken reports whether the cluster has the token of secret. It also tries secret as the credential,
// since a first token or a rotation may have ended the access that f had. f then keeps it.
func (f *clientFlags) lookUpToken(ctx context.Context, secret string) (isListed bool, err error) {
	tokens, err := f.fetchTokens(ctx)
	if err != nil {
		f.Token = secret
		if tokens, err = f.fetchTokens(ctx); hasStatus(err, http.StatusUnauthorized) {
			return false, nil
		}
	}
	return slices.ContainsFunc(tokens, func(token security.Token) bool { return token.ID == security.ComputeTokenID(secret) }), err
}

// recheckRevocation returns the nodes that a lost response would have named as not having saved the revocation of id, which may be empty.
func (f clientFlags) recheckRevocation(ctx context.Context, id string) (unconfirmedNodes []string) {
	if id == "" {
		return nil
	}
	unconfirmedNodes, err := f.revokeToken(ctx, id)
	if err != nil {
		fmt.Fprintf(os.Stderr, "Warning: some nodes may still accept the old token; run `sensorlog token revoke %s` to check: %v\n", id, err)
	}
	return unconfirmedNodes
}

func (f clientFlags) revokeToken(ctx context.Context, id string) (unconfirmedNodes []string, err error) {
	var result struct {
		UnconfirmedNodes []string `json:"unconfirmed_nodes"`
	}
	// A revocation needs no precondition: a late copy undoes nothing, and no other change should make it fail.
	err = f.sendChange(ctx, true, func(node clientFlags) error {
		return node.callAdmin(ctx, http.MethodDelete, tokensPath+"/"+url.PathEscape(id), operationTimeout, &result)
	})
	return result.UnconfirmedNodes, err
}

func (f clientFlags) fetchTokens(ctx context.Context) ([]security.Token, error) {
	var result struct{ Tokens []security.Token }
	err := f.callAdmin(ctx, http.MethodGet, tokensPath, statusTimeout, &result)
	return result.Tokens, err
}

func describeUnconfirmedNodes(names []string) string {
	return fmt.Sprintf("these nodes have not saved that, and may accept it until they are reconnected: %s; "+
		"start or remove them, and run `sensorlog token revoke` with its ID to check again", formatList(names))
}

type tokenCreateCommand struct {
	clientFlags
	Role        security.Roles `required:"" help:"read, write, admin, or read,write."`
	Match       []string       `sep:"none" placeholder:"SELECTOR" help:"Limit the token to matching series, such as {farm=\"f003\"}. Repeat it for a union."`
	Description string         `help:"Who uses the token."`
}

func (c *tokenCreateCommand) Run(ctx context.Context) error {
	return c.issueToken(ctx, tokensPath, url.Values{"roles": {c.Role.String()}, "match[]": c.Match, "description": {c.Description}}, "")
}

type tokenListCommand struct{ clientFlags }

func (c *tokenListCommand) Run(ctx context.Context) error {
	tokens, err := c.fetchTokens(ctx)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tROLE\tCREATED\tEXPIRES\tDESCRIPTION\tSCOPE")
	for _, token := range tokens {
		expiry := "never"
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", token.ID, token.Roles, token.CreatedAt.Format(time.RFC3339), expiry, token.Description,
			cmp.Or(strings.Join(token.Match, " or "), "all series"))
	}
	return table.Flush()
}

type tokenRotateCommand struct {
	clientFlags
	ID      string `arg:"" help:"ID of the token, from sensorlog token list."`
	Overlap string `default:"1d" help:"Time for which the old token stays valid, such as 30m or 7d."`
}

func (c *tokenRotateCommand) Run(ctx context.Context) error {
	revokedID := ""
	if overlap, err := model.ParseDuration(c.Overlap); err == nil && overlap == 0 {
		revokedID = c.ID
	}
	return c.issueToken(ctx, tokensPath+"/"+url.PathEscape(c.ID)+"/rotate", url.Values{"overlap": {c.Overlap}}, revokedID)
}

type tokenRevokeCommand struct {
	clientFlags
	ID string `arg:"" help:"ID of the token, from sensorlog token list."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	unconfirmedNodes, err := c.revokeToken(ctx, c.ID)
	if err == nil && len(unconfirmedNodes) > 0 {
		return fmt.Errorf("token %s is revoked, but %s", c.ID, describeUnconfirmedNodes(unconfirmedNodes))
	}
	return err
}
