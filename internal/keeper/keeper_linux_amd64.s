#include "textflag.h"

#define SYS_read	0
#define SYS_close	3
#define SYS_clone	56
#define SYS_exit	60
#define SYS_prctl	157
#define CLONE_VM	0x100
#define PR_SET_NAME	15

// The child has its parent's memory and stack pointer, so it must write to nothing but
// registers. That is why this is not Go.

// func spawn(readEnd, writeEnd int, name *byte) (pid int)
TEXT ·spawn(SB), NOSPLIT, $0-32
	MOVQ	readEnd+0(FP), R12
	MOVQ	writeEnd+8(FP), R13
	MOVQ	name+16(FP), BX

	MOVL	$CLONE_VM, DI
	XORL	SI, SI
	XORL	DX, DX
	XORL	R10, R10
	XORL	R8, R8
	MOVL	$SYS_clone, AX
	SYSCALL
	TESTQ	AX, AX
	JZ	child
	MOVQ	AX, pid+24(FP)
	RET

child:
	MOVQ	R13, DI
	MOVL	$SYS_close, AX
	SYSCALL

	MOVL	$PR_SET_NAME, DI
	MOVQ	BX, SI
	MOVL	$SYS_prctl, AX
	SYSCALL

	// Nothing is ever written to the pipe, so the read needs no buffer.
	MOVQ	R12, DI
	XORL	SI, SI
	MOVL	$1, DX
	MOVL	$SYS_read, AX
	SYSCALL

	XORL	DI, DI
	MOVL	$SYS_exit, AX
	SYSCALL
	UNDEF
