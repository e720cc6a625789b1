# Reusing the text of unchanged panels

This continues [latest-panels.md](latest-panels.md). Printing and sending JSON was a third of the CPU time on `fleet` with 1,000 dashboards.
