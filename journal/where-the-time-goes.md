# Where the time goes on 360 machines

## Questions

This version has run on at most 12 machines. One machine cannot show what separate networks, disks and slow hosts do to the tail.

1. Do 48 one-core machines meet their targets, and is anything broken that a larger run would only repeat?
2. On 360, where does the time of the main job go, in each phase? At which load does it break, and why?
3. Do 48 machines keep every reading through 20 minutes of bursts, faults and tiering?
4. Only if those are sound: do about 1,000 machines form within a minute, and start without a stall?
