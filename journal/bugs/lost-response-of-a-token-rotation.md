# A lost response to `token rotate --overlap 0` locked the operator out

**Found by** an independent model's review, and reproduced on a real node behind a proxy that drops the response.

**Symptom.** The only admin token had expired, and its replacement was never printed. Without TLS, only a restart with `--tls-dir` restored access.

**Cause.** One commit ended the old token and created the new one, whose secret exists only in the response.

**First fix.** The command rotated its own token with the default overlap, printed the replacement, and then revoked the old one. That left the first token and short overlaps exposed.

**Rejected.** Refusing the request, or extending the overlap in the server: both change documented behavior.

**Fix.** [The client generates the secret](../security.md#secrets-and-revocations).

**Missed at first.** A proxy that retries by itself returns only the second copy's 401, which the command took for a definite failure. It now looks the token up after any error response.

**Tests.** `TestLostResponseLosesNoSecret` and `TestRetryOfAProxyLosesNoSecret`.
