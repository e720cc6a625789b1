# Bulk reads: Arrow, the wide layout and Parquet

An export of 106 million readings as Parquet took 42 s on one core of one node. `--wide` held the whole table in the client's memory.
