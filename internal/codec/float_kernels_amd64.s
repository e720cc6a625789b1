//go:build !purego

#include "go_asm.h"
#include "kernels_amd64.h"
#include "textflag.h"

// Each function implements the function of kernels.go that has its name without the suffix.

// ROUND_PRODUCT sets Z3 to roundProduct(Z2, Z8). It needs LOAD_ROUNDING_CONSTANTS, and clobbers Z4 and K2.
#define ROUND_PRODUCT \
	VMULPD      Z8, Z2, Z3      \
	VADDPD      Z9, Z3, Z3      \
	VPSUBQ      Z9, Z3, Z3      \
	VPABSQ      Z3, Z4          \
	VPCMPUQ     $2, Z10, Z4, K2 \
	VMOVDQA64.Z Z3, K2, Z3

#define LOAD_ROUNDING_CONSTANTS \
	BROADCAST($const_roundingOffset, Z9) \
	VCVTQQ2PD Z9, Z9                     \
	BROADCAST($const_maxModelMantissa, Z10)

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
	VMOVUPD ·decimalPowers+0(SB), Z8
	VMOVUPD ·decimalPowers+64(SB), Z9
	VMOVUPD ·decimalPowers+128(SB), Z10
	BROADCAST($16, Z11)
	BROADCAST($const_kindFloat64, Z12)
	BEGIN_LOOP
	VPMOVZXBQ.Z (DX)(BX*1), K1, Z1
	VMOVDQU64.Z (SI)(BX*8), K1, Z2
	VMOVDQA64 Z1, Z3
	VPERMI2PD Z9, Z8, Z3
	VPTESTMQ Z11, Z1, K2 // Scales from 16.
	VPERMPD Z10, Z1, K2, Z3
	VCVTQQ2PD Z2, Z4
	VDIVPD Z3, Z4, Z4
	VPCMPEQQ Z12, Z1, K2 // KindFloat64.
	VMOVDQA64 Z2, K2, Z4
	VPCMPGTQ Z12, Z1, K2 // KindFloat32.
	VPMOVQD Z2, Y2
	VCVTPS2PD Y2, K2, Z4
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
	ROUND_PRODUCT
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
	ROUND_PRODUCT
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
