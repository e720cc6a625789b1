// Package console embeds the web console, a static page over the public HTTP API.
package console

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows only the node's own files, and no conversion of text to markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// ServeFile serves the page at / and its files under /static/.
func ServeFile(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	name := request.URL.Path[1:]
	if name == "" {
		name = "static/index.html"
	}
	http.ServeFileFS(response, request, files, name)
}
