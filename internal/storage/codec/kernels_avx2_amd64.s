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

// WRITE_FIELD appends the field at offset of the frame, whose width is 32 bytes further, to the pending bits in R8, whose
// count is in R9, and writes them to DI.
#define WRITE_FIELD(offset) \
	SHLXQ R9, offset(SP), AX; \
	ORQ   AX, R8; \
	ADDQ  (32+offset)(SP), R9; \
	MOVQ  R8, (DI); \
	MOVL  R9, AX; \
	ANDL  $56, AX; \
	SHRXQ AX, R8, R8; \
	SHRL  $3, AX; \
	ADDQ  AX, DI; \
	ANDL  $7, R9

// LOAD_QUOTIENTS sets the doublewords of Y0 to min(code>>Y8, Y9) for the codes 0, 1, 4, 5, 2, 3, 6 and 7 from index on.
// Y10 is zero. It clobbers Y1 and Y2.
#define LOAD_QUOTIENTS(index) \
	VMOVDQU  (8*index)(SI)(BX*8), Y0; \
	VMOVDQU  (8*index+32)(SI)(BX*8), Y1; \
	VPSRLVQ  Y8, Y0, Y0; \
	VPSRLVQ  Y8, Y1, Y1; \
	VSHUFPS  $0xdd, Y1, Y0, Y2; \
	VSHUFPS  $0x88, Y1, Y0, Y0; \
	VPCMPEQD Y10, Y2, Y2; \
	VPANDN   Y9, Y2, Y2; \
	VPMAXUD  Y2, Y0, Y0; \
	VPMINUD  Y9, Y0, Y0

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
	LOAD_QUOTIENTS(0)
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

// JOIN_PAIRS sets fields and widths to the unary code words of pairs of the quotients in Y0. Each doubleword of Y12 holds
// the number of codes from its own on. It adds the words to Y13, and clobbers Y0 to Y2.
#define JOIN_PAIRS(fields, widths) \
	VPCMPGTD Y10, Y12, Y2; \
	VPSUBD   Y14, Y12, Y12; \
	VPAND    Y2, Y11, Y1; \
	VPAND    Y2, Y0, Y0; \
	VPSLLVD  Y0, Y1, Y2; \
	VPADDD   Y1, Y0, Y0; \
	VPOR     Y2, Y13, Y13; \
	VPBLENDD $0xaa, Y10, Y0, Y1; \
	VPSRLQ   $32, Y0, widths; \
	VPADDQ   Y1, widths, widths; \
	VPSRLQ   $32, Y2, fields; \
	VPSLLVQ  Y1, fields, fields; \
	VPBLENDD $0xaa, Y10, Y2, Y2; \
	VPOR     Y2, fields, fields

// func writeUnaryCodesAVX2(buffer []byte, codes []uint64, shift uint64) (byteCount int, hasEscape bool)
TEXT ·writeUnaryCodesAVX2(SB), NOSPLIT, $64-65
	MOVQ buffer_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	BROADCAST(shift+48(FP), Y8)
	BROADCAST($(const_riceEscape*0x100000001), Y9)
	BROADCAST($0x100000001, Y11)
	VPSLLD $3, Y11, Y14
	VMOVD CX, X12
	VPBROADCASTD X12, Y12
	MOVQ $0x0706030205040100, AX
	VMOVQ AX, X0
	VPMOVZXBD X0, Y0
	VPSUBD Y0, Y12, Y12
	VPXOR Y10, Y10, Y10
	VPXOR Y13, Y13, Y13
	XORL R8, R8
	XORL R9, R9
	BEGIN_LOOP
	LOAD_QUOTIENTS(0)
	JOIN_PAIRS(Y3, Y4)
	LOAD_QUOTIENTS(8)
	JOIN_PAIRS(Y5, Y6)

	// The low halves hold the first pair of each four codes.
	VINSERTI128 $1, X5, Y3, Y0
	VPERM2I128 $0x31, Y5, Y3, Y3
	VINSERTI128 $1, X6, Y4, Y1
	VPERM2I128 $0x31, Y6, Y4, Y4
	VPSLLVQ Y1, Y3, Y3
	VPOR Y3, Y0, Y0
	VPADDQ Y4, Y1, Y1
	VMOVDQU Y0, (SP)
	VMOVDQU Y1, 32(SP)
	WRITE_FIELD(0)
	WRITE_FIELD(8)
	WRITE_FIELD(16)
	WRITE_FIELD(24)
	END_LOOP(16)
	ADDQ $7, R9
	SHRQ $3, R9
	ADDQ R9, DI
	SUBQ buffer_base+0(FP), DI
	MOVQ DI, byteCount+56(FP)
	VPSLLD $const_riceEscape, Y11, Y11
	VPTEST Y11, Y13
	SETNE hasEscape+64(FP)
	VZEROUPPER
	RET

// APPEND_POSITIONS appends the positions of the set bits of the byte at offset, which start at those in X2, and advances X2.
#define APPEND_POSITIONS(offset) \
	MOVBLZX   offset(SI), AX; \
	VPMOVZXBW (R8)(AX*8), X0; \
	VPADDW    X2, X0, X0; \
	VMOVDQU   X0, (DI)(DX*2); \
	POPCNTL   AX, AX; \
	ADDQ      AX, DX; \
	VPADDW    X8, X2, X2

// func listPositionsAVX2(positions []uint16, bitmap []uint64) (count int)
TEXT ·listPositionsAVX2(SB), NOSPLIT, $0-56
	MOVQ positions_base+0(FP), DI
	MOVQ bitmap_base+24(FP), SI
	MOVQ bitmap_len+32(FP), CX
	LEAQ ·bitPositions(SB), R8
	BROADCAST($0x0008000800080008, X8)
	VPXOR X2, X2, X2
	XORL DX, DX
	BEGIN_LOOP
	APPEND_POSITIONS(0)
	APPEND_POSITIONS(1)
	APPEND_POSITIONS(2)
	APPEND_POSITIONS(3)
	APPEND_POSITIONS(4)
	APPEND_POSITIONS(5)
	APPEND_POSITIONS(6)
	APPEND_POSITIONS(7)
	ADDQ $8, SI
	END_LOOP(1)
	MOVQ DX, count+48(FP)
	RET

// ADD_BIT_LENGTHS adds the bit lengths of the zigzag codes of residuals to sum, and numbers of those lengths to Y7.
#define ADD_BIT_LENGTHS(residuals, sum) \
	VPADDQ   residuals, residuals, Y0; \
	VPXOR    residuals, Y0, Y0; \
	VPOR     Y0, Y7, Y7; \
	VPOR     Y10, Y0, Y0; \
	VSUBPD   Y10, Y0, Y0; \
	VPSRLQ   $52, Y0, Y0; \
	VPSUBUSW Y12, Y0, Y0; \
	VPADDQ   Y0, sum, sum

#define MEASURE_VALUES(offset) \
	VMOVDQU (8+offset)(SI), Y1; \
	VPSUBQ  offset(SI), Y1, Y2; \
	VPSUBQ  Y8, Y1, Y1; \
	VPSUBQ  Y9, Y2, Y3; \
	ADD_BIT_LENGTHS(Y1, Y4); \
	ADD_BIT_LENGTHS(Y2, Y5); \
	ADD_BIT_LENGTHS(Y3, Y6)

// REDUCE combines the four quadwords of Y0 into AX. It clobbers Y0 and Y1.
#define REDUCE(operation) \
	VEXTRACTI128 $1, Y0, X1; \
	operation    X1, X0, X0; \
	VPSRLDQ      $8, X0, X1; \
	operation    X1, X0, X0; \
	VMOVQ        X0, AX

// func measureWindowsAVX2(windows *sampledWindows, center, drift uint64) (bitCounts uint64, isValid bool)
TEXT ·measureWindowsAVX2(SB), NOSPLIT, $0-33
	MOVQ windows+0(FP), DX
	BROADCAST(center+8(FP), Y8)
	BROADCAST(drift+16(FP), Y9)
	BROADCAST($0x4330000000000000, Y10)
	BROADCAST($1022, Y12)
	VPXOR Y4, Y4, Y4
	VPXOR Y5, Y5, Y5
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7
	MOVL $3, CX
	BEGIN_LOOP
	MOVQ (DX)(BX*8), SI
	MEASURE_VALUES(0)
	MEASURE_VALUES(32)
	END_LOOP(1)
	VPSLLQ $16, Y5, Y5
	VPSLLQ $32, Y6, Y6
	VPOR Y5, Y4, Y0
	VPOR Y6, Y0, Y0
	REDUCE(VPADDQ)
	MOVQ AX, bitCounts+24(FP)
	VPSRLQ $52, Y7, Y7
	VPTEST Y7, Y7
	SETEQ isValid+32(FP)
	VZEROUPPER
	RET

// func splitFloat32sAVX2(mantissas, corrections []uint64, floats []float64, power, inversePower float64) (union uint64)
TEXT ·splitFloat32sAVX2(SB), NOSPLIT, $0-96
	MOVQ mantissas_base+0(FP), DI
	MOVQ corrections_base+24(FP), DX
	MOVQ floats_base+48(FP), SI
	MOVQ floats_len+56(FP), CX
	VBROADCASTSD power+72(FP), Y8
	VBROADCASTSD inversePower+80(FP), Y11
	BROADCAST($0x4338000000000000, Y9)  // roundingOffset
	BROADCAST($0x4310000000000000, Y10) // maxModelMantissa
	BROADCAST($0x7fffffffffffffff, Y12)
	VPXOR Y0, Y0, Y0
	BEGIN_LOOP
	VMOVUPD (SI)(BX*8), Y2
	VMULPD Y8, Y2, Y3
	VADDPD Y9, Y3, Y3
	VSUBPD Y9, Y3, Y4
	VPSUBQ Y9, Y3, Y3
	VANDPD Y12, Y4, Y5
	VCMPPD $2, Y10, Y5, Y5
	VPAND Y5, Y3, Y3
	VANDPD Y5, Y4, Y4
	VMOVDQU Y3, (DI)(BX*8)
	VMULPD Y11, Y4, Y4
	VCVTPD2PSY Y4, X4
	VCVTPS2PD X4, Y4
	VPSUBQ Y4, Y2, Y2
	VMOVDQU Y2, (DX)(BX*8)
	VPOR Y2, Y0, Y0
	END_LOOP(4)
	REDUCE(VPOR)
	MOVQ AX, union+88(FP)
	VZEROUPPER
	RET

// func addOffsetAVX2(values []uint64, offset uint64)
TEXT ·addOffsetAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	BROADCAST(offset+24(FP), Y8)
	BEGIN_LOOP
	VPADDQ (DI)(BX*8), Y8, Y0
	VPADDQ 32(DI)(BX*8), Y8, Y1
	VMOVDQU Y0, (DI)(BX*8)
	VMOVDQU Y1, 32(DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// func convertDecimalsAVX2(floats []float64, words []uint64, power float64)
TEXT ·convertDecimalsAVX2(SB), NOSPLIT, $0-56
	MOVQ floats_base+0(FP), DI
	MOVQ words_base+24(FP), SI
	MOVQ words_len+32(FP), CX
	VBROADCASTSD power+48(FP), Y8

	// Each half of an integer becomes the mantissa of a float. Without their offsets, one addition rounds the sum.
	BROADCAST($0x4330000000000000, Y9)  // 2^52
	BROADCAST($0x4530000080000000, Y10) // 2^84 + 2^63
	BROADCAST($0x4530000080100000, Y11) // Their sum.
	BEGIN_LOOP
	VMOVDQU (SI)(BX*8), Y0
	VPBLENDD $0xaa, Y9, Y0, Y1
	VPSRLQ $32, Y0, Y0
	VPXOR Y10, Y0, Y0
	VSUBPD Y11, Y0, Y0
	VADDPD Y1, Y0, Y0
	VDIVPD Y8, Y0, Y0
	VMOVUPD Y0, (DI)(BX*8)
	END_LOOP(4)
	VZEROUPPER
	RET

// func convertFloat32sAVX2(floats []float64, words []uint64)
TEXT ·convertFloat32sAVX2(SB), NOSPLIT, $0-48
	MOVQ floats_base+0(FP), DI
	MOVQ words_base+24(FP), SI
	MOVQ words_len+32(FP), CX
	BEGIN_LOOP
	VMOVDQU (SI)(BX*8), X0
	VSHUFPS $0x88, 16(SI)(BX*8), X0, X0
	VCVTPS2PD X0, Y0
	VMOVUPD Y0, (DI)(BX*8)
	END_LOOP(4)
	VZEROUPPER
	RET

// KEEP_EXTREMES updates least and greatest with the signed keys. It clobbers Y2 and Y3.
#define KEEP_EXTREMES(keys, least, greatest) \
	VPCMPGTQ  keys, least, Y2; \
	VPCMPGTQ  greatest, keys, Y3; \
	VBLENDVPD Y2, keys, least, least; \
	VBLENDVPD Y3, keys, greatest, greatest

// func sumIntegersAVX2(lanes *integerLanes, words []uint64, origin int64)
TEXT ·sumIntegersAVX2(SB), NOSPLIT, $0-40
	MOVQ words_base+8(FP), SI
	MOVQ words_len+16(FP), CX
	BROADCAST(origin+32(FP), Y8)
	VMOVDQU Y8, Y4
	VMOVDQU Y8, Y5
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7
	VPXOR Y9, Y9, Y9 // The sum of the products of each offset's halves.
	BEGIN_LOOP
	VMOVDQU (SI)(BX*8), Y0
	KEEP_EXTREMES(Y0, Y4, Y5)
	VPSUBQ Y8, Y0, Y0
	VPADDQ Y0, Y6, Y6
	VPSRLQ $32, Y0, Y1
	VPMULUDQ Y0, Y1, Y1
	VPMULUDQ Y0, Y0, Y0
	VPADDQ Y0, Y7, Y7
	VPADDQ Y1, Y9, Y9
	END_LOOP(4)
	VPSLLQ $33, Y9, Y9
	VPADDQ Y9, Y7, Y7
	MOVQ lanes+0(FP), AX
	VMOVDQU Y4, integerLanes_least(AX)
	VMOVDQU Y5, integerLanes_greatest(AX)
	VMOVDQU Y6, integerLanes_offsets(AX)
	VMOVDQU Y7, integerLanes_squares(AX)
	VZEROUPPER
	RET

// ADD_FLOATS adds the four floats at offset to the sums, and their keys to Y4 and Y5.
#define ADD_FLOATS(offset, offsets, squares) \
	VMOVUPD  offset(SI)(BX*8), Y0; \
	VPCMPGTQ Y0, Y9, Y1; \
	VPSRLQ   $1, Y1, Y1; \
	VPXOR    Y0, Y1, Y1; \
	KEEP_EXTREMES(Y1, Y4, Y5); \
	VSUBPD   Y8, Y0, Y0; \
	VADDPD   Y0, offsets, offsets; \
	VMULPD   Y0, Y0, Y0; \
	VADDPD   Y0, squares, squares

// SHUFFLE_EXTREMES combines each lane of Y4 and Y5 with the lane that order selects.
#define SHUFFLE_EXTREMES(order) \
	VPERMQ $order, Y4, Y0; \
	VPERMQ $order, Y5, Y1; \
	VPCMPGTQ  Y0, Y4, Y2; \
	VPCMPGTQ  Y5, Y1, Y3; \
	VBLENDVPD Y2, Y0, Y4, Y4; \
	VBLENDVPD Y3, Y1, Y5, Y5

// func addFloatsAVX2(lanes *floatLanes, floats []float64, origin float64)
TEXT ·addFloatsAVX2(SB), NOSPLIT, $0-40
	MOVQ lanes+0(FP), DX
	MOVQ floats_base+8(FP), SI
	MOVQ floats_len+16(FP), CX
	VBROADCASTSD origin+32(FP), Y8
	VPBROADCASTQ floatLanes_minKey(DX), Y4
	VPBROADCASTQ floatLanes_maxKey(DX), Y5
	VMOVUPD floatLanes_offsets(DX), Y10
	VMOVUPD (floatLanes_offsets+32)(DX), Y11
	VMOVUPD floatLanes_squares(DX), Y12
	VMOVUPD (floatLanes_squares+32)(DX), Y13
	VPXOR Y9, Y9, Y9
	BEGIN_LOOP
	ADD_FLOATS(0, Y10, Y12)
	ADD_FLOATS(32, Y11, Y13)
	END_LOOP(8)
	SHUFFLE_EXTREMES(0x4e)
	SHUFFLE_EXTREMES(0xb1)
	VMOVQ X4, floatLanes_minKey(DX)
	VMOVQ X5, floatLanes_maxKey(DX)
	VMOVUPD Y10, floatLanes_offsets(DX)
	VMOVUPD Y11, (floatLanes_offsets+32)(DX)
	VMOVUPD Y12, floatLanes_squares(DX)
	VMOVUPD Y13, (floatLanes_squares+32)(DX)
	VZEROUPPER
	RET

// ADD_PRODUCT adds the product of Y7 and one element of the sample to sum. The rounding is that of the portable function.
#define ADD_PRODUCT(element, sum) \
	VBROADCASTSD (8*element)(SI), Y8; \
	VMULPD       Y7, Y8, Y8; \
	VADDPD       Y8, sum, sum

// Each pass over the samples computes four columns of the sums, which start at the offset BX.
TEXT ·sumProductsAVX2(SB), NOSPLIT, $0-32
	MOVQ sums+0(FP), DI
	XORL BX, BX

productPass:
	MOVQ samples_base+8(FP), SI
	MOVQ samples_len+16(FP), CX
	VZEROALL
	JMP  productCheck

productLoop:
	VMOVUPD (SI)(BX*1), Y7
	ADD_PRODUCT(0, Y0)
	ADD_PRODUCT(1, Y1)
	ADD_PRODUCT(2, Y2)
	ADD_PRODUCT(3, Y3)
	ADD_PRODUCT(4, Y4)
	ADD_PRODUCT(5, Y5)
	ADD_PRODUCT(6, Y6)
	ADDQ    $64, SI

productCheck:
	DECQ    CX
	JGE     productLoop
	VMOVUPD Y0, 0(DI)(BX*1)
	VMOVUPD Y1, 64(DI)(BX*1)
	VMOVUPD Y2, 128(DI)(BX*1)
	VMOVUPD Y3, 192(DI)(BX*1)
	VMOVUPD Y4, 256(DI)(BX*1)
	VMOVUPD Y5, 320(DI)(BX*1)
	VMOVUPD Y6, 384(DI)(BX*1)
	XORL    $32, BX
	JNE     productPass
	VZEROUPPER
	RET
