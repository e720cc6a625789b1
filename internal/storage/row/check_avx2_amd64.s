//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// This is the method of check_amd64.s, on the two 16-byte halves of a vector.

#define EACH(value) (nibbleRules_repeated+32*(value))(R8)

#define PAGE_BYTES     4096
#define OVERREAD_BYTES 40 // A window that starts at a row's last byte, and the 8 bytes that its last tag can probe.

// AT_MOST sets result in the lanes in which the unsigned bytes do not exceed limit.
#define AT_MOST(limit, bytes, result) \
	VPMINUB  EACH(limit), bytes, result; \
	VPCMPEQB bytes, result, result

// ACCEPT adds to Y2 the lanes that have the tag and are set in Y4. It leaves them in Y4.
#define ACCEPT(tag) \
	VPCMPEQB EACH(tag), Y0, Y5; \
	VPAND    Y5, Y4, Y4; \
	VPOR     Y4, Y2, Y2

// ACCEPT_JUMP accepts a jump of the given size code if no jump follows.
#define ACCEPT_JUMP(code) \
	VMOVDQU (1+code)(DX), Y3; \
	AT_MOST(const_firstJumpTag-1, Y3, Y4); \
	ACCEPT(const_firstJumpTag+code)

// FOLLOW advances DI through the half whose map is at offset in the frame.
#define FOLLOW(offset) \
	MOVBLZX offset(SP)(DI*1), DI; \
	CMPQ    BX, $16; \
	JLE     lastWindow; \
	SUBQ    $16, DI; \
	JLT     done; \
	SUBQ    $16, BX

// func skipValidRowsAVX2(rows []byte, rules *nibbleRules) int
TEXT ·skipValidRowsAVX2(SB), NOSPLIT, $352-40
	MOVQ    rows_base+0(FP), SI
	MOVQ    rows_len+8(FP), CX
	MOVQ    rules+24(FP), R8
	MOVL    $127, R10
	VMOVDQU nibbleRules_lowNibbleBits(R8), Y8
	VMOVDQU nibbleRules_highNibbleBits(R8), Y9
	VMOVDQU nibbleRules_sizes(R8), Y10
	VMOVDQU nibbleRules_laneIndexes(R8), Y11
	VMOVDQU nibbleRules_indexes(R8), Y12
	VPXOR   Y13, Y13, Y13

	// The frame holds a map of 176 bytes for each half. A start beyond the half maps to itself.
	MOVL $16, AX

identity:
	VMOVDQU nibbleRules_indexes(R8)(AX*1), Y0
	VMOVDQU Y0, (SP)(AX*1)
	VMOVDQU Y0, 176(SP)(AX*1)
	ADDL    $32, AX
	CMPL    AX, $144
	JLT     identity

row:
	CMPQ    CX, $const_HeaderBytes
	JLE     done
	MOVLQSX (SI), R12 // The row's length. That of a named row is negative.
	CMPQ    R12, CX
	JGT     done
	MOVQ    R12, BX   // The bytes of the row from the window on.
	SUBQ    $const_HeaderBytes, BX
	JLE     done
	LEAQ    OVERREAD_BYTES(R12), AX
	CMPQ    AX, CX
	JLE     begin
	LEAQ    -1(SI)(R12*1), AX
	ANDL    $(PAGE_BYTES-1), AX
	CMPL    AX, $(PAGE_BYTES-OVERREAD_BYTES)
	JGE     done

begin:
	LEAQ const_HeaderBytes(SI), DX // The window.
	XORL DI, DI                    // The offset of the next tag in the half, at most 128.

window:
	VMOVDQU  (DX), Y0
	VPAND    EACH(15), Y0, Y3
	VPSHUFB  Y3, Y10, Y1 // The sizes.
	VPSHUFB  Y3, Y8, Y3
	VPSRLW   $4, Y0, Y4
	VPAND    EACH(15), Y4, Y4
	VPSHUFB  Y4, Y9, Y4
	VPAND    Y3, Y4, Y2
	VPCMPGTB Y13, Y2, Y2 // The accepted tags.

	VMOVDQU 4(DX), Y3 // A float32 with a finite exponent.
	VPAND   EACH(0x7f), Y3, Y3
	AT_MOST(0x7e, Y3, Y4)
	ACCEPT(const_KindFloat32*8+4)

	VMOVDQU 1(DX), Y3
	AT_MOST(1, Y3, Y4)
	ACCEPT(const_KindBool*8+1)
	AT_MOST(127, Y3, Y4)
	ACCEPT(const_shortStringTag)
	VPAND   Y4, Y3, Y3
	VPADDB  Y3, Y1, Y1

	VMOVDQU  7(DX), Y3 // A decimal of 7 bytes, within the greatest mantissa.
	AT_MOST(0x3e, Y3, Y4)
	VPCMPEQB 8(DX), Y13, Y3
	VPAND    Y3, Y4, Y4
	VPCMPEQB EACH(const_MaxNumberBytes), Y1, Y3
	VPAND    Y3, Y4, Y4
	AT_MOST(const_longDecimalTag, Y0, Y3)
	VPAND    Y3, Y4, Y4
	VPOR     Y4, Y2, Y2

	ACCEPT_JUMP(0)
	ACCEPT_JUMP(1)
	ACCEPT_JUMP(2)

	// A tag must lie in the row, and so must the byte after a jump.
	MOVQ         BX, AX
	CMPQ         AX, R10
	CMOVQGT      R10, AX
	VMOVD        AX, X3
	VPBROADCASTB X3, Y3
	AT_MOST(const_firstJumpTag-1, Y0, Y4)
	VPANDN       Y1, Y4, Y4
	VPADDB       Y12, Y4, Y4
	VPCMPGTB     Y4, Y3, Y4
	VPAND        Y4, Y2, Y2

	VPAND        Y2, Y1, Y1
	VPADDB       Y11, Y1, Y4 // The offset of the next tag.
	AT_MOST(15, Y4, Y3)
	VPAND        Y3, Y1, Y3
	VPADDB       Y11, Y3, Y3 // The same, but the half's last tag maps to itself.
	VPSHUFB      Y3, Y3, Y3
	VPSHUFB      Y3, Y3, Y3
	VPSHUFB      Y3, Y3, Y3
	VPSHUFB      Y3, Y3, Y3
	VPSHUFB      Y3, Y4, Y3
	VMOVDQU      X3, (SP)
	VEXTRACTI128 $1, Y3, 176(SP)
	FOLLOW(0)
	FOLLOW(176)
	ADDQ         $32, DX
	JMP          window

lastWindow:
	CMPQ DI, BX
	JNE  done
	ADDQ R12, SI
	SUBQ R12, CX
	JMP  row

done:
	SUBQ rows_base+0(FP), SI
	MOVQ SI, ret+32(FP)
	VZEROUPPER
	RET
