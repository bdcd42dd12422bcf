#include "textflag.h"

// func lines(p unsafe.Pointer, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVD p+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func burst(places []place)
TEXT ·burst(SB), NOSPLIT, $0-24
	MOVD places_base+0(FP), R2
	MOVD places_len+8(FP), R3
	ADD  R3<<4, R2, R3
	MOVD R2, R4

firsts:
	MOVD.P 16(R4), R0
	PRFM   (R0), PLDL1KEEP
	CMP    R3, R4
	BLO    firsts

rests:
	LDP.P 16(R2), (R0, R1)
	ADD   R0, R1
	AND   $~63, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	CMP  R3, R2
	BLO  rests
	RET
