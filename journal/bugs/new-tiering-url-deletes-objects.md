# Another URL for the same storage deleted every tiered object

**Found by** an independent model's test of tiering. It moved the directory, left a symbolic link, and ran `tiering set` with the new path. Within 10 s, 0 of 4 objects remained.

**Cause.** The collector compared whole URLs. Under the new prefix each object looked like an upload that was never listed, and neither the published lists nor the members' stubs matched.

**Fix.** All three comparisons use the object's name, which is unique. Members still send hashes of URLs, so the leader tries the name under each directory of its history.

**Cost.** None.

**Test.** `TestListedObjectStaysUnderAnotherURL`.
