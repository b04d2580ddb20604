package kestrel.replication;

import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;

/** What a member leads with, once it has been elected and has applied its whole log. */
record Mandate(Leader leader, ReplicatedLog log, AppliedState state) {}
