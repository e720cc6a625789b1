package topology

// LogIndex numbers the entries of a shard's log from 1. Zero precedes every entry.
type LogIndex uint64

// Term numbers the elections of a shard. At most one replica leads in each. Zero precedes every election.
type Term uint64
