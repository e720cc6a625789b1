//go:build !purego

#include "go_asm.h"
#include "kernels_amd64.h"
#include "textflag.h"

// Each function implements the portable function that has its name without the suffix.

// func subtractPredictionsAVX512(codes, values, previous []uint64, previousMask, offset uint64) (nonzeroCount, totalBits int, leastCode uint64)
TEXT ·subtractPredictionsAVX512(SB), NOSPLIT, $0-112
	MOVQ codes_base+0(FP), DI
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), CX
	MOVQ previous_base+48(FP), DX
	BROADCAST(previousMask+72(FP), Z8)
	BROADCAST(offset+80(FP), Z9)

	// Each nonzero code adds 1<<32 plus its bit length to Z0.
	BROADCAST($0x100000040, Z10)
	VPXOR X0, X0, X0
	VPTERNLOGQ $0xff, Z3, Z3, Z3
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z1
	VPANDQ.Z (DX)(BX*8), Z8, K1, Z2
	VPSUBQ Z2, Z1, Z1
	VPSUBQ Z9, Z1, Z1
	VPSRAQ $63, Z1, Z2
	VPADDQ Z1, Z1, Z1
	VPXORQ Z2, Z1, Z1
	VMOVDQU64 Z1, K1, (DI)(BX*8)
	VPTESTMQ Z1, Z1, K1, K2
	VPMINUQ Z1, Z3, K2, Z3
	VPLZCNTQ Z1, Z1
	VPSUBQ.Z Z1, Z10, K2, Z1
	VPADDQ Z1, Z0, Z0
	END_LOOP(8)
	REDUCE(VPADDQ)
	MOVL AX, BX
	SHRQ $32, AX
	MOVQ AX, nonzeroCount+88(FP)
	MOVQ BX, totalBits+96(FP)
	VMOVDQA64 Z3, Z0
	REDUCE(VPMINUQ)
	MOVQ AX, leastCode+104(FP)
	VZEROUPPER
	RET

// MEDIAN sets result to the medians of three vectors. It clobbers Z14.
#define MEDIAN(a, b, c, result) \
	VPMAXSQ a, b, Z14     \
	VPMINSQ c, Z14, Z14   \
	VPMINSQ a, b, result  \
	VPMAXSQ Z14, result, result

// MEDIAN_OF_NINE sets lane 0 of result to the median of lanes 0, 3 and 6 of the medians of three vectors.
#define MEDIAN_OF_NINE(a, b, c, result) \
	MEDIAN(a, b, c, result)         \
	VALIGNQ $3, result, result, Z12 \
	VALIGNQ $6, result, result, Z13 \
	MEDIAN(Z12, result, Z13, result)

// ADD_LEADING_ZEROS adds to sum the leading zeros of the zigzag codes of residuals, whose bit lengths are those of
// residuals ^ residuals<<1. It clobbers Z14.
#define ADD_LEADING_ZEROS(residuals, sum) \
	VPADDQ   residuals, residuals, Z14 \
	VPXORQ   residuals, Z14, Z14       \
	VPLZCNTQ Z14, Z14                  \
	VPADDQ   Z14, sum, sum

// MEASURE_WINDOW adds the leading zeros under each predictor to Z0, Z10 and Z11.
#define MEASURE_WINDOW(levels, deltas) \
	VPSUBQ Z8, levels, levels      \
	ADD_LEADING_ZEROS(levels, Z0)  \
	ADD_LEADING_ZEROS(deltas, Z10) \
	VPSUBQ Z9, deltas, deltas      \
	ADD_LEADING_ZEROS(deltas, Z11)

// func sampleWindowsAVX512(values []uint64) (center, drift uint64, centerBits, deltaBits, driftBits int)
TEXT ·sampleWindowsAVX512(SB), NOSPLIT, $0-64
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	SUBQ $9, CX
	MOVQ CX, BX
	SHRQ $1, BX
	VMOVDQU64 8(SI), Z2
	VMOVDQU64 8(SI)(BX*8), Z3
	VMOVDQU64 8(SI)(CX*8), Z4
	VPSUBQ (SI), Z2, Z5
	VPSUBQ (SI)(BX*8), Z3, Z6
	VPSUBQ (SI)(CX*8), Z4, Z7
	MEDIAN_OF_NINE(Z2, Z3, Z4, Z8)
	MEDIAN_OF_NINE(Z5, Z6, Z7, Z9)
	VPBROADCASTQ X8, Z8
	VPBROADCASTQ X9, Z9
	VMOVQ X8, center+24(FP)
	VMOVQ X9, drift+32(FP)
	VPXOR X0, X0, X0
	VPXOR X10, X10, X10
	VPXOR X11, X11, X11
	MEASURE_WINDOW(Z2, Z5)
	MEASURE_WINDOW(Z3, Z6)
	MEASURE_WINDOW(Z4, Z7)
	VPSLLQ $16, Z10, Z10
	VPSLLQ $32, Z11, Z11
	VPTERNLOGQ $0xfe, Z10, Z11, Z0
	REDUCE(VPADDQ)
	MOVQ $(24*64*0x100010001), BX
	SUBQ AX, BX
	MOVWLZX BX, AX
	MOVQ AX, centerBits+40(FP)
	MOVL BX, AX
	SHRL $16, AX
	MOVQ AX, deltaBits+48(FP)
	SHRQ $32, BX
	MOVQ BX, driftBits+56(FP)
	VZEROUPPER
	RET

// func divideResidualsAVX512(quotients, codes []uint64, divisor *exactDivisor) (count int)
TEXT ·divideResidualsAVX512(SB), NOSPLIT, $0-64
	MOVQ quotients_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	MOVQ CX, count+56(FP)
	MOVQ divisor+48(FP), DX
	VPBROADCASTQ exactDivisor_inverse(DX), Z8
	VPBROADCASTQ exactDivisor_shift(DX), Z9
	VPBROADCASTQ exactDivisor_maxQuotient(DX), Z10
	BROADCAST($1, Z11)
	VPXOR X12, X12, X12
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPTESTMQ Z11, Z0, K3
	VPSRLQ $1, Z0, Z0
	VPADDQ Z11, Z0, K3, Z0
	VPMULLQ Z8, Z0, Z0
	VPRORVQ Z9, Z0, Z0
	VPCMPUQ $6, Z10, Z0, K2
	KORTESTB K2, K2
	JNZ indivisible
	VPSUBQ Z0, Z12, K3, Z0
	VMOVDQU64 Z0, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

indivisible:
	KMOVB K2, AX
	TZCNTL AX, AX
	ADDQ BX, AX
	MOVQ AX, count+56(FP)
	VZEROUPPER
	RET

// ADD_TAP adds the history element at byte offset, times tap, to Z0, and leaves the element in Z1.
#define ADD_TAP(offset, tap) \
	VMOVDQU64.Z offset(SI)(BX*8), K1, Z1 \
	VPMULLQ     tap, Z1, Z2              \
	VPADDQ      Z2, Z0, Z0

// func applyFilterAVX512(predictions, history []uint64, filter *linearFilter)
TEXT ·applyFilterAVX512(SB), NOSPLIT, $0-56
	MOVQ predictions_base+0(FP), DI
	MOVQ predictions_len+8(FP), CX
	MOVQ history_base+24(FP), SI
	MOVQ filter+48(FP), DX
	VPBROADCASTQ linearFilter_constant(DX), Z8
	VPBROADCASTQ linearFilter_olderTap(DX), Z9
	VPBROADCASTQ linearFilter_recentTaps+0(DX), Z10
	VPBROADCASTQ linearFilter_recentTaps+8(DX), Z11
	VPBROADCASTQ linearFilter_recentTaps+16(DX), Z12
	VPBROADCASTQ linearFilter_recentTaps+24(DX), Z13
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPADDQ.Z 8(SI)(BX*8), Z0, K1, Z0
	VPADDQ.Z 16(SI)(BX*8), Z0, K1, Z0
	VPADDQ.Z 24(SI)(BX*8), Z0, K1, Z0
	VPMULLQ Z9, Z0, Z0
	VPADDQ Z8, Z0, Z0
	ADD_TAP(32, Z10)
	ADD_TAP(40, Z11)
	ADD_TAP(48, Z12)
	ADD_TAP(56, Z13)
	VPSRAQ $const_coefficientFractionBits, Z0, Z0
	VPADDQ Z1, Z0, Z0
	VMOVDQU64 Z0, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// ADD_ROW adds the sample in Z8, times its element at byte offset, to sum.
#define ADD_ROW(offset, sum) \
	VMULPD.BCST offset(SI), Z8, Z9 \
	VADDPD      Z9, sum, sum

// func sumProductsAVX512(sums *normalEquations, samples []fitSample)
TEXT ·sumProductsAVX512(SB), NOSPLIT, $0-32
	MOVQ sums+0(FP), DI
	MOVQ samples_base+8(FP), SI
	MOVQ samples_len+16(FP), CX
	VPXOR X0, X0, X0
	VPXOR X1, X1, X1
	VPXOR X2, X2, X2
	VPXOR X3, X3, X3
	VPXOR X4, X4, X4
	VPXOR X5, X5, X5
	VPXOR X6, X6, X6
	JMP check

loop:
	VMOVUPD (SI), Z8
	ADD_ROW(0, Z0)
	ADD_ROW(8, Z1)
	ADD_ROW(16, Z2)
	ADD_ROW(24, Z3)
	ADD_ROW(32, Z4)
	ADD_ROW(40, Z5)
	ADD_ROW(48, Z6)
	ADDQ $64, SI

check:
	DECQ CX
	JGE loop
	VMOVUPD Z0, 0(DI)
	VMOVUPD Z1, 64(DI)
	VMOVUPD Z2, 128(DI)
	VMOVUPD Z3, 192(DI)
	VMOVUPD Z4, 256(DI)
	VMOVUPD Z5, 320(DI)
	VMOVUPD Z6, 384(DI)
	VZEROUPPER
	RET

// func addOffsetAVX512(values []uint64, offset uint64)
TEXT ·addOffsetAVX512(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	BROADCAST(offset+24(FP), Z8)
	BEGIN_LOOP
	VPADDQ.Z (DI)(BX*8), Z8, K1, Z0
	VMOVDQU64 Z0, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// func accumulateDeltasAVX512(values []uint64, previous, offset uint64)
TEXT ·accumulateDeltasAVX512(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	BROADCAST(previous+24(FP), Z2)
	BROADCAST(offset+32(FP), Z8)
	BROADCAST($7, Z9)
	VPXOR X10, X10, X10
	BEGIN_LOOP
	VPADDQ.Z (DI)(BX*8), Z8, K1, Z0
	SUM_PREFIXES(Z10)
	VPADDQ Z2, Z0, Z1
	VMOVDQU64 Z1, K1, (DI)(BX*8)
	VPERMQ Z0, Z9, Z0
	VPADDQ Z0, Z2, Z2
	END_LOOP(8)
	VZEROUPPER
	RET
