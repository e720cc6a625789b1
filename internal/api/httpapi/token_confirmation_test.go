package httpapi

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestClientAtTheConnectionsLocalAddressIsLocal(t *testing.T) {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 8086})
	for clientAddress, expected := range map[string]bool{"192.0.2.1:5000": true, "127.0.0.1:5000": true, "192.0.2.2:5000": false} {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/cluster", nil)
		request.RemoteAddr = clientAddress
		if actual := isLocalClient(request); actual != expected {
			t.Errorf("client %s: isLocalClient = %t, expected %t", clientAddress, actual, expected)
		}
		if request.Header.Set("X-Forwarded-For", "192.0.2.2"); isLocalClient(request) {
			t.Errorf("proxy %s: isLocalClient = true, expected false", clientAddress)
		}
	}
}
