//go:build !purego

#include "textflag.h"

// func Bytes(address unsafe.Pointer, length int)
TEXT ·Bytes(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), SI
	MOVQ length+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

line:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JB         line
	RET
