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

// func burst(places []place)
TEXT ·burst(SB), NOSPLIT, $0-24
	MOVQ places_base+0(FP), SI
	MOVQ places_len+8(FP), DX
	SHLQ $4, DX
	ADDQ SI, DX
	MOVQ SI, DI

firsts:
	MOVQ (DI), AX
	PREFETCHT0 (AX)
	ADDQ $16, DI
	CMPQ DI, DX
	JNE  firsts

rests:
	MOVQ (SI), AX
	MOVQ 8(SI), CX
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
	ADDQ $16, SI
	CMPQ SI, DX
	JNE  rests
	RET
