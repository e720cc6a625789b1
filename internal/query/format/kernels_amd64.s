//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// CONSTANT defines four copies of a word.
#define CONSTANT(name, value) \
	DATA name<>+0(SB)/8, value;  \
	DATA name<>+8(SB)/8, value;  \
	DATA name<>+16(SB)/8, value; \
	DATA name<>+24(SB)/8, value; \
	GLOBL name<>(SB), RODATA|NOPTR, $32

CONSTANT(kindInt, $const_kindInt)
CONSTANT(scaleLimit, $7)
CONSTANT(magnitudeLimit, $100000000)
CONSTANT(tenThousandth, $3518437209)      // 2^45 / 10000, rounded up.
CONSTANT(tenThousand, $10000)
CONSTANT(hundredth, $0x147b147b147b147b)  // 2^19 / 100, rounded up.
CONSTANT(hundred, $0x0064006400640064)
CONSTANT(tenth, $0x199a199a199a199a)      // 2^16 / 10, rounded up.
CONSTANT(ten, $0x000a000a000a000a)
CONSTANT(zeros, $0x3030303030303030)
CONSTANT(pointAndZeros, $0x303030303030302e)
CONSTANT(minusSign, $0x2d)
CONSTANT(eightPerByte, $0x0808080808080808)
CONSTANT(byteBits, $8)
CONSTANT(wordBits, $64)

// Each 64-bit lane follows spreadDigits and putShortDecimal, with lengths in bits.
// func printShortNumbers(texts *byte, lengths *uint32, kinds *row.Kind, bits *uint64, count int)
TEXT ·printShortNumbers(SB), NOSPLIT, $0-40
	MOVQ     texts+0(FP), DI
	MOVQ     lengths+8(FP), R8
	MOVQ     kinds+16(FP), SI
	MOVQ     bits+24(FP), DX
	MOVQ     count+32(FP), BX
	SUBQ     $const_laneCount, BX
	XORQ     CX, CX
	VPXOR    Y15, Y15, Y15
	VPCMPEQB Y14, Y14, Y14
	VMOVDQU  wordBits<>(SB), Y13
	VMOVDQU  scaleLimit<>(SB), Y12
	VMOVDQU  magnitudeLimit<>(SB), Y11

next:
	// Y0 is the scale, Y1 the magnitude, Y6 the negative lanes, and Y7 the lanes that can be printed.
	VPMOVZXBQ (SI)(CX*1), Y0
	VMOVDQU   (DX)(CX*8), Y1
	VPCMPEQQ  kindInt<>(SB), Y0, Y2
	VPANDN    Y0, Y2, Y0
	VPCMPGTQ  Y1, Y15, Y6
	VPXOR     Y6, Y1, Y1
	VPSUBQ    Y6, Y1, Y1
	VPCMPGTQ  Y0, Y12, Y7
	VPCMPGTQ  Y1, Y11, Y2
	VPAND     Y2, Y7, Y7
	VPCMPGTQ  Y14, Y1, Y2 // The least integer has no magnitude.
	VPAND     Y2, Y7, Y7

	// Y1 becomes eight digits from 0 to 9, the first in the lowest byte.
	VPMULUDQ tenThousandth<>(SB), Y1, Y2
	VPSRLQ   $45, Y2, Y2
	VPMULUDQ tenThousand<>(SB), Y2, Y3
	VPSUBQ   Y3, Y1, Y1
	VPSLLQ   $32, Y1, Y1
	VPOR     Y2, Y1, Y1
	VPMULHUW hundredth<>(SB), Y1, Y2
	VPSRLW   $3, Y2, Y2
	VPMULLW  hundred<>(SB), Y2, Y3
	VPSUBW   Y3, Y1, Y1
	VPSLLD   $16, Y1, Y1
	VPOR     Y2, Y1, Y1
	VPMULHUW tenth<>(SB), Y1, Y2
	VPMULLW  ten<>(SB), Y2, Y3
	VPSUBW   Y3, Y1, Y1
	VPSLLW   $8, Y1, Y1
	VPOR     Y2, Y1, Y1

	// Y0 is the length of the padded fraction, and Y8 the position of the point.
	// Y2 is that of the first nonzero digit, or of the last before the point.
	VPSLLQ   $3, Y0, Y0
	VPSUBQ   Y0, Y13, Y8
	VPADDQ   Y14, Y1, Y2
	VPANDN   Y2, Y1, Y2
	VPCMPEQB Y14, Y2, Y2
	VPAND    eightPerByte<>(SB), Y2, Y2
	VPSADBW  Y15, Y2, Y2
	VPSUBQ   byteBits<>(SB), Y8, Y3
	VPMINSD  Y3, Y2, Y2

	// Y4 is the fraction after room for the point, and Y5 its length without trailing zeros.
	VPSRLVQ  Y8, Y1, Y4
	VPSLLQ   $8, Y4, Y4
	VPSRLQ   $8, Y4, Y5
	VPOR     Y4, Y5, Y5
	VPSRLQ   $16, Y5, Y3
	VPOR     Y3, Y5, Y5
	VPSRLQ   $32, Y5, Y3
	VPOR     Y3, Y5, Y5
	VPCMPEQB Y15, Y5, Y5
	VPANDN   eightPerByte<>(SB), Y5, Y5
	VPSADBW  Y15, Y5, Y5
	VPOR     pointAndZeros<>(SB), Y4, Y4

	// Y1 becomes the text, and Y5 its length.
	VPOR    zeros<>(SB), Y1, Y1
	VPSLLVQ Y0, Y1, Y1
	VPADDQ  Y2, Y0, Y0
	VPSRLVQ Y0, Y1, Y1
	VPSUBQ  Y2, Y8, Y8
	VPSLLVQ Y8, Y4, Y4
	VPOR    Y4, Y1, Y1
	VPADDQ  Y8, Y5, Y5
	VPAND   byteBits<>(SB), Y6, Y3
	VPSLLVQ Y3, Y1, Y1
	VPADDQ  Y3, Y5, Y5
	VPAND   minusSign<>(SB), Y6, Y6
	VPOR    Y6, Y1, Y1

	VPCMPGTQ Y13, Y5, Y2
	VPANDN   Y7, Y2, Y7
	VPAND    Y7, Y5, Y5
	VPSRLQ   $3, Y5, Y5
	VPSHUFD  $0x08, Y5, Y5
	VPERMQ   $0x08, Y5, Y5
	VMOVDQU  Y1, (DI)(CX*8)
	VMOVDQU  X5, (R8)(CX*4)

	// The last group may overlap the previous one.
	CMPQ    CX, BX
	JEQ     done
	ADDQ    $const_laneCount, CX
	CMPQ    CX, BX
	CMOVQGT BX, CX
	JMP     next

done:
	VZEROUPPER
	RET

CONSTANT(spaces, $0x2020202020202020)
CONSTANT(quotes, $0x2222222222222222)
CONSTANT(backslashes, $0x5c5c5c5c5c5c5c5c)

// COPY_REST copies the piece at AX from offset on, and continues at label. The piece has CX bytes, and DI is at its end.
#define COPY_REST(offset, loop, label) \
	MOVQ    $offset, BX;    \
	SUBQ    CX, DI;         \
loop:                       \
	VMOVDQU (AX)(BX*1), Y0; \
	VMOVDQU Y0, (DI)(BX*1); \
	ADDQ    $32, BX;        \
	CMPQ    BX, CX;         \
	JB      loop;           \
	ADDQ    CX, DI;         \
	JMP     label

// COPY_NAME copies 32 bytes of the name at R8, of which AX are left. It refuses a character that needs escaping.
// As a signed byte, one that is not ASCII is also less than a space.
#define COPY_NAME(source, target) \
	VMOVDQU   source, Y0;  \
	VMOVDQU   Y0, target;  \
	VPCMPGTB  Y0, Y5, Y1;  \
	VPCMPEQB  Y0, Y6, Y2;  \
	VPCMPEQB  Y0, Y7, Y3;  \
	VPOR      Y2, Y1, Y1;  \
	VPOR      Y3, Y1, Y1;  \
	VPMOVMSKB Y1, R9;      \
	BZHIL     AX, R9, R9;  \
	JNZ       refuse

// func joinSeries(dst *byte, printer *SeriesPrinter, names *byte, count int) (textBytes, nameBytes int)
TEXT ·joinSeries(SB), NOSPLIT, $0-48
	MOVQ    dst+0(FP), DI
	MOVQ    printer+8(FP), SI
	MOVQ    names+16(FP), R8
	MOVQ    SeriesPrinter_timestamps+valueTexts_text(SI), R10
	MOVQ    SeriesPrinter_values+valueTexts_text(SI), R11
	MOVQ    SeriesPrinter_layout+SeriesLayout_BeforeValue(SI), AX
	VMOVDQU (AX), X8
	MOVQ    SeriesPrinter_layout+SeriesLayout_AfterValue(SI), AX
	MOVQ    (AX), R12
	VMOVDQU spaces<>(SB), Y5
	VMOVDQU quotes<>(SB), Y6
	VMOVDQU backslashes<>(SB), Y7
	MOVQ    SeriesPrinter_layout+SeriesLayout_BeforeName(SI), AX
	MOVQ    SeriesPrinter_layout+SeriesLayout_BeforeName+8(SI), R13
	VMOVDQU (AX), Y9
	MOVQ    SeriesPrinter_layout+SeriesLayout_AfterName(SI), AX
	MOVQ    SeriesPrinter_layout+SeriesLayout_AfterName+8(SI), R14
	VMOVDQU (AX), Y10
	VMOVDQU 32(AX), Y11
	VMOVDQU 64(AX), Y12
	MOVQ    SeriesPrinter_values+valueTexts_prefetchAddress(SI), R15
	TESTQ   R15, R15
	CMOVQEQ DI, R15
	XORL    DX, DX

next:
	PREFETCHT0 (R15)
	ADDQ       $64, R15

	VMOVDQU Y9, (DI)
	ADDQ    R13, DI
	CMPQ    R13, $32
	JA      longBeforeName

name:
	MOVBLZX (R8), AX
	CMPL    AX, $32
	JA      longName
	COPY_NAME(1(R8), (DI))
	LEAQ    1(R8)(AX*1), R8
	ADDQ    AX, DI

afterName:
	VMOVDQU Y10, (DI)
	VMOVDQU Y11, 32(DI)
	VMOVDQU Y12, 64(DI)
	ADDQ    R14, DI
	CMPQ    R14, $const_piecePaddingBytes
	JA      longAfterName

timestamp:
	MOVL    SeriesPrinter_timestamps+valueTexts_offsets(SI)(DX*4), AX
	MOVL    SeriesPrinter_timestamps+valueTexts_lengths(SI)(DX*4), CX
	VMOVDQU (R10)(AX*1), Y0
	VMOVDQU Y0, (DI)
	ADDQ    CX, DI
	VMOVDQU X8, (DI)
	ADDQ    SeriesPrinter_layout+SeriesLayout_BeforeValue+8(SI), DI

	MOVL    SeriesPrinter_values+valueTexts_offsets(SI)(DX*4), AX
	MOVL    SeriesPrinter_values+valueTexts_lengths(SI)(DX*4), CX
	VMOVDQU (R11)(AX*1), Y0
	VMOVDQU Y0, (DI)
	ADDQ    CX, DI
	CMPL    CX, $32
	JA      longValue

afterValue:
	MOVQ R12, (DI)
	ADDQ SeriesPrinter_layout+SeriesLayout_AfterValue+8(SI), DI

	INCQ DX
	CMPQ DX, count+24(FP)
	JB   next
	SUBQ dst+0(FP), DI
	SUBQ names+16(FP), R8
	MOVQ DI, textBytes+32(FP)
	MOVQ R8, nameBytes+40(FP)
	VZEROUPPER
	RET

longBeforeName:
	MOVQ SeriesPrinter_layout+SeriesLayout_BeforeName(SI), AX
	MOVQ R13, CX
	COPY_REST(32, beforeNameLoop, name)

longAfterName:
	MOVQ SeriesPrinter_layout+SeriesLayout_AfterName(SI), AX
	MOVQ R14, CX
	COPY_REST(const_piecePaddingBytes, afterNameLoop, timestamp)

longValue:
	ADDQ R11, AX
	COPY_REST(32, valueLoop, afterValue)

longName:
	CMPL AX, $0x80
	JAE  refuse
	INCQ R8

nameLoop:
	COPY_NAME((R8), (DI))
	ADDQ $32, R8
	ADDQ $32, DI
	SUBQ $32, AX
	JG   nameLoop
	ADDQ AX, R8
	ADDQ AX, DI
	JMP  afterName

refuse:
	MOVQ $0, textBytes+32(FP)
	MOVQ $0, nameBytes+40(FP)
	VZEROUPPER
	RET
