// Package webguard recognizes the requests of web pages, for the HTTP listener and the peer listener.
// A page in a browser can send requests to loopback. After DNS rebinding it can also read the responses, and set most headers.
package webguard

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// IsFromBrowser reports whether request has a header that browsers add, and that a page cannot remove.
// A GET of the page's own origin has no Origin, and Sec-Fetch-Site goes only to HTTPS and loopback URLs. A page can only change Accept-Language.
func IsFromBrowser(request *http.Request) bool {
	header := request.Header
	isNodeJS := header["Sec-Fetch-Mode"] != nil // Node.js sends it without Sec-Fetch-Site, and a page cannot set it.
	return header["Origin"] != nil || header["Sec-Fetch-Site"] != nil || header["Accept-Language"] != nil && !isNodeJS
}

// IsMarkedCrossOrigin reports whether the browser states that a page of another origin has caused request.
// Unlike IsCrossOrigin, it does not depend on the Host header, which a proxy may rewrite.
func IsMarkedCrossOrigin(request *http.Request) bool {
	site := request.Header["Sec-Fetch-Site"]
	return site != nil && site[0] != "same-origin" && site[0] != "none"
}

// IsCrossOrigin also compares Origin with Host. It applies to every method, because a GET can start a profile or a backup.
func IsCrossOrigin(request *http.Request) bool {
	var protection http.CrossOriginProtection
	return protection.Check(&http.Request{Method: http.MethodPost, Host: request.Host, Header: request.Header, URL: request.URL}) != nil
}

// HideResponse makes a browser treat every status alike when a page of another origin embeds the response.
// It covers the URLs for which the browser does not mark such a request.
func HideResponse(header http.Header) {
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Frame-Options", "SAMEORIGIN")
}

// UsesLoopbackAlias reports whether a browser has addressed the node's machine as 0.0.0.0, [::] or [::ffff:127.0.0.1].
// It marks no request to those addresses.
func UsesLoopbackAlias(request *http.Request) bool {
	if !IsFromBrowser(request) {
		return false
	}
	address, err := netip.ParseAddr(ExtractHostName(request.Host))
	return err == nil && (address.IsUnspecified() || address.Is4In6())
}

// MayBeRebound reports whether a page whose own host name resolves to the node may have sent request.
// Without an Origin header, that holds only for a name in the public DNS.
func MayBeRebound(request *http.Request) bool {
	if !IsFromBrowser(request) {
		return false
	}
	host := strings.TrimSuffix(ExtractHostName(request.Host), ".")
	return request.Header["Origin"] != nil || strings.Contains(host, ".") && !strings.HasSuffix(host, ".local") && !strings.HasSuffix(host, ".internal")
}

// ExtractHostName returns the lowercase host of an address, without its port.
func ExtractHostName(address string) string {
	return strings.ToLower((&url.URL{Host: address}).Hostname())
}
