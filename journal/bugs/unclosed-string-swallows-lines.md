# An unclosed string swallowed valid lines

**Found by** an independent model's test of the write endpoints on real processes.

**Symptom.** After a line that was cut inside a string, the answer said that all other lines were stored. None of the next 1,000 was stored or listed.

**Cause.** The parser skips the strings of an invalid line, so that their content never parses as lines. It took any later quote before a space, a comma or a newline for the closing one,
also the opening quote of `status=" OK"`. If that later string began with a newline, the cut line even parsed as valid, with the lines between as its value.

**Fix.** Package `linesplit`. A string continues across a newline only if the text after its closing quote has the shape of a line's remainder, and the quote does not read as the opening one of a later line.
An invalid line that still spans newlines is listed with `last_line`, so that every line is stored or listed.

**Rejected:** ending every invalid line at its first newline. A too long or expired string with line protocol in it would then be stored as readings.

**Limit.** Two cut lines can form one well-formed line. Nothing distinguishes that from a string with newlines.

**Cost.** None for lines without newlines in strings.

**Tests.** `TestLinesAfterUnclosedStringAreStored`, `TestQuoteInLaterTagClosesNoString`, `TestInvalidLineWithMultilineStringIsListedWhole`. `TestMultilineStringMayEndInEqualsSign` checks that valid bodies keep their meaning.

**Found in the fix,** by an independent model's test of the write endpoints. If the later string began with a newline and ended with `=`, as Base64 does, its closing quote passed for an opening one, and the lines were swallowed again.
A quote now counts as an opening one only among the fields of a line, and if a closing one follows. `TestLinesAfterUnclosedStringAreStored` has those strings.

**A regression of that fix,** found by an independent model's test. A line that is cut right after its opening quote has no closing one. That quote then closed a string that began
at the end of an earlier, valid string with newlines and a final `=`, and the lines between were lost. A closing quote is now required only if a comma or a number follows the quote.
`TestLinesBeforeUnclosedStringAreStored` shows it.

**What remains,** by reading. These inputs have two parses, and the parser chooses one:

- After a string with newlines and a final `=`, a cut string whose content reads as fields or a timestamp.
- After a cut string, a line without a timestamp whose last string starts with a newline and ends like `a b=`.
- After a cut string, a comment that ends in its only quote, or a string that starts with a newline and whose last line starts with `#`. Such a body can be valid line protocol, and then gets 204.
  This case was reproduced on a real node. Refusing such a body would change the meaning of valid requests. `TestLinesBeforeAClosingQuoteAreStringContent` shows it.

## Retries across the upgrade

**Found by** an independent model's test, on real processes. 0.4.0 stored a batch and swallowed some of its lines, and the batch was retried with its ID after the upgrade.
If a swallowed line had the greatest timestamp, the batch applied again and undid a correction, which is a regression. Otherwise the retry was a duplicate, and those lines were neither stored nor listed.

**Cause.** A batch record is filed under the greatest timestamp of the lines that parse, and the fix changed which lines do.

**Fix.** `linesplit.Rule` keeps the two earlier rules. A request with an ID and an unclosed string that 0.4.0 would close is parsed under each.
If the greatest timestamps differ, the node looks the batch up under each, with a command that no leader appends. A part that is found becomes a retry of that parse, and its other lines are listed as `earlier_attempt`.
No log entry or record changes. `Absent` waits for a majority, since a deposed leader may lack the record. Earlier leaders would append a lookup, so before format version 5 such a request gets 503.

| Rejected, by reading | Problem |
|---|---|
| Compute the timestamp with the parser of 0.4.0 | The record would expire before the batch's later readings, and 403ef11 has a third parse |
| Search by content hash alone | Records are sorted by time, so each such request would read all of a shard's records |
| After a successful lookup, send an ordinary retry | A memtable matches any timestamp up to its greatest. After a flush the retry would miss the record and apply, so it is a lookup too |

**Cost.** Only for such requests: two or three round trips, and 503 during the upgrade.

**Tests.** `TestBatchWithACutStringAppliesOnceAcrossUpgrade`, `TestFailedLookupStoresNothing`, `TestLookupNeedsFormat5`, `TestLookupIsNeverAppended`, `TestFinalRefusalWaitsForAMajority`.

**Open.** If a newer rule's timestamp finds the record too, because it is in the same tick of about a second or the record's memtable has a later one, the retry is a plain duplicate.
The lines that the earlier release dropped are then neither stored nor listed. A record does not name its parser, and listing lines that may be stored would make a client write them twice.
`TestKnownIssueRetryAfterUpgradeOmitsLinesAfterACutString` shows it.

**Also open.** An independent model's reading suggested that such a retry can list a stored line. On real processes, that happened to 13 lines of 8,000 random batches in which a third of the lines were cut.
Several cut strings pair up differently under each rule, so a line that 0.4.0 stored can lie within an invalid line with `last_line`. Sending it again under a new ID can undo a correction.
No fix was built: the record does not name its parser, and such a line has no row, so its shard is not even asked. `TestKnownIssueRetryAfterUpgradeListsAStoredLine` shows it.

## Late answers to large batches

**Found by** an independent model's test on real processes. The fix above parsed the whole body three more times, so every attempt of a body of 80 MB timed out.
Excluding those parses from the deadline made one cut string delay the answer to 115 MB from 1 to 5 s.

**Fix.** One parse follows all rules. An earlier rule parses only the lines at which it may differ, until it starts a line where the current rule does.

**Cost.** One branch per line, not measured. On three cores of an overloaded machine, the retry of 98 MB with one cut string took 3.4 to 3.9 s instead of 7.0 to 7.6 s, and 2.1 to 2.6 s without a cut string.

| Failed attempt | Problem |
|---|---|
| Never extend the deadline | With 850,000 or more cut strings, 11 of 12 attempts got 503, after over 4 s anyway. So the time for the lines that are parsed again still extends it |
| Start an earlier rule from the batch's greatest timestamp so far | A large batch is parsed again without the cache, and kept the timestamp of its first parse. Its retry undid a correction. Found by reading, before the commit |

**Checks.** `TestEarlierParsesEqualParsesOfTheWholeBody` also passed with 3 million bodies. For 8,000 batches that 0.4.0 had stored, the answers to the retries equaled those of 3d44c85.

**Tests.** That one, `TestEarlierParsesDoNotCountAgainstTheDeadline` and `TestBatchThatIsParsedAgainWithoutTheCacheAppliesOnceAcrossUpgrade`.
An independent model's mutation test showed that the deadline test accepted any positive extension. It now injects a clock that advances with the parsed bytes, and requires the exact extension:
1 ns per call, half the time, and 1 ns too much each fail it.

**Since the [minimum format](../minimum-format.md),** the code and the `TestKnownIssue` tests above that concern releases before 0.5.0 are gone. docs/installation.md lists what an upgrade still needs.

## Two cut lines with status 204

**Found by** an independent model's test on real processes. One line was cut inside its string, and a later one right after its opening quote. The 100 whole lines between them became a string, with status 204.

**Cause.** That body is also a valid line without a timestamp, byte for byte. No parser can store both meanings.

**Fix.** `linesplit.JoinsCutLines` makes that line invalid if it has no timestamp, its last string holds a whole line, and that string ends like a line up to a field's `=`.
The answer is 400, and lists the whole range with `last_line`. A batch with an ID never stores a line without a timestamp, so no retry changes its greatest timestamp across the upgrade. Nor does `import`.

**Rejected:** storing the lines in between. Text inside a valid string could then write readings.

**Cost.** A valid string of exactly that shape needs a timestamp. Other lines pay nothing unless a string has two newlines and a final `=`.

**What remains.** If the text after the later quote reads as a timestamp or as fields, the body is what a client library sends for a valid string. Refusing it would leave no way to write that string.
`TestLinesBeforeAClosingQuoteAreStringContent` shows it.

**Tests.** `TestWholeLinesBetweenTwoCutLinesAreListed`, `TestStringThatResemblesCutLinesStaysValid`.
