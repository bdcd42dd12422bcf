#include "textflag.h"

// func lines(p unsafe.Pointer, size uintptr)
//
// The first, middle and last bytes cover up to three lines without a branch that
// depends on the alignment.
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), AX
	MOVQ size+8(FP), CX
	PREFETCHT0 (AX)
	PREFETCHT0 -1(AX)(CX*1)

long:
	CMPQ CX, $128
	JLS  short
	ADDQ $64, AX
	SUBQ $64, CX
	PREFETCHT0 (AX)
	JMP  long

short:
	SHRQ $1, CX
	PREFETCHT0 (AX)(CX*1)
	RET
