package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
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
	Revoke tokenRevokeCommand `cmd:"" help:"Delete a token."`
}

// printIssuedToken posts form to path, and prints nothing but the new secret on stdout.
func (f clientFlags) printIssuedToken(ctx context.Context, path string, form url.Values) (secret string, err error) {
	body, err := f.prepareMetadataChange(ctx).sendRequest(ctx, http.MethodPost, path, form, operationTimeout)
	if err != nil {
		return "", err
	}
	defer body.Close()
	var issued security.IssuedToken
	if err := json.NewDecoder(body).Decode(&issued); err != nil {
		return "", err
	}
	fmt.Fprintf(os.Stderr, "Created token %s with the role %s. It cannot be shown again.\n", issued.ID, issued.Roles)
	_, err = fmt.Println(issued.Secret)
	return issued.Secret, err
}

type tokenCreateCommand struct {
	clientFlags
	Role        security.Roles `required:"" help:"read, write, admin, or read,write."`
	Description string         `help:"Who uses the token."`
}

func (c *tokenCreateCommand) Run(ctx context.Context) error {
	_, err := c.printIssuedToken(ctx, tokensPath, url.Values{"roles": {c.Role.String()}, "description": {c.Description}})
	return err
}

type tokenListCommand struct{ clientFlags }

func (c *tokenListCommand) Run(ctx context.Context) error {
	var result struct{ Tokens []security.Token }
	if err := c.callAdmin(ctx, http.MethodGet, tokensPath, statusTimeout, &result); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tROLE\tCREATED\tEXPIRES\tDESCRIPTION")
	for _, token := range result.Tokens {
		expiry := "never"
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", token.ID, token.Roles, token.CreatedAt.Format(time.RFC3339), expiry, token.Description)
	}
	return table.Flush()
}

type tokenRotateCommand struct {
	clientFlags
	ID      string `arg:"" help:"ID of the token, from sensorlog token list."`
	Overlap string `default:"1d" help:"Time for which the old token stays valid, such as 30m or 7d."`
}

func (c *tokenRotateCommand) Run(ctx context.Context) error {
	path := tokensPath + "/" + url.PathEscape(c.ID)
	if overlap, err := model.ParseDuration(c.Overlap); err == nil && overlap == 0 && c.ID == security.ComputeTokenID(c.Token) {
		return c.replaceOwnToken(ctx, path)
	}
	_, err := c.printIssuedToken(ctx, path+"/rotate", url.Values{"overlap": {c.Overlap}})
	return err
}

// replaceOwnToken revokes f.Token, whose resource is path, only after its replacement is printed.
// Otherwise a lost response could leave the operator without an admin token.
func (f clientFlags) replaceOwnToken(ctx context.Context, path string) (err error) {
	f.Token, err = f.printIssuedToken(ctx, path+"/rotate", nil)
	if err != nil {
		return fmt.Errorf("%w; the old token was not revoked, but may expire in one day, so repeat the command", err)
	}
	if err := f.callAdmin(ctx, http.MethodDelete, path, operationTimeout, new(any)); err != nil {
		return fmt.Errorf("the printed token is valid, but the old one may be too; use the printed one for `sensorlog token revoke`: %w", err)
	}
	return nil
}

type tokenRevokeCommand struct {
	clientFlags
	ID string `arg:"" help:"ID of the token, from sensorlog token list."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	return c.callAdmin(ctx, http.MethodDelete, tokensPath+"/"+url.PathEscape(c.ID), operationTimeout, new(any))
}
