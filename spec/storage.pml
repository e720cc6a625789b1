/* One replica's WAL and manifest. */

#ifdef COMPACT_UNCOMMITTED
#define SEAL_LIMIT(r) SYNCED(r)
#else
#define SEAL_LIMIT(r) memory[r].commit
#endif

inline copy_segment(destination, source) {
	destination.first = source.first; destination.term = source.term;
	destination.value[0] = source.value[0]; destination.value[1] = source.value[1]
}

inline clear_segment(target) {
	target.first = 0; target.term = 0; target.value[0] = 0; target.value[1] = 0
}

inline truncate_after(r, index) {
	disk[r].last = index;
	for (j : disk[r].last + 1 .. MAX_INDEX) { ENTRY(r, j) = 0 }
}

/* Replaces the entries from flushed + 1 to index with one segment. */
inline seal(r, index) {
	SEGMENT_AT(r, index).first = disk[r].flushed + 1;
	SEGMENT_AT(r, index).term = ENTRY(r, index);
	for (j : disk[r].flushed + 1 .. index) {
		SEGMENT_AT(r, index).value[KEY_OF(POSITION(ENTRY(r, j), j))] = POSITION(ENTRY(r, j), j);
		ENTRY(r, j) = 0
	}
	disk[r].flushed = index
}

/* Merges the segment that ends at index with its neighbor in log order. */
inline merge_with_predecessor(r, index) {
	previous = 0;
	for (j : 1 .. index - 1) { previous = (SEGMENT_AT(r, j).first != 0 -> j : previous) }
	if
	:: previous != 0 && SEGMENT_AT(r, index).first != 0 ->
		for (k : 0 .. KEY_COUNT - 1) {
			if
			:: SEGMENT_AT(r, index).value[k] == 0 -> SEGMENT_AT(r, index).value[k] = SEGMENT_AT(r, previous).value[k]
			:: else
			fi
		}
		if
		:: SEGMENT_AT(r, previous).first < SEGMENT_AT(r, index).first -> SEGMENT_AT(r, index).first = SEGMENT_AT(r, previous).first
		:: else
		fi;
		clear_segment(SEGMENT_AT(r, previous))
	:: else
	fi
}

/* Adds the segment in `message`, which ends at index, to the manifest. The same
 * switch makes the state below it durable and drops the segments that it covers. */
inline switch_manifest(r, index) {
	if
#ifndef SKIP_FLUSH_BELOW_SEGMENT
	:: disk[r].flushed < message.segment.first - 1 -> seal(r, message.segment.first - 1)
#endif
	:: else
	fi;
	for (j : 1 .. index - 1) {
		if
		:: SEGMENT_AT(r, j).first >= message.segment.first -> clear_segment(SEGMENT_AT(r, j))
		:: else
		fi
	}
	copy_segment(SEGMENT_AT(r, index), message.segment);
	disk[r].flushed = index
}

/* Drops the entries that the manifest covers, and the later ones too unless the
 * entry at `flushed` has the segment's term. Runs after an install and at start. */
inline drop_covered_entries(r) {
	if
	:: disk[r].flushed > 0 && ENTRY(r, disk[r].flushed) != 0 && ENTRY(r, disk[r].flushed) != SEGMENT_AT(r, disk[r].flushed).term ->
		truncate_after(r, disk[r].flushed)
	:: disk[r].last < disk[r].flushed -> disk[r].last = disk[r].flushed
	:: else
	fi;
	for (j : 1 .. disk[r].flushed) { ENTRY(r, j) = 0 }
}

inline copy_disk(destination, source) {
	disk[destination].term = disk[source].term;
	disk[destination].vote = disk[source].vote;
	disk[destination].flushed = disk[source].flushed;
	disk[destination].last = disk[source].last;
	disk[destination].recovering = disk[source].recovering;
	disk[destination].lineage = disk[source].lineage;
	for (j : 0 .. REPLICA_COUNT - 1) { disk[destination].peer_lineage[j] = disk[source].peer_lineage[j] }
	for (j : 1 .. MAX_INDEX) {
		ENTRY(destination, j) = ENTRY(source, j);
		copy_segment(SEGMENT_AT(destination, j), SEGMENT_AT(source, j))
	}
}

inline clear_disk(r) {
	disk[r].term = 0; disk[r].vote = 0; disk[r].flushed = 0; disk[r].last = 0;
	disk[r].recovering = 0; disk[r].lineage = 0;
	for (j : 0 .. REPLICA_COUNT - 1) { disk[r].peer_lineage[j] = 0 }
	for (j : 1 .. MAX_INDEX) { ENTRY(r, j) = 0; clear_segment(SEGMENT_AT(r, j)) }
}
