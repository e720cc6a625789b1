//go:build !purego

#include "go_asm.h"
#include "kernels_amd64.h"
#include "textflag.h"

// Each function implements the portable function that has its name without the suffix.

// APPEND_POSITIONS appends those of the 32 positions in Z2 whose bits are set at offset, and advances Z2.
#define APPEND_POSITIONS(offset) \
	MOVL          offset(SI), AX   \
	KMOVD         AX, K1           \
	VPCOMPRESSW.Z Z2, K1, Z0       \
	VMOVDQU16     Z0, (DI)(BX*2)   \
	POPCNTL       AX, AX           \
	ADDQ          AX, BX           \
	VPADDW        Z8, Z2, Z2

// func listPositionsAVX512(positions []uint16, bitmap []uint64) (count int)
TEXT ·listPositionsAVX512(SB), NOSPLIT, $0-56
	MOVQ positions_base+0(FP), DI
	MOVQ bitmap_base+24(FP), SI
	MOVQ bitmap_len+32(FP), CX
	VPMOVZXBW ·ascendingBytes(SB), Z2
	BROADCAST($0x0020002000200020, Z8)
	XORL BX, BX
	JMP check

loop:
	APPEND_POSITIONS(0)
	APPEND_POSITIONS(4)
	ADDQ $8, SI

check:
	DECQ CX
	JGE loop
	MOVQ BX, count+48(FP)
	VZEROUPPER
	RET

// func listGapsAVX512(gaps []uint64, positions []uint16)
TEXT ·listGapsAVX512(SB), NOSPLIT, $0-48
	MOVQ gaps_base+0(FP), DI
	MOVQ gaps_len+8(FP), CX
	MOVQ positions_base+24(FP), SI
	VPCMPEQW X8, X8, X8
	XORL BX, BX
	JMP check

loop:
	VPXOR (SI)(BX*2), X8, X0
	VPADDW 2(SI)(BX*2), X0, X0
	VPMOVZXWQ X0, Z0
	VMOVDQU64 Z0, (DI)(BX*8)
	ADDQ $8, BX

check:
	CMPQ BX, CX
	JLT loop
	VZEROUPPER
	RET

// func accumulateGapsAVX512(positions []uint16, gaps []uint64) (total, union uint64)
TEXT ·accumulateGapsAVX512(SB), NOSPLIT, $0-64
	MOVQ positions_base+0(FP), DI
	MOVQ gaps_base+24(FP), SI
	MOVQ gaps_len+32(FP), CX
	VPTERNLOGQ $0xff, Z8, Z8, Z8
	VMOVDQA64 Z8, Z2 // The previous position.
	VPXOR X3, X3, X3
	VPXOR X10, X10, X10
	BEGIN_LOOP
	VMOVDQU64.Z (SI)(BX*8), K1, Z0
	VPORQ Z0, Z3, Z3
	VPSUBQ.Z Z8, Z0, K1, Z0
	SUM_PREFIXES(Z10)
	VPADDQ Z2, Z0, Z1
	VPMOVQW Z1, X1
	VMOVDQU X1, (DI)(BX*2)
	VPERMQ Z0, Z8, Z0
	VPADDQ Z0, Z2, Z2
	END_LOOP(8)
	VMOVQ X2, AX
	INCQ AX
	MOVQ AX, total+48(FP)
	VMOVDQA64 Z3, Z0
	REDUCE(VPOR)
	MOVQ AX, union+56(FP)
	VZEROUPPER
	RET

// It needs only BMI2, but PEXT is slow on some processors without AVX-512.
//
// func extractBitsAVX512(dst, words, masks []uint64) (bitCount int)
TEXT ·extractBitsAVX512(SB), NOSPLIT, $0-80
	MOVQ dst_base+0(FP), DI
	MOVQ words_base+24(FP), SI
	MOVQ masks_base+48(FP), R8
	XORL CX, CX // The number of bits so far.
	XORL R9, R9 // Those in the incomplete word.
	XORL BX, BX
	JMP check

loop:
	MOVQ (R8)(BX*8), DX
	MOVQ (SI)(BX*8), AX
	PEXTQ DX, AX, AX
	POPCNTQ DX, DX
	XORL R10, R10
	SHLQ CX, AX, R10 // The bits that overflow the word.
	SHLXQ CX, AX, AX
	ORQ AX, R9
	MOVQ CX, R11
	SHRQ $6, R11
	MOVQ R9, (DI)(R11*8)
	MOVQ R10, 8(DI)(R11*8)
	ADDQ CX, DX
	XORQ DX, CX
	TESTL $64, CX
	CMOVQNE R10, R9
	MOVQ DX, CX
	INCQ BX

check:
	CMPQ BX, masks_len+56(FP)
	JLT loop
	MOVQ CX, bitCount+72(FP)
	RET
