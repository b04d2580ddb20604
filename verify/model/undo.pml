/*
 * One member's state beside its log (docs/replication.md). The group is taken as what replication.pml shows it to be: a sequence whose
 * committed part never changes, and which every leader holds. The other two members may commit this one's entries without its knowledge.
 * An entry is a number that no other has, and a state is the sequence of entries that it has applied.
 */
#ifndef LENGTH
#define LENGTH 3
#endif
#ifndef ENTRIES
#define ENTRIES 5
#endif

/* Positions count from one. */
byte chosen[LENGTH + 1], commit;      /* The group's committed log. */
bool restsOnUs[LENGTH + 1];           /* The commit counted this member's copy. */
byte log[LENGTH + 1], end, known;     /* This member's log, and how much of it is known to be committed. */
byte state[LENGTH + 1], applied;
bool undoable[LENGTH + 1];
byte snapshot[LENGTH + 1], captured;  /* One that is being written. */
bool elected;
byte made, undos, i;

inline apply() {
  applied++;
  state[applied] = log[applied];
  undoable[applied] = applied > known
}

inline cut(to) {
  do
  :: end > to -> assert(!restsOnUs[end]); log[end] = 0; end--
  :: else -> break
  od;
#ifndef SNAPSHOT_OUTLIVES_UNDO
  do
  :: captured > to -> for (i : 1 .. LENGTH) { snapshot[i] = 0 }; captured = 0
  :: else -> break
  od;
#endif
  do
  :: applied > to -> assert(undoable[applied]); state[applied] = 0; undoable[applied] = false; applied--; undos = 1
  :: else -> break
  od
}

/* This member's log has the whole of the committed one. */
#define IS_CURRENT (end >= commit && log[commit] == chosen[commit])

active proctype member() {
  do
  :: d_step { !elected && IS_CURRENT -> elected = true; printf("step: it is elected\n") }
  :: d_step {
       elected -> elected = false;
       printf("step: it is deposed\n");
#ifdef CUT_WHEN_DEPOSED
       cut(known); skip
#endif
     }
  :: d_step {
       applied < (elected -> end : known) -> apply();
#ifdef TAIL_NOT_RECORDED
       undoable[applied] = false;
#endif
       printf("step: it applies position %d\n", applied)
     }
  :: d_step {
       elected && applied == end && end < LENGTH && made < ENTRIES ->
       made++; end++; log[end] = made; apply();
#ifdef FORGET_WHEN_SYNCED
       undoable[applied] = false;
#endif
       printf("step: it decides entry %d\n", made)
     }
  :: d_step {
       IS_CURRENT && end > commit -> commit++; chosen[commit] = log[commit]; restsOnUs[commit] = true;
       printf("step: its entry at %d commits\n", commit)
     }
  :: d_step {
       commit < LENGTH && made < ENTRIES -> made++; commit++; chosen[commit] = made;
       printf("step: the others commit entry %d\n", made)
     }
  :: d_step {
       known < commit && log[known + 1] == chosen[known + 1] -> known++; undoable[known] = false;
       printf("step: it learns that position %d has committed\n", known)
     }
  :: d_step {
       !elected && known < commit && log[known + 1] != chosen[known + 1] ->
       cut(known); end++; log[end] = chosen[end];
       printf("step: a leader sends it the committed entry at %d\n", end)
     }
  :: d_step {
       !elected && IS_CURRENT && commit < LENGTH && made < ENTRIES ->
       cut(commit); made++; end++; log[end] = made;
       printf("step: a leader sends it a new entry at %d\n", end)
     }
  :: d_step {
       captured == 0 && applied > 0 -> for (i : 1 .. applied) { snapshot[i] = state[i] }; captured = applied; i = 0;
       printf("step: it begins a snapshot at %d\n", captured)
     }
  :: d_step {
       captured > 0 && captured <= known ->
       printf("step: it keeps the snapshot\n");
       for (i : 1 .. captured) { assert(snapshot[i] == chosen[i]); snapshot[i] = 0 }; captured = 0; i = 0
     }
  /* An answer to a client, or a record for the witness. */
#ifdef ANSWER_WHEN_APPLIED
  :: d_step { applied > 0 -> assert(state[applied] == chosen[applied]) }
#else
  :: d_step { applied > 0 && applied <= known -> assert(state[applied] == chosen[applied]) }
#endif
  /* The state is what a reload would give. */
  :: d_step { assert(applied <= end); for (i : 1 .. applied) { assert(state[i] == log[i]) }; i = 0 }
#ifdef FIND_UNDO
  :: d_step { assert(!(undos && applied == LENGTH && known == LENGTH)) }
#endif
  od
}
