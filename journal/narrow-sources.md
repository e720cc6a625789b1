# Two million sources of one sensor each

Telegraf makes a source of each sensor, with a value and its quality. This continues [small-blocks.md](small-blocks.md).
