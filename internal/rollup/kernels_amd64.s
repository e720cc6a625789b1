//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SELECT_LANES sets K1 to the first of 8 lanes, up to the positive count in CX. It clobbers AX and DX.
#define SELECT_LANES \
	MOVL    $8, DX     \
	CMPQ    CX, DX     \
	CMOVQLT CX, DX     \
	MOVL    $0xff, AX  \
	BZHIL   DX, AX, AX \
	KMOVB   AX, K1

// REDUCE combines the eight quadwords of vector into X0. It clobbers Z0 and Z1.
#define REDUCE(operation, vector) \
	VSHUFI64X2 $0x4e, vector, vector, Z1 \
	operation  Z1, vector, Z0            \
	VSHUFI64X2 $0xb1, Z0, Z0, Z1         \
	operation  Z1, Z0, Z0                \
	VPSHUFD    $0x4e, Z0, Z1             \
	operation  Z1, Z0, Z0

// ADD_TERMS is one step of Horner's method for the sine in Z3 and the cosine in Z4, at x² in Z2.
#define ADD_TERMS(index) \
	VFMADD213PD.BCST (angleConstants_sine+8*index)(R8), Z2, Z3 \
	VFMADD213PD.BCST (angleConstants_cosine+8*index)(R8), Z2, Z4

// ADD_INTERVALS adds the intervals in the lanes K1, which have the gaps Z0 and end with the values Z2.
#define ADD_INTERVALS \
	VPMAXSQ     Z0, Z5, K1, Z5         \
	VCVTQQ2PD   Z0, Z0                 \
	VFMADD231PD (DI)(BX*8), Z0, K1, Z6 \
	VFMADD231PD Z2, Z0, K1, Z7

// func sumIntervalsAVX512(sums *intervalSums, timestamps []int64, floats []float64, limit, maxGap int64) (count int)
TEXT ·sumIntervalsAVX512(SB), NOSPLIT, $0-80
	MOVQ         timestamps_base+8(FP), SI
	MOVQ         timestamps_len+16(FP), CX
	MOVQ         floats_base+32(FP), DI
	VPBROADCASTQ limit+56(FP), Z8
	VPBROADCASTQ maxGap+64(FP), Z9
	MOVQ         CX, count+72(FP)
	DECQ         CX
	XORL         BX, BX
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPXOR        X7, X7, X7

loop:
	SELECT_LANES
	VMOVDQU64.Z 8(SI)(BX*8), K1, Z1
	VPSUBQ.Z    (SI)(BX*8), Z1, K1, Z0
	VMOVUPD.Z   8(DI)(BX*8), K1, Z2
	VPCMPGTQ    Z8, Z1, K1, K2
	VPCMPGTQ    Z9, Z0, K3
	VCMPPD      $3, Z2, Z2, K4
	KORB        K3, K2, K2
	KORTESTB    K4, K2
	JNZ         stop
	ADD_INTERVALS
	ADDQ        $8, BX
	SUBQ        $8, CX
	JGT         loop
	JMP         done

stop:
	KORB   K4, K2, K2
	KMOVB  K2, AX
	TZCNTL AX, CX
	SELECT_LANES
	ADD_INTERVALS
	LEAQ   1(BX)(CX*1), AX
	MOVQ   AX, count+72(FP)

done:
	MOVQ  sums+0(FP), DX
	REDUCE(VPMAXSQ, Z5)
	VMOVQ X0, intervalSums_longestGap(DX)
	REDUCE(VADDPD, Z6)
	VMOVQ X0, intervalSums_leading(DX)
	REDUCE(VADDPD, Z7)
	VMOVQ X0, intervalSums_trailing(DX)
	VZEROUPPER
	RET

// func sumDirectionsAVX512(degrees []float64) (sineSum, cosineSum float64, isExact bool)
TEXT ·sumDirectionsAVX512(SB), NOSPLIT, $0-41
	MOVQ       degrees_base+0(FP), SI
	MOVQ       degrees_len+8(FP), CX
	LEAQ       ·angles(SB), R8
	VPXOR      X6, X6, X6
	VPXOR      X7, X7, X7
	VPTERNLOGQ $0xff, Z10, Z10, Z10
	VPSRLQ     $1, Z10, Z9  // All bits but the sign.
	VPSRLQ     $63, Z10, Z10 // 1
	KXORB      K5, K5, K5

loop:
	SELECT_LANES
	VMOVUPD.Z         (SI), K1, Z0
	VPANDQ            Z9, Z0, Z1
	VCMPPD.BCST       $5, angleConstants_maxDegrees(R8), Z1, K2
	KORB              K2, K5, K5
	VMULPD.BCST       angleConstants_inverseQuadrant(R8), Z0, Z1
	VRNDSCALEPD       $0, Z1, Z1
	VFNMADD231PD.BCST angleConstants_quadrant(R8), Z1, Z0
	VMULPD.BCST       angleConstants_radiansPerDegree(R8), Z0, Z0
	VMULPD            Z0, Z0, Z2
	VBROADCASTSD      angleConstants_sine(R8), Z3
	VBROADCASTSD      angleConstants_cosine(R8), Z4
	ADD_TERMS(1)
	ADD_TERMS(2)
	ADD_TERMS(3)
	ADD_TERMS(4)
	ADD_TERMS(5)
	ADD_TERMS(6)
	ADD_TERMS(7)
	ADD_TERMS(8)
	VMULPD            Z0, Z3, Z3

	// An odd quadrant exchanges sine and cosine. Bit 1 of the quadrant negates the sine, and that of the next the cosine.
	VCVTPD2QQ  Z1, Z1
	VPTESTMQ   Z10, Z1, K2
	VBLENDMPD  Z4, Z3, K2, Z0
	VBLENDMPD  Z3, Z4, K2, Z2
	VPSLLQ     $62, Z1, Z3
	VPTERNLOGQ $0xb4, Z9, Z3, Z0 // Z0 ^= Z3 &^ Z9
	VPADDQ     Z10, Z1, Z1
	VPSLLQ     $62, Z1, Z3
	VPTERNLOGQ $0xb4, Z9, Z3, Z2
	VADDPD     Z0, Z6, K1, Z6
	VADDPD     Z2, Z7, K1, Z7
	ADDQ       $64, SI
	SUBQ       $8, CX
	JGT        loop

	REDUCE(VADDPD, Z6)
	VMOVQ    X0, sineSum+24(FP)
	REDUCE(VADDPD, Z7)
	VMOVQ    X0, cosineSum+32(FP)
	KORTESTB K5, K5
	SETEQ    isExact+40(FP)
	VZEROUPPER
	RET
