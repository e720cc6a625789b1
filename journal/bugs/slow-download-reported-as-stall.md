# A slow download was reported as a move without progress

**Found by** an independent model's reading of the warning for stalled moves. Shown with the controller's monitor and a simulated clock, not on real processes.

**Cause.** Only a smaller lag counted as progress, and a learner's lag falls only when a whole segment is installed.

**Fix.** A replica reports the bytes of its running download. They count as progress while they exceed the most that a download has received since the lag last fell.
A total of all downloads would have hidden a download that fails again and again, and a learner that is slower than the writes. The rule that cancels a move is unchanged.

**Test.** `TestSlowDownloadIsNoStalledMove`.
