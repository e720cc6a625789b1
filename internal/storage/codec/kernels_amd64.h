// Macros of the AVX-512 kernels.

// BEGIN_LOOP and END_LOOP enclose a loop over CX elements, with the index in BX.
// K1 selects the lanes of an iteration, so the last one accesses no memory beyond
// the arrays. They clobber AX and CX.
#define BEGIN_LOOP \
	XORL   BX, BX      \
	KXNORQ K0, K0, K1  \
	JMP    check       \
tail:                  \
	TESTQ  CX, CX      \
	JLE    done        \
	MOVQ   $-1, AX     \
	BZHIQ  CX, AX, AX  \
	KMOVQ  AX, K1      \
loop:

#define END_LOOP(lanes) \
	ADDQ $lanes, BX \
	SUBQ $lanes, CX \
check:              \
	CMPQ CX, $lanes \
	JGE  loop       \
	JMP  tail       \
done:

// REDUCE combines the eight quadwords of Z0 into AX. It clobbers Z0 and Z1.
#define REDUCE(operation) \
	VEXTRACTI64X4 $1, Z0, Y1 \
	operation     Y1, Y0, Y0 \
	VEXTRACTI128  $1, Y0, X1 \
	operation     X1, X0, X0 \
	VPSRLDQ       $8, X0, X1 \
	operation     X1, X0, X0 \
	VMOVQ         X0, AX

// SUM_PREFIXES adds to each quadword of Z0 the preceding ones. zero is a vector of zeros. It clobbers Z1.
#define SUM_PREFIXES(zero) \
	VALIGNQ $7, zero, Z0, Z1 \
	VPADDQ  Z1, Z0, Z0       \
	VALIGNQ $6, zero, Z0, Z1 \
	VPADDQ  Z1, Z0, Z0       \
	VALIGNQ $4, zero, Z0, Z1 \
	VPADDQ  Z1, Z0, Z0

// BROADCAST sets each quadword of vector to value. It clobbers AX.
#define BROADCAST(value, vector) \
	MOVQ         value, AX \
	VPBROADCASTQ AX, vector
