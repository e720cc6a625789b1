# Numbers after an outage became strings

**Found by** an independent model's reproduction on real processes. After 2,100 error texts, 6,900 numbers of `Yaw error` were strings.

**Cause.** The sample gave the type.

**Fix.** The whole file does.

**Cost.** Where numbers are the majority, rows with an error text are rejected and listed; `--missing` accepts them.

**Test.** `TestColumnRolesNeedEvidence`.
