/*
 * An agent decides that a guard with a side lane has nothing open, after it has recalled the lease.
 *
 * One effect is open in the first lane. It may start another in the side lane even after the recall,
 * and then end. The agent may be a new one, which did not get the side lane's file, or an old one,
 * which knows no lanes. scan.pml covers a lane that is put back from an older copy.
 *
 * The claim: no effect lands after the agent has found the guard drained.
 *
 * holds:
 * fails: -DREAD_LANES_ONCE
 * fails: -DUSE_LANE_BEFORE_NAMING_IT
 * fails: -DLOOK_FOR_NAME_FIRST
 */

bool entry[2];
byte shown;     /* the side lane's count */
bool named;     /* the slot names the side lane */
bool drained;

proctype Inner() {
#ifndef USE_LANE_BEFORE_NAMING_IT
  named = true;
#endif
  shown++;
  entry[1] = true;
  shown++;
  if
  :: entry[0] -> named = true; assert(!drained) /* the outer one is open, so this one may land */
  :: else
  fi;
  entry[1] = false
}

proctype Outer() {
  assert(!drained);
  entry[0] = false
}

/* A step that never becomes possible stands for a guard that is waited out. */
proctype Agent() {
  bool has_lane;
  byte before;
  if :: has_lane = true :: true fi;
#ifdef LOOK_FOR_NAME_FIRST
  has_lane || !named;
#endif
  before = shown;
  !has_lane || !entry[1];
  !entry[0];
#ifndef READ_LANES_ONCE
  !has_lane || shown == before;
#endif
#ifndef LOOK_FOR_NAME_FIRST
  has_lane || !named;
#endif
  drained = true
}

init {
  atomic { entry[0] = true; run Inner(); run Outer(); run Agent() }
}
