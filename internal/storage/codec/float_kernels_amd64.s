//go:build !purego

#include "go_asm.h"
#include "kernels_amd64.h"
#include "textflag.h"

// Each function implements the portable function that has its name without the suffix.

// ROUND_PRODUCT sets Z3 to roundProduct(value, power). It needs LOAD_ROUNDING_CONSTANTS, and clobbers Z4 and K2.
#define ROUND_PRODUCT(value, power) \
	VMULPD      power, value, Z3 \
	VADDPD      Z9, Z3, Z3       \
	VPSUBQ      Z9, Z3, Z3       \
	VPABSQ      Z3, Z4           \
	VPCMPUQ     $2, Z10, Z4, K2  \
	VMOVDQA64.Z Z3, K2, Z3

#define LOAD_ROUNDING_CONSTANTS \
	BROADCAST($const_roundingOffset, Z9) \
	VCVTQQ2PD Z9, Z9                     \
	BROADCAST($const_maxModelMantissa, Z10)

// LOAD_FLOATS sets Z4 to row.ToFloat64 of the kinds at DX and the bits at SI: it divides
// as for decimals, then replaces the lanes of KindFloat64 and KindFloat32.
// It needs LOAD_CONVERSION_CONSTANTS, and clobbers Z1 to Z3 and K2.
#define LOAD_FLOATS \
	VPMOVZXBQ.Z (DX)(BX*1), K1, Z1 \
	VMOVDQU64.Z (SI)(BX*8), K1, Z2 \
	VMOVDQA64 Z1, Z3 \
	VPERMI2PD Z9, Z8, Z3 \
	VPTESTMQ Z11, Z1, K2 \
	VPERMPD Z10, Z1, K2, Z3 \
	VCVTQQ2PD Z2, Z4 \
	VDIVPD Z3, Z4, Z4 \
	VPCMPEQQ Z12, Z1, K2 \
	VMOVDQA64 Z2, K2, Z4 \
	VPCMPGTQ Z12, Z1, K2 \
	VPMOVQD Z2, Y2 \
	VCVTPS2PD Y2, K2, Z4

#define LOAD_CONVERSION_CONSTANTS \
	VMOVUPD ·decimalPowers+0(SB), Z8 \
	VMOVUPD ·decimalPowers+64(SB), Z9 \
	VMOVUPD ·decimalPowers+128(SB), Z10 \
	BROADCAST($16, Z11) \
	BROADCAST($const_kindFloat64, Z12)

// func collectKindsAVX512(kinds []row.Kind) kindSet
TEXT ·collectKindsAVX512(SB), NOSPLIT, $0-28
	MOVQ kinds_base+0(FP), SI
	MOVQ kinds_len+8(FP), CX
	MOVL $1, AX
	VPBROADCASTD AX, Z8
	VPXOR X0, X0, X0
	BEGIN_LOOP
	VPMOVZXBD.Z (SI)(BX*1), K1, Z1
	VPSLLVD.Z Z1, Z8, K1, Z1
	VPORD Z1, Z0, Z0
	END_LOOP(16)
	REDUCE(VPOR)
	RORXQ $32, AX, BX
	ORL BX, AX
	MOVL AX, ret+24(FP)
	VZEROUPPER
	RET

// func multiplyMantissasAVX512(products, mantissas []uint64, scales []row.Kind, maxScale row.Kind) (union uint64)
TEXT ·multiplyMantissasAVX512(SB), NOSPLIT, $0-88
	MOVQ products_base+0(FP), DI
	MOVQ mantissas_base+24(FP), SI
	MOVQ mantissas_len+32(FP), CX
	MOVQ scales_base+48(FP), DX
	MOVBLZX maxScale+72(FP), AX
	VPBROADCASTQ AX, Z8
	VMOVDQU64 ·integerPowersOfTen+0(SB), Z9
	VMOVDQU64 ·integerPowersOfTen+64(SB), Z10
	VPXOR X0, X0, X0
	BEGIN_LOOP
	VPMOVZXBQ.Z (DX)(BX*1), K1, Z1
	VMOVDQU64.Z (SI)(BX*8), K1, Z2
	VPSUBQ Z1, Z8, Z1
	VPERMI2Q Z10, Z9, Z1
	VPMULLQ Z2, Z1, Z1
	VMOVDQU64 Z1, K1, (DI)(BX*8)
	VPADDQ Z2, Z2, Z3
	VPTERNLOGQ $0xf6, Z3, Z2, Z0 // Z0 |= Z2 ^ Z3
	END_LOOP(8)
	REDUCE(VPOR)
	MOVQ AX, union+80(FP)
	VZEROUPPER
	RET

// func convertFloatsAVX512(floats []float64, words []uint64, kinds []row.Kind)
TEXT ·convertFloatsAVX512(SB), NOSPLIT, $0-72
	MOVQ floats_base+0(FP), DI
	MOVQ words_base+24(FP), SI
	MOVQ kinds_base+48(FP), DX
	MOVQ kinds_len+56(FP), CX
	LOAD_CONVERSION_CONSTANTS
	BROADCAST($const_kindInt, Z13)
	BEGIN_LOOP
	LOAD_FLOATS
	VPCMPEQQ Z13, Z1, K2
	VPCMPGTQ Z13, Z1, K3
	KORTESTB K2, K3
	JZ store
	VMOVDQU64.Z (SI)(BX*8), K1, Z2
	VCVTQQ2PD Z2, K2, Z4
	VCVTUQQ2PD Z2, K3, Z4

store:
	VMOVUPD Z4, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// func splitDecimalsAVX512(mantissas, corrections []uint64, floats []float64, power float64) (union uint64)
TEXT ·splitDecimalsAVX512(SB), NOSPLIT, $0-88
	MOVQ mantissas_base+0(FP), DI
	MOVQ corrections_base+24(FP), DX
	MOVQ floats_base+48(FP), SI
	MOVQ floats_len+56(FP), CX
	VBROADCASTSD power+72(FP), Z8
	LOAD_ROUNDING_CONSTANTS
	VPXOR X0, X0, X0
	BEGIN_LOOP
	VMOVUPD.Z (SI)(BX*8), K1, Z2
	ROUND_PRODUCT(Z2, Z8)
	VMOVDQU64 Z3, K1, (DI)(BX*8)
	VCVTQQ2PD Z3, Z3
	VDIVPD Z8, Z3, Z3
	VPSUBQ Z3, Z2, Z2
	VMOVDQU64 Z2, K1, (DX)(BX*8)
	VPORQ Z2, Z0, Z0
	END_LOOP(8)
	REDUCE(VPOR)
	MOVQ AX, union+80(FP)
	VZEROUPPER
	RET

// func splitFloat32sAVX512(mantissas, corrections []uint64, floats []float64, power, inversePower float64) (union uint64)
TEXT ·splitFloat32sAVX512(SB), NOSPLIT, $0-96
	MOVQ mantissas_base+0(FP), DI
	MOVQ corrections_base+24(FP), DX
	MOVQ floats_base+48(FP), SI
	MOVQ floats_len+56(FP), CX
	VBROADCASTSD power+72(FP), Z8
	VBROADCASTSD inversePower+80(FP), Z11
	LOAD_ROUNDING_CONSTANTS
	VPXOR X0, X0, X0
	BEGIN_LOOP
	VMOVUPD.Z (SI)(BX*8), K1, Z2
	ROUND_PRODUCT(Z2, Z8)
	VMOVDQU64 Z3, K1, (DI)(BX*8)
	VCVTQQ2PD Z3, Z3
	VMULPD Z11, Z3, Z3
	VCVTPD2PS Z3, Y3
	VCVTPS2PD Y3, Z3
	VPSUBQ Z3, Z2, Z2
	VMOVDQU64 Z2, K1, (DX)(BX*8)
	VPORQ Z2, Z0, Z0
	END_LOOP(8)
	REDUCE(VPOR)
	MOVQ AX, union+88(FP)
	VZEROUPPER
	RET

// func expandFloat32sAVX512(words []uint64, inversePower float64)
TEXT ·expandFloat32sAVX512(SB), NOSPLIT, $0-32
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), CX
	VBROADCASTSD inversePower+24(FP), Z8
	BEGIN_LOOP
	VCVTQQ2PD.Z (DI)(BX*8), K1, Z0
	VMULPD Z8, Z0, Z0
	VCVTPD2PS Z0, Y0
	VPMOVZXDQ Y0, Z0
	VMOVDQU64 Z0, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// LOAD_SCALE sets Z8 to the power of ten of the scale in R8, and Z11 to its inverse. It clobbers AX.
#define LOAD_SCALE \
	LEAQ         ·decimalPowers(SB), AX      \
	VBROADCASTSD (AX)(R8*8), Z8              \
	LEAQ         ·inversePowersOfTen(SB), AX \
	VBROADCASTSD (AX)(R8*8), Z11

// LOAD_PRINTED_CONSTANTS prepares EXPAND_PRINTED for the form in R9. It clobbers AX.
#define LOAD_PRINTED_CONSTANTS \
	VMOVUPD      ·decimalPowers+0(SB), Z16                 \
	VMOVUPD      ·decimalPowers+64(SB), Z17                \
	VMOVUPD      ·decimalPowers+128(SB), Z18               \
	BROADCAST($16, Z19)                                    \
	LEAQ         (7-const_formPrinted8)(R9), AX            \
	VPBROADCASTQ AX, Z20                                   \
	LEAQ         ·decimalPowers(SB), AX                    \
	VBROADCASTSD (64-8*const_formPrinted8)(AX)(R9*8), Z21 \
	BROADCAST($127, Z22)                                   \
	BROADCAST($1233, Z23)                                  \
	BROADCAST($const_maxScale, Z24)                        \
	BROADCAST($0x7fffffffffffffff, Z25)                    \
	BROADCAST($1, Z26)                                     \
	VPXORQ       Z27, Z27, Z27

// LOOK_UP_POWERS sets Z6 to the powers of ten of the scales in Z5. It clobbers K2.
#define LOOK_UP_POWERS \
	VMOVDQA64 Z5, Z6       \
	VPERMI2PD Z17, Z16, Z6 \
	VPTESTMQ  Z19, Z5, K2  \
	VPERMPD   Z18, Z5, K2, Z6

// EXPAND_PRINTED is floatModel.expandPrinted. It replaces the mantissas in Z3 with those of the decimals, and sets Z5 to
// their scales and Z6 to the powers of those. It needs LOAD_SCALE and LOAD_ROUNDING_CONSTANTS, and clobbers Z4, Z7 and K2.
#define EXPAND_PRINTED \
	VCVTQQ2PD Z3, Z3               \
	VMULPD    Z11, Z3, Z3          \
	VCVTPD2PS Z3, Y3               \
	VCVTPS2PD Y3, Z7               \
	VPADDD    Y3, Y3, Y3           \
	VPSRLD    $24, Y3, Y3          \
	VPMOVZXDQ Y3, Z5               \
	VPSUBQ    Z22, Z5, Z5          \
	VPMULDQ   Z23, Z5, Z5          \
	VPSRAQ    $12, Z5, Z5          \
	VPSUBQ    Z5, Z20, Z5          \
	VPMAXSQ   Z27, Z5, Z5          \
	VPMINSQ   Z24, Z5, Z5          \
	LOOK_UP_POWERS                 \
	VPANDQ    Z25, Z7, Z4          \
	VMULPD    Z6, Z4, Z4           \
	VPTESTMQ  Z5, Z5, K2           \
	VCMPPD    $13, Z21, Z4, K2, K2 \
	VPSUBQ    Z26, Z5, K2, Z5      \
	LOOK_UP_POWERS                 \
	ROUND_PRODUCT(Z7, Z6)

// func splitPrintedAVX512(mantissas, corrections []uint64, floats []float64, model floatModel) (union uint64)
TEXT ·splitPrintedAVX512(SB), NOSPLIT, $0-88
	MOVQ mantissas_base+0(FP), DI
	MOVQ corrections_base+24(FP), DX
	MOVQ floats_base+48(FP), SI
	MOVQ floats_len+56(FP), CX
	MOVBLZX model_form+72(FP), R9
	MOVBLZX model_scale+73(FP), R8
	LOAD_SCALE
	LOAD_ROUNDING_CONSTANTS
	LOAD_PRINTED_CONSTANTS
	VPXOR X0, X0, X0
	BEGIN_LOOP
	VMOVUPD.Z (SI)(BX*8), K1, Z2
	ROUND_PRODUCT(Z2, Z8)
	VMOVDQU64 Z3, K1, (DI)(BX*8)
	EXPAND_PRINTED
	VCVTQQ2PD Z3, Z3
	VDIVPD Z6, Z3, Z3
	VPSUBQ Z3, Z2, Z2
	VMOVDQU64 Z2, K1, (DX)(BX*8)
	VPORQ Z2, Z0, Z0
	END_LOOP(8)
	REDUCE(VPOR)
	MOVQ AX, union+80(FP)
	VZEROUPPER
	RET

// func expandPrintedAVX512(words []uint64, kinds []row.Kind, model floatModel)
TEXT ·expandPrintedAVX512(SB), NOSPLIT, $0-50
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), CX
	MOVQ kinds_base+24(FP), DX
	MOVBLZX model_form+48(FP), R9
	MOVBLZX model_scale+49(FP), R8
	LOAD_SCALE
	LOAD_ROUNDING_CONSTANTS
	LOAD_PRINTED_CONSTANTS
	BEGIN_LOOP
	VMOVDQU64.Z (DI)(BX*8), K1, Z3
	EXPAND_PRINTED
	VMOVDQU64 Z3, K1, (DI)(BX*8)
	VPMOVQB Z5, K1, (DX)(BX*1)
	END_LOOP(8)
	VZEROUPPER
	RET

// func findFittingScaleAVX512(sample []float64, first floatModel, endScale row.Kind) (scale row.Kind, missCount int)
TEXT ·findFittingScaleAVX512(SB), NOSPLIT, $0-48
	MOVQ sample_base+0(FP), SI
	MOVQ sample_len+8(FP), R11
	SHRQ $2, R11 // The greatest number of misses.
	MOVBLZX first_form+24(FP), R9
	MOVBLZX first_scale+25(FP), R8
	MOVBLZX endScale+26(FP), R10
	LOAD_ROUNDING_CONSTANTS
	BROADCAST($const_maxCorrection, Z12)
	CMPL R9, $const_formPrinted8
	JLT nextScale
	LOAD_PRINTED_CONSTANTS

nextScale:
	XORL DX, DX
	CMPL R8, R10
	JGE none
	LOAD_SCALE
	MOVQ sample_len+8(FP), CX
	BEGIN_LOOP
	VMOVUPD.Z (SI)(BX*8), K1, Z2 // Every model fits the zeros of unused lanes.
	ROUND_PRODUCT(Z2, Z8)
	CMPL R9, $const_formFloat32
	JEQ float32
	VMOVDQA64 Z8, Z6
	JLT divide
	EXPAND_PRINTED

divide:
	VCVTQQ2PD Z3, Z3
	VDIVPD Z6, Z3, Z3
	JMP compare

float32:
	VCVTQQ2PD Z3, Z3
	VMULPD Z11, Z3, Z3
	VCVTPD2PS Z3, Y3
	VCVTPS2PD Y3, Z3

compare:
	VPSUBQ Z3, Z2, Z2
	VPABSQ Z2, Z2
	VPCMPUQ $6, Z12, Z2, K2
	KMOVB K2, AX
	POPCNTL AX, AX
	ADDQ AX, DX
	CMPQ DX, R11
	JGT missed
	END_LOOP(8)
	MOVL R8, R10

none:
	MOVB R10, scale+32(FP)
	MOVQ DX, missCount+40(FP)
	VZEROUPPER
	RET

missed:
	INCL R8
	JMP nextScale

// func sumIntegersAVX512(words []uint64, origin int64) (least, greatest, offsets, squares int64)
TEXT ·sumIntegersAVX512(SB), NOSPLIT, $0-64
	MOVQ words_base+0(FP), SI
	MOVQ words_len+8(FP), CX
	BROADCAST(origin+24(FP), Z8)
	VMOVDQA64 Z8, Z4
	VMOVDQA64 Z8, Z5
	VPXOR X6, X6, X6
	VPXOR X7, X7, X7
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPMINSQ Z0, Z4, K1, Z4
	VPMAXSQ Z0, Z5, K1, Z5
	VPSUBQ.Z Z8, Z0, K1, Z0
	VPADDQ Z0, Z6, Z6
	VPMULLQ Z0, Z0, Z0
	VPADDQ Z0, Z7, Z7
	END_LOOP(8)
	VMOVDQA64 Z4, Z0
	REDUCE(VPMINSQ)
	MOVQ AX, least+32(FP)
	VMOVDQA64 Z5, Z0
	REDUCE(VPMAXSQ)
	MOVQ AX, greatest+40(FP)
	VMOVDQA64 Z6, Z0
	REDUCE(VPADDQ)
	MOVQ AX, offsets+48(FP)
	VMOVDQA64 Z7, Z0
	REDUCE(VPADDQ)
	MOVQ AX, squares+56(FP)
	VZEROUPPER
	RET

// func sumFloatsAVX512(words []uint64, kinds []row.Kind, origin float64) (minKey, maxKey int64, offsets, squares float64)
TEXT ·sumFloatsAVX512(SB), NOSPLIT, $0-88
	MOVQ words_base+0(FP), SI
	MOVQ kinds_base+24(FP), DX
	MOVQ kinds_len+32(FP), CX
	VBROADCASTSD origin+48(FP), Z13
	LOAD_CONVERSION_CONSTANTS
	BROADCAST($0x7fffffffffffffff, Z5)
	BROADCAST($0x8000000000000000, Z14)
	VPXOR X6, X6, X6
	VPXOR X7, X7, X7
	BEGIN_LOOP
	LOAD_FLOATS
	VPSRAQ $63, Z4, Z0
	VPSRLQ $1, Z0, Z0
	VPXORQ Z4, Z0, Z0
	VPMINSQ Z0, Z5, K1, Z5
	VPMAXSQ Z0, Z14, K1, Z14
	VSUBPD Z13, Z4, Z4
	VADDPD Z4, Z6, K1, Z6
	VMULPD Z4, Z4, Z4
	VADDPD Z4, Z7, K1, Z7
	END_LOOP(8)
	VMOVDQA64 Z5, Z0
	REDUCE(VPMINSQ)
	MOVQ AX, minKey+56(FP)
	VMOVDQA64 Z14, Z0
	REDUCE(VPMAXSQ)
	MOVQ AX, maxKey+64(FP)
	VMOVDQA64 Z6, Z0
	REDUCE(VADDPD)
	MOVQ AX, offsets+72(FP)
	VMOVDQA64 Z7, Z0
	REDUCE(VADDPD)
	MOVQ AX, squares+80(FP)
	VZEROUPPER
	RET
