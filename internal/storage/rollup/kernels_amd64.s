//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// REDUCE combines the four floats of vector into X0. It clobbers Y0 and Y1.
#define REDUCE(operation, vector) \
	VPERMPD   $0x4e, vector, Y1 \
	operation Y1, vector, Y0    \
	VPERMILPD $1, X0, X1        \
	operation X1, X0, X0

// ADD_TERMS is one step of Horner's method for the sine in Y3 and the cosine in Y4, at x² in Y2.
#define ADD_TERMS(index) \
	VFMADD213PD (angleConstants_sine+32*index)(R8), Y2, Y3 \
	VFMADD213PD (angleConstants_cosine+32*index)(R8), Y2, Y4

// func sumIntervalsAVX2(sums *intervalSums, timestamps []int64, floats []float64, limit, maxGap int64) (count int)
TEXT ·sumIntervalsAVX2(SB), NOSPLIT, $0-80
	MOVQ         timestamps_base+8(FP), SI
	MOVQ         timestamps_len+16(FP), CX
	MOVQ         floats_base+32(FP), DI
	VPBROADCASTQ limit+56(FP), Y8
	VPBROADCASTQ maxGap+64(FP), Y9
	MOVQ         $0x4330000000000000, AX // 2^52, whose mantissa takes a gap: no bucket is that wide.
	VMOVQ        AX, X10
	VPBROADCASTQ X10, Y10
	SUBQ         $const_vectorLanes, CX
	MOVL         $1, BX
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPXOR        X7, X7, X7

loop:
	VMOVDQU     (SI)(BX*8), Y1
	VPSUBQ      -8(SI)(BX*8), Y1, Y0
	VMOVUPD     (DI)(BX*8), Y2
	VPCMPGTQ    Y8, Y1, Y1
	VPCMPGTQ    Y9, Y0, Y3
	VCMPPD      $3, Y2, Y2, Y4
	VPOR        Y3, Y1, Y1
	VPOR        Y4, Y1, Y1
	VMOVMSKPD   Y1, AX
	TESTL       AX, AX
	JNZ         done
	VPOR        Y10, Y0, Y0
	VSUBPD      Y10, Y0, Y0
	VMAXPD      Y0, Y5, Y5
	VFMADD231PD -8(DI)(BX*8), Y0, Y6
	VFMADD231PD Y2, Y0, Y7
	ADDQ        $const_vectorLanes, BX
	CMPQ        BX, CX
	JLE         loop

done:
	MOVQ       BX, count+72(FP)
	MOVQ       sums+0(FP), DX
	REDUCE(VMAXPD, Y5)
	VCVTTSD2SIQ X0, AX
	MOVQ       AX, intervalSums_longestGap(DX)
	REDUCE(VADDPD, Y6)
	VMOVQ      X0, intervalSums_leading(DX)
	REDUCE(VADDPD, Y7)
	VMOVQ      X0, intervalSums_trailing(DX)
	VZEROUPPER
	RET

// func sumDirectionsAVX2(degrees []float64) (sineSum, cosineSum float64, isExact bool)
TEXT ·sumDirectionsAVX2(SB), NOSPLIT, $0-41
	MOVQ     degrees_base+0(FP), SI
	MOVQ     degrees_len+8(FP), CX
	LEAQ     ·angles(SB), R8
	VPXOR    X6, X6, X6
	VPXOR    X7, X7, X7
	VPXOR    X8, X8, X8 // The lanes that have had an angle out of range.
	VPCMPEQQ Y9, Y9, Y9
	VPSLLQ   $63, Y9, Y9 // The sign.

loop:
	VMOVUPD      (SI), Y0
	VANDNPD      Y0, Y9, Y1
	VCMPPD       $5, angleConstants_maxDegrees(R8), Y1, Y1
	VORPD        Y1, Y8, Y8
	VMULPD       angleConstants_inverseQuadrant(R8), Y0, Y1
	VADDPD       angleConstants_roundingOffset(R8), Y1, Y5 // Its low bits are the quadrant.
	VSUBPD       angleConstants_roundingOffset(R8), Y5, Y1
	VFNMADD231PD angleConstants_quadrant(R8), Y1, Y0
	VMULPD       angleConstants_radiansPerDegree(R8), Y0, Y0
	VMULPD       Y0, Y0, Y2
	VMOVUPD      angleConstants_sine(R8), Y3
	VMOVUPD      angleConstants_cosine(R8), Y4
	ADD_TERMS(1)
	ADD_TERMS(2)
	ADD_TERMS(3)
	ADD_TERMS(4)
	ADD_TERMS(5)
	ADD_TERMS(6)
	ADD_TERMS(7)
	ADD_TERMS(8)
	VMULPD       Y0, Y3, Y3

	// An odd quadrant exchanges sine and cosine. Quadrants 2 and 3 negate the sine, and 1 and 2 the cosine.
	VPSLLQ    $63, Y5, Y1
	VBLENDVPD Y1, Y4, Y3, Y0
	VBLENDVPD Y1, Y3, Y4, Y2
	VPSLLQ    $62, Y5, Y5
	VPAND     Y9, Y5, Y5
	VXORPD    Y5, Y0, Y0
	VXORPD    Y1, Y5, Y5
	VXORPD    Y5, Y2, Y2
	VADDPD    Y0, Y6, Y6
	VADDPD    Y2, Y7, Y7
	ADDQ      $32, SI
	SUBQ      $const_vectorLanes, CX
	JGT       loop

	REDUCE(VADDPD, Y6)
	VMOVQ  X0, sineSum+24(FP)
	REDUCE(VADDPD, Y7)
	VMOVQ  X0, cosineSum+32(FP)
	VPTEST Y8, Y8
	SETEQ  isExact+40(FP)
	VZEROUPPER
	RET
