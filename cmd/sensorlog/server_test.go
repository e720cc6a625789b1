package main

import (
	"strings"
	"testing"
)

func TestNonLoopbackAddressNeedsCredentials(t *testing.T) {
	for _, addresses := range [][2]string{{"0.0.0.0:8086", "127.0.0.1:7086"}, {"127.0.0.1:8086", ":7086"}, {"[::]:8086", "[::1]:7086"}} {
		for flags, isAllowed := range map[serverTLSFlags]bool{{}: false, {Insecure: true}: true, {TLSDir: "certificates"}: true} {
			command := serverCommand{
				Name: "n1", Seeds: []string{"127.0.0.1:7086"}, SeriesLimit: 1, HTTPAddress: addresses[0], PeerAddress: addresses[1], serverTLSFlags: flags,
			}
			if err := command.checkFlags(t.Context()); (err == nil) != isAllowed || err != nil && !strings.Contains(err.Error(), "--tls-dir") {
				t.Errorf("addresses %v with %+v: error %v, expected allowed = %t", addresses, flags, err, isAllowed)
			}
		}
	}
}
