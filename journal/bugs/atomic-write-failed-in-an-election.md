# A write with accept_partial=false got 503 during an election

**Found by** an independent model's test that paused a leader. All 10 writes got "the record of the batch ID was not found", while ordinary writes waited for the new leader.

**Cause.** The router resent the check to the new leader. It turned the answer `Absent` into `Unknown`, as it does with every refusal after an unanswered attempt, since that attempt may have been appended. `checkParts` then rejected the request.

**Fix.** No leader appends a command with `IsLookup`, so an unanswered attempt of one leaves nothing uncertain, and its resend searches no log. That covers checks and the lookups of batch IDs, refusals and scopes.
Every other command keeps the outcome `Unknown`. All 10 writes get 204.

**Test.** `TestOnlyALookupHasACertainOutcomeAfterALostAttempt`, which has the cases of writes too.
