# Moved, replaced and removed nodes at their start

**Found by** an independent model's reproductions on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two nodes that rebooted at new addresses never met | An address spread only from its owner or through the metadata group, which needed both | A hello tells a moved node where others have moved. It greets those addresses, and still takes only the owner's word | `TestTwoMovedNodesFindEachOtherThroughAThird` |
| The old machine of a replaced node ran beside its replacement | It checked its name against its own old map, and its first hello displaced the other | It first fetches the map without naming itself. A running node checks again before it changes the map's address, and exits; the other announces itself anew | `TestOldMachineOfAReplacedNodeIsRefused` |
| A removed seed started again | The removal was not saved, and only seeds were asked | The file `removed`, and that first fetch also asks members | `TestRemovedNodeIsRefusedWithoutAnyPeer` |

**Cost.** A start takes up to a second longer if no peer answers.
