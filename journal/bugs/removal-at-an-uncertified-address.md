# `node remove` exits with 1 after removing the node in its URL

**Found by** an independent model's test of the operator's tools, with TLS, a token and certificates for host names.

**Cause.** When the removed node exits, the command follows the progress at the other nodes' advertised IP addresses, which their certificates lack.

**Not built.** Asking for the members' common name fails, since a node then demands a client certificate. Verifying `localhost`, or no name, would send the admin token to any holder of a certificate from a shared authority.

**Change.** The error now says that the request has succeeded, and how to check its progress. A second URL avoids it.

**Fix.** The removed node reports its removal for 2 s before it exits, so the command needs no other node: `TestRemovalIsFollowedWhenOtherAddressesAreUncertified`.
