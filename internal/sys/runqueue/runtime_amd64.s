//go:build go1.26 && !go1.27 && !purego && !goexperiment.staticlockranking

#include "textflag.h"

// func locateScheduler() *schedulerPrefix
TEXT ·locateScheduler(SB), NOSPLIT, $0-8
	LEAQ runtime·sched(SB), AX
	MOVQ AX, ret+0(FP)
	RET
