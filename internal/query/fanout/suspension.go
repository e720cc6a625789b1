package fanout

import "context"

// Suspender is the admission of a query. Its wait for the directory says nothing about this node's load, and must keep no other query out.
type Suspender interface {
	// Suspend is safe for concurrent use. The caller calls resume, unless that is nil, after its wait.
	// resume waits until the query may run, or until its context ends. That context must end if the caller abandons the read.
	Suspend() (resume func(context.Context))
}

type suspenderKey struct{}

// WithSuspender returns a context whose reads suspend suspender while they wait for the directory.
func WithSuspender(ctx context.Context, suspender Suspender) context.Context {
	return context.WithValue(ctx, suspenderKey{}, suspender)
}

// suspendAdmission returns nil unless it has suspended the Suspender of ctx.
func suspendAdmission(ctx context.Context) (resume func(context.Context)) {
	if suspender, found := ctx.Value(suspenderKey{}).(Suspender); found {
		return suspender.Suspend()
	}
	return nil
}
