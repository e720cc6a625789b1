package http1

import "context"

// clientContext checks its socket whenever a caller asks whether it has ended.
type clientContext struct {
	context.Context
	cancel context.CancelFunc
	socket tcpSocket
}

// WithDisconnectCheck returns a child of a request's context whose Done and Err reflect every disconnect that the kernel has received.
// The request's own context is canceled only later, so a node that resumes from a pause would complete a short request first.
func WithDisconnectCheck(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	if owner, isServed := parent.Value(connectionKey{}).(*connection); isServed {
		ctx = &clientContext{ctx, cancel, owner.findTCPSocket()}
	}
	return ctx, cancel
}

func (c *clientContext) checkSocket() {
	if c.socket.IsClosedByPeer() {
		c.cancel()
	}
}

func (c *clientContext) Done() <-chan struct{} {
	c.checkSocket()
	return c.Context.Done()
}

func (c *clientContext) Err() error {
	c.checkSocket()
	return c.Context.Err()
}

// IsClientDisconnected reports whether the client of the request with ctx has closed its connection.
func IsClientDisconnected(ctx context.Context) bool {
	owner, isServed := ctx.Value(connectionKey{}).(*connection)
	return isServed && owner.findTCPSocket().IsClosedByPeer()
}
