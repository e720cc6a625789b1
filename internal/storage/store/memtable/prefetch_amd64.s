//go:build !purego

#include "textflag.h"

#define HEADER_LEAD 16 // The number of rows by which a header is requested before its length is needed.

// func prefetchRows(rows []*byte, count int)
TEXT ·prefetchRows(SB), NOSPLIT, $0-32
	MOVQ rows_base+0(FP), SI
	MOVQ rows_len+8(FP), DX
	MOVQ count+24(FP), CX
	LEAQ -8(SI)(DX*8), DX // The last element.
	JMP  check

row:
	LEAQ       (8*HEADER_LEAD)(SI), AX
	CMPQ       AX, DX
	CMOVQHI    DX, AX
	MOVQ       (AX), AX
	PREFETCHT0 (AX)
	MOVQ       (SI), AX
	MOVL       (AX), BX
	PREFETCHT0 -1(AX)(BX*1)
	SHRL       $2, BX
	PREFETCHT0 (AX)(BX*2)
	ADDQ       BX, AX
	PREFETCHT0 (AX)
	PREFETCHT0 (AX)(BX*2)
	ADDQ       $8, SI

check:
	DECQ CX
	JGE  row
	RET
