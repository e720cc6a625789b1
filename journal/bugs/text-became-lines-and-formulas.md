# A tenant's text became another farm's reading, or a formula

**Found by** an independent model's test of scoped tokens.

| How it showed | Cause | Fix |
|---|---|---|
| After `export --format line` and `import`, a line inside farm a's string had replaced a reading of farm b | The closing quote of a string with a newline and a final `=` [can read as an opening one](unclosed-string-swallows-lines.md). It does so only if the next quote opens no string, as one in a name | The export fails at a name with a quote while the last string is of that kind |
| `query states --format line` wrote the invalid tag `_state=` | An empty string is a state | The tag is omitted |
| InfluxQL's CSV had cells such as `=3+3` | It had its own copy of `appendCSVText`, without the guard | Both use one function |

Refusing every such string was rejected: Base64 text of several lines ends in `=`, and exports correctly.

**Tests.** `TestLineExportImportsExactlyOrIsRefused`, which failed at its 301st export without the fix, and `TestCSVHasNoFormulas`.
