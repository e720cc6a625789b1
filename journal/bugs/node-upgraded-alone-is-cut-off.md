# A node that was upgraded alone stayed cut off from peers of 0.5.0

**Found by** a model's review of the [minimum format](../minimum-format.md), and shown on real processes of three releases.

**How it showed.** A node with a disk from 0.4.0 started the newest release while its two peers of 0.5.0 were paused. It never became ready, and 0.5.0 no longer opened its directory.

**Cause.** It raised its own map from version 3 to the newest, as in an upgrade of all nodes, and a version never decreased. Its cluster was at version 5.

**Fix.** That raise is provisional, also across restarts. It excludes earlier releases as before, but the node writes only version 5, so a newer map with any supported version can replace it.
A handshake passes such a map to other members with an unsupported version, so that they do not take the raise for their cluster's.

**Tests.** `TestNodeUpgradedAloneAdoptsTheFormatOfItsCluster`, `TestProvisionalFormatStaysProvisionalAtAPeer`, `TestProvisionalFormatExcludesPeersUntilItIsReset`.

**Cost.** After an upgrade of all nodes from before 0.5.0, they write version 5 until the first controller has started.
