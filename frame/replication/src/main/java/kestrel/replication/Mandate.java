package kestrel.replication;

import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;

/**
 * What an elected member hands to its {@link LogAuthor} once it has applied its whole log: the term's replication, the
 * log to append to, and the state at the log's end.
 */
record Mandate(Leader leader, ReplicatedLog log, AppliedState state) {}
