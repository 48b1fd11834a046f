/*
 * A Kafka topic is deleted and made again, at any moment, while consumers take turns with its one
 * partition. The broker stores a commit under the topic's name, however late it comes, and may drop
 * the group's offset with the topic.
 *
 * The claim: no consumer runs a job of the new topic while an earlier one there has not run.
 *
 * holds:
 * fails: -DNO_TAG
 * fails: -DTAG_AT_COMMIT
 * fails: -DSTARTS_AT_END
 * fails: -DSHOWS_OLD_OFFSET
 */

#define NONE 255
#define JOBS 3

/* The broker. Each topic has JOBS records. */
byte topic = 1, offset = NONE, tag;

/* How many of the present topic's first jobs have run. */
byte ran;
bool owned;

active proctype operator() {
  atomic { topic++; ran = 0 }
  if
  :: offset = NONE
  :: skip
  fi
}

active [3] proctype consumer() {
  byte from, position;
  atomic { !owned -> owned = true }
  from = topic;
  atomic {
    if
#ifdef STARTS_AT_END
    :: offset == NONE -> position = 1
#else
    :: offset == NONE -> position = 0
#endif
#ifdef NO_TAG
    :: else -> position = offset
#else
    :: else -> position = (tag == from -> offset : 0)
#endif
    fi
  }
  do
  /* A fetch from a new topic needs new metadata, at which the consumer asks for its id. */
  :: atomic { from != topic -> from = topic; position = 0 }
  :: atomic {
       from == topic && position < JOBS ->
       assert(position <= ran);
       position++;
       ran = (position > ran -> position : ran)
     }
  /* A Spring listener has its group confirm it by committing the group's offset again. */
  :: atomic {
       offset != NONE ->
#ifndef SHOWS_OLD_OFFSET
       offset = (tag == from -> offset : 0);
#endif
       tag = from
     }
  :: break
  od;
  /* It leaves or dies, and its last commit may arrive under the next owner. */
  owned = false;
  atomic {
    offset = position;
#ifdef TAG_AT_COMMIT
    tag = topic
#else
    tag = from
#endif
  }
}
