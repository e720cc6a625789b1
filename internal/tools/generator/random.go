package generator

import "math/bits"

// hashIndex returns a pseudorandom function of key and index. It replaces a stateful
// random source, so that any reading can be computed without its predecessors.
func hashIndex(key, index uint64) uint64 {
	x := key + (index+1)*0x9e3779b97f4a7c15
	high, low := bits.Mul64(x, x^0xe7037ed1a0b428db)
	return high ^ low
}

// toUniform maps a hash to [0, 1).
func toUniform(hash uint64) float64 {
	return float64(int64(hash>>11)) / (1 << 53)
}

// toNormal maps a hash to an approximately normal variable with mean 0 and
// standard deviation 1: the scaled sum of its four 16-bit words.
func toNormal(hash uint64) float64 {
	pairs := hash&0x0000ffff0000ffff + hash>>16&0x0000ffff0000ffff
	return float64(int64(pairs&0xffffffff+pairs>>32)-2*0xffff) * (1 / 37837.2)
}

// interpolateNoise returns a continuous function of milliseconds in [-1, 1),
// linear between random values that are 2^shift milliseconds apart.
func interpolateNoise(key uint64, milliseconds int64, shift uint) float64 {
	key = hashIndex(key, uint64(shift))
	position := uint64(milliseconds) + key>>32
	left := toUniform(hashIndex(key, position>>shift))
	right := toUniform(hashIndex(key, position>>shift+1))
	fraction := float64(int64(position&(1<<shift-1))) / float64(int64(1)<<shift)
	return 2*(left+(right-left)*fraction) - 1
}

// computeWalk returns the position at sample of a random walk whose steps are
// uniform over 2^stepBits values, tilted to return to 0 every 64 samples. Each
// hash holds one bit of 64 steps, so a population count sums them.
func computeWalk(key, sample uint64, stepBits uint8) float64 {
	sample += key >> 58
	blockKey := hashIndex(^key, sample>>6)
	offset := sample & 63
	var partial, total int
	for plane := range uint64(stepBits) {
		steps := hashIndex(blockKey, plane)
		partial = 2*partial + bits.OnesCount64(steps&(1<<offset-1))
		total = 2*total + bits.OnesCount64(steps)
	}
	return float64(64*partial-total*int(offset)) / 64
}
