package node

import "testing"

func TestWildcardAddressIsAdvertisedAsRouteToSeeds(t *testing.T) {
	for listenAddress, expected := range map[string]string{
		":7086": "127.0.0.1:7086", "0.0.0.0:7086": "127.0.0.1:7086", "[::]:7086": "127.0.0.1:7086", "127.0.0.5:7086": "127.0.0.5:7086",
	} {
		if actual, err := findAdvertisedAddress(listenAddress, []string{"127.0.0.1:7087"}); actual != expected || err != nil {
			t.Errorf("%s is advertised as %q with error %v, expected %s", listenAddress, actual, err, expected)
		}
	}
}

func TestIsLoopback(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.0.0.1:1": true, "127.9.9.9:1": true, "[::1]:1": true, "localhost:1": true, ":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false,
	} {
		if actual, err := IsLoopback(t.Context(), address); actual != expected || err != nil {
			t.Errorf("IsLoopback(%s) = %t with error %v, expected %t", address, actual, err, expected)
		}
	}
}
