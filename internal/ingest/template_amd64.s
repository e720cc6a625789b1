//go:build !purego

#include "textflag.h"
#include "go_asm.h"

#define BROADCAST_BYTE(value, register) \
	MOVL         $value, AX; \
	VPBROADCASTB AX, register

#define BROADCAST_DWORD(value, register) \
	MOVL         $value, AX; \
	VPBROADCASTD AX, register

#define BROADCAST_QWORD(value, register) \
	MOVQ         $value, AX; \
	VPBROADCASTQ AX, register

// The predicates of VPCMPUB and VPCMPUQ.
#define BELOW    $1
#define AT_MOST  $2
#define UNEQUAL  $4
#define AT_LEAST $5

// func matchNamesAVX512(fields *byte, names []byte, ends []uint32, tables *templateTables) (count, namesBytes int)
//
// In a block of 64 bytes, the mask of terminators minus the mask of equals signs marks the values.
// The other bytes are packed, and compared with the names.
TEXT ·matchNamesAVX512(SB), NOSPLIT, $0-80
	MOVQ      fields+0(FP), SI
	MOVQ      names_base+8(FP), R8
	MOVQ      names_len+16(FP), R9
	ADDQ      R8, R9
	MOVQ      ends_base+32(FP), DI
	MOVQ      ends_len+40(FP), R10
	LEAQ      (DI)(R10*4), R10
	MOVQ      tables+56(FP), AX
	VMOVDQU64 templateTables_indexes(AX), Z16
	BROADCAST_BYTE(0x2c, Z17)
	BROADCAST_BYTE(0x3d, Z18)
	BROADCAST_BYTE(0x20, Z19)
	BROADCAST_DWORD(64, Z20)
	VPXORD    Z21, Z21, Z21 // The block's offset.
	XORL      R11, R11      // -1 if the block starts in a value.
	MOVQ      $0, count+64(FP)
	MOVQ      $0, namesBytes+72(FP)

block:
	VMOVDQU64 (SI), Z0
	VPCMPEQB  Z17, Z0, K1
	VPCMPEQB  Z18, Z0, K2
	VPCMPUB   AT_MOST, Z19, Z0, K3
	KMOVQ     K1, AX
	KMOVQ     K2, BX
	KMOVQ     K3, R12
	BLSMSKQ   R12, R13 // The bytes up to the end of the fields.
	ORQ       R12, AX
	ANDQ      R13, AX  // The terminators.
	ANDQ      R13, BX  // The equals signs.
	MOVQ      AX, CX
	NEGQ      R11
	SBBQ      BX, CX   // Each equals sign and its value.
	SBBQ      R11, R11

	// Equals signs and terminators alternate exactly if that marks all of the first and none of the second.
	TESTQ AX, CX
	JNE   done
	ANDNQ BX, CX, DX
	JNE   done

	ORQ           AX, CX
	ANDNQ         R13, CX, CX
	ORQ           BX, CX
	KMOVQ         CX, K1
	POPCNTQ       CX, CX
	VPCOMPRESSB.Z Z0, K1, Z1
	VPCMPUB       UNEQUAL, (R8), Z1, K2
	KMOVQ         K2, DX
	ADDQ          CX, R8
	BZHIQ         CX, DX, DX
	JNE           done
	CMPQ          R8, R9
	JHI           done

	KMOVQ         AX, K1
	POPCNTQ       AX, AX
	VPCOMPRESSB.Z Z16, K1, Z2
	VPMOVZXBD     X2, Z2
	VPADDD        Z21, Z2, Z2
	VMOVDQU64     Z2, (DI)
	LEAQ          (DI)(AX*4), DI
	CMPQ          AX, $const_spareEndCount
	JHI           done
	CMPQ          DI, R10
	JHI           done

	VPADDD Z20, Z21, Z21
	ADDQ   $64, SI
	TESTQ  R12, R12
	JEQ    block

	VPBROADCASTD -4(DI), X0
	VMOVDQU      X0, (DI)
	SUBQ         ends_base+32(FP), DI
	SHRQ         $2, DI
	MOVQ         DI, count+64(FP)
	SUBQ         names_base+8(FP), R8
	MOVQ         R8, namesBytes+72(FP)

done:
	VZEROUPPER
	RET

// The masks of convertValuesAVX512 have 16 bits for each of four values. The lowest is the last character.
#define LOW_BITS  R8
#define HIGH_BITS R9
#define VALUE     R11 // The characters after the equals sign.
#define DIGITS    R12
#define MARK      R13 // A point, or a final 'i'.
#define ERRORS    R14

#define LANE_INDEXES  Z16
#define REVERSAL      Z17
#define EQUALS        Z18
#define ZERO          Z19
#define NINE          Z20
#define POINT         Z21
#define MINUS         Z22
#define SUFFIX        Z23
#define KIND_INT      Z24
#define SIGN_FLAG     Z25
#define TENS          Z26
#define HUNDREDS      Z27
#define TEN_THOUSANDS Z28
#define TEN_TO_EIGHT  Z29
#define MAX_SHORT     Z30
#define PAYLOAD_LIMIT Z31
#define LOW_DWORD     Z8
#define KIND_MASK     Z9
#define LONG_SCALE    Z10 // The least scale at which a long mantissa may be a float32 or end in padding.
#define LONG_SCALES   Z11 // The number of such scales.
#define SIZE_BIAS     Z12
#define NO_BYTES      Z13

// func convertValuesAVX512(fields *byte, ends []uint32, output []byte, tables *templateTables) int
TEXT ·convertValuesAVX512(SB), NOSPLIT, $0-72
	MOVQ      fields+0(FP), SI
	MOVQ      ends_base+8(FP), R10
	MOVQ      ends_len+16(FP), R15
	SHLQ      $4, R15              // The mask bits of the remaining values.
	MOVQ      output_base+32(FP), DI
	MOVQ      tables+56(FP), AX
	VMOVDQU64 templateTables_laneIndexes(AX), LANE_INDEXES
	VMOVDQU64 templateTables_reversedLaneIndexes(AX), REVERSAL
	BROADCAST_BYTE(0x3d, EQUALS)
	BROADCAST_BYTE(0x30, ZERO)
	BROADCAST_BYTE(9, NINE)
	BROADCAST_BYTE(0x2e, POINT)
	BROADCAST_BYTE(0x2d, MINUS)
	BROADCAST_BYTE(0x69, SUFFIX)
	BROADCAST_BYTE(const_scanKindInt, KIND_INT)
	BROADCAST_BYTE(32, SIGN_FLAG)
	BROADCAST_DWORD(0x0a010a01, TENS)
	BROADCAST_DWORD(0x00640001, HUNDREDS)
	BROADCAST_DWORD(0x27100001, TEN_THOUSANDS)
	BROADCAST_QWORD(100000000, TEN_TO_EIGHT)
	BROADCAST_QWORD(const_scanMaxShortMantissa, MAX_SHORT)
	BROADCAST_QWORD(0x1000000000000, PAYLOAD_LIMIT)
	BROADCAST_QWORD(0xffffffff, LOW_DWORD)
	BROADCAST_QWORD(31, KIND_MASK)
	BROADCAST_QWORD(3, LONG_SCALE)
	BROADCAST_QWORD(12, LONG_SCALES)
	BROADCAST_QWORD(71, SIZE_BIAS)
	VPXORD    NO_BYTES, NO_BYTES, NO_BYTES
	MOVQ      $0x0001000100010001, LOW_BITS
	MOVQ      $0x8000800080008000, HIGH_BITS
	MOVQ      $0, ret+64(FP)

group:
	MOVL         (R10), AX
	MOVL         4(R10), BX
	MOVL         8(R10), CX
	MOVL         12(R10), DX
	VMOVDQU      -16(SI)(AX*1), X0
	VINSERTI32X4 $1, -16(SI)(BX*1), Z0, Z0
	VINSERTI32X4 $2, -16(SI)(CX*1), Z0, Z0
	VINSERTI32X4 $3, -16(SI)(DX*1), Z0, Z0
	VPSHUFB      REVERSAL, Z0, Z0
	VPSUBB       ZERO, Z0, Z1

	// A value without an equals sign in its lane is too long.
	VPCMPEQB EQUALS, Z0, K1
	KMOVQ    K1, AX
	MOVQ     AX, VALUE
	SUBQ     LOW_BITS, VALUE
	ANDNQ    VALUE, AX, VALUE
	MOVQ     VALUE, ERRORS
	ANDQ     HIGH_BITS, ERRORS
	KMOVQ    VALUE, K1
	VPCMPUB  AT_MOST, NINE, Z1, K1, K2
	VPCMPEQB POINT, Z0, K1, K3
	VPCMPEQB SUFFIX, Z0, K1, K4
	VPCMPEQB MINUS, Z0, K1, K5
	KMOVQ    K2, DIGITS
	KMOVQ    K3, MARK
	KMOVQ    K4, AX
	KMOVQ    K5, BX

	// Each character is a digit, a mark, or a leading minus sign.
	ANDQ  LOW_BITS, AX
	ORQ   AX, MARK
	MOVQ  VALUE, CX
	SHRQ  $1, CX
	ANDNQ BX, CX, BX
	ORQ   DIGITS, BX
	ORQ   MARK, BX
	XORQ  VALUE, BX
	ORQ   BX, ERRORS

	// There is a digit, and at most one mark. AX becomes the characters after the mark, or all, and bit 15, which holds no digit.
	ORQ   HIGH_BITS, DIGITS
	SUBQ  LOW_BITS, DIGITS
	ANDNQ HIGH_BITS, DIGITS, DIGITS
	ORQ   DIGITS, ERRORS
	MOVQ  MARK, AX
	ORQ   HIGH_BITS, AX
	SUBQ  LOW_BITS, AX
	ANDQ  AX, MARK
	ORQ   MARK, ERRORS
	JNE   done
	KMOVQ AX, K6

	// Move the digits before the mark over it. Z1 becomes the mantissa.
	VMOVDQU8.Z Z1, K2, Z2
	VPSRLDQ    $1, Z2, Z1
	VMOVDQU8   Z2, K6, Z1
	VPMADDUBSW TENS, Z1, Z1
	VPMADDWD   HUNDREDS, Z1, Z1
	VPACKUSDW  Z1, Z1, Z1
	VPMADDWD   TEN_THOUSANDS, Z1, Z1
	VPSRLQ     $32, Z1, Z2
	VPMULUDQ   TEN_TO_EIGHT, Z2, Z2
	VPANDQ     LOW_DWORD, Z1, Z1
	VPADDQ     Z2, Z1, Z1

	// The index of the point is the scale. Z3 becomes the kind, and Z4 the sign.
	VMOVDQU8.Z LANE_INDEXES, K3, Z3
	VMOVDQU8   KIND_INT, K4, Z3
	VMOVDQU8   SIGN_FLAG, K5, Z3
	VPSADBW    NO_BYTES, Z3, Z3
	VPSHUFD    $0x4e, Z3, Z4
	VPADDQ     Z4, Z3, Z3
	VPSRLQ     $5, Z3, Z4
	VPANDQ     KIND_MASK, Z3, Z3

	// Z2 becomes the payload. That of a negative zero wraps, and so exceeds the limit.
	VPADDQ   Z1, Z1, Z2
	VPSUBQ   Z4, Z2, Z2
	VPCMPUQ  AT_LEAST, PAYLOAD_LIMIT, Z2, K1
	VPSUBQ   LONG_SCALE, Z3, Z4
	VPCMPUQ  BELOW, LONG_SCALES, Z4, K2
	VPCMPUQ  BELOW, Z1, MAX_SHORT, K2, K2
	KORTESTB K1, K2
	JNE      done

	// Join tag and payload, and pack their bytes.
	VPLZCNTQ      Z2, Z4
	VPSUBQ        Z4, SIZE_BIAS, Z4
	VPSRLQ        $3, Z4, Z4
	VPSLLQ        $8, Z2, Z2
	VPSLLQ        $3, Z3, Z3
	VPTERNLOGQ    $0xfe, Z4, Z3, Z2
	VPSHUFB       NO_BYTES, Z4, Z4
	VPCMPUB       AT_MOST, Z4, LANE_INDEXES, K1
	VPCOMPRESSB.Z Z2, K1, Z2
	VMOVDQU       Y2, (DI)
	KMOVQ         K1, AX
	CMPQ          R15, $64
	JLE           lastGroup
	POPCNTQ       AX, AX
	ADDQ          AX, DI
	ADDQ          $16, R10
	SUBQ          $64, R15
	JMP           group

lastGroup:
	BZHIQ   R15, AX, AX
	POPCNTQ AX, AX
	ADDQ    AX, DI
	SUBQ    output_base+32(FP), DI
	MOVQ    DI, ret+64(FP)

done:
	VZEROUPPER
	RET
