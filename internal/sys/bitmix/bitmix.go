// Package bitmix scrambles 64-bit numbers.
package bitmix

// Mix is the finalizer of SplitMix64, a bijection in which every input bit affects every output bit.
// Replicas compare digests that depend on it, so its results must never change.
func Mix(bits uint64) uint64 {
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}
