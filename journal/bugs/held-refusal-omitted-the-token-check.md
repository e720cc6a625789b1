# A held refusal omitted the time of the token check

- **Found by** a model's reading of the code, and then a test on a fake clock.
- **How it showed.** After a token check of 1 s, a write got its 503 after 4.5 s. The promise is 4 s.
- **Cause.** The 3.5 s of a held refusal began after the check.
- **Fix.** They include it, as the request's timeout does.
- **Test.** `TestHeldRefusalCountsTheTokenCheck`.
