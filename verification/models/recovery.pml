/*
 * Two recoveries of one grant's number and its app. The log grants, revokes the grant or the whole
 * app, holds, lifts and confirms. Each grant is a new life, which may be another patient's if the
 * number is used again. A copy of the state is saved at any moment, and a recovery starts from the
 * last copy, which may be older than the recovery before. What was issued since is in the gap.
 *
 * The claims, for each ticket that was ever issued: a host that has the log's cells allows it only
 * if its own life is the live one, has never ended in any history, and is under no hold. It allows
 * the live ticket once that is confirmed and free, and the log goes on giving out that same ticket.
 * No two lives share a ticket. With WRONG_EXPORT anything may be confirmed, and still no ticket of
 * the gap works. holds.pml checks how cells reach a host.
 * verification/models/check runs each line below.
 *
 * holds:
 * holds: -DWRONG_EXPORT
 * fails: -DKEEP_KEY
 * fails: -DIGNORE_GRANT_CELL
 * fails: -DWRONG_EXPORT -DIGNORE_APP_CELL
 * fails: -DCARRY_THE_DEAD
 * fails: -DHOLD_IN_FIRST_BAND
 * fails: -DCONFIRM_ANY_START
 * fails: -DLIFT_CONFIRMS
 * fails: -DGRANT_WHILE_UNCONFIRMED
 */
#define LIVES 3
#define RECOVERIES 2
#define REVOKES 3

/* A cell's turns are reduced to their band, which is 0 for no turns, and to why they are odd. */
typedef Rows {
  byte count, band, appCount, appBand, generation, life;
  bool unconfirmed, held;
  byte key[RECOVERIES + 1]
};
Rows log, saved;

/* Life 0 stands for none. Bit i of ended is set once life i has ended in some history. */
byte lives, ended, revokes, recoveries;
byte keyOf[LIVES + 1], stampOf[LIVES + 1];
byte i, g;
bool allowed;

#define OF_CELL(band) (band == 0 || band > log.generation -> log.generation : band - 1)
#define LATER(a, b) (a > b -> a : b)
#define ISSUER LATER(OF_CELL(log.band), OF_CELL(log.appBand))
#define STAMP (log.count + log.appCount)
#define HAS_ENDED(life) ((ended & (1 << life)) != 0)

#if defined(IGNORE_GRANT_CELL)
#define EARLIEST OF_CELL(log.appBand)
#elif defined(IGNORE_APP_CELL)
#define EARLIEST OF_CELL(log.band)
#else
#define EARLIEST ISSUER
#endif

#ifdef HOLD_IN_FIRST_BAND
#define FIRST_HOLD 1
#else
#define FIRST_HOLD (log.generation + 1)
#endif

/* The consent system dates a grant from before the gap only if no history has ended it. */
#if defined(WRONG_EXPORT)
#define VOUCHED true
#undef HAS_ENDED
#define HAS_ENDED(life) false
#elif defined(CONFIRM_ANY_START)
#define VOUCHED (!HAS_ENDED(lives))
#else
#define VOUCHED (!HAS_ENDED(log.life))
#endif

#ifdef GRANT_WHILE_UNCONFIRMED
#define MAY_GRANT (!log.held)
#else
#define MAY_GRANT (!log.held && !log.unconfirmed)
#endif

inline copy(from, to) {
  to.count = from.count; to.band = from.band; to.appCount = from.appCount;
  to.appBand = from.appBand; to.generation = from.generation; to.life = from.life;
  to.unconfirmed = from.unconfirmed; to.held = from.held;
  to.key[0] = from.key[0]; to.key[1] = from.key[1]; to.key[2] = from.key[2]
}

inline endLife() {
  ended = (ended | (1 << log.life)) & 254;
  log.life = 0;
  revokes++
}

active proctype run_log() {
  do
  :: d_step {
      log.life == 0 && lives < LIVES && MAY_GRANT ->
      lives++;
      log.life = lives;
      keyOf[lives] = log.key[ISSUER];
      stampOf[lives] = STAMP;
      assert(!log.unconfirmed)
    }
  :: d_step { revokes < REVOKES -> endLife(); log.count++; log.band = 0; log.unconfirmed = false }
  :: d_step { revokes < REVOKES -> endLife(); log.appCount++; log.appBand = 0 }
  :: d_step {
      !log.held ->
      log.held = true;
      log.band = (log.band == 0 && log.life != 0 -> FIRST_HOLD : log.band)
    }
  :: d_step {
      log.held -> log.held = false;
#ifdef LIFT_CONFIRMS
      log.unconfirmed = false
#endif
    }
  :: d_step { log.unconfirmed && log.life != 0 && VOUCHED -> log.unconfirmed = false }
  :: d_step { recoveries < RECOVERIES -> copy(log, saved) }
  :: d_step {
      recoveries < RECOVERIES ->
      recoveries++;
      copy(saved, log);
      log.generation++;
#ifndef KEEP_KEY
      log.key[log.generation] = recoveries;
#endif
      log.appBand = (log.appBand == 0 -> log.generation : log.appBand);
      log.unconfirmed = (log.life != 0);
      if
      :: log.life != 0 && log.band == 0 -> log.band = log.generation
#ifndef CARRY_THE_DEAD
      :: log.life == 0 && log.band != 0 -> log.band = log.generation + 1
#endif
      :: else
      fi
    }
  :: d_step {
      for (i : 1 .. lives) {
        allowed = false;
        for (g : EARLIEST .. log.generation) {
          allowed = allowed || (log.key[g] == keyOf[i] && stampOf[i] == STAMP)
        }
        allowed = allowed && !log.unconfirmed && !(log.held && log.life != 0);
        assert(!allowed || (i == log.life && !HAS_ENDED(i)));
        assert(allowed || i != log.life || log.unconfirmed || log.held);
        assert(i != log.life || keyOf[i] == log.key[ISSUER]);
        assert(i == lives || keyOf[i] != keyOf[lives] || stampOf[i] != stampOf[lives])
      }
      i = 0; g = 0; allowed = false
    }
  od
}
