//go:build !amd64 || purego

package store

func prefetchRows([]*byte, int) {}
