# A compressed large write never succeeded behind nginx

**Found by** an independent model's test of the supplied proxy files.

**How it showed.** 111 MB of lines got 204 after 7 s. As 6 MB of gzip they got 504 after 4.5 s at every attempt, although they were stored.

**Cause.** The file chose its long timeout from `Content-Length` alone.

**Fix.** A compressed body gets it from 1 MB on (`TestNginxTimeoutsOfWrites`).

**What remains.** nginx chooses before it has read a chunked body, so such a body always gets 4.5 s. Telegraf sends chunks, and needs the short timeout to leave a paused node.
Repeating a timed-out write with the long timeout was rejected: the proxy would send twice what the client sent once.
