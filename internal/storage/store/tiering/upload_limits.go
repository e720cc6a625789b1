package tiering

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// updateUploadLimits bounds the upload times that are in the future. An upload has ended by the time at which a collection first sees
// its listing. A limit ends once the stored time is plausible, because the collector's own clock may have been behind.
func (c *collection) updateUploadLimits() {
	latestSeconds, limits := c.latestTime.Unix(), map[topology.LogIndex]int64{}
	for _, listing := range c.history {
		if listing.UploadSeconds > latestSeconds {
			limits[listing.Index] = min(c.getUploadSeconds(listing), latestSeconds)
		}
	}
	c.uploadLimits = limits
}

// getUploadSeconds returns an upper bound of the Unix time of listing's upload.
func (c *collection) getUploadSeconds(listing *segment.Listing) int64 {
	if limit, isLimited := c.uploadLimits[listing.Index]; isLimited {
		return limit
	}
	return listing.UploadSeconds
}

// limitExpiry returns expirySeconds, which is from the name of listing's object, unless the upload time has a limit.
// The longer of the uploader's and the present grace period then starts at that limit.
func (c *collection) limitExpiry(expirySeconds int64, listing *segment.Listing) int64 {
	graceSeconds := max(expirySeconds-listing.UploadSeconds, int64(c.settings.Grace/time.Second))
	return min(expirySeconds, c.getUploadSeconds(listing)+graceSeconds)
}
