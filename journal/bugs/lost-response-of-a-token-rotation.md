# A lost response to `token rotate --overlap 0` locked the operator out

**Found by** an independent model's review, and reproduced on a real node behind a proxy that drops the response.

**Symptom.** The only admin token had expired, and its replacement was never printed. Without TLS, only a restart with `--tls-dir` restored access.

**Cause.** One commit ended the old token and created the new one, whose secret exists only in the response.

**Fix.** For the token that it authenticates with, the command rotates with the default overlap, prints the replacement, and then uses that to revoke the old token. After a lost response it can be repeated. The unseen replacement stays in `token list` until it is revoked.

**Rejected.** Refusing the request, or extending the overlap in the server: both change documented behavior.

**Test.** `TestRotationWithoutOverlapIsRepeatableAfterALostResponse`.

**Cost.** A second request. If the command fails or is killed between the two, the old token stays valid for up to a day.

**What remains.** A direct API call with `overlap=0`, an overlap that ends before the retry, and the creation of the first token can still lose the only admin token (`TestKnownIssueLostResponseLosesTheOnlyAdminToken`). A fix needs secrets that the client chooses or acknowledges.
