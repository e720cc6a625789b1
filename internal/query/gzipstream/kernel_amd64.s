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

// WRITE_NUMBERS appends the codes of the next CX characters, from AX and DX. A branch on their number would often be mispredicted.
#define WRITE_NUMBERS \
	ADDQ    CX, R10;    \
	SHLL    $2, CX;     \
	MOVL    $56, BX;    \
	CMPL    CX, BX;     \
	CMOVLCS CX, BX;     \
	SUBL    BX, CX;     \
	BZHIQ   BX, AX, AX; \
	BZHIQ   CX, DX, DX; \
	WRITE_BITS(AX, BX); \
	WRITE_BITS(DX, CX)

// DI is the output, R8 the pending bits and R9 their number. SI is the text, R10 the offset in it, R11 the hint and R15 the tables.
// func encodeText(writer *bitWriter, tables *codeTables, text []byte, hints []Hint)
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
	IMULQ        $Hint__size, AX
	ADDQ         R11, AX
	MOVQ         AX, limit-8(SP)
	XORL         R10, R10
	VBROADCASTI128 codeTables_numberCharacters(R15), Y4
	VBROADCASTI128 codeTables_numberCodes(R15), Y5
	MOVL         $0x1001, AX
	VMOVD        AX, X6
	VPBROADCASTW X6, Y6

nextHint:
	PREFETCHT0 1024(SI)(R10*1)
	PREFETCHT0 1088(SI)(R10*1)
	MOVL    Hint_Start(R11), R12
	CMPQ    R12, text_len+24(FP)
	CMOVQHI text_len+24(FP), R12
	CMPQ    R10, R12
	JAE     match

literals:
	// CX becomes the number of characters to write, up to 28. If they are all number characters, AX and DX get the codes of 14 each.
	// A lookup turns a byte with the high bit into zero, and finds no zero for a zero, so only those equal their lookup.
	MOVQ         R12, CX
	SUBQ         R10, CX
	MOVL         $28, AX
	CMPQ         CX, AX
	CMOVQHI      AX, CX
	VMOVDQU      (SI)(R10*1), Y0
	VPSHUFB      Y0, Y4, Y1
	VPCMPEQB     Y0, Y1, Y1
	VPMOVMSKB    Y1, BX
	VINSERTI128  $1, 14(SI)(R10*1), Y0, Y0
	VPSHUFB      Y0, Y5, Y0
	VPMADDUBSW   Y6, Y0, Y0
	VPACKUSWB    Y0, Y0, Y0
	VMOVQ        X0, AX
	VEXTRACTI128 $1, Y0, X0
	VMOVQ        X0, DX
	NOTL         BX
	BZHIL        CX, BX, BX
	JNZ          otherLiterals
	WRITE_NUMBERS
	CMPQ       R10, R12
	JB         literals

match:
	// R12 is the end of the hint, R13 its distance, and R14 the limit of the length in CX.
	MOVL    Hint_End(R11), R12
	MOVL    Hint_Distance(R11), R13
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

	// AX becomes the code of the distance with its CX extra bits, and then follows that of the length.
	MOVL    Hint_Distance(R11), R13
	LEAL    -1(R13), DX
	LZCNTL  DX, BX
	MOVL    $30, CX
	SUBL    BX, CX
	SHRXL   CX, DX, AX
	BZHIL   CX, DX, DX
	LEAL    (AX)(CX*2), AX
	SHLL    $const_distanceCodeBits, DX
	MOVBLZX codeTables_distances(R15)(AX*4), AX
	ORL     DX, AX
	MOVBLZX codeTables_lengths+3(R15)(R14*4), BX
	MOVWLZX codeTables_lengths(R15)(R14*4), DX
	SHLXL   BX, AX, AX
	ORL     DX, AX
	LEAL    const_distanceCodeBits(CX)(BX*1), CX
	WRITE_BITS(AX, CX)
	CMPQ  R14, $const_maxMatchBytes
	JEQ   continueMatch

endHint:
	ADDQ $Hint__size, R11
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
	WRITE_NUMBERS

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

#define FOLD(offset, accumulator) \
	VPCLMULQDQ $0x00, Z4, accumulator, Z5;          \
	VPCLMULQDQ $0x11, Z4, accumulator, accumulator; \
	VPTERNLOGQ $0x96, offset(SI), Z5, accumulator

// func foldText(residue *[256]byte, state uint32, text []byte, factors *[2]uint64)
TEXT ·foldText(SB), NOSPLIT, $0-48
	MOVQ            text_base+16(FP), SI
	MOVQ            text_len+24(FP), CX
	MOVQ            factors+40(FP), AX
	VBROADCASTI32X4 (AX), Z4
	MOVL            state+8(FP), AX
	VMOVD           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3
	LEAQ            -const_foldBytes(SI)(CX*1), CX

fold:
	ADDQ      $const_foldBytes, SI
	FOLD(0, Z0)
	FOLD(64, Z1)
	FOLD(128, Z2)
	FOLD(192, Z3)
	CMPQ      SI, CX
	JB        fold
	MOVQ      residue+0(FP), DI
	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, 64(DI)
	VMOVDQU64 Z2, 128(DI)
	VMOVDQU64 Z3, 192(DI)
	VZEROUPPER
	RET
