//go:build !linux

package vfs

// directFlag is zero because O_DIRECT is not portable.
const directFlag = 0
