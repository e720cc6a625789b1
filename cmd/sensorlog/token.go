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

	"github.com/juniper-grid/sensorlog/internal/security"
)

const tokensPath = "/api/v1/tokens"

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Create a token and print it. From the first token on, every node requires tokens."`
	List   tokenListCommand   `cmd:"" help:"List the tokens, without their secrets."`
	Rotate tokenRotateCommand `cmd:"" help:"Print a replacement for a token. Both work until the overlap ends."`
	Revoke tokenRevokeCommand `cmd:"" help:"Delete a token."`
}

// printIssuedToken posts form to path, and prints nothing but the new secret on stdout.
func (f clientFlags) printIssuedToken(ctx context.Context, path string, form url.Values) error {
	body, err := f.sendRequest(ctx, http.MethodPost, path, form, operationTimeout)
	if err != nil {
		return err
	}
	defer body.Close()
	var issued security.IssuedToken
	if err := json.NewDecoder(body).Decode(&issued); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Created token %s with the role %s. It cannot be shown again.\n", issued.ID, issued.Roles)
	_, err = fmt.Println(issued.Secret)
	return err
}

type tokenCreateCommand struct {
	clientFlags
	Role        security.Roles `required:"" help:"read, write, admin, or read,write."`
	Description string         `help:"Who uses the token."`
}

func (c *tokenCreateCommand) Run(ctx context.Context) error {
	return c.printIssuedToken(ctx, tokensPath, url.Values{"roles": {c.Role.String()}, "description": {c.Description}})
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
	return c.printIssuedToken(ctx, tokensPath+"/"+url.PathEscape(c.ID)+"/rotate", url.Values{"overlap": {c.Overlap}})
}

type tokenRevokeCommand struct {
	clientFlags
	ID string `arg:"" help:"ID of the token, from sensorlog token list."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	return c.callAdmin(ctx, http.MethodDelete, tokensPath+"/"+url.PathEscape(c.ID), operationTimeout, new(any))
}
