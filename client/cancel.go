package client

import (
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
)

// Cancel settles a batch that an earlier Client has abandoned: once it returns nil, no attempt of that Client takes effect any more.
// batch must have the same ID and rows. isApplied reports whether a shard had already applied its part, which stays.
// Sending the batch again afterwards stores the other parts.
func (c *Client) Cancel(ctx context.Context, batch *Batch) (isApplied bool, err error) {
	if batch.ID == "" || batch.hasAlias {
		return false, errors.New("only a batch with an ID and without a bucket alias can be canceled")
	}
	var deliveries []*delivery
	plan := &deliveryPlan{
		client: c, id: batch.ID, rows: slices.Clone(batch.rows), fingerprint: xxh3.Hash(batch.rows),
		changesShards: true, isCancellation: true, deliveries: &deliveries,
	}
	result := make(chan error, 1)
	go func() {
		_, err := deliverRows(plan)
		result <- err
	}()
	select {
	case err := <-result:
		return len(listContinuedRows(deliveries, underSameID)) > 0, err
	case <-ctx.Done():
		return false, c.explainTimeout(ctx)
	}
}
