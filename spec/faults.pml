/* Crashes and disk faults. The witness is not stored: each fault sets the
 * recovering flag exactly when the witness is absent or ahead of the disk. */

#define MAY_LOSE_DATA(r) (!has_lost_majority && (lossy_replica == NOBODY || lossy_replica == r))

inline kill_process(r) {
	truncate_after(r, SYNCED(r));
	memory[r].unsynced_count = 0
}

inline reboot(r) {
	kill_process(r); disk[r].recovering = 1; start_process(r)
}

inline wipe_disk(r) {
	clear_disk(r); disk[r].recovering = 1; start_process(r)
}

inline inject_fault() {
	if
	:: d_step { FAULT_ALLOWED(RESTART) -> fault_count++; kill_process(actor); start_process(actor) }
	:: d_step { FAULT_ALLOWED(REBOOT) -> fault_count++; reboot(actor) }
	:: d_step { FAULT_ALLOWED(REBOOT) && actor == 0 -> fault_count++; reboot(0); reboot(1); reboot(2) }
	:: d_step {
		FAULT_ALLOWED(EMPTY_DISK) && MAY_LOSE_DATA(actor) ->
		fault_count++; lossy_replica = actor; wipe_disk(actor)
	}
	:: d_step {
		FAULT_ALLOWED(TWO_EMPTY_DISKS) && lossy_replica == NOBODY && SYNCED(actor) > 0 ->
		fault_count++; has_lost_majority = 1;
		peer = (actor + 1) % REPLICA_COUNT; wipe_disk(peer);
		peer = (actor + 2) % REPLICA_COUNT; wipe_disk(peer)
	}
	:: d_step {
		FAULT_ALLOWED(THREE_EMPTY_DISKS) && actor == 0 ->
		fault_count++; has_lost_majority = 1; wipe_disk(0); wipe_disk(1); wipe_disk(2)
	}
	/* A copy and the later return to it count as one fault. */
	:: d_step {
		FAULT_ALLOWED(OLD_DISK) && copy_owner == NOBODY ->
		fault_count++; copy_owner = actor;
		copy_disk(COPY, actor); truncate_after(COPY, SYNCED(actor)); skip
	}
	:: d_step {
		FAULT_ALLOWED(STALE_WITNESS) && copy_owner == NOBODY ->
		fault_count++; copy_owner = actor; copy_has_witness = 1;
		kill_process(actor); copy_disk(COPY, actor); reboot(actor)
	}
	:: d_step {
		copy_owner == actor && MAY_LOSE_DATA(actor) ->
		lossy_replica = actor;
		copy_disk(actor, COPY); clear_disk(COPY);
		if
#ifndef TRUST_OLD_DISK
		:: !copy_has_witness -> disk[actor].recovering = 1
#endif
		:: else
		fi;
		copy_owner = NOBODY; copy_has_witness = 0;
		start_process(actor)
	}
	fi
}
