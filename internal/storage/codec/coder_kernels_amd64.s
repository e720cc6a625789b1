//go:build !purego

#include "go_asm.h"
#include "kernels_amd64.h"
#include "textflag.h"

// Each function implements the portable function that has its name without the suffix.

// LOAD_REMAINDER_LAYOUT sets R9 to the layout of the shift in R8, Z10 to its bit offsets, and Z11 to the mask of a remainder.
// It clobbers AX.
#define LOAD_REMAINDER_LAYOUT \
	IMUL3Q       $remainderLayout__size, R8, R9      \
	LEAQ         ·remainderLayouts(SB), AX           \
	ADDQ         AX, R9                              \
	VMOVDQU64    remainderLayout_bitOffsets(R9), Z10 \
	MOVQ         $-1, AX                             \
	BZHIQ        R8, AX, AX                          \
	VPBROADCASTQ AX, Z11

// CONCATENATE_HALVES joins the two fields in each element of Z0, whose widths are in Z1.
// mask selects an element's low half. It clobbers Z2 and Z3.
#define CONCATENATE_HALVES(shiftRight, shiftLeft, halfBits, mask) \
	shiftRight $halfBits, Z0, Z2   \
	VPANDQ     mask, Z1, Z3        \
	shiftLeft  Z3, Z2, Z2          \
	VPTERNLOGQ $0xea, Z2, mask, Z0 \
	shiftRight $halfBits, Z1, Z1   \
	VPADDQ     Z3, Z1, Z1

// BEGIN_CODE_WORDS prepares WRITE_CODE_WORDS, which keeps the pending bits in R8 and their count in R9.
#define BEGIN_CODE_WORDS \
	BROADCAST($0x0000ffff0000ffff, Z10) \
	BROADCAST($0x00000000ffffffff, Z11) \
	BROADCAST($const_maxFieldBits, Z12) \
	VPMOVZXBQ ·ascendingBytes(SB), Z13  \
	VPADDQ Z13, Z13, Z13                \
	XORL R8, R8                         \
	XORL R9, R9

// WRITE_FIELD writes the field at offset of the frame, whose width is 64 bytes further, to DI.
#define WRITE_FIELD(offset) \
	SHLXQ R9, offset(SP), AX  \
	ORQ   AX, R8              \
	ADDQ  (64+offset)(SP), R9 \
	MOVQ  R8, (DI)            \
	MOVL  R9, AX              \
	ANDL  $56, AX             \
	SHRXQ AX, R8, R8          \
	SHRL  $3, AX              \
	ADDQ  AX, DI              \
	ANDL  $7, R9

// WRITE_CODE_WORDS writes the 32 code words in Z0, whose widths are in Z1, as four fields of eight if those
// fit, and otherwise as eight of four. It needs a frame of 128 bytes, and clobbers Z0 to Z3, K2 and AX.
#define WRITE_CODE_WORDS \
	CONCATENATE_HALVES(VPSRLD, VPSLLVD, 16, Z10) \
	CONCATENATE_HALVES(VPSRLQ, VPSLLVQ, 32, Z11) \
	VPSRLDQ   $8, Z1, Z3  \
	VPADDQ    Z1, Z3, Z3  \
	VPCMPGTQ  Z12, Z3, K2 \
	KORTESTB  K2, K2      \
	JZ        fourFields  \
	VMOVDQU64 Z0, (SP)    \
	VMOVDQU64 Z1, 64(SP)  \
	WRITE_FIELD(0)        \
	WRITE_FIELD(8)        \
	WRITE_FIELD(16)       \
	WRITE_FIELD(24)       \
	WRITE_FIELD(32)       \
	WRITE_FIELD(40)       \
	WRITE_FIELD(48)       \
	WRITE_FIELD(56)       \
	JMP       written     \
fourFields:               \
	VPSRLDQ   $8, Z0, Z2  \
	VPSLLVQ   Z1, Z2, Z2  \
	VPORQ     Z2, Z0, Z0  \
	VPERMQ    Z0, Z13, Z0 \
	VPERMQ    Z3, Z13, Z3 \
	VMOVDQU   Y0, (SP)    \
	VMOVDQU   Y3, 64(SP)  \
	WRITE_FIELD(0)        \
	WRITE_FIELD(8)        \
	WRITE_FIELD(16)       \
	WRITE_FIELD(24)       \
written:

// func findNonzerosAVX512(indexes, codes []uint64)
TEXT ·findNonzerosAVX512(SB), NOSPLIT, $0-48
	MOVQ indexes_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	VPMOVZXBQ ·ascendingBytes(SB), Z2
	BROADCAST($8, Z8)
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPTESTMQ Z0, Z0, K2
	VPCOMPRESSQ.Z Z2, K2, Z0
	VMOVDQU64 Z0, (DI)
	KMOVB K2, AX
	POPCNTL AX, AX
	LEAQ (DI)(AX*8), DI
	VPADDQ Z8, Z2, Z2
	END_LOOP(8)
	VZEROUPPER
	RET

// func extractQuotientsAVX512(quotients []byte, codes []uint64, shift, limit uint64)
TEXT ·extractQuotientsAVX512(SB), NOSPLIT, $0-64
	MOVQ quotients_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	BROADCAST(shift+48(FP), Z8)
	BROADCAST(limit+56(FP), Z9)
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPSRLVQ Z8, Z0, Z0
	VPMINUQ Z9, Z0, Z0
	VPMOVQB Z0, X0
	VMOVQ X0, (DI)(BX*1)
	END_LOOP(8)
	VZEROUPPER
	RET

// func packRemaindersAVX512(buffer []byte, codes []uint64, shift uint64)
TEXT ·packRemaindersAVX512(SB), NOSPLIT, $0-56
	CMPQ shift+48(FP), $8
	JA   wide
	JMP  packNarrowRemainders<>(SB)

wide:
	MOVQ buffer_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	MOVQ shift+48(FP), R8
	LOAD_REMAINDER_LAYOUT
	VMOVDQU8 remainderLayout_packedBytes(R9), Z8
	VMOVDQU8 (remainderLayout_packedBytes+64)(R9), Z9
	KMOVQ remainderLayout_packedMasks(R9), K2
	KMOVQ (remainderLayout_packedMasks+8)(R9), K3
	BEGIN_LOOP
	VPANDQ.Z (SI)(BX*8), Z11, K1, Z0
	VPSLLVQ Z10, Z0, Z0
	VPERMB.Z Z0, Z8, K2, Z1
	VPERMB.Z Z0, Z9, K3, Z0
	VPORQ Z1, Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ R8, DI // Eight remainders fill shift bytes.
	END_LOOP(8)
	VZEROUPPER
	RET

// packNarrowRemainders is packRemaindersAVX512 for shifts up to 8.
TEXT packNarrowRemainders<>(SB), NOSPLIT, $0-56
	MOVQ buffer_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	MOVQ shift+48(FP), R8
	MOVQ $-1, AX
	BZHIQ R8, AX, AX
	MOVQ $0x0101010101010101, R9
	IMULQ AX, R9 // The low shift bits of each byte.
	VMOVDQU8 ·ascendingBytes(SB), Z8
	VPSLLW $3, Z8, Z8 // The first 16 are the indexes of the low bytes of two vectors.
	BEGIN_LOOP
	KSHIFTRW $8, K1, K2
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VMOVDQU64.Z 64(SI)(BX*8), K2, Z1
	VPERMT2B Z1, Z8, Z0
	VMOVQ X0, AX
	VPEXTRQ $1, X0, DX
	PEXTQ R9, AX, AX
	PEXTQ R9, DX, DX
	MOVQ AX, (DI)
	MOVQ DX, (DI)(R8*1)
	LEAQ (DI)(R8*2), DI
	END_LOOP(16)
	VZEROUPPER
	RET

// func joinResidualsAVX512(residuals []uint64, quotients, remainders []byte, shift uint64)
TEXT ·joinResidualsAVX512(SB), NOSPLIT, $0-80
	MOVQ residuals_base+0(FP), DI
	MOVQ residuals_len+8(FP), CX
	MOVQ quotients_base+24(FP), DX
	MOVQ remainders_base+48(FP), SI
	MOVQ shift+72(FP), R8
	LOAD_REMAINDER_LAYOUT
	VMOVDQU8 remainderLayout_laneBytes(R9), Z9
	VPBROADCASTQ R8, Z8
	BEGIN_LOOP
	VPERMB (SI), Z9, Z1
	ADDQ R8, SI
	VPSRLVQ Z10, Z1, Z1
	VPMOVZXBQ (DX)(BX*1), Z0
	VPSLLVQ Z8, Z0, Z0
	VPTERNLOGQ $0xf8, Z11, Z1, Z0 // Z0 |= Z1 & Z11
	VPSLLQ $63, Z0, Z1
	VPSRAQ $63, Z1, Z1
	VPSRLQ $1, Z0, Z0
	VPXORQ Z1, Z0, Z0
	VMOVDQU64 Z0, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// func writePrefixCodesAVX512(buffer, symbols []byte, code *prefixCode) (byteCount int)
TEXT ·writePrefixCodesAVX512(SB), NOSPLIT, $128-64
	MOVQ buffer_base+0(FP), DI
	MOVQ symbols_base+24(FP), SI
	MOVQ symbols_len+32(FP), CX
	MOVQ code+48(FP), DX
	VMOVDQU16 prefixCode_words(DX), Z8
	VMOVDQU16 prefixCode_lengths(DX), Z9
	BEGIN_CODE_WORDS
	BEGIN_LOOP
	VPMOVZXBW.Z (SI)(BX*1), K1, Z2
	VPERMW.Z Z8, Z2, K1, Z0
	VPERMW.Z Z9, Z2, K1, Z1
	WRITE_CODE_WORDS
	END_LOOP(32)
	ADDQ $7, R9
	SHRQ $3, R9
	ADDQ R9, DI
	SUBQ buffer_base+0(FP), DI
	MOVQ DI, byteCount+56(FP)
	VZEROUPPER
	RET

// LOAD_QUOTIENTS sets vector to the limited quotients of the eight codes from index on.
#define LOAD_QUOTIENTS(index, vector) \
	KSHIFTRD    $index, K1, K2                  \
	VMOVDQU64.Z (8*index)(SI)(BX*8), K2, vector \
	VPSRLVQ     Z8, vector, vector              \
	VPMINUQ     Z9, vector, vector

// func writeUnaryCodesAVX512(buffer []byte, codes []uint64, shift uint64) (byteCount int, hasEscape bool)
TEXT ·writeUnaryCodesAVX512(SB), NOSPLIT, $128-65
	MOVQ buffer_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	VPBROADCASTQ shift+48(FP), Z8
	BROADCAST($const_riceEscape, Z9)
	BROADCAST($0x0001000100010001, Z14)
	VPMOVZXBW ·ascendingBytes(SB), Z7
	VPSLLW $2, Z7, Z7 // The first 16 are the indexes of the low words of two vectors.
	VPXOR X6, X6, X6 // The union of 1<<symbol.
	BEGIN_CODE_WORDS
	BEGIN_LOOP
	LOAD_QUOTIENTS(0, Z0)
	LOAD_QUOTIENTS(8, Z1)
	LOAD_QUOTIENTS(16, Z2)
	LOAD_QUOTIENTS(24, Z3)
	VPERMT2W Z1, Z7, Z0
	VPERMT2W Z3, Z7, Z2
	VINSERTI64X4 $1, Y2, Z0, Z2
	VPSLLVW.Z Z2, Z14, K1, Z0
	VPADDW.Z Z2, Z14, K1, Z1
	VPORQ Z0, Z6, Z6
	WRITE_CODE_WORDS
	END_LOOP(32)
	ADDQ $7, R9
	SHRQ $3, R9
	ADDQ R9, DI
	SUBQ buffer_base+0(FP), DI
	MOVQ DI, byteCount+56(FP)
	VPSLLW $const_riceEscape, Z14, Z14
	VPTESTMW Z14, Z6, K2
	KORTESTD K2, K2
	SETNE hasEscape+64(FP)
	VZEROUPPER
	RET

// func readUnaryCodesAVX512(symbols, data []byte) (byteCount int)
TEXT ·readUnaryCodesAVX512(SB), NOSPLIT, $0-56
	MOVQ symbols_base+0(FP), DI
	MOVQ symbols_len+8(FP), CX
	MOVQ data_base+24(FP), SI
	MOVQ data_len+32(FP), R8
	VMOVDQU8 ·ascendingBytes(SB), Z2
	BROADCAST($0x4040404040404040, Z8)
	XORL DX, DX // The offset in data.
	XORL BX, BX // The number of ones before it.

	// Store the positions of the ones, modulo 256, after the position -1.
	MOVB $-1, (DI)

word:
	CMPQ DX, R8
	JGE truncated
	MOVQ (SI)(DX*1), R9
	KMOVQ R9, K2
	VPCOMPRESSB.Z Z2, K2, Z0
	VMOVDQU8 Z0, 1(DI)(BX*1)
	VPADDB Z8, Z2, Z2
	POPCNTQ R9, R10
	ADDQ R10, BX
	ADDQ $8, DX
	CMPQ BX, CX
	JLT word

	// Find the last code's one: BX-CX ones of this word follow it.
	SUBQ CX, BX
	SUBQ BX, R10
	DECQ R10
	MOVL $1, AX
	SHLXQ R10, AX, AX
	PDEPQ R9, AX, AX
	TZCNTQ AX, AX
	SHRQ $3, AX
	LEAQ -7(DX)(AX*1), AX
	MOVQ AX, byteCount+48(FP)

	// A symbol is the difference of two positions, minus one.
	BROADCAST($-1, Z8)

difference:
	VPXORQ (DI), Z8, Z0
	VPADDB 1(DI), Z0, Z0
	VMOVDQU8 Z0, (DI)
	ADDQ $64, DI
	SUBQ $64, CX
	JGT difference
	VZEROUPPER
	RET

truncated:
	INCQ R8
	MOVQ R8, byteCount+48(FP)
	VZEROUPPER
	RET
