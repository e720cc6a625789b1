//go:build !(go1.26 && !go1.27 && (amd64 || arm64) && !purego && !goexperiment.staticlockranking)

package runqueue

import "sync/atomic"

// spinningThreadCount is nil, which leaves all scheduling to the runtime.
var spinningThreadCount *atomic.Int32

func wakeThread() {}
