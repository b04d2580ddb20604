/*
 * The order log over two funds partitions (docs/partitions.md). Each of the three logs is taken as what replication.pml shows it to be:
 * a sequence whose committed part never changes, and whose tail a new leader may have any prefix of.
 * A partition or the order log that is away is one that takes no step.
 */
#ifndef BATCHES
#define BATCHES 2
#endif
#ifndef FAILOVERS
#define FAILOVERS 2
#endif
#define ENTRIES (2 * BATCHES + FAILOVERS)
/* A stamp is a time, and then the partition. */
#define NEXT(after, p) ((after) + 1 + ((after) + 1 + (p)) % 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Batches count from one. */
typedef Partition { byte committed; byte trimmed; byte stamp[BATCHES + 1] };
Partition part[2];

typedef Entry { byte source; byte batch; byte stamp };
Entry entry[ENTRIES + 1];
byte end, commit;
byte cursor[2];   /* The leader's: the last batch of each source in its log. */
byte receipt[2];  /* The same in the committed part. */

byte matched;     /* Entries that the shard has applied, and told clients of. */
byte applied[2];

byte readBatch;   /* The batch of partition 0 that a read waits behind. */
byte toldBefore;
byte taken;       /* Entries whose results that partition has. */

inline commitBatch(p, lead) {
  part[p].committed++;
  part[p].stamp[part[p].committed] = NEXT(part[p].stamp[part[p].committed - 1] + lead, p);
  printf("step: partition %d commits batch %d\n", p, part[p].committed)
}

inline order(p) {
  assert(cursor[p] >= part[p].trimmed);
  cursor[p]++;
  end++;
  entry[end].source = p;
  entry[end].batch = cursor[p];
  entry[end].stamp = MAX(part[p].stamp[cursor[p]], NEXT(entry[end - 1].stamp, p));
  printf("step: batch %d of partition %d is appended\n", cursor[p], p)
}

inline failOver() {
  do
  :: end > commit -> entry[end].source = 0; entry[end].batch = 0; entry[end].stamp = 0; end--
  :: break
  od;
#if defined(RESUME_FROM_RECEIPTS)
  cursor[0] = receipt[0]; cursor[1] = receipt[1];
#elif !defined(KEEP_OLD_CURSORS)
  cursor[0] = 0; cursor[1] = 0;
  for (i : 1 .. end) { cursor[entry[i].source] = entry[i].batch }
  i = 0;
#endif
  printf("step: a new leader has %d entries\n", end)
}

#ifdef TRIM_WHAT_IS_APPENDED
#define PIN(p) cursor[p]
#else
#define PIN(p) receipt[p]
#endif

#ifdef READ_WAITS_FOR_OWN_STAMP
#define READ_IS_CLEAR (entry[taken].stamp >= part[0].stamp[readBatch])
#else
#define READ_IS_CLEAR (receipt[0] >= readBatch && entry[taken].stamp >= entry[commit].stamp)
#endif

active proctype venue() {
  byte failovers, i;
  do
  :: atomic { part[0].committed < BATCHES -> commitBatch(0, 0) }
  :: atomic { part[1].committed < BATCHES -> commitBatch(1, 0) }
  /* Its clock is ahead. */
  :: atomic { part[1].committed < BATCHES -> commitBatch(1, 2 * BATCHES) }
  :: atomic { end < ENTRIES && cursor[0] < part[0].committed -> order(0) }
  :: atomic { end < ENTRIES && cursor[1] < part[1].committed -> order(1) }
  :: atomic { commit < end -> commit++; receipt[entry[commit].source] = entry[commit].batch }
  :: atomic { failovers < FAILOVERS -> failovers++; failOver() }
  :: atomic { part[0].trimmed < PIN(0) -> part[0].trimmed = PIN(0) }
  :: atomic { part[1].trimmed < PIN(1) -> part[1].trimmed = PIN(1) }
  :: atomic {
       matched < commit -> matched++;
       printf("step: the shard applies entry %d\n", matched);
       applied[entry[matched].source]++;
       assert(entry[matched].batch == applied[entry[matched].source]);
       assert(entry[matched].stamp > entry[matched - 1].stamp);
#ifdef FIND_ISOLATION
       assert(!(applied[0] == BATCHES && part[1].committed == 0));
#endif
     }
  :: atomic {
       readBatch == 0 && part[0].committed < BATCHES -> toldBefore = matched;
       printf("step: a read comes\n");
       commitBatch(0, 0);
       readBatch = part[0].committed
     }
  :: atomic { readBatch > 0 && taken < matched -> taken++ }
  :: atomic { readBatch > 0 && READ_IS_CLEAR -> assert(taken >= toldBefore) }
  od
}
