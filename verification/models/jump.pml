/*
 * One grant's end, while the wall clocks jump away from the true time and back, or begin wrong and
 * are corrected. The log sees each jump against its boot clock, and cannot tell which of those it is.
 *
 * The claims: the grant is never revoked before its true end. Once the log has taken its step, the
 * grant is stopped if that end has come, and works if it has come by neither time.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DREVOKE_BY_WALL
 * fails: -DHOLD_BY_WALL
 * fails: -DREVOKE_BY_BOOT
 * fails: -DHOLD_BY_BOOT
 * fails: -DNEVER_LIFT
 */
#define END 3
#define LAST 6

/* How far the wall clock, and the time before the jumps, are ahead of the true time. */
short time, wallError, bootError;
bool held, revoked;

#define WALL (time + wallError)
#define BOOT (time + bootError)

#if defined(REVOKE_BY_WALL)
#define SURELY (WALL >= END)
#elif defined(REVOKE_BY_BOOT)
#define SURELY (BOOT >= END)
#else
#define SURELY (WALL >= END && BOOT >= END)
#endif

#if defined(HOLD_BY_WALL)
#define PERHAPS (WALL >= END)
#elif defined(HOLD_BY_BOOT)
#define PERHAPS (BOOT >= END)
#elif defined(NEVER_LIFT)
#define PERHAPS (held || WALL >= END || BOOT >= END)
#else
#define PERHAPS (WALL >= END || BOOT >= END)
#endif

active proctype ends() {
  if
  :: bootError = -2
  :: bootError = 0
  :: bootError = 2
  fi;
  do
  :: time < LAST -> time++
  :: bootError == 0 -> if :: wallError = -2 :: wallError = 0 :: wallError = 2 fi
  :: d_step {
      revoked = revoked || SURELY;
      held = !revoked && PERHAPS;
      assert(!revoked || time >= END);
      assert(revoked || held || time < END);
      assert(!held || WALL >= END || BOOT >= END)
    }
  od
}
