# A cluster deleted the last upload of its split-off side

**Found by** an independent model's run of the runbook for a split cluster, with tiering. Release 0.6.0 has the bug too.

**How it showed.** Old disks had been restored into the same directories, uploaded an object, and were stopped. After the grace period, the export from that side got 503.

**Cause.** A leader published its list only every 10 minutes. The other side saw a list without a foreign object, and took the upload for one of its own that was never listed.

**Fix.** A leader publishes after each new listing. A side that stops between the commit of a listing and that publication is still exposed, for the time of a few requests.

**Cost.** Each upload is followed by one collection: a listing of the directory, and a write, a read and a removal of the list.

**Test.** `TestUploadOfAnotherHistoryIsPublishedAtOnce`.
