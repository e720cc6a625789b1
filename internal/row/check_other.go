//go:build !amd64 || purego

package row

func measureValidPrefix([]byte) int { return 0 }
