# A node could not start because its port was in use

**Found by** a model's benchmark: two of three machines could not start 24 nodes ([release-measurements.md](../release-measurements.md)). A model's review of the tests' ports found two more causes of the same error.

## Nodes on one machine

**Cause.** The kernel can give a peer connection the port of a node that has not started yet as its source port. The listener sets `SO_REUSEADDR`, but Linux shares a port only if both sockets do.
The benchmark's ports begin at 18086, so this needs a wider ephemeral range than the default. That of the failed machines was not recorded, so the cause is reproduced but not proven for them.

**Fix.** Peer connections set `SO_REUSEADDR`. Connections of other programs can still hold a port, so the manual says which ports to choose.

Nodes that failed to start, of 24 with ports above 17000, in a network namespace:

| Ephemeral range | Starts | Before | After |
|---|---|---|---|
| 32768 to 60999 | 12 | 0 | 0 |
| 16000 to 65535 | 12 | 1 | 0 |
| 17000 to 19000 | 3 | 15 | 0 |

**Cost.** One system call per connection.

**Test.** `TestSourcePortOfAPeerConnectionAcceptsAListener`.

## The harness's proxies

**Wrong guess:** that the harness's ports collide. They are below the ephemeral range, on a random loopback address.

**Cause.** A child that a parallel test has forked holds copies of all descriptors until its exec. A closed proxy then still listened when its node restarted.
16 parallel tests that restarted a stub 100 times each, on four busy cores, got the error 93 times.

**Fix.** The harness shuts a listener down before it closes it. The same load then gave no error in 4,800 restarts.

**Test.** `TestClosedListenerFreesItsPortBesideACopyOfItsDescriptor`.

## Package tests

**Cause.** The tests of `metadata` and `httpapi` closed an ephemeral port of 127.0.0.1 and listened on it again. A test of another package could take it meanwhile.
Beside a process that opened 200 listeners a second, one of five runs of `metadata` failed.

**Fix.** They use a random loopback address, `transporttest.ChooseAddress`.
