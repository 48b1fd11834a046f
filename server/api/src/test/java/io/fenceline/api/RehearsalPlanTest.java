package io.fenceline.api;

import static io.fenceline.api.RehearsalPlan.Kind.LEAD;
import static io.fenceline.api.RehearsalPlan.Kind.NONE;
import static io.fenceline.api.RehearsalPlan.Kind.STORM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.RehearsalPlan.Advice;
import io.fenceline.api.RehearsalPlan.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalPlanTest {
  private static final int PEAK = 10_000;

  private long tenths;
  private long revokes;
  private double load;
  private int hosts = 2_000;
  private boolean leads;
  private RehearsalPlan plan = new RehearsalPlan(4, look());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeFleetsNodeRehearsesWhileItIsQuietAndNotInTheStorm(boolean asLeader) {
    leads = asLeader;

    assertThat(pass(5, 10, 0.5)).containsExactly(STORM);
    assertThat(pass(60, PEAK, 2)).isEmpty();
    assertThat(plan.isOver()).isTrue();
  }

  @Test
  void aRehearsalGivesWayToOtherWorkAndEndsWithARealStorm() {
    assertThat(pass(2, 0, 0.5)).containsExactly(STORM);

    assertThat(advice(300, 50, 0.7)).containsOnly(Advice.GO_ON);
    assertThat(advice(10, 0, 0.95)).containsOnly(Advice.WAIT);
    assertThat(advice(1, PEAK, 0.7)).containsOnly(Advice.STOP);
  }

  @Test
  void oneThatFindsNoRoomEndsToo() {
    assertThat(pass(2, 0, 0.5)).containsExactly(STORM);

    assertThat(advice(1_300, 0, 1)).endsWith(Advice.STOP);
  }

  private List<Advice> advice(int steps, int revokesPerSecond, double busy) {
    List<Advice> given = new ArrayList<>();
    for (int i = 0; i < steps; i++) {
      step(revokesPerSecond, busy);
      given.add(plan.during(look()));
    }
    return given;
  }

  private void step(int revokesPerSecond, double busy) {
    tenths++;
    revokes += revokesPerSecond / 10;
    load = busy;
  }

  @Test
  void aNodeWhoseMachineIsBusyWaits() {
    assertThat(pass(30, 0, 2.5)).isEmpty();
    assertThat(pass(5, 0, 0.5)).containsExactly(STORM);
  }

  @Test
  void aFollowerThatMeetsAStormColdRehearsesTheLeadOnlyOnceItsStartIsOver() {
    assertThat(pass(14, PEAK, 2)).isEmpty();
    assertThat(pass(2, PEAK, 2)).containsExactly(LEAD);
    assertThat(plan.isOver()).isTrue();
  }

  @Test
  void aSmallFleetsFollowerRehearsesTheLeadOnceItIsInUse() {
    hosts = 12;

    assertThat(pass(60, 0, 0.1)).isEmpty();
    assertThat(pass(1, PEAK, 2)).containsExactly(LEAD);
  }

  @Test
  void aSmallFleetsNodeRehearsesAStormAfterTenMinutes() {
    hosts = 12;

    assertThat(pass(595, 1, 0.1)).isEmpty();
    assertThat(pass(60, 1, 0.1)).containsExactly(STORM);
  }

  @Test
  void aNodeOfTwoCoresRehearsesOnlyTheLead() {
    plan = new RehearsalPlan(2, look());

    assertThat(pass(700, 0, 0.1)).containsExactly(LEAD);
  }

  /** Returns what it rehearses meanwhile. */
  private List<Kind> pass(int seconds, int revokesPerSecond, double cores) {
    List<Kind> rehearsed = new ArrayList<>();
    for (int i = 0; i < 10 * seconds; i++) {
      step(revokesPerSecond, cores / 4);
      rehearsed.add(plan.next(look()));
    }
    return rehearsed.stream().filter(kind -> kind != NONE).toList();
  }

  private RehearsalPlan.Look look() {
    return new RehearsalPlan.Look(
        Duration.ofMillis(100 * tenths), true, leads, revokes, hosts, load);
  }
}
