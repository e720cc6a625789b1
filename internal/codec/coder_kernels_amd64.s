//go:build !purego

#include "go_asm.h"
#include "kernels_amd64.h"
#include "textflag.h"

// Each function implements the portable function that has its name without the suffix.

// LOAD_REMAINDER_MASK sets the low R8 bits of each byte of R9. It clobbers AX.
#define LOAD_REMAINDER_MASK \
	MOVQ  $-1, AX                 \
	BZHIQ R8, AX, AX              \
	MOVQ  $0x0101010101010101, R9 \
	IMULQ AX, R9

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
	MOVQ buffer_base+0(FP), DI
	MOVQ codes_base+24(FP), SI
	MOVQ codes_len+32(FP), CX
	MOVQ shift+48(FP), R8
	LOAD_REMAINDER_MASK
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPMOVQB Z0, X0
	VMOVQ X0, AX
	PEXTQ R9, AX, AX
	MOVQ AX, (DI)
	ADDQ R8, DI // Eight remainders fill shift bytes.
	END_LOOP(8)
	VZEROUPPER
	RET

// func joinResidualsAVX512(residuals []uint64, quotients, remainders []byte, shift uint64)
TEXT ·joinResidualsAVX512(SB), NOSPLIT, $0-80
	MOVQ residuals_base+0(FP), DI
	MOVQ residuals_len+8(FP), CX
	MOVQ quotients_base+24(FP), DX
	MOVQ remainders_base+48(FP), SI
	MOVQ shift+72(FP), R8
	LOAD_REMAINDER_MASK
	VPBROADCASTQ R8, Z8
	BEGIN_LOOP
	MOVQ (SI), AX
	ADDQ R8, SI
	PDEPQ R9, AX, AX
	VMOVQ AX, X1
	VPMOVZXBQ X1, Z1
	VPMOVZXBQ (DX)(BX*1), Z0
	VPSLLVQ Z8, Z0, Z0
	VPORQ Z1, Z0, Z0
	VPSLLQ $63, Z0, Z1
	VPSRAQ $63, Z1, Z1
	VPSRLQ $1, Z0, Z0
	VPXORQ Z1, Z0, Z0
	VMOVDQU64 Z0, K1, (DI)(BX*8)
	END_LOOP(8)
	VZEROUPPER
	RET

// CONCATENATE_HALVES joins the two fields in each element of Z0, whose widths are in Z1.
// mask selects an element's low half. It clobbers Z2 and Z3.
#define CONCATENATE_HALVES(shiftRight, shiftLeft, halfBits, mask) \
	shiftRight $halfBits, Z0, Z2   \
	VPANDQ     mask, Z1, Z3        \
	shiftLeft  Z3, Z2, Z2          \
	VPTERNLOGQ $0xea, Z2, mask, Z0 \
	shiftRight $halfBits, Z1, Z1   \
	VPADDQ     Z3, Z1, Z1

// func writePrefixCodesAVX512(buffer, symbols []byte, code *prefixCode) (byteCount int)
TEXT ·writePrefixCodesAVX512(SB), NOSPLIT, $128-64
	MOVQ buffer_base+0(FP), DI
	MOVQ symbols_base+24(FP), SI
	MOVQ symbols_len+32(FP), CX
	MOVQ code+48(FP), DX
	VMOVDQU16 prefixCode_words(DX), Z8
	VMOVDQU16 prefixCode_lengths(DX), Z9
	BROADCAST($0x0000ffff0000ffff, Z10)
	BROADCAST($0x00000000ffffffff, Z11)
	BROADCAST($const_maxFieldBits, Z12)
	XORL R8, R8 // Pending bits.
	XORL R9, R9 // Their count.
	BEGIN_LOOP
	VPMOVZXBW.Z (SI)(BX*1), K1, Z2
	VPERMW.Z Z8, Z2, K1, Z0
	VPERMW.Z Z9, Z2, K1, Z1
	CONCATENATE_HALVES(VPSRLD, VPSLLVD, 16, Z10)
	CONCATENATE_HALVES(VPSRLQ, VPSLLVQ, 32, Z11)

	// Each quadword now holds four code words. Join pairs of them too if all fit.
	MOVL $8, R10 // The distance in bytes between the fields to write.
	VPSRLDQ $8, Z1, Z3
	VPADDQ Z1, Z3, Z3
	VPCMPGTQ Z12, Z3, K2
	KORTESTB K2, K2
	JNZ spill
	VPSRLDQ $8, Z0, Z2
	VPSLLVQ Z1, Z2, Z2
	VPORQ Z2, Z0, Z0
	VMOVDQA64 Z3, Z1
	MOVL $16, R10

spill:
	VMOVDQU64 Z0, (SP)
	VMOVDQU64 Z1, 64(SP)
	XORL DX, DX

field:
	SHLXQ R9, (SP)(DX*1), AX
	ORQ AX, R8
	ADDQ 64(SP)(DX*1), R9
	MOVQ R8, (DI)
	MOVL R9, AX
	ANDL $56, AX
	SHRXQ AX, R8, R8
	SHRL $3, AX
	ADDQ AX, DI
	ANDL $7, R9
	ADDL R10, DX
	CMPL DX, $64
	JLT field
	END_LOOP(32)
	ADDQ $7, R9
	SHRQ $3, R9
	ADDQ R9, DI
	SUBQ buffer_base+0(FP), DI
	MOVQ DI, byteCount+56(FP)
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
