//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define BROADCAST(value, register) MOVQ value, AX; VPBROADCASTQ AX, register

// Each 64-bit lane follows spreadDigits and putShortDecimal, with lengths in bits.
// func printShortNumbers(texts *byte, lengths *uint32, kinds *row.Kind, bits *uint64, count int)
TEXT ·printShortNumbers(SB), NOSPLIT, $0-40
	MOVQ texts+0(FP), DI
	MOVQ lengths+8(FP), R8
	MOVQ kinds+16(FP), SI
	MOVQ bits+24(FP), DX
	MOVQ count+32(FP), BX

	BROADCAST($const_kindInt, Z16)
	BROADCAST($100000000, Z17)
	BROADCAST($3518437209, Z18) // 2^45 / 10000, rounded up.
	BROADCAST($10000, Z19)
	BROADCAST($0x147b147b147b147b, Z20) // 2^19 / 100, rounded up.
	BROADCAST($0x0064006400640064, Z21)
	BROADCAST($0x199a199a199a199a, Z22) // 2^16 / 10, rounded up.
	BROADCAST($0x000a000a000a000a, Z23)
	BROADCAST($0x3030303030303030, Z24)
	BROADCAST($64, Z25)
	BROADCAST($8, Z26)
	BROADCAST($7, Z27)
	BROADCAST($1, Z28)
	BROADCAST($0x2e, Z29) // A decimal point.
	BROADCAST($0x2d, Z30) // A minus sign.
	VPXORQ Z31, Z31, Z31

next:
	MOVQ    $8, CX
	CMPQ    BX, CX
	CMOVQLT BX, CX
	MOVQ    $1, AX
	SHLQ    CX, AX
	DECQ    AX
	KMOVW   AX, K1

	// Z0 is the scale, Z1 the magnitude, K2 the negative lanes, and K1 the lanes that can be printed.
	VMOVDQU8.Z  (SI), K1, X0
	VPMOVZXBQ   X0, Z0
	VMOVDQU64.Z (DX), K1, Z1
	VPCMPQ      $4, Z16, Z0, K3
	VMOVDQA64.Z Z0, K3, Z0
	VPCMPQ      $1, Z31, Z1, K2
	VPABSQ      Z1, Z1
	VPCMPUQ     $1, Z27, Z0, K1, K1
	VPCMPUQ     $1, Z17, Z1, K1, K1

	// Z1 becomes eight digits from 0 to 9, the first in the lowest byte.
	VPMULUDQ Z18, Z1, Z2
	VPSRLQ   $45, Z2, Z2
	VPMULUDQ Z19, Z2, Z3
	VPSUBQ   Z3, Z1, Z1
	VPSLLQ   $32, Z1, Z1
	VPORQ    Z2, Z1, Z1
	VPMULHUW Z20, Z1, Z2
	VPSRLW   $3, Z2, Z2
	VPMULLW  Z21, Z2, Z3
	VPSUBW   Z3, Z1, Z1
	VPSLLD   $16, Z1, Z1
	VPORQ    Z2, Z1, Z1
	VPMULHUW Z22, Z1, Z2
	VPMULLW  Z23, Z2, Z3
	VPSUBW   Z3, Z1, Z1
	VPSLLW   $8, Z1, Z1
	VPORQ    Z2, Z1, Z1

	// Z0 becomes the position of the point. Z2 is that of the first nonzero digit, or of the last before the point.
	VPSLLQ   $3, Z0, Z0
	VPSUBQ   Z0, Z25, Z0
	VPSUBQ   Z28, Z1, Z2
	VPANDNQ  Z2, Z1, Z2
	VPLZCNTQ Z2, Z2
	VPSUBQ   Z2, Z25, Z2
	VPANDNQ  Z2, Z27, Z2
	VPSUBQ   Z26, Z0, Z3
	VPMINSQ  Z3, Z2, Z2

	// Z4 is the fraction after room for the point, and Z5 its length without trailing zeros.
	VPSRLVQ  Z0, Z1, Z4
	VPSLLQ   $8, Z4, Z4
	VPLZCNTQ Z4, Z5
	VPANDNQ  Z5, Z27, Z5
	VPSUBQ   Z5, Z25, Z5
	VPSLLQ   $8, Z24, Z3
	VPORQ    Z3, Z4, Z4
	VPORQ    Z29, Z4, Z4

	// Z1 becomes the text, and Z5 its length.
	VPORQ   Z24, Z1, Z1
	VPSUBQ  Z0, Z25, Z3
	VPSLLVQ Z3, Z1, Z1
	VPADDQ  Z2, Z3, Z3
	VPSRLVQ Z3, Z1, Z1
	VPSUBQ  Z2, Z0, Z0
	VPSLLVQ Z0, Z4, Z4
	VPORQ   Z4, Z1, Z1
	VPADDQ  Z0, Z5, Z5
	VPSLLQ  $8, Z1, K2, Z1
	VPORQ   Z30, Z1, K2, Z1
	VPADDQ  Z26, Z5, K2, Z5

	VPCMPUQ   $2, Z25, Z5, K1, K1
	VPSRLQ.Z  $3, Z5, K1, Z5
	VMOVDQU64 Z1, (DI)
	VPMOVQD   Z5, Y5
	VMOVDQU   Y5, (R8)

	ADDQ $64, DI
	ADDQ $32, R8
	ADDQ $8, SI
	ADDQ $64, DX
	SUBQ $8, BX
	JG   next
	VZEROUPPER
	RET

// COPY_PIECE appends the CX bytes at AX to DI.
#define COPY_PIECE(loop) \
	XORQ      BX, BX;           \
loop:                           \
	VMOVDQU64 (AX)(BX*1), Z0;   \
	VMOVDQU64 Z0, (DI)(BX*1);   \
	ADDQ      $64, BX;          \
	CMPQ      BX, CX;           \
	JB        loop;             \
	ADDQ      CX, DI

// func joinSeries(dst *byte, block *latestBlock) int
TEXT ·joinSeries(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ block+8(FP), SI
	MOVQ latestBlock_openings(SI), R8
	MOVQ latestBlock_openingEnds(SI), R9
	MOVQ latestBlock_openingStart(SI), R10
	MOVQ latestBlock_values+valueTexts_text(SI), R11
	XORQ DX, DX

next:
	LEAQ (R8)(R10*1), AX
	MOVL (R9)(DX*4), R12
	MOVQ R12, CX
	SUBQ R10, CX
	MOVQ R12, R10
	COPY_PIECE(opening)

	MOVQ latestBlock_labels(SI), AX
	MOVQ latestBlock_labels+8(SI), CX
	COPY_PIECE(labels)

	MOVQ    latestBlock_timestamps(SI)(DX*8), AX
	VMOVDQU timestampText_text(AX), Y0
	VMOVDQU Y0, (DI)
	ADDQ    timestampText_length(AX), DI

	MOVL latestBlock_values+valueTexts_offsets(SI)(DX*4), AX
	MOVL latestBlock_values+valueTexts_lengths(SI)(DX*4), CX
	ADDQ R11, AX
	COPY_PIECE(value)
	MOVW $0x7d5d, (DI) // A closing bracket and brace.
	ADDQ $2, DI

	INCQ DX
	CMPQ DX, latestBlock_openingEnds+8(SI)
	JB   next
	SUBQ dst+0(FP), DI
	MOVQ DI, ret+16(FP)
	VZEROUPPER
	RET
