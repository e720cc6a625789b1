# A backlog of entries never passed a slow link

**Found by** a run of real processes behind a proxy that limits the rate to 256 kbit/s.

**Symptom.** 24 entries of 280 kB were unfinished after 300 s. The frame connection timed out again and again.

**Cause.** A leader sent up to 24 MiB at once. The proxy kept its receive window closed for over 2 s, and `TCP_USER_TIMEOUT` ended the connection, which lost the frame in transit.

**Fix.** The entries in transit to a peer follow the link's rate ([slow-links.md](../slow-links.md#entries)). One entry can still close a window, so a closed window now ends the connection only after 2 s without a frame from the peer.
A paused peer is thus dropped after 2 to 2.5 s, and lost packets keep the kernel's timeout. The same backlog takes 260 s, at 81% of the link.

**Tests.** `TestEntriesInFlightFitASlowLink`, `TestBacklogOfEntriesFillsALinkOfAnyRate`, `TestLostReceiptStopsNoReplication`, `TestClosedWindowOfAPeerThatSendsLosesNoFrame`, `TestClosedWindowOfASilentPeerEndsTheConnection`.
