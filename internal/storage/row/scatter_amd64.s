//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func scatterNumbers(encoded Row, slots *uint32, timestamps *int64, kinds *Kind, bits *uint64, count int) (isFinished, isDense bool)
TEXT ·scatterNumbers(SB), NOSPLIT, $8-66
	MOVQ encoded_base+0(FP), SI
	MOVQ encoded_len+8(FP), AX
	ADDQ SI, AX
	MOVQ AX, end-8(SP)
	MOVQ timestamps+32(FP), R9
	MOVQ kinds+40(FP), R10
	MOVQ bits+48(FP), R11
	MOVQ count+56(FP), BX
	MOVQ 8(SI), R8
	MOVQ slots+24(FP), R14
	MOVL (R14)(BX*4), AX
	MOVQ R8, (R9)(AX*8)
	ADDQ $const_HeaderBytes, SI
	MOVL $const_signedKinds, R15
	XORL CX, CX                  // The field.
	XORL DI, DI                  // The number of jumps.
	JMP  check

next:
	// AX becomes the kind, and DX the payload. Its 8 bytes end at the next tag.
	MOVBLZX (SI), AX
	MOVL    AX, R12
	ANDL    $7, R12
	ADDQ    $2, SI
	ADDQ    R12, SI
	CMPL    R12, $7
	SBBQ    $0, SI
	CMPL    R12, $7
	SBBL    $-1, R12
	SHRL    $3, AX
	CMPL    AX, $const_KindString
	JEQ     unfinished
	SHLL    $3, R12
	NEGQ    R12
	SHRXQ   R12, -8(SI), DX
	CMOVQEQ R12, DX

	// R13 becomes the index to write, and CX the next field.
	MOVQ    CX, R13
	INCQ    CX
	CMPL    AX, $const_KindString
	CMOVQCC DX, CX
	CMOVQCC BX, R13
	SBBL    $-1, DI
	CMPQ    R13, BX
	CMOVQHI BX, R13
	MOVL    (R14)(R13*4), R13
	CMPQ    R8, (R9)(R13*8)
	JLT     check

	MOVQ  R8, (R9)(R13*8)
	MOVB  AX, (R10)(R13*1)
	SHRXL AX, R15, R12
	ANDL  $1, R12
	SHRXQ R12, DX, AX
	ANDL  DX, R12
	NEGQ  R12
	XORQ  R12, AX
	MOVQ  AX, (R11)(R13*8)

check:
	CMPQ  SI, end-8(SP)
	JB    next
	MOVB  $1, isFinished+64(FP)
	SUBQ  BX, CX
	ORQ   DI, CX
	SETEQ isDense+65(FP)
	RET

unfinished:
	MOVB $0, isFinished+64(FP)
	MOVB $0, isDense+65(FP)
	RET
