//go:build !amd64 || purego

package memtable

func prefetchRows([]*byte, int) {}
