/*
 * The kept jobs of one Kafka partition. Its owner may keep any job, and runs kept ones at any time.
 * It commits an offset with a summary, which names every kept job and any finished ones. It may
 * crash at any time, and the next owner knows only the last commit. A mirror may copy the summary to
 * where it does not belong.
 *
 * The claims, once nothing is left to do: every job has run, and no job's last run came after that
 * of a later job of its key. BacklogTest checks the real code, with seeks and late commits too.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DFOLLOWERS_RUN
 * fails: -DOFFSET_PASSES_KEPT
 * fails: -DREPEAT_ALONE
 * fails: -DTRUST_ANY_SUMMARY
 */

#define JOBS 4
#define ALL 15

/* Sets of jobs are bits. Even jobs have one key, and odd jobs another. */
#define BIT(job) (1 << (job))
#define BEFORE(job) (BIT(job) - 1)
#define KEY(job) ((job) % 2 -> 10 : 5)

/* Ran has the jobs that have run, and that no earlier job of their key has undone since. */
byte ran;

/* The broker. */
byte offset, end, named;
bool belongs = true;

/* The owner, and the summary that it began with. */
byte cursor, kept, oldEnd, oldNamed;

inline runJob(job) {
  ran = (ran & ~(KEY(job) & ~BEFORE(job))) | BIT(job);
#ifndef REPEAT_ALONE
  oldNamed = oldNamed | (KEY(job) & ~BEFORE(job));
#endif
}

active proctype owner() {
  byte any;
  do
  :: atomic { cursor < JOBS ->
       if
       :: cursor < oldEnd && !(oldNamed & BIT(cursor)) -> skip
       :: else ->
          if
          :: kept = kept | BIT(cursor)
#ifdef FOLLOWERS_RUN
          :: runJob(cursor)
#else
          :: !(kept & KEY(cursor)) -> runJob(cursor)
#endif
          fi
       fi;
#if !defined(FOLLOWERS_RUN) && !defined(REPEAT_ALONE)
       kept = (kept & KEY(cursor) -> kept | BIT(cursor) : kept);
#endif
       cursor++ }
  :: atomic { kept ->
       select(any : 0 .. JOBS - 1);
       if
       :: (kept & KEY(any) & BEFORE(any + 1)) == BIT(any) -> runJob(any); kept = kept & ~BIT(any)
       :: else -> skip
       fi;
       any = 0 }
  :: atomic {
       select(any : 0 .. ALL);
       named = kept | (oldNamed & ~BEFORE(cursor)) | any;
       end = (cursor > oldEnd -> cursor : oldEnd);
       offset = cursor;
#ifndef OFFSET_PASSES_KEPT
       do
       :: kept & BEFORE(offset) -> offset--
       :: else -> break
       od;
#endif
       belongs = true;
       any = 0 }
  :: atomic { named = 0; end = JOBS; belongs = false }
  :: atomic {
       cursor = offset; kept = 0; oldNamed = named;
#ifdef TRUST_ANY_SUMMARY
       oldEnd = end
#else
       oldEnd = (belongs -> end : 0)
#endif
     }
  :: cursor == JOBS && !kept -> assert(ran == ALL)
  od
}
