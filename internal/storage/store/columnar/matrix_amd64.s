//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These constants are those of docs/formats/row.md.
#define HEADER_BYTES 16
#define STRING_KIND  28
#define SIGNED_KINDS 0x27fffff // A bit for each zigzag-encoded kind: the decimals and integers.
#define FIRST_JUMP   0xf8
#define SHORT_JUMP   0xf9

// The frame of scatterLanes. Each lane has the end of its current row, and its state from the caller.
#define STRIDE           0(SP)
#define CELL_COUNT       8(SP)
#define FINISHED_LANES   16(SP)
#define END(index)       (24+8*index)(SP)
#define LANE(index, key) (56+lane__size*index+key)(SP)

// STEP stores one number of a lane, whose next tag is at cursor.
#define STEP(index, cursor, cell, step, nextRow, other) \
step: \
	CMPQ    cursor, END(index); \
	JAE     nextRow; \
	MOVBLZX (cursor), AX; \
	MOVQ    1(cursor), CX; \
	ADDQ    (SI)(AX*8), cursor; \
	CMPL    AX, $(STRING_KIND*8); \
	JAE     other; \
	CMPQ    cell, CELL_COUNT; \
	JAE     outOfRange; \
	MOVB    AX, (DX)(cell*1); \
	MOVQ    CX, (DI)(cell*8); \
	ADDQ    BX, cell

// RARE_STEPS starts a lane's next row, where it takes a leading jump without a branch, and handles jumps and strings.
#define RARE_STEPS(index, cursor, cell, nextStep, nextRow, other, text, finished) \
nextRow: \
	DECQ    LANE(index, lane_entries+8); \
	JLT     finished; \
	MOVQ    LANE(index, lane_entries), AX; \
	ADDQ    $Entry__size, LANE(index, lane_entries); \
	MOVQ    Entry_Timestamp(AX), BX; \
	XORL    CX, CX; \
	CMPQ    BX, LANE(index, lane_timestamp); \
	SETNE   CX; \
	MOVQ    BX, LANE(index, lane_timestamp); \
	MOVQ    LANE(index, lane_position), cell; \
	ADDQ    CX, cell; \
	MOVQ    cell, LANE(index, lane_position); \
	MOVL    Entry_Offset(AX), cursor; \
	ADDQ    data+8(FP), cursor; \
	MOVL    (cursor), AX; \
	ADDQ    cursor, AX; \
	MOVQ    AX, END(index); \
	ADDQ    $HEADER_BYTES, cursor; \
	MOVBLZX 1(cursor), AX; \
	IMULQ   STRIDE, AX; \
	ADDQ    cell, AX; \
	LEAQ    2(cursor), BX; \
	CMPB    (cursor), $SHORT_JUMP; \
	CMOVQEQ AX, cell; \
	CMOVQEQ BX, cursor; \
	MOVQ    STRIDE, BX; \
	JMP     nextStep; \
finished: \
	ORQ     $(1<<index), FINISHED_LANES; \
	CMPQ    FINISHED_LANES, $((1<<const_laneCount)-1); \
	JNE     nextStep; \
	JMP     done; \
other: \
	LEAQ    ·tagLayouts(SB), BX; \
	IMULQ   $tagLayout__size, AX; \
	ANDQ    tagLayout_mask(BX)(AX*1), CX; \
	MOVQ    STRIDE, BX; \
	CMPL    AX, $(FIRST_JUMP*tagLayout__size); \
	JB      text; \
	IMULQ   STRIDE, CX; \
	ADDQ    LANE(index, lane_position), CX; \
	MOVQ    CX, cell; \
	JMP     nextStep; \
text: \
	CMPQ    cell, CELL_COUNT; \
	JAE     outOfRange; \
	MOVQ    m+0(FP), AX; \
	MOVB    $1, matrix_hasText(AX); \
	MOVB    $const_textTag, (DX)(cell*1); \
	MOVQ    cursor, AX; \
	SUBQ    data+8(FP), AX; \
	SHLQ    $32, AX; \
	ORQ     CX, AX; \
	MOVQ    AX, (DI)(cell*8); \
	ADDQ    CX, cursor; \
	ADDQ    STRIDE, cell; \
	JMP     nextStep

// func scatterLanes(m *matrix, data *byte, lanes *[laneCount]lane) bool
TEXT ·scatterLanes(SB), NOSPLIT, $216-25
	MOVQ lanes+16(FP), SI
	XORL AX, AX

copyLanes:
	MOVQ (SI)(AX*1), BX
	MOVQ BX, 56(SP)(AX*1)
	ADDL $8, AX
	CMPL AX, $(const_laneCount*lane__size)
	JLT  copyLanes

	LEAQ ·tagSizes(SB), SI
	MOVQ m+0(FP), AX
	MOVQ matrix_kinds(AX), DX
	MOVQ matrix_bits(AX), DI
	MOVQ (matrix_kinds+8)(AX), BX
	MOVQ BX, CELL_COUNT
	MOVQ matrix_stride(AX), BX
	MOVQ BX, STRIDE

	// With an end of 0, each lane's first step starts a row.
	MOVQ $0, FINISHED_LANES
	MOVQ $0, END(0)
	MOVQ $0, END(1)
	MOVQ $0, END(2)
	MOVQ $0, END(3)

	PCALIGN $64
	STEP(0, R8, R12, step0, nextRow0, other0)
	STEP(1, R9, R13, step1, nextRow1, other1)
	STEP(2, R10, R14, step2, nextRow2, other2)
	STEP(3, R11, R15, step3, nextRow3, other3)
	JMP step0
	RARE_STEPS(0, R8, R12, step1, nextRow0, other0, text0, finished0)
	RARE_STEPS(1, R9, R13, step2, nextRow1, other1, text1, finished1)
	RARE_STEPS(2, R10, R14, step3, nextRow2, other2, text2, finished2)
	RARE_STEPS(3, R11, R15, step0, nextRow3, other3, text3, finished3)

done:
	MOVB $1, ret+24(FP)
	RET

outOfRange:
	MOVB $0, ret+24(FP)
	RET

// func decodeCells(kinds []row.Kind, bits []uint64)
TEXT ·decodeCells(SB), NOSPLIT, $0-48
	MOVQ kinds_base+0(FP), SI
	MOVQ kinds_len+8(FP), CX
	MOVQ bits_base+24(FP), DI

	// The first 8 layouts hold the mask of each size code.
	MOVQ         $0x0e0c0a0806040200, AX
	VMOVQ        AX, X8
	VPMOVZXBQ    X8, Z8
	VMOVDQU64    ·tagLayouts(SB), Z0
	VPERMI2Q     ·tagLayouts+64(SB), Z0, Z8
	MOVL         $SIGNED_KINDS, AX
	VPBROADCASTQ AX, Z9
	MOVL         $1, AX
	VPBROADCASTQ AX, Z10
	VPTERNLOGQ   $0xff, Z11, Z11, Z11

	MOVL         $0x1f, AX
	VPBROADCASTB AX, Z12
	XORL         BX, BX

decodeLoop:
	VPMOVZXBQ (SI)(BX*1), Z0
	VPERMQ    Z8, Z0, Z1
	VPANDQ    (DI)(BX*8), Z1, Z1
	VPSRLQ    $3, Z0, Z0
	VPSRLVQ   Z0, Z9, Z0
	VPANDQ    Z10, Z0, Z0
	VPTESTMQ  Z0, Z1, K2
	VPSRLVQ   Z0, Z1, Z1
	VPXORQ    Z11, Z1, K2, Z1
	VMOVDQU64 Z1, (DI)(BX*8)
	ADDQ      $8, BX
	CMPQ      BX, CX
	JLT       decodeLoop

kindLoop:
	VPSRLW   $3, (SI), Z0
	VPANDQ   Z12, Z0, Z0
	VMOVDQU8 Z0, (SI)
	ADDQ     $64, SI
	SUBQ     $64, CX
	JG       kindLoop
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
	SHRQ          $8, AX

// Each iteration takes 64 cells. Loads are masked, and stores are whole vectors.
TEXT ·compressPresent(SB), NOSPLIT, $0-128
	MOVQ       outputKinds_base+0(FP), DI
	MOVQ       outputBits_base+24(FP), R8
	MOVQ       rows_base+48(FP), R9
	MOVQ       kinds_base+72(FP), SI
	MOVQ       kinds_len+80(FP), CX
	MOVQ       bits_base+96(FP), R11
	VPTERNLOGQ $0xff, Z3, Z3, Z3 // kindAbsent
	TESTQ      CX, CX
	JLE        compressed

compressLoop:
	MOVQ $-1, AX
	CMPQ CX, $64
	JGE  compressCells
	SHLQ CX, AX
	NOTQ AX

compressCells:
	KMOVQ         AX, K1
	VMOVDQU8.Z    (SI), K1, Z0
	VPCMPB        $4, Z3, Z0, K1, K1
	KMOVQ         K1, AX
	MOVQ          AX, (R9)
	VPCOMPRESSB.Z Z0, K1, Z0
	VMOVDQU8      Z0, (DI)
	POPCNTQ       AX, DX
	ADDQ          DX, DI
	COMPRESS_BITS(0)
	COMPRESS_BITS(64)
	CMPQ          CX, $16
	JLE           compressed
	COMPRESS_BITS(128)
	COMPRESS_BITS(192)
	COMPRESS_BITS(256)
	COMPRESS_BITS(320)
	COMPRESS_BITS(384)
	COMPRESS_BITS(448)
	ADDQ          $64, SI
	ADDQ          $512, R11
	ADDQ          $8, R9
	SUBQ          $64, CX
	JG            compressLoop

compressed:
	SUBQ outputKinds_base+0(FP), DI
	MOVQ DI, count+120(FP)
	VZEROUPPER
	RET

// func decodeCellsAVX2(kinds []row.Kind, bits []uint64)
TEXT ·decodeCellsAVX2(SB), NOSPLIT, $0-48
	MOVQ         kinds_base+0(FP), SI
	MOVQ         kinds_len+8(FP), CX
	MOVQ         bits_base+24(FP), DI
	MOVL         $SIGNED_KINDS, AX
	VMOVQ        AX, X9
	VPBROADCASTQ X9, Y9
	VPCMPEQQ     Y11, Y11, Y11
	VPSRLQ       $63, Y11, Y10 // 1
	VPSRLQ       $61, Y11, Y8  // The greatest size code.
	XORL         BX, BX
	JMP          wordCheck

wordLoop:
	VPMOVZXBQ (SI)(BX*1), Y0
	VPAND     Y8, Y0, Y1
	VPCMPEQQ  Y8, Y1, Y2
	VPSUBQ    Y2, Y1, Y1 // The payload's size.
	VPSLLQ    $3, Y1, Y1
	VPSLLVQ   Y1, Y11, Y1
	VPANDN    (DI)(BX*8), Y1, Y1
	VPSRLQ    $3, Y0, Y0
	VPSRLVQ   Y0, Y9, Y0
	VPAND     Y10, Y0, Y0
	VPAND     Y0, Y1, Y2
	VPCMPEQQ  Y10, Y2, Y2
	VPSRLVQ   Y0, Y1, Y1
	VPXOR     Y2, Y1, Y1
	VMOVDQU   Y1, (DI)(BX*8)
	MOVL      (SI)(BX*1), AX
	SHRL      $3, AX
	ANDL      $0x1f1f1f1f, AX
	MOVL      AX, (SI)(BX*1)
	ADDQ      $4, BX

wordCheck:
	CMPQ BX, CX
	JLT  wordLoop
	VZEROUPPER
	RET

// SELECT_WORDS appends the 4 words at offset whose bits are set in the low 4 bits of AX, and shifts those out.
#define SELECT_WORDS(offset) \
	MOVL    AX, DX; \
	ANDL    $15, DX; \
	SHLL    $5, DX; \
	VMOVDQU (R13)(DX*1), Y0; \
	VPERMD  offset(R11)(BX*8), Y0, Y0; \
	VMOVDQU Y0, (R8)(R10*8); \
	POPCNTL DX, DX; \
	ADDQ    DX, R10; \
	SHRQ    $4, AX

#define FEW_CELLS 20 // Up to this many of 64 cells are copied one by one.

// Each iteration takes 64 cells. R10 counts those that were copied.
TEXT ·compressPresentAVX2(SB), NOSPLIT, $0-128
	MOVQ     outputKinds_base+0(FP), DI
	MOVQ     outputBits_base+24(FP), R8
	MOVQ     rows_base+48(FP), R9
	MOVQ     kinds_base+72(FP), SI
	MOVQ     kinds_len+80(FP), CX
	MOVQ     bits_base+96(FP), R11
	LEAQ     ·byteSelections(SB), R12
	LEAQ     ·wordSelections(SB), R13
	VPCMPEQB Y3, Y3, Y3 // kindAbsent
	XORL     R10, R10
	TESTQ    CX, CX
	JLE      done

word:
	VMOVDQU   (SI), Y4
	VMOVDQU   32(SI), Y5
	VPCMPEQB  Y4, Y3, Y0
	VPCMPEQB  Y5, Y3, Y1
	VPMOVMSKB Y0, AX
	VPMOVMSKB Y1, DX
	SHLQ      $32, DX
	ORQ       DX, AX
	CMPQ      CX, $64
	JGE       masked
	MOVQ      $-1, DX
	SHLQ      CX, DX
	ORQ       DX, AX

masked:
	XORL    BX, BX
	NOTQ    AX
	MOVQ    AX, (R9)
	POPCNTQ AX, DX
	JZ      next
	CMPL    DX, $FEW_CELLS
	JLE     cell
	CMPL    DX, $64
	JEQ     full

group:
	MOVBLZX AX, DX
	VMOVQ   (SI)(BX*1), X0
	VMOVQ   (R12)(DX*8), X1
	VPSHUFB X1, X0, X0
	VMOVQ   X0, (DI)(R10*1)
	SELECT_WORDS(0)
	SELECT_WORDS(32)
	ADDL    $8, BX
	TESTQ   AX, AX
	JNZ     group
	JMP     next

full:
	VMOVDQU Y4, (DI)(R10*1)
	VMOVDQU Y5, 32(DI)(R10*1)

copy:
	VMOVDQU (R11)(BX*8), Y0
	VMOVDQU 32(R11)(BX*8), Y1
	VMOVDQU Y0, (R8)(R10*8)
	VMOVDQU Y1, 32(R8)(R10*8)
	ADDQ    $8, R10
	ADDL    $8, BX
	CMPL    BX, $64
	JLT     copy
	JMP     next

cell:
	TZCNTQ  AX, BX
	MOVBLZX (SI)(BX*1), DX
	MOVB    DX, (DI)(R10*1)
	MOVQ    (R11)(BX*8), DX
	MOVQ    DX, (R8)(R10*8)
	INCQ    R10
	BLSRQ   AX, AX
	JNZ     cell

next:
	ADDQ $64, SI
	ADDQ $512, R11
	ADDQ $8, R9
	SUBQ $64, CX
	JG   word

done:
	MOVQ R10, count+120(FP)
	VZEROUPPER
	RET

// func depositCells(v *interleaver, rows []rowWord, kinds []row.Kind, values []uint64)
TEXT ·depositCells(SB), NOSPLIT, $0-80
	MOVQ v+0(FP), DI
	MOVQ rows_base+8(FP), SI
	MOVQ rows_len+16(FP), CX
	MOVQ kinds_base+32(FP), R8
	MOVQ values_base+56(FP), R9
	JMP  depositCheck

depositWord:
	MOVQ        rowWord_index(SI), BX
	MOVQ        rowWord_bits(SI), AX
	ADDQ        $rowWord__size, SI
	PEXTQ       interleaver_union(DI)(BX*8), AX, AX // The cells of the word that this input has.
	MOVWLZX     interleaver_ranks(DI)(BX*2), BX
	KMOVQ       AX, K1
	VPEXPANDB.Z (R8), K1, Z0
	VMOVDQU8    Z0, K1, interleaver_kinds(DI)(BX*1)
	POPCNTQ     AX, DX
	ADDQ        DX, R8

	// Each iteration takes 8 cells from the next one that is set, so a late row takes one. With no cell, the mask is empty.
depositBits:
	TZCNTQ      AX, DX
	SHRXQ       DX, AX, AX
	ADDQ        DX, BX
	MOVBLZX     AX, DX
	KMOVW       DX, K1
	VPEXPANDQ.Z (R9), K1, Z0
	VMOVDQU64   Z0, K1, interleaver_bits(DI)(BX*8)
	POPCNTL     DX, DX
	LEAQ        (R9)(DX*8), R9
	ADDQ        $8, BX
	SHRQ        $8, AX
	JNE         depositBits

depositCheck:
	DECQ CX
	JGE  depositWord
	VZEROUPPER
	RET
