# `verify` gave no result in 190 s after an hour of load

**Found by** a model's [long run](../long-runs.md), which stopped the command.

**Suspected:** a hang. A digest that blocks on a paused node or on a disk has since been given timeouts, but that run had neither fault at its end.

**Smaller reproduction.** Three nodes and 12 shards on four cores of a busy machine, after `bench --profile tidy --turbines 3000 --preload 15m`, which stored 398 million readings.
Two runs of `verify` ended with equal digests, in 28 s and 24 s. They took 64 and 60 CPU seconds, or about 50 ns per reading and replica.

**Conclusion.** The long run had 16.1 billion readings on three replicas. At that rate they need 2,500 CPU seconds, which is 210 s on its 12 cores if all are busy.
So the command was most likely stopped before it could have finished. It prints nothing until the end without `--verbose`. The full size was not repeated.

**Change.** The manual now gives the rate. No code changed, so there is no test.
