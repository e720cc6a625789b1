package node

import (
	"context"
	"fmt"
	"net"
	"slices"
)

// IsLoopback reports whether a listener on address accepts local connections only.
func IsLoopback(ctx context.Context, address string) (bool, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return false, err
	}
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host)
	return err == nil && !slices.ContainsFunc(ips, func(ip net.IP) bool { return !ip.IsLoopback() }), err
}

// findAdvertisedAddress returns the address under which other machines reach a
// listener. A wildcard host becomes the local address of the route to the seeds.
func findAdvertisedAddress(listenAddress string, seeds []string) (string, error) {
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return listenAddress, err
	}
	var local net.IP
	for _, seed := range seeds {
		// Connecting a UDP socket selects a route and sends nothing.
		connection, err := net.Dial("udp", seed)
		if err != nil {
			continue
		}
		local = connection.LocalAddr().(*net.UDPAddr).IP
		connection.Close()
		if !local.IsLoopback() {
			break
		}
	}
	if local == nil {
		return "", fmt.Errorf("cannot derive an advertised address for %s: no seed resolves to a reachable address", listenAddress)
	}
	return net.JoinHostPort(local.String(), port), nil
}
