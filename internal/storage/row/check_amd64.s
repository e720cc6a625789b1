//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Following the tags of a row is a chain of dependent loads. The kernel instead treats each byte of a 64-byte
// window as a possible tag, computes where the next tag would be, and squares that map six times. The result
// gives, for each start, the offset at which the chain leaves the window or stops at a refused tag.

#define INDEXES     Z16
#define FILL        Z17 // A refused tag, which stands for the bytes after the row.
#define SIZE_CODES  Z18
#define FIRST_RULE  Z19
#define LONG_NUMBER Z20
#define SHORT_TEXT  Z21
#define WINDOW_SIZE Z22
#define FIRST_JUMP  Z23
#define ONE         Z24

#define BROADCAST(value, register) \
	MOVL         $value, AX; \
	VPBROADCASTB AX, register

// LOOK_UP sets register to the rule of each tag in Z2.
#define LOOK_UP(table, register) \
	VMOVDQU64 table(R8), register; \
	VPERMT2B  (table+64)(R8), Z2, register

// LOAD_WINDOW sets Z1 to the 64 bytes at offset from DX, of which BX-offset belong to the row. R9 is 0, and R10 is 64.
#define LOAD_WINDOW(offset) \
	LEAQ      -offset(BX), AX; \
	TESTQ     AX, AX; \
	CMOVQLT   R9, AX; \
	CMPQ      AX, R10; \
	CMOVQGT   R10, AX; \
	BZHIQ     AX, R11, AX; \
	KMOVQ     AX, K1; \
	VMOVDQA64 FILL, Z1; \
	VMOVDQU8  offset(DX), K1, Z1

// SQUARE_COUNTING squares the map in Z3, and extends the value counts in Z5 to its longer steps.
#define SQUARE_COUNTING \
	VPERMB Z5, Z3, Z6; \
	VPADDB Z6, Z5, Z5; \
	VPERMB Z3, Z3, Z3

// func skipValidRows(rows []byte, rules *tagRules) (length, valueCount int)
TEXT ·skipValidRows(SB), NOSPLIT, $256-48
	MOVQ rows_base+0(FP), SI
	MOVQ rows_len+8(FP), CX
	MOVQ rules+24(FP), R8
	XORL R9, R9
	MOVL $64, R10
	MOVQ $-1, R11
	VMOVDQU64 tagRules_indexes(R8), INDEXES
	BROADCAST(0xff, FILL)
	BROADCAST(7, SIZE_CODES)
	BROADCAST(const_firstRuleTag, FIRST_RULE)
	BROADCAST(const_longDecimalTag, LONG_NUMBER)
	BROADCAST(const_shortStringTag, SHORT_TEXT)
	BROADCAST(const_firstJumpTag, FIRST_JUMP)
	BROADCAST(1, ONE)
	VPBROADCASTB R10, WINDOW_SIZE
	XORL R13, R13 // The values so far.

	// The stack holds the map. A start beyond the window, after a string, maps to itself.
	VMOVDQU64 (tagRules_indexes+64)(R8), Z0
	VMOVDQU64 Z0, 64(SP)
	VMOVDQU64 (tagRules_indexes+128)(R8), Z0
	VMOVDQU64 Z0, 128(SP)

row:
	MOVQ    R13, R14 // The values in complete rows.
	CMPQ    CX, $const_HeaderBytes
	JLE     done
	MOVLQSX (SI), R12 // The row's length. That of a named row is negative.
	CMPQ    R12, CX
	JGT     done
	MOVQ    R12, BX // The bytes of the row from the window on.
	SUBQ    $const_HeaderBytes, BX
	JLE     done
	LEAQ    const_HeaderBytes(SI), DX // The window.
	XORL    DI, DI                    // The offset of the next tag in the window, at most 128.
	LOAD_WINDOW(0)

window:
	VMOVDQA64 Z1, Z0
	LOAD_WINDOW(64)
	VMOVDQA64  Z0, Z2
	VPTERNLOGD $0xea, FIRST_RULE, SIZE_CODES, Z2 // Z2 & SIZE_CODES | FIRST_RULE
	VPMAXUB    Z0, Z2, Z2
	LOOK_UP(tagRules_sizes, Z3)
	LOOK_UP(tagRules_probeOffsets, Z4)
	LOOK_UP(tagRules_probeMasks, Z5)
	LOOK_UP(tagRules_probeLimits, Z6)
	VPADDB     INDEXES, Z4, Z4
	VPERMI2B   Z1, Z0, Z4
	VPANDQ     Z5, Z4, Z4
	VALIGNQ    $1, Z0, Z1, Z7
	VPCMPEQB   LONG_NUMBER, Z2, K2
	VPTESTMB   Z7, Z7, K2, K2
	KNOTQ      K2, K2
	VPCMPUB    $2, Z6, Z4, K2, K2 // The accepted tags.
	VPCMPEQB   SHORT_TEXT, Z2, K3
	VPADDB     Z4, Z3, K3, Z3
	VMOVDQA64  INDEXES, Z4
	VPADDB     INDEXES, Z3, K2, Z4 // The offset of the next tag.
	VPCMPUB    $1, WINDOW_SIZE, Z4, K3
	VPBLENDMB  Z4, INDEXES, K3, Z3 // The same, but the window's last tag maps to itself.
	CMPB       tagRules_countsValues(R8), $0
	JNE        count
	VPERMB     Z3, Z3, Z3
	VPERMB     Z3, Z3, Z3
	VPERMB     Z3, Z3, Z3
	VPERMB     Z3, Z3, Z3
	VPERMB     Z3, Z3, Z3
	VPERMB     Z3, Z3, Z3

follow:
	VPERMB     Z4, Z3, Z3
	VMOVDQU64  Z3, (SP)
	MOVBLZX    (SP)(DI*1), DI
	CMPQ       BX, R10
	JLE        lastWindow
	SUBQ       R10, DI
	JLT        done
	SUBQ       R10, BX
	ADDQ       R10, DX
	JMP        window

	// The counting rules refuse text, so the start is within the window.
count:
	VPCMPUB    $1, FIRST_JUMP, Z2, K2, K2
	VMOVDQU8.Z ONE, K2, Z7 // 1 for each value.
	VMOVDQU8.Z Z7, K3, Z5  // The same without the window's last.
	SQUARE_COUNTING
	SQUARE_COUNTING
	SQUARE_COUNTING
	SQUARE_COUNTING
	SQUARE_COUNTING
	SQUARE_COUNTING
	VPERMB     Z7, Z3, Z6
	VPADDB     Z6, Z5, Z5
	VMOVDQU64  Z5, 192(SP)
	MOVBLZX    192(SP)(DI*1), AX
	ADDQ       AX, R13
	JMP        follow

lastWindow:
	CMPQ DI, BX
	JNE  done
	ADDQ R12, SI
	SUBQ R12, CX
	JMP  row

done:
	SUBQ rows_base+0(FP), SI
	MOVQ SI, length+32(FP)
	MOVQ R14, valueCount+40(FP)
	VZEROUPPER
	RET
