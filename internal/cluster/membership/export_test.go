package membership

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
)

func (m *Member) JoinThrough(ctx context.Context, address string) (mapsync.HandshakeReply, error) {
	return m.joinThrough(ctx, address)
}

func (m *Member) CheckStoredIdentity(ctx context.Context) error { return m.checkStoredIdentity(ctx) }

func (m *Member) JoinThroughParent(ctx context.Context) error { return m.joinThroughParent(ctx) }
