/*
 * Three consumers own one Kafka partition in turn, and none hears that it has lost it. Each commits
 * jobs to one database, which holds the tenure and generation of the last that did. Generations may
 * stand still, as they do when a static member is replaced.
 *
 * The claim: no consumer commits after a later owner has. verification/models/check runs each line
 * below.
 *
 * holds:
 * fails: -DNO_ROW_LOCK
 * fails: -DEQUAL_GENERATION_WINS
 * fails: -DREPLACE_UNCONFIRMED
 * fails: -DREPLACE_ANY_RIVAL
 */

/* The group. Tenures are numbered in their order, which no consumer can see. */
byte owner, generation;

/* The database. */
byte rowTenure, rowGeneration, lastCommitted;
bool locked;

#ifdef EQUAL_GENERATION_WINS
#define IS_LATER (rowGeneration <= since)
#else
#define IS_LATER (rowGeneration < since)
#endif

#ifdef REPLACE_ANY_RIVAL
#define MAY_REPLACE (replaces != 0)
#else
#define MAY_REPLACE (rowTenure == replaces)
#endif

active [3] proctype consumer() {
  byte own, since, rival, replaces;
  atomic {
    owner++;
    if
    :: generation++
    :: skip
    fi;
    own = owner;
    since = generation
  }
  do
  :: atomic { !locked -> locked = true }
     if
     :: rowTenure == 0 || rowTenure == own || MAY_REPLACE || IS_LATER ->
        rowTenure = own;
        rowGeneration = since;
#ifdef NO_ROW_LOCK
        locked = false;
#endif
        assert(lastCommitted <= own);
        lastCommitted = own
     :: else -> rival = rowTenure
     fi;
     locked = false
#ifdef REPLACE_UNCONFIRMED
  :: replaces = rival
#else
  :: owner == own -> replaces = rival
#endif
  od
}
