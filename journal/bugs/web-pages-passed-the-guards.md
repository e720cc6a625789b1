# A web page passed as a node, and read values from statuses

**Found by** an independent model's test of access control with Chromium.

**How it showed.** After DNS rebinding, a page read the cluster ID from the peer address's refusals, passed its checks, and made the node call an address of its choice.
Without rebinding, a page of another origin found a stored value in 11 requests, from the `load` and `error` events of an `<object>` with a PromQL query.

**Cause.** The peer listener recognized a browser only by `Origin`, which a same-origin GET lacks. The HTTP listener admitted reads of other origins, because a page cannot see their bodies.

**Fix.** Both listeners use package `webguard`. The peer listener refuses every request of a browser, and every GET that is not an upgrade. It checks no `Host`, since nodes may reach each other under any name.
The HTTP listener refuses a read that the browser marks as cross-origin, unless the page has supplied a token.

That alone was not enough: browsers mark only requests to HTTPS and loopback URLs. So a browser may not use `0.0.0.0`, and responses to browsers forbid embedding.
With the node under a host name, Chromium found the value on 0.6.0, and got `error` for every query afterwards. For such URLs a page can still time a query of a node without tokens.
Comparing `Origin` with `Host`, as for writes, would have refused the console behind a proxy that rewrites `Host`.

**Cost.** A link from another site to a query's URL needs a token in it. Links to the console work.

**Tests.** `TestWebPageLearnsNoIdentity`, `TestWebPagesCannotUseANodeWithoutTokens`, `TestPageOfAnotherOriginReadsOnlyWithItsOwnToken`.
