//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each function implements the portable function that has its name without the suffix, for a multiple of 8 elements.

// BEGIN_LOOP and END_LOOP enclose a loop over CX elements, with the index in BX.
#define BEGIN_LOOP \
	XORL BX, BX; \
	JMP  check; \
loop:

#define END_LOOP(lanes) \
	ADDQ $lanes, BX; \
check: \
	CMPQ BX, CX; \
	JLT  loop

// BROADCAST sets each quadword of vector to value. It clobbers AX and X0.
#define BROADCAST(value, vector) \
	MOVQ         value, AX; \
	VMOVQ        AX, X0; \
	VPBROADCASTQ X0, vector

// func collectKindsAVX2(kinds []row.Kind) kindSet
TEXT ·collectKindsAVX2(SB), NOSPLIT, $0-28
	MOVQ kinds_base+0(FP), SI
	MOVQ kinds_len+8(FP), CX
	BROADCAST($0x100000001, Y8)
	VPXOR Y0, Y0, Y0
	BEGIN_LOOP
	VPMOVZXBD (SI)(BX*1), Y1
	VPSLLVD Y1, Y8, Y1
	VPOR Y1, Y0, Y0
	END_LOOP(8)
	VEXTRACTI128 $1, Y0, X1
	VPOR X1, X0, X0
	VPSRLDQ $8, X0, X1
	VPOR X1, X0, X0
	VPSRLDQ $4, X0, X1
	VPOR X1, X0, X0
	VMOVD X0, AX
	MOVL AX, ret+24(FP)
	VZEROUPPER
	RET

// func subtractPredictionsAVX2(codes, values, previous []uint64, previousMask, offset uint64, sums *codeSums)
TEXT ·subtractPredictionsAVX2(SB), NOSPLIT, $0-96
	MOVQ codes_base+0(FP), DI
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), CX
	MOVQ previous_base+48(FP), DX
	BROADCAST(previousMask+72(FP), Y8)
	BROADCAST(offset+80(FP), Y9)
	BROADCAST($0x4330000000000000, Y10) // 2^52, whose mantissa takes a code.
	BROADCAST($0x7ff0000000000000, Y11) // Infinity.
	BROADCAST($1022, Y12)               // The exponent field of a code, less its bit length.
	VPXOR Y13, Y13, Y13
	VPXOR Y4, Y4, Y4
	VPXOR Y5, Y5, Y5
	VPXOR Y6, Y6, Y6
	VMOVDQU Y11, Y7
	BEGIN_LOOP
	VMOVDQU (SI)(BX*8), Y1
	VPAND (DX)(BX*8), Y8, Y2
	VPSUBQ Y2, Y1, Y1
	VPSUBQ Y9, Y1, Y1
	VPCMPGTQ Y1, Y13, Y2
	VPADDQ Y1, Y1, Y1
	VPXOR Y2, Y1, Y1
	VMOVDQU Y1, (DI)(BX*8)
	VPOR Y1, Y4, Y4
	VPCMPEQQ Y1, Y13, Y2
	VPSUBQ Y2, Y5, Y5
	VPOR Y10, Y1, Y1
	VSUBPD Y10, Y1, Y1
	VPSRLQ $52, Y1, Y3
	VPSUBUSW Y12, Y3, Y3
	VPADDQ Y3, Y6, Y6
	VPAND Y11, Y2, Y2
	VPOR Y2, Y1, Y1
	VMINPD Y1, Y7, Y7
	END_LOOP(4)
	MOVQ sums+88(FP), AX
	VMOVDQU Y4, codeSums_unions(AX)
	VMOVDQU Y5, codeSums_zeroCounts(AX)
	VMOVDQU Y6, codeSums_totalBits(AX)
	VMOVDQU Y7, codeSums_leastCodes(AX)
	VZEROUPPER
	RET

// func extractQuotientsAVX2(quotients []byte, codes []uint64, shift, limit uint64)
TEXT ·extractQuotientsAVX2(SB), NOSPLIT, $0-64
	MOVQ quotients_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	BROADCAST(shift+48(FP), Y8)
	BROADCAST(limit+56(FP), Y9)
	VPBROADCASTD X9, Y9
	VPXOR Y10, Y10, Y10
	BEGIN_LOOP
	VMOVDQU (SI)(BX*8), Y0
	VMOVDQU 32(SI)(BX*8), Y1
	VPSRLVQ Y8, Y0, Y0
	VPSRLVQ Y8, Y1, Y1
	VSHUFPS $0xdd, Y1, Y0, Y2 // The high halves.
	VSHUFPS $0x88, Y1, Y0, Y0
	VPCMPEQD Y10, Y2, Y2
	VPANDN Y9, Y2, Y2
	VPMAXUD Y2, Y0, Y0
	VPMINUD Y9, Y0, Y0
	VPERMQ $0xd8, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW X1, X0, X0
	VPACKUSWB X0, X0, X0
	VMOVQ X0, (DI)(BX*1)
	END_LOOP(8)
	VZEROUPPER
	RET

// JOIN stores four residuals from the given lane on, whose remainders are at the bit offsets of Y0 in shifts.
#define JOIN(lane, shifts) \
	VPSRLVQ   shifts, Y0, Y1; \
	VPAND     Y11, Y1, Y1; \
	VPMOVZXBQ lane(DX)(BX*1), Y2; \
	VPSLLVQ   Y8, Y2, Y2; \
	VPOR      Y2, Y1, Y1; \
	VPAND     Y12, Y1, Y2; \
	VPCMPEQQ  Y12, Y2, Y2; \
	VPSRLQ    $1, Y1, Y1; \
	VPXOR     Y2, Y1, Y1; \
	VMOVDQU   Y1, (8*lane)(DI)(BX*8)

// func joinResidualsAVX2(residuals []uint64, quotients, remainders []byte, shift uint64)
TEXT ·joinResidualsAVX2(SB), NOSPLIT, $0-80
	MOVQ residuals_base+0(FP), DI
	MOVQ residuals_len+8(FP), CX
	MOVQ quotients_base+24(FP), DX
	MOVQ remainders_base+48(FP), SI
	MOVQ shift+72(FP), R8
	BROADCAST(R8, Y8)
	BROADCAST($1, Y12)
	VPSLLVQ Y8, Y12, Y11
	VPSUBQ Y12, Y11, Y11
	VPMOVZXBQ ·ascendingBytes(SB), Y9
	VPMOVZXBQ ·ascendingBytes+4(SB), Y10
	VPMULUDQ Y8, Y9, Y9
	VPMULUDQ Y8, Y10, Y10
	BEGIN_LOOP
	VPBROADCASTQ (SI), Y0
	ADDQ R8, SI // Eight remainders fill shift bytes.
	JOIN(0, Y9)
	JOIN(4, Y10)
	END_LOOP(8)
	VZEROUPPER
	RET
