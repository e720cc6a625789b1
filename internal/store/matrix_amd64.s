//go:build !purego

#include "textflag.h"

// Z20 to Z26 hold constants, in every lane.
#define ONE         Z20
#define SIZE_MASK   Z21 // Also the size code of an 8-byte payload.
#define TAG_MASK    Z22
#define FIRST_OTHER Z23 // The least tag that is no number.
#define ALL_BITS    Z24
#define SIGNED      Z25 // A bit for each zigzag-encoded kind: the decimals and KindInt.
#define ZERO        Z26

#define BROADCAST(value, register) \
	MOVQ         $value, AX; \
	VPBROADCASTQ AX, register

// GATHER loads the tag and the next 7 bytes of 8 rows into words, and sets other where the tag is no number.
#define GATHER(offsets, words, tags, other) \
	KXNORW     K0, K0, K1; \
	VPXORQ     words, words, words; \
	VPGATHERQQ (SI)(offsets*1), K1, words; \
	VPANDQ     TAG_MASK, words, tags; \
	VPCMPUQ    $5, FIRST_OTHER, tags, other

// DECODE stores the values of 8 rows from the given lane on, and advances their offsets.
#define DECODE(offsets, words, tags, lane, narrow) \
	VPANDQ     SIZE_MASK, tags, Z8; \
	VPSRLQ     $8, words, words; \
	VPSLLQ     $3, Z8, Z9; \
	VPSLLVQ    Z9, ALL_BITS, Z9; \
	VPANDNQ    words, Z9, words; \
	VPCMPEQQ   SIZE_MASK, Z8, K1; \
	KORTESTW   K1, K1; \
	JZ         narrow; \
	VPADDQ     ONE, Z8, K1, Z8; \
	VPGATHERQQ 1(SI)(offsets*1), K1, words; \
narrow: \
	VPADDQ     ONE, offsets, offsets; \
	VPADDQ     Z8, offsets, offsets; \
	VPSRLQ     $3, tags, tags; \
	VPMOVQB    tags, X10; \
	VMOVQ      X10, lane(DI); \
	VPSRLVQ    tags, SIGNED, Z9; \
	VPANDQ     ONE, Z9, Z9; \
	VPANDQ     Z9, words, Z8; \
	VPSRLVQ    Z9, words, words; \
	VPSUBQ     Z8, ZERO, Z8; \
	VPXORQ     Z8, words, words; \
	VMOVDQU64  words, (8*lane)(DX)

// func scatterLanes(data *byte, offsets, ends *[16]int, kinds *row.Kind, bits *uint64, stride, maxCount int) (count int)
TEXT ·scatterLanes(SB), NOSPLIT, $0-64
	MOVQ data+0(FP), SI
	MOVQ offsets+8(FP), R8
	MOVQ ends+16(FP), R9
	MOVQ kinds+24(FP), DI
	MOVQ bits+32(FP), DX
	MOVQ stride+40(FP), R10
	MOVQ maxCount+48(FP), R11

	BROADCAST(1, ONE)
	BROADCAST(7, SIZE_MASK)
	BROADCAST(0xff, TAG_MASK)
	BROADCAST(0xe0, FIRST_OTHER)
	BROADCAST(-1, ALL_BITS)
	BROADCAST(0x27fffff, SIGNED)
	VPXORQ    ZERO, ZERO, ZERO
	VMOVDQU64 (R8), Z0
	VMOVDQU64 64(R8), Z1
	VMOVDQU64 (R9), Z2
	VMOVDQU64 64(R9), Z3
	XORQ      CX, CX

next:
	CMPQ     CX, R11
	JGE      done
	VPCMPUQ  $5, Z2, Z0, K2
	VPCMPUQ  $5, Z3, Z1, K3
	KORTESTW K2, K3
	JNZ      done
	GATHER(Z0, Z4, Z6, K2)
	GATHER(Z1, Z5, Z7, K3)
	KORTESTW K2, K3
	JNZ      done
	DECODE(Z0, Z4, Z6, 0, narrowLow)
	DECODE(Z1, Z5, Z7, 8, narrowHigh)
	ADDQ     R10, DI
	LEAQ     (DX)(R10*8), DX
	INCQ     CX
	JMP      next

done:
	VMOVDQU64 Z0, (R8)
	VMOVDQU64 Z1, 64(R8)
	MOVQ      CX, count+56(FP)
	VZEROUPPER
	RET

// COMPRESS_BITS appends the 8 words at offset whose bits are set in the low byte of AX, and shifts them out.
#define COMPRESS_BITS(offset) \
	MOVBLZX       AX, DX; \
	KMOVW         DX, K2; \
	VMOVDQU64.Z   offset(R11), K2, Z2; \
	VPCOMPRESSQ.Z Z2, K2, Z2; \
	VMOVDQU64     Z2, (R8); \
	POPCNTL       DX, DX; \
	LEAQ          (R8)(DX*8), R8; \
	SHRL          $8, AX

// Each iteration takes 32 cells. Loads are masked, and stores are whole vectors.
TEXT ·compressPresent(SB), NOSPLIT, $0-144
	MOVQ outputKinds_base+0(FP), DI
	MOVQ outputBits_base+24(FP), R8
	MOVQ positions_base+48(FP), R9
	MOVQ kinds_base+72(FP), SI
	MOVQ kinds_len+80(FP), CX
	MOVQ bits_base+96(FP), R11
	MOVQ rowPositions_base+120(FP), R12

compressLoop:
	MOVL $-1, AX
	CMPQ CX, $32
	JGE  compressCells
	SHLL CX, AX
	NOTL AX

compressCells:
	KMOVD         AX, K1
	VMOVDQU8.Z    (SI), K1, Y0
	VPMOVB2M      Y0, K2
	KANDND        K1, K2, K1
	KMOVD         K1, AX
	VPCOMPRESSB.Z Y0, K1, Y0
	VMOVDQU       Y0, (DI)
	VMOVDQU16.Z   (R12), K1, Z1
	VPCOMPRESSW.Z Z1, K1, Z1
	VMOVDQU64     Z1, (R9)
	POPCNTL       AX, DX
	ADDQ          DX, DI
	LEAQ          (R9)(DX*2), R9
	COMPRESS_BITS(0)
	COMPRESS_BITS(64)
	COMPRESS_BITS(128)
	COMPRESS_BITS(192)
	ADDQ          $32, SI
	ADDQ          $256, R11
	ADDQ          $64, R12
	SUBQ          $32, CX
	JG            compressLoop
	VZEROUPPER
	RET
