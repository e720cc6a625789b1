//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These kernels need AVX-512. Each 64-bit lane prints one number into a slot of numberSlotBytes, as putLongDecimal does.
// They make several short passes, whose iterations the processor overlaps. One long pass would wait for its own results.

#define CONSTANT(name, value) \
	DATA name<>+0(SB)/8, value; \
	GLOBL name<>(SB), RODATA|NOPTR, $8

CONSTANT(kindInt, $const_kindInt)
CONSTANT(kindUint, $const_kindUint)
CONSTANT(kindBool, $const_kindBool)
CONSTANT(kindFloat32, $const_kindFloat32)
CONSTANT(kindFloat64, $const_kindFloat64)
CONSTANT(two, $2)
CONSTANT(three, $3)
CONSTANT(six, $6)
CONSTANT(eight, $8)
CONSTANT(nine, $9)
CONSTANT(ten, $10)
CONSTANT(sixteen, $16)
CONSTANT(mantissaBits, $52)
CONSTANT(wordBits, $64)
CONSTANT(slotBytes, $const_numberSlotBytes)
CONSTANT(lastIndex, $(const_numberSlotBytes-1))
CONSTANT(groupBytes, $(8*const_numberSlotBytes))
CONSTANT(lowByte, $0xff)
CONSTANT(magnitudeBits, $0x7fffffffffffffff)
CONSTANT(leastMagnitude, $0x3eb0c6f7a0b5ed8d) // 1e-6.
CONSTANT(magnitudeLimit, $0x4330000000000000) // 2^52.
CONSTANT(floatOne, $0x3ff0000000000000)
CONSTANT(exponentBias, $1075)
CONSTANT(logOfTwo, $1233)                     // 2^12 * log10(2).
CONSTANT(smallTenth, $52429)                  // 2^19 / 10, rounded up.
CONSTANT(floatReciprocal, $0x3e45798ee2308c39) // 1e-8, rounded down.
CONSTANT(hundredMillion, $100000000)
CONSTANT(reciprocal, $2882303762)             // 2^58 / 1e8, rounded up.
CONSTANT(tenThousandth, $3518437209)          // 2^45 / 10000, rounded up.
CONSTANT(tenThousand, $10000)
CONSTANT(hundredth, $0x147b147b147b147b)      // 2^19 / 100, rounded up.
CONSTANT(hundred, $0x0064006400640064)
CONSTANT(tenth, $0x199a199a199a199a)          // 2^16 / 10, rounded up.
CONSTANT(tens, $0x000a000a000a000a)
CONSTANT(zeros, $0x3030303030303030)
CONSTANT(minusSign, $0x2d00000000000000)
CONSTANT(falseText, $0x65736c6166000000)
CONSTANT(trueText, $0x6575727400000000)
CONSTANT(falseStart, $(const_numberSlotBytes-5))
CONSTANT(leastTimestamp, $1000000000000000000)

// The lanes of two vectors of word pairs that make up their first two slots. Adding 4 gives the other two.
DATA slotLanes<>+0(SB)/8, $0x0b0a030209080100
GLOBL slotLanes<>(SB), RODATA|NOPTR, $8
DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $8

// BEGIN takes the destination in DI. It sets the registers that the other macros use, and Z31 to zero and Z30 to one.
#define BEGIN \
	MOVQ             valueTexts_prefetchAddress(DI), R12; \
	MOVQ             valueTexts_text(DI), R8;             \
	XORQ             CX, CX;                              \
	XORL             R9, R9;                              \
	VPXORQ           Z31, Z31, Z31;                       \
	VPTERNLOGQ       $0xff, Z30, Z30, Z30;                \
	VPSRLQ           $63, Z30, Z30;                       \
	VPBROADCASTQ     hundredth<>(SB), Z29;                \
	VPBROADCASTQ     hundred<>(SB), Z28;                  \
	VPBROADCASTQ     tenth<>(SB), Z27;                    \
	VPBROADCASTQ     tens<>(SB), Z26;                     \
	VPBROADCASTQ     floatReciprocal<>(SB), Z25;          \
	VPBROADCASTQ     hundredMillion<>(SB), Z24;           \
	VPMOVZXBQ        slotLanes<>(SB), Z23;                \
	VPADDQ.BCST      two<>(SB), Z23, Z22;                 \
	VPADDQ.BCST      two<>(SB), Z22, Z22;                 \
	VPMOVZXBQ        laneIndexes<>(SB), Z21;              \
	VPMULUDQ.BCST    slotBytes<>(SB), Z21, Z21;           \
	VPBROADCASTQ     minusSign<>(SB), Z20

// SELECT_LANES sets K1 to the lanes from index CX on that are below the count in BX.
#define SELECT_LANES \
	MOVQ  BX, AX;      \
	SUBQ  CX, AX;      \
	MOVL  $0xff, R10;  \
	BZHIL AX, R10, AX; \
	KMOVB AX, K1

// SPREAD_HALVES turns each 32-bit number below 10000 into four digits, the first in the lowest byte.
#define SPREAD_HALVES(number) \
	VPMULHUW      Z29, number, Z10;                 \
	VPSRLW        $3, Z10, Z10;                     \
	VPMULLW       Z28, Z10, Z11;                    \
	VPSUBW        Z11, number, number;              \
	VPSLLD        $16, number, number;              \
	VPORQ         Z10, number, number;              \
	VPMULHUW      Z27, number, Z10;                 \
	VPMULLW       Z26, Z10, Z11;                    \
	VPSUBW        Z11, number, number;              \
	VPSLLW        $8, number, number;               \
	VPORQ         Z10, number, number

// SPREAD_DIGITS is spreadDigits without the ASCII offset.
#define SPREAD_DIGITS(number) \
	VPMULUDQ.BCST tenThousandth<>(SB), number, Z10; \
	VPSRLQ        $45, Z10, Z10;                    \
	VPMULUDQ.BCST tenThousand<>(SB), Z10, Z11;      \
	VPSUBQ        Z11, number, number;              \
	VPSLLQ        $32, number, number;              \
	VPORQ         Z10, number, number;              \
	SPREAD_HALVES(number)

// SPLIT_DIGITS turns Z7, which is below 2^63, into the 24 digits Z5, Z6, Z7. The first quotient may be one too small until it is corrected.
#define SPLIT_DIGITS \
	VCVTQQ2PD.RZ_SAE Z7, Z6;                   \
	VMULPD.RZ_SAE    Z25, Z6, Z6;              \
	VCVTTPD2QQ       Z6, Z6;                   \
	VPMULLQ          Z24, Z6, Z10;             \
	VPSUBQ           Z10, Z7, Z7;              \
	VPCMPQ           $5, Z24, Z7, K3;          \
	VPSUBQ           Z24, Z7, K3, Z7;          \
	VPADDQ           Z30, Z6, K3, Z6;          \
	VPSRLQ           $8, Z6, Z5;               \
	VPMULUDQ.BCST    reciprocal<>(SB), Z5, Z5; \
	VPSRLQ           $50, Z5, Z5;              \
	VPMULUDQ         Z24, Z5, Z10;             \
	VPSUBQ           Z10, Z6, Z6;              \
	VPSLLQ           $32, Z5, Z5;              \
	SPREAD_HALVES(Z5);                         \
	SPREAD_DIGITS(Z6);                         \
	SPREAD_DIGITS(Z7)

#define ADD_ASCII_ZEROS \
	VPORQ.BCST zeros<>(SB), Z5, Z5; \
	VPORQ.BCST zeros<>(SB), Z6, Z6; \
	VPORQ.BCST zeros<>(SB), Z7, Z7

// STORE_SLOTS writes the words Z20, Z5, Z6, Z7 of each slot, and the range from Z8 to Z9 for the lanes in K2. It adds the other lanes of K1 to R9.
#define STORE_SLOTS \
	VPUNPCKLQDQ Z5, Z20, Z10;                        \
	VPUNPCKHQDQ Z5, Z20, Z11;                        \
	VPUNPCKLQDQ Z7, Z6, Z12;                         \
	VPUNPCKHQDQ Z7, Z6, Z13;                         \
	VMOVDQA64   Z10, Z5;                             \
	VMOVDQA64   Z11, Z6;                             \
	VPERMT2Q    Z12, Z23, Z5;                        \
	VPERMT2Q    Z13, Z23, Z6;                        \
	VPERMT2Q    Z12, Z22, Z10;                       \
	VPERMT2Q    Z13, Z22, Z11;                       \
	VSHUFI64X2  $0x44, Z6, Z5, Z12;                  \
	VSHUFI64X2  $0xee, Z6, Z5, Z13;                  \
	VSHUFI64X2  $0x44, Z11, Z10, Z5;                 \
	VSHUFI64X2  $0xee, Z11, Z10, Z6;                 \
	VMOVDQU64   Z12, (R8);                           \
	VMOVDQU64   Z13, 64(R8);                         \
	VMOVDQU64   Z5, 128(R8);                         \
	VMOVDQU64   Z6, 192(R8);                         \
	VPSUBQ.Z    Z8, Z9, K2, Z9;                      \
	VPADDQ      Z21, Z8, Z8;                         \
	VPMOVQD     Z8, Y8;                              \
	VPMOVQD     Z9, Y9;                              \
	VMOVDQU     Y8, valueTexts_offsets(DI)(CX*4);    \
	VMOVDQU     Y9, valueTexts_lengths(DI)(CX*4);    \
	KANDNB      K1, K2, K1;                          \
	KMOVB       K1, AX;                              \
	ORL         AX, R9;                              \
	VPADDQ.BCST groupBytes<>(SB), Z21, Z21

// NEXT_GROUP repeats a pass for the next eight slots, and then rewinds for the next pass.
// Unless R12 is 0, it prefetches three cache lines from there.
#define NEXT_GROUP(pass) \
	TESTQ      R12, R12;                       \
	JZ         5(PC);                          \
	PREFETCHT0 (R12);                          \
	PREFETCHT0 64(R12);                        \
	PREFETCHT0 128(R12);                       \
	ADDQ       $192, R12;                      \
	ADDQ       $(8*const_numberSlotBytes), R8; \
	ADDQ       $8, CX;                         \
	CMPQ       CX, BX;                         \
	JB         pass;                           \
	MOVQ       valueTexts_text(DI), R8;        \
	XORL       CX, CX

// Between passes, the slots of a group hold up to three vectors, and then these masks and the scales.
#define PRINTABLE 192(R8)
#define NEGATIVE 193(R8)
#define NONZERO 194(R8)
#define BOOLEAN 195(R8)
#define TRUE 196(R8)
#define SCALES 200(R8)

// COUNT_LOW_ZEROS sets dst to the number of trailing zero bits of word.
#define COUNT_LOW_ZEROS(word, dst) \
	VPSUBQ   Z30, word, dst; \
	VPANDNQ  dst, word, dst; \
	VPOPCNTQ dst, dst

// LOWER_CHARACTER subtracts amount from the character at the index in Z10 of the slots in mask.
#define LOWER_CHARACTER(amount, mask) \
	VPBROADCASTQ.Z amount<>(SB), mask, Z11;  \
	VPSLLQ         $3, Z10, Z10;             \
	VPSUBQ.BCST    wordBits<>(SB), Z10, Z10; \
	VPSLLVQ        Z10, Z11, Z12;            \
	VPSUBQ         Z12, Z5, Z5;              \
	VPSUBQ.BCST    wordBits<>(SB), Z10, Z10; \
	VPSLLVQ        Z10, Z11, Z12;            \
	VPSUBQ         Z12, Z6, Z6;              \
	VPSUBQ.BCST    wordBits<>(SB), Z10, Z10; \
	VPSLLVQ        Z10, Z11, Z12;            \
	VPSUBQ         Z12, Z7, Z7

// Every number becomes a float64, whose shortest form is also the text of a decimal or an integer below 2^52.
// A power of two in this range has at most 16 digits, so its asymmetric interval makes no difference.
//
// func printNumbers(dst *valueTexts, kinds *row.Kind, bits *uint64, count int, powersOfTen *float64) (hasRest bool)
TEXT ·printNumbers(SB), NOSPLIT, $0-41
	MOVQ      dst+0(FP), DI
	MOVQ      kinds+8(FP), SI
	MOVQ      bits+16(FP), DX
	MOVQ      count+24(FP), BX
	MOVQ      powersOfTen+32(FP), R11
	VMOVDQU64 (R11), Z19
	VMOVDQU64 64(R11), Z18
	VMOVDQU64 ·powersOfFive+0(SB), Z17
	VMOVDQU64 ·powersOfFive+64(SB), Z16
	BEGIN

convert:
	// Z0 is the kind, Z1 the bits, Z2 the magnitude, K2 the lanes that can be printed, K4 the negative ones, and K6 those that are not zero.
	SELECT_LANES
	VPMOVZXBQ.Z   (SI)(CX*1), K1, Z0
	VMOVDQU64.Z   (DX)(CX*8), K1, Z1
	VCVTQQ2PD     Z1, Z2
	VPCMPUQ.BCST  $1, sixteen<>(SB), Z0, K2
	VMOVDQA64     Z19, Z3
	VPERMT2PD     Z18, Z0, Z3
	VDIVPD        Z3, Z2, K2, Z2
	VPCMPEQQ.BCST kindInt<>(SB), Z0, K3
	KORB          K3, K2, K2
	VPCMPEQQ.BCST kindUint<>(SB), Z0, K3
	VPCMPQ        $5, Z31, Z1, K3, K3
	KORB          K3, K2, K2
	VPCMPEQQ.BCST kindFloat64<>(SB), Z0, K3
	VMOVDQA64     Z1, K3, Z2
	KORB          K3, K2, K2
	VPCMPEQQ.BCST kindFloat32<>(SB), Z0, K3
	VPMOVQD       Z1, Y3
	VCVTPS2PD     Y3, K3, Z2
	KORB          K3, K2, K2
	VPMOVQ2M      Z2, K4
	VPANDQ.BCST   magnitudeBits<>(SB), Z2, Z2
	VPTESTNMQ     Z2, Z2, K5
	VPCMPQ.BCST   $5, leastMagnitude<>(SB), Z2, K6
	VPCMPQ.BCST   $1, magnitudeLimit<>(SB), Z2, K6, K6
	KORB          K5, K6, K5
	KANDB         K5, K2, K2
	KNOTB         K6, K5
	VPBROADCASTQ  floatOne<>(SB), K5, Z2
	VPCMPEQQ.BCST kindBool<>(SB), Z0, K3
	KORB          K3, K2, K2
	VPTESTMQ      Z1, Z1, K3, K5
	VMOVDQU64     Z2, (R8)
	KMOVB         K2, PRINTABLE
	KMOVB         K4, NEGATIVE
	KMOVB         K6, NONZERO
	KMOVB         K3, BOOLEAN
	KMOVB         K5, TRUE
	NEXT_GROUP(convert)

shorten:
	// As in findShortestDigits: Z3 is shift, Z4 scale, Z5 spacing, Z6 fraction, Z7 whole, Z8 is 1<<shift, and Z9 lastDigit.
	VMOVDQU64     (R8), Z2
	VPSRLQ        $52, Z2, Z4
	VPBROADCASTQ  exponentBias<>(SB), Z3
	VPSUBQ        Z4, Z3, Z3
	VPMULUDQ.BCST logOfTwo<>(SB), Z3, Z4
	VPSRLQ        $12, Z4, Z4
	VPADDQ        Z30, Z4, Z4
	VPSUBQ        Z4, Z3, Z3
	VMOVDQA64     Z17, Z5
	VPERMT2Q      Z16, Z4, Z5
	VPTESTMQ.BCST sixteen<>(SB), Z4, K3
	VPERMQ        ·powersOfFive+128(SB), Z4, K3, Z5
	VPXORQ        Z6, Z6, Z6
	VMOVDQA64     Z5, Z7
	VPMADD52LUQ   Z5, Z2, Z6
	VPMADD52HUQ   Z5, Z2, Z7
	VPBROADCASTQ  mantissaBits<>(SB), Z10
	VPSUBQ        Z3, Z10, Z10
	VPSLLVQ       Z10, Z7, Z7
	VPSRLVQ       Z3, Z6, Z10
	VPORQ         Z10, Z7, Z7
	VPSLLVQ       Z3, Z30, Z8
	VPSUBQ        Z30, Z8, Z10
	VPANDQ        Z10, Z6, Z6

	// Modulo 10, each byte but the lowest has the weight 6.
	VPSRLQ        $8, Z7, Z9
	VPSADBW       Z31, Z9, Z9
	VPMULUDQ.BCST six<>(SB), Z9, Z9
	VPANDQ.BCST   lowByte<>(SB), Z7, Z10
	VPADDQ        Z10, Z9, Z9
	VPMULUDQ.BCST smallTenth<>(SB), Z9, Z10
	VPSRLQ        $19, Z10, Z10
	VPMULUDQ.BCST ten<>(SB), Z10, Z10
	VPSUBQ        Z10, Z9, Z9

	// Z10 is twice the distance from the multiple of ten below, which is Z9, and Z11 twice that from the one above.
	VPSLLVQ      Z3, Z9, Z10
	VPADDQ       Z6, Z10, Z10
	VPBROADCASTQ ten<>(SB), Z12
	VPSLLVQ      Z3, Z12, Z11
	VPSUBQ       Z10, Z11, Z11
	VPADDQ       Z10, Z10, Z10
	VPADDQ       Z11, Z11, Z11
	VPSUBQ       Z9, Z7, Z9
	VPADDQ       Z6, Z6, Z6
	VPANDQ       Z30, Z7, Z13
	VPADDQ       Z13, Z6, Z6
	VPCMPGTQ     Z8, Z6, K3
	VPADDQ       Z30, Z7, K3, Z7
	VPCMPGTQ     Z10, Z5, K3
	VMOVDQA64    Z9, K3, Z7
	VPCMPGTQ     Z11, Z5, K3
	VPADDQ       Z12, Z9, K3, Z7

	// The inserted zero of putLongDecimal.
	KMOVB        NONZERO, K6
	VCVTTPD2QQ   Z2, Z2
	VPMULLQ.BCST nine<>(SB), Z2, Z2
	VPSLLVQ      Z4, Z5, Z5
	VPMULLQ      Z5, Z2, Z2
	VPADDQ.Z     Z2, Z7, K6, Z7
	VMOVDQU64    Z7, (R8)
	VPMOVQB      Z4, SCALES
	NEXT_GROUP(shorten)

split:
	VMOVDQU64 (R8), Z7
	SPLIT_DIGITS
	VMOVDQU64 Z5, (R8)
	VMOVDQU64 Z6, 64(R8)
	VMOVDQU64 Z7, 128(R8)
	NEXT_GROUP(split)

trim:
	// As in putLongDecimal: Z4 becomes point, Z8 start, and Z9 end.
	SELECT_LANES
	VMOVDQU64    (R8), Z5
	VMOVDQU64    64(R8), Z6
	VMOVDQU64    128(R8), Z7
	VPMOVZXBQ    SCALES, Z4
	KMOVB        PRINTABLE, K2
	KMOVB        NEGATIVE, K4
	COUNT_LOW_ZEROS(Z5, Z8)
	COUNT_LOW_ZEROS(Z6, Z10)
	VPTESTNMQ    Z5, Z5, K3
	VPADDQ       Z10, Z8, K3, Z8
	VPLZCNTQ     Z7, Z9
	VPLZCNTQ     Z6, Z10
	VPLZCNTQ     Z5, Z11
	VPTESTNMQ    Z7, Z7, K3
	VPADDQ       Z10, Z9, K3, Z9
	VPTESTNMQ    Z6, Z6, K3, K3
	VPADDQ       Z11, Z9, K3, Z9
	VPBROADCASTQ lastIndex<>(SB), Z10
	VPSUBQ       Z4, Z10, Z4
	VPSRLQ       $3, Z8, Z8
	VPADDQ.BCST  eight<>(SB), Z8, Z8
	VPSUBQ       Z30, Z4, Z10
	VPMINSQ      Z10, Z8, Z8
	VPSRLQ       $3, Z9, Z9
	VPBROADCASTQ slotBytes<>(SB), Z14
	VPSUBQ       Z9, Z14, Z9
	VPMAXSQ      Z4, Z9, Z9
	ADD_ASCII_ZEROS
	VMOVDQA64    Z4, Z10
	LOWER_CHARACTER(two, K1)
	VPSUBQ       Z30, Z8, K4, Z8
	VMOVDQA64    Z8, Z10
	LOWER_CHARACTER(three, K4)

	KMOVB         BOOLEAN, K3
	VPBROADCASTQ  falseText<>(SB), K3, Z7
	VPBROADCASTQ  falseStart<>(SB), K3, Z8
	VMOVDQA64     Z14, K3, Z9
	KMOVB         TRUE, K3
	VPBROADCASTQ  trueText<>(SB), K3, Z7
	VPADDQ        Z30, Z8, K3, Z8

	STORE_SLOTS
	NEXT_GROUP(trim)
	MOVQ  R12, valueTexts_prefetchAddress(DI)
	TESTL R9, R9
	SETNE hasRest+40(FP)
	VZEROUPPER
	RET

// func printLongIntegers(dst *valueTexts, integers *int64, count int) (hasRest bool)
TEXT ·printLongIntegers(SB), NOSPLIT, $0-25
	MOVQ dst+0(FP), DI
	MOVQ integers+8(FP), DX
	MOVQ count+16(FP), BX
	BEGIN
	MOVQ $(const_numberSlotBytes-19), R11

next:
	SELECT_LANES
	VMOVDQU64.Z  (DX)(CX*8), K1, Z7
	VPCMPQ.BCST  $5, leastTimestamp<>(SB), Z7, K2
	SPLIT_DIGITS
	ADD_ASCII_ZEROS
	VPBROADCASTQ R11, Z8
	VPBROADCASTQ slotBytes<>(SB), Z9
	STORE_SLOTS
	NEXT_GROUP(next)
	MOVQ         R12, valueTexts_prefetchAddress(DI)
	TESTL        R9, R9
	SETNE        hasRest+24(FP)
	VZEROUPPER
	RET
