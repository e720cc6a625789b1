//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// The registers that live across fields.
#define FIELD      SI  // The start of the current field.
#define OUTPUT     DI
#define SLOT       R8  // The expected slot.
#define TABLES     R9
#define NEXT_FIELD R10
#define NAMES      R11 // dictionary.text
#define SLOTS      R12 // dictionary.slots

// The registers that describe the current value.
#define END     R13 // The address of its terminator.
#define KIND    R14
#define SIGN    R15 // 1 if it is negative.
#define PAYLOAD AX

#define MINUS         Y8
#define POINT         Y9
#define ZERO          Y10
#define NINE          Y11
#define TENS          Y12
#define HUNDREDS      Y13
#define TEN_THOUSANDS Y14

// PUT_NUMBER is row.PutNumber. It advances OUTPUT, and overwrites CX and kind.
#define PUT_NUMBER(kind, payload) \
	LZCNTQ  payload, CX                              \
	MOVQ    payload, 1(OUTPUT)                       \
	SHLL    $3, kind                                 \
	ORB     scanTables_lengthCodes(TABLES)(CX*1), kind \
	MOVB    kind, (OUTPUT)                           \
	MOVBLZX scanTables_sizes(TABLES)(CX*1), CX       \
	ADDQ    CX, OUTPUT

// HASH_WORD adds one word of a name to SIGN, as hashName does. It overwrites AX and DX.
#define HASH_WORD(word, offset) \
	MOVQ  word, DX                                            \
	MULXQ (scanTables_nameMultipliers+offset)(TABLES), AX, DX \
	XORQ  DX, AX                                              \
	ADDQ  AX, SIGN

// func prefetchLines(address unsafe.Pointer)
TEXT ·prefetchLines(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	RET

// PREFETCH_SLICE prefetches the start of the slice at offset in the layout DX, whose elements have 1<<shift bytes.
#define PREFETCH_SLICE(offset, shift, loop) \
	MOVQ       (offset)(DX), AX  \
	MOVQ       (offset+8)(DX), BX \
	SHLQ       $shift, BX        \
	CMPQ       BX, R9            \
	CMOVQGT    R9, BX            \
	ADDQ       AX, BX            \
	ANDQ       $-64, AX          \
loop:                            \
	PREFETCHT0 (AX)              \
	ADDQ       $64, AX           \
	CMPQ       AX, BX            \
	JLO        loop

// func prefetchLayouts(sources []foundSource)
TEXT ·prefetchLayouts(SB), NOSPLIT, $0-24
	MOVQ   sources_base+0(FP), SI
	MOVQ   sources_len+8(FP), DI
	IMUL3Q $foundSource__size, DI, DI
	ADDQ   SI, DI
	MOVQ   $const_scanMaxPrefetchBytes, R9
	XORL   R8, R8                          // The previous layout.
	XORL   R10, R10                        // Its dictionary.
	MOVQ   SI, CX

nextHeader:
	CMPQ       CX, DI
	JHS        nextLayout
	MOVQ       foundSource_layout(CX), DX
	PREFETCHT0 (DX)
	PREFETCHT0 layout_dictionary(DX)
	ADDQ       $foundSource__size, CX
	JMP        nextHeader

nextLayout:
	CMPQ  SI, DI
	JHS   done
	MOVQ  foundSource_layout(SI), DX
	ADDQ  $foundSource__size, SI
	TESTQ DX, DX
	JEQ   nextLayout
	CMPQ  DX, R8
	JEQ   nextLayout
	MOVQ  DX, R8
	PREFETCH_SLICE(layout_indexes, 2, nextIndexes)
	CMPQ  R10, layout_dictionary(DX)
	JEQ   nextLayout
	MOVQ  layout_dictionary(DX), R10
	PREFETCH_SLICE(layout_nameList+nameList_slots, 3, nextSlots)
	PREFETCH_SLICE(layout_nameList+nameList_nameHashes, 3, nextHashes)
	PREFETCH_SLICE(layout_nameList+nameList_text, 0, nextText)
	JMP   nextLayout

done:
	RET

// func scanFieldsAVX2(scan *fieldScan, tables *scanTables) (finished bool)
TEXT ·scanFieldsAVX2(SB), NOSPLIT, $120-17
	MOVQ scan+0(FP), BX
	MOVQ tables+8(FP), TABLES
	MOVQ fieldScan_text(BX), FIELD
	ADDQ fieldScan_position(BX), FIELD
	MOVQ fieldScan_slot(BX), SLOT
	MOVL fieldScan_nextField(BX), NEXT_FIELD
	MOVQ fieldScan_layout(BX), DX
	MOVQ (layout_nameList+nameList_text)(DX), NAMES
	MOVQ (layout_nameList+nameList_slots)(DX), SLOTS
	MOVQ layout_dictionary(DX), CX
	MOVQ CX, dictionary-40(SP)
	MOVQ layout_indexes(DX), CX
	MOVQ CX, indexes-8(SP)
	MOVQ layout_indexes+8(DX), CX
	MOVQ CX, slotCount-16(SP)
	MOVQ $const_scanMaxSkippedSlots, maxSkippedSlots-48(SP)
	MOVQ $0, fieldCount-24(SP)
	MOVQ $0, exponentFlag-96(SP)
	MOVQ (layout_nameList+nameList_nameHashes)(DX), CX
	MOVQ CX, nameHashes-104(SP)
	MOVQ fieldScan_sourceHash(BX), CX
	MOVQ CX, sourceHash-112(SP)
	MOVQ $0, checksum-120(SP)

	// outputLimit = &output[min(cap-scanFieldBytes, len+scanMaxOutputBytes)]
	MOVQ    fieldScan_output+8(BX), OUTPUT
	MOVQ    fieldScan_output+16(BX), CX
	SUBQ    $const_scanFieldBytes, CX
	LEAQ    const_scanMaxOutputBytes(OUTPUT), DX
	CMPQ    CX, DX
	CMOVQGT DX, CX
	ADDQ    fieldScan_output(BX), CX
	MOVQ    CX, outputLimit-32(SP)
	ADDQ    fieldScan_output(BX), OUTPUT

	VMOVDQU scanTables_minus(TABLES), MINUS
	VMOVDQU scanTables_point(TABLES), POINT
	VMOVDQU scanTables_zero(TABLES), ZERO
	VMOVDQU scanTables_nine(TABLES), NINE
	VMOVDQU scanTables_tens(TABLES), TENS
	VMOVDQU scanTables_hundreds(TABLES), HUNDREDS
	VMOVDQU scanTables_tenThousands(TABLES), TEN_THOUSANDS
	MOVB    $0, finished+16(FP)

nextField:
	CMPQ    OUTPUT, outputLimit-32(SP)
	JHI     save
	VMOVDQU (FIELD), Y0
	MOVQ    SLOT, KIND

compareName:
	CMPQ      SLOT, slotCount-16(SP)
	JGE       hashName
	MOVL      nameSlot_offset(SLOTS)(SLOT*8), DX
	MOVL      nameSlot_length(SLOTS)(SLOT*8), BX
	VPCMPEQB  (NAMES)(DX*1), Y0, Y1
	VPMOVMSKB Y1, CX
	NOTL      CX
	TZCNTL    CX, CX                             // The number of equal bytes, up to 32.
	CMPL      CX, BX
	JLO       nameDiffers

	// The value starts at BX. It ends at the first byte below '-' or outside ASCII.
parseValue:
	ADDQ      FIELD, BX
	VMOVDQU   (BX), Y0
	VPCMPGTB  Y0, MINUS, Y1
	VPMOVMSKB Y1, CX
	TZCNTL    CX, CX        // The length, up to 32.
	LEAQ      (BX)(CX*1), END

	// DX marks the characters that are neither digits nor a leading minus sign.
markCharacters:
	VPSUBB    ZERO, Y0, Y1
	VPMAXUB   NINE, Y1, Y1
	VPCMPEQB  NINE, Y1, Y1
	VPMOVMSKB Y1, DX
	NOTL      DX
	BZHIL     CX, DX, DX
	XORL      SIGN, SIGN
	CMPB      (BX), $0x2d
	SETEQ     SIGN
	XORL      SIGN, DX

	// At most one may be marked: a point, or a final 'i' or 'u', which is treated like a final point.
	VPCMPEQB  POINT, Y0, Y1
	VPMOVMSKB Y1, AX
	MOVBLZX   -1(END), KIND
	MOVBLZX   scanTables_suffixKinds(TABLES)(KIND*1), KIND
	RORXL     $4, KIND, BX                                 // Both kinds have bit 4.
	ANDL      $1, BX
	DECL      CX
	SHLXL     CX, BX, BX
	ORL       BX, AX
	ANDNL     DX, AX, AX
	BLSRL     DX, BX
	ORL       BX, AX
	JNE       notNumber

	// BX is the number of digits minus 1.
	POPCNTL DX, AX
	MOVL    CX, BX
	SUBL    SIGN, BX
	SUBL    AX, BX
	CMPL    BX, $const_scanMaxDigits
	JHS     notScalar

	// CX is the number of digits after the marked character, or 32 if there is none.
	TZCNTL  DX, DX
	SUBL    DX, CX
	MOVL    $32, DX
	CMOVLCS DX, CX

	// Align the digits to the right of Y0. Those before the mark come from one byte earlier.
	VMOVDQU   -33(END), Y0
	VMOVDQU   scanTables_suffixMask(TABLES)(CX*1), Y1
	VPBLENDVB Y1, -32(END), Y0, Y0
	VPSUBB    ZERO, Y0, Y0
	VPAND     scanTables_suffixMask+1(TABLES)(BX*1), Y0, Y0

	// The kind is the scale, or that of the suffix, where the scale is 0.
	ANDL $31, CX
	ADDL CX, KIND
	ADDL exponentFlag-96(SP), KIND

	// Reduce to three numbers of 8 digits, and combine those.
	VPMADDUBSW   TENS, Y0, Y0
	VPMADDWD     HUNDREDS, Y0, Y0
	VPACKUSDW    Y0, Y0, Y0
	VPMADDWD     TEN_THOUSANDS, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VMOVQ        X1, DX
	MOVL         DX, PAYLOAD
	SHRQ         $32, DX
	IMUL3Q       $100000000, PAYLOAD, PAYLOAD
	ADDQ         DX, PAYLOAD

	// The digit count is known long before the mantissa, so this branch resolves early.
	CMPL BX, $9
	JHS  longNumber

signedNumber:
	CMPL KIND, $const_scanKindUint
	JHS  rareNumber
	ADDQ PAYLOAD, PAYLOAD
	SUBQ SIGN, PAYLOAD
	JCS  save // Negative zero.

putValue:
	MOVQ indexes-8(SP), DX
	MOVL (DX)(SLOT*4), DX
	CMPL DX, NEXT_FIELD
	JNE  putJump

putNumber:
	PUT_NUMBER(KIND, PAYLOAD)

endField:
	LEAL 1(DX), NEXT_FIELD

	// row.SourceHash.ChecksumField. The next field depends on none of this.
	MOVQ  $const_scanBindingMultiplier, DX
	IMULQ NEXT_FIELD, DX
	MOVQ  nameHashes-104(SP), AX
	XORQ  (AX)(SLOT*8), DX
	MULXQ sourceHash-112(SP), AX, DX
	XORQ  DX, AX
	ADDQ  AX, checksum-120(SP)

	INCQ SLOT
	INCQ fieldCount-24(SP)
	LEAQ 1(END), FIELD
	CMPB (END), $0x2c
	JEQ  nextField
	MOVQ END, FIELD
	MOVB $1, finished+16(FP)

save:
	MOVQ scan+0(FP), BX
	SUBQ fieldScan_text(BX), FIELD
	MOVQ FIELD, fieldScan_position(BX)
	SUBQ fieldScan_output(BX), OUTPUT
	MOVQ OUTPUT, fieldScan_output+8(BX)
	MOVQ SLOT, fieldScan_slot(BX)
	MOVL NEXT_FIELD, fieldScan_nextField(BX)
	MOVQ fieldCount-24(SP), CX
	ADDQ CX, fieldScan_fieldCount(BX)
	MOVQ checksum-120(SP), CX
	ADDQ CX, fieldScan_checksum(BX)
	VZEROUPPER
	RET

rareNumber:
	JHI   applyExponent
	TESTL SIGN, SIGN
	JEQ   putValue
	JMP   save

putJump:
	MOVL $const_scanKindJump, BX
	PUT_NUMBER(BX, DX)
	JMP  putNumber

	// A quote ends the search for a number, so a string has the length 0, and CX is -1.
	// Its content must be at most 32 bytes of printable ASCII without a backslash.
notScalar:
	INCL      CX
	JNE       save
	CMPB      (END), $0x22
	JNE       save
	VMOVDQU   1(END), Y0
	VMOVDQU   scanTables_space(TABLES), Y1
	VPCMPGTB  Y0, Y1, Y1
	VPCMPEQB  scanTables_quote(TABLES), Y0, Y2
	VPOR      Y2, Y1, Y1
	VPCMPEQB  scanTables_backslash(TABLES), Y0, Y2
	VPOR      Y2, Y1, Y1
	VPMOVMSKB Y1, PAYLOAD
	TZCNTL    PAYLOAD, PAYLOAD
	CMPB      1(END)(PAYLOAD*1), $0x22
	JNE       save
	LEAQ      2(END)(PAYLOAD*1), END
	MOVQ      indexes-8(SP), DX
	MOVL      (DX)(SLOT*4), DX
	CMPL      DX, NEXT_FIELD
	JEQ       putString
	MOVL      $const_scanKindJump, BX
	PUT_NUMBER(BX, DX)

putString:
	MOVL    $const_scanKindString, KIND
	PUT_NUMBER(KIND, PAYLOAD)
	VMOVDQU Y0, (OUTPUT)
	ADDQ    PAYLOAD, OUTPUT
	JMP     endField

nameDiffers:
	CMPL CX, $32
	JEQ  compareLongName

nextSlot:
	INCQ SLOT
	MOVQ SLOT, CX
	SUBQ KIND, CX                   // KIND is the expected slot.
	CMPQ CX, maxSkippedSlots-48(SP)
	JLE  compareName

	// BX becomes the length of the name with its first unescaped equals sign, and SIGN its hashName.
	// The line is probably in another order, so its later names are compared with only one slot.
hashName:
	MOVQ $0, maxSkippedSlots-48(SP)
	XORL BX, BX
	XORL SIGN, SIGN

hashBlock:
	VMOVDQU   (FIELD)(BX*1), Y1
	VMOVDQU   -1(FIELD)(BX*1), Y2
	VPCMPEQB  scanTables_equals(TABLES), Y1, Y3
	VPCMPEQB  scanTables_backslash(TABLES), Y2, Y2
	VPANDN    Y3, Y2, Y3
	VPCMPEQB  scanTables_newline(TABLES), Y1, Y2
	VPOR      Y2, Y3, Y3
	VPMOVMSKB Y3, KIND
	MOVL      KIND, CX
	BTSL      $31, CX
	TZCNTL    CX, CX
	LEAL      1(BX)(CX*1), BX
	NEGQ      CX
	VPAND     scanTables_prefixMask+31(TABLES)(CX*1), Y1, Y1
	VMOVDQU   Y1, block-88(SP)
	HASH_WORD(block-88(SP), 0)
	HASH_WORD(block-80(SP), 8)
	HASH_WORD(block-72(SP), 16)
	HASH_WORD(block-64(SP), 24)
	MOVQ      SIGN, DX
	MULXQ     scanTables_nameMultipliers+32(TABLES), SIGN, DX
	XORQ      DX, SIGN
	TESTL     KIND, KIND
	JEQ       hashBlock

probeTable:
	MOVQ  dictionary-40(SP), DX
	MOVQ  dictionary_table+8(DX), CX
	DECQ  CX
	ANDQ  CX, SIGN
	MOVQ  dictionary_table(DX), DX
	MOVL  (DX)(SIGN*4), AX
	INCQ  SIGN
	SUBQ  $1, AX
	JCS   save
	MOVQ  AX, SLOT
	CMPL  BX, nameSlot_length(SLOTS)(SLOT*8)
	JNE   probeTable
	MOVL  nameSlot_offset(SLOTS)(SLOT*8), DX
	ADDQ  NAMES, DX
	XORL  CX, CX

compareHashedName:
	VMOVDQU   (FIELD)(CX*1), Y1
	VPCMPEQB  (DX)(CX*1), Y1, Y1
	VPMOVMSKB Y1, AX
	NOTL      AX
	TZCNTL    AX, AX
	ADDL      AX, CX
	CMPL      CX, BX
	JHS       parseValue
	CMPL      AX, $32
	JEQ       compareHashedName
	JMP       probeTable

	// The first CX bytes are equal. Names hold no newline, so those bytes are within the text.
compareLongName:
	ADDQ NAMES, DX

compareNextBlock:
	VMOVDQU   (FIELD)(CX*1), Y1
	VPCMPEQB  (DX)(CX*1), Y1, Y1
	VPMOVMSKB Y1, AX
	NOTL      AX
	TZCNTL    AX, AX
	ADDL      AX, CX
	CMPL      CX, BX
	JHS       parseValue
	CMPL      AX, $32
	JEQ       compareNextBlock
	JMP       nextSlot

	// CX is the length minus 1. Compare the value with "true" and "false" without a branch between them.
notNumber:
	MOVQ    END, BX
	SUBQ    CX, BX
	DECQ    BX
	CMPB    (BX), $0x39
	JLS     findExponent
	TESTL   CX, CX
	JEQ     letter
	SUBL    $3, CX
	CMPL    CX, $1
	JHI     save
	MOVL    $0x65757274, DX // "true"
	MOVQ    $0x65736c6166, BX // "false"
	CMOVQEQ BX, DX
	NEGQ    CX
	MOVQ    -4(END)(CX*1), BX
	LEAL    1(CX), PAYLOAD
	SHLL    $3, CX
	NEGL    CX
	ADDL    $32, CX
	BZHIQ   CX, BX, BX
	ORB     $0x20, BX // The first letter may be upper-case.
	CMPQ    BX, DX
	JNE     save
	MOVL    $const_scanKindBool, KIND
	JMP     putValue

	// The value starts at BX and ends at END, or at the plus sign there. Its mantissa is parsed again by itself.
findExponent:
	CMPL      exponentFlag-96(SP), $0
	JNE       save
	VPOR      scanTables_space(TABLES), Y0, Y1
	VPCMPEQB  scanTables_exponent(TABLES), Y1, Y1
	VPMOVMSKB Y1, DX
	TZCNTL    DX, DX
	CMPL      DX, CX
	JHI       save
	MOVL      DX, CX
	LEAQ      (BX)(CX*1), END
	MOVL      $const_scanExponentFlag, exponentFlag-96(SP)
	JMP       markCharacters

	// END is at the letter e. DX becomes the exponent of one or two digits, and KIND the scale.
applyExponent:
	MOVL    $0, exponentFlag-96(SP)
	SUBL    $const_scanExponentFlag, KIND
	CMPL    KIND, $const_scanMaxDigits
	JHI     save
	MOVBLZX 1(END), BX
	LEAL    -0x2b(BX), CX
	TESTL   $-3, CX                       // A plus or a minus sign gives 0.
	SETEQ   CX
	MOVBLZX CX, CX
	LEAQ    2(END)(CX*1), END
	MOVBLZX -1(END), DX
	SUBL    $0x30, DX
	CMPL    DX, $9
	JHI     save
	MOVBLZX (END), CX
	SUBL    $0x30, CX
	CMPL    CX, $9
	JHI     endExponent
	LEAL    (DX)(DX*4), DX
	LEAL    (CX)(DX*2), DX
	INCQ    END

endExponent:
	CMPB    (END), $0x2d
	JHS     save
	MOVL    DX, CX
	NEGL    CX
	CMPB    BX, $0x2d
	CMOVLEQ CX, DX
	SUBL    DX, KIND

raiseScale:
	CMPQ   PAYLOAD, $const_scanMaxShortMantissa
	JHI    save
	CMPL   KIND, $const_scanMaxDigits
	JLS    signedNumber
	JGT    save
	IMUL3Q $10, PAYLOAD, PAYLOAD
	INCL   KIND
	JMP    raiseScale

	// The value is one character. 't' and 'f' differ in bit 4.
letter:
	MOVBLZX -1(END), BX
	ORL     $0x20, BX
	MOVL    BX, PAYLOAD
	SHRL    $4, PAYLOAD
	ANDL    $1, PAYLOAD
	IMUL3L  $(0x74-0x66), PAYLOAD, DX
	ADDL    $0x66, DX
	CMPL    BX, DX
	JNE     save
	MOVL    $const_scanKindBool, KIND
	JMP     putValue

	// The number has 10 digits or more, leading zeros included. CX is its scale.
longNumber:
	VPEXTRD $1, X0, DX
	CMPL    DX, $922 // The mantissa must stay below 2^63.
	JHS     save
	MOVQ    $10000000000000000, BX
	IMULQ   BX, DX
	ADDQ    DX, PAYLOAD
	CMPL    KIND, $const_scanKindInt
	JHS     signedNumber
	CMPQ    PAYLOAD, $const_scanMaxShortMantissa
	JLS     signedNumber
	CMPB    -1(END), $0x30
	JEQ     trimZeros

	// divideByPowerOfTen. X2 keeps the mantissa, and CX becomes the negated exponent.
divide:
	VMOVQ      PAYLOAD, X2
	MOVQ       scanTables_powersOfFive(TABLES)(CX*8), BX
	LZCNTQ     BX, DX
	SHLXQ      DX, BX, BX
	SUBQ       DX, CX
	LZCNTQ     PAYLOAD, DX
	SHLXQ      DX, PAYLOAD, AX
	LEAQ       62(CX)(DX*1), CX
	MOVQ       AX, DX
	SHRQ       $2, DX
	SHLQ       $62, AX
	DIVQ       BX
	NEGQ       DX
	SETCS      DX
	ORB        DX, AX
	VCVTSI2SDQ AX, X2, X1
	VMOVQ      X1, AX
	SHLQ       $52, CX
	SUBQ       CX, AX
	RORXQ      $1, SIGN, DX
	ORQ        DX, AX

	// The magnitude is within the normal range of float32, so the low bits decide whether it is one.
	TESTL     $0x1fffffff, AX
	JNE       notFloat32
	VMOVQ     AX, X1
	VCVTSD2SS X1, X1, X1
	VMOVD     X1, PAYLOAD
	MOVL      $const_scanKindFloat32, KIND
	JMP       putValue

	// The number was printed with a fixed number of decimals. The point ends the loop.
trimZeros:
	TESTL CX, CX
	JEQ   divide
	MOVQ  END, BX

trimZero:
	MOVQ   $0xcccccccccccccccd, DX // The inverse of 5 modulo 2^64.
	SHRQ   $1, PAYLOAD
	IMULQ  DX, PAYLOAD
	DECL   CX
	DECQ   BX
	CMPB   -1(BX), $0x30
	JEQ    trimZero
	MOVL   CX, KIND
	CMPQ   PAYLOAD, $const_scanMaxShortMantissa
	JLS    signedNumber
	JMP    divide

notFloat32:
	VMOVQ   X2, DX
	MOVQ    DX, CX
	ADDQ    DX, DX
	SUBQ    SIGN, DX
	MOVL    $const_scanKindFloat64, BX
	SHRQ    $47, CX
	CMPQ    CX, $const_scanMaxDecimalPrefix
	CMOVQLS DX, PAYLOAD
	CMOVLHI BX, KIND
	JMP     putValue

// func findLinesAVX2(text *byte, lines *[lookaheadLines]lookahead, position, limit int, tables *scanTables) (count, end int)
TEXT ·findLinesAVX2(SB), NOSPLIT, $0-56
	MOVQ    text+0(FP), SI
	MOVQ    lines+8(FP), DI
	MOVQ    position+16(FP), AX
	MOVQ    limit+24(FP), R8
	MOVQ    tables+32(FP), TABLES
	VMOVDQU scanTables_space(TABLES), Y8
	VMOVDQU scanTables_newline(TABLES), Y9
	XORL    BX, BX                         // The count.
	JMP     checkEnd

skipSpace:
	INCQ AX

nextLine:
	CMPB (SI)(AX*1), $0x20
	JEQ  skipSpace
	MOVQ AX, lookahead_start(DI)

	// A line does not start with a space, so a byte precedes each one.
findPrefixEnd:
	VPMAXUB   (SI)(AX*1), Y8, Y0
	VPMAXUB   32(SI)(AX*1), Y8, Y1
	VPCMPEQB  Y8, Y0, Y0
	VPCMPEQB  Y8, Y1, Y1
	VPMOVMSKB Y0, CX
	VPMOVMSKB Y1, DX
	SHLQ      $32, DX
	ORQ       DX, CX
	TZCNTQ    CX, CX
	LEAQ      (AX)(CX*1), AX
	JCS       findPrefixEnd
	CMPB      (SI)(AX*1), $0x20
	JNE       endPrefix
	CMPB      -1(SI)(AX*1), $0x5c
	JNE       endPrefix
	INCQ      AX
	JMP       findPrefixEnd

endPrefix:
	MOVQ AX, lookahead_prefixEnd(DI)
	SUBQ $64, AX

findNewline:
	ADDQ      $64, AX
	VPCMPEQB  (SI)(AX*1), Y9, Y0
	VPCMPEQB  32(SI)(AX*1), Y9, Y1
	VPOR      Y0, Y1, Y2
	VPMOVMSKB Y2, CX
	TESTL     CX, CX
	JEQ       findNewline
	VPMOVMSKB Y0, CX
	VPMOVMSKB Y1, DX
	SHLQ      $32, DX
	ORQ       DX, CX
	TZCNTQ    CX, CX
	LEAQ      1(AX)(CX*1), AX
	ADDQ      $lookahead__size, DI
	INCQ      BX
	CMPQ      BX, $const_lookaheadLines
	JEQ       done

checkEnd:
	CMPQ AX, R8
	JLT  nextLine

done:
	MOVQ BX, count+40(FP)
	MOVQ AX, end+48(FP)
	VZEROUPPER
	RET
