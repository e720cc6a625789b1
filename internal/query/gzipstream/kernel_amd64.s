//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// WRITE_BITS appends the count low bits of value, up to 56, whose other bits are zero. It overwrites both.
#define WRITE_BITS(value, count) \
	SHLXQ R9, value, value; \
	ORQ   value, R8;        \
	ADDQ  count, R9;        \
	MOVQ  R8, (DI);         \
	MOVQ  R9, count;        \
	ANDL  $56, count;       \
	SHRXQ count, R8, R8;    \
	SHRL  $3, count;        \
	ADDQ  count, DI;        \
	ANDL  $7, R9

// DI is the output, R8 the pending bits and R9 their number. SI is the text, R10 the offset in it, R11 the hint and R15 the tables.
// func encodeText(writer *bitWriter, tables *codeTables, text []byte, hints []hint)
TEXT ·encodeText(SB), NOSPLIT, $8-64
	MOVQ         writer+0(FP), AX
	MOVQ         bitWriter_bytes(AX), DI
	ADDQ         bitWriter_bytes+8(AX), DI
	MOVQ         bitWriter_pending(AX), R8
	MOVQ         bitWriter_pendingCount(AX), R9
	MOVQ         tables+8(FP), R15
	MOVQ         text_base+16(FP), SI
	MOVQ         hints_base+40(FP), R11
	MOVQ         hints_len+48(FP), AX
	IMULQ        $hint__size, AX
	ADDQ         R11, AX
	MOVQ         AX, limit-8(SP)
	XORL         R10, R10
	VMOVDQU      codeTables_numberCharacters(R15), X4
	VMOVDQU      codeTables_numberCodes(R15), X5
	MOVL         $0x1001, AX
	VMOVD        AX, X6
	VPBROADCASTW X6, X6

nextHint:
	MOVL    hint_start(R11), R12
	CMPQ    R12, text_len+24(FP)
	CMOVQHI text_len+24(FP), R12
	CMPQ    R10, R12
	JAE     match

literals:
	// CX becomes the number of characters to write, up to 14, and AX their codes if they are all number characters.
	// A lookup turns a byte with the high bit into zero, and finds no zero for a zero, so only those equal their lookup.
	MOVQ       R12, CX
	SUBQ       R10, CX
	MOVL       $14, AX
	CMPQ       CX, AX
	CMOVQHI    AX, CX
	VMOVDQU    (SI)(R10*1), X0
	VPSHUFB    X0, X4, X1
	VPCMPEQB   X0, X1, X1
	VPMOVMSKB  X1, BX
	VPSHUFB    X0, X5, X0
	VPMADDUBSW X6, X0, X0
	VPACKUSWB  X0, X0, X0
	VMOVQ      X0, AX
	NOTL       BX
	BZHIL      CX, BX, BX
	JNZ        otherLiterals
	ADDQ       CX, R10
	SHLL       $2, CX
	BZHIQ      CX, AX, AX
	WRITE_BITS(AX, CX)
	CMPQ       R10, R12
	JB         literals

match:
	// R12 is the end of the hint, R13 its distance, and R14 the limit of the length in CX.
	MOVL    hint_end(R11), R12
	MOVL    hint_distance(R11), R13
	CMPQ    R12, text_len+24(FP)
	CMOVQHI text_len+24(FP), R12
	LEAQ    -const_minDistance(R13), AX
	CMPQ    AX, $(const_MaxDistance-const_minDistance)
	JA      endHint
	CMPQ    R13, R10
	JA      endHint

continueMatch:
	MOVQ    R12, R14
	SUBQ    R10, R14
	JLE     endHint
	MOVL    $const_maxMatchBytes, AX
	CMPQ    R14, AX
	CMOVQHI AX, R14
	LEAQ    (SI)(R10*1), AX
	MOVQ    AX, BX
	SUBQ    R13, BX
	XORL    CX, CX

compare:
	VMOVDQU   (AX)(CX*1), Y0
	VMOVDQU   32(AX)(CX*1), Y1
	VPCMPEQB  (BX)(CX*1), Y0, Y0
	VPCMPEQB  32(BX)(CX*1), Y1, Y1
	VPMOVMSKB Y1, DX
	VPMOVMSKB Y0, R13
	SHLQ      $32, DX
	ORQ       R13, DX
	NOTQ      DX
	TZCNTQ    DX, DX
	ADDQ      DX, CX
	CMPQ      CX, R14
	JAE       matchedAll
	CMPL      DX, $64
	JEQ       compare
	MOVQ      CX, R14

matchedAll:
	CMPQ R14, $const_minMatchBytes
	JB   endHint
	ADDQ R14, R10

	// AX becomes the code of the distance with its extra bits, and CX its length.
	MOVL  hint_distance(R11), R13
	LEAL  -1(R13), DX
	BSRL  DX, CX
	DECL  CX
	SHRXL CX, DX, AX
	BZHIL CX, DX, DX
	LEAL  (AX)(CX*2), AX
	MOVL  codeTables_distances(R15)(AX*4), AX
	MOVL  AX, BX
	SHRL  $24, BX
	ANDL  $0xffffff, AX
	SHLXL BX, DX, DX
	ORL   DX, AX
	ADDL  BX, CX

	MOVL  codeTables_lengths(R15)(R14*4), DX
	MOVL  DX, BX
	SHRL  $24, BX
	ANDL  $0xffffff, DX
	SHLXQ BX, AX, AX
	ORQ   DX, AX
	ADDL  BX, CX
	WRITE_BITS(AX, CX)
	CMPQ  R14, $const_maxMatchBytes
	JEQ   continueMatch

endHint:
	ADDQ $hint__size, R11
	CMPQ R11, limit-8(SP)
	JB   nextHint
	MOVQ writer+0(FP), AX
	SUBQ bitWriter_bytes(AX), DI
	MOVQ DI, bitWriter_bytes+8(AX)
	MOVQ R8, bitWriter_pending(AX)
	MOVQ R9, bitWriter_pendingCount(AX)
	VZEROUPPER
	RET

otherLiterals:
	// The number characters before the first other one are written, and then single ones through the last other one.
	TZCNTL BX, CX
	BSRL   BX, BX
	LEAQ   1(R10)(BX*1), R14
	ADDQ   CX, R10
	SHLL   $2, CX
	BZHIQ  CX, AX, AX
	WRITE_BITS(AX, CX)

singleLiteral:
	MOVBLZX (SI)(R10*1), AX
	MOVL    codeTables_literals(R15)(AX*4), AX
	MOVL    AX, CX
	SHRL    $24, CX
	ANDL    $0xffffff, AX
	WRITE_BITS(AX, CX)
	INCQ    R10
	CMPQ    R10, R14
	JB      singleLiteral
	CMPQ    R10, R12
	JB      literals
	JMP     match
