package io.fenceline.checker;

import static io.fenceline.checker.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.checker.Line.ComponentEnded;
import io.fenceline.checker.Line.ComponentStarted;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Line.RevokeAccepted;
import io.fenceline.checker.Line.RevokeSent;
import io.fenceline.checker.Line.Scope;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the summary says of a slow fleet's costs. */
class SlowFleetTest {
  @TempDir Path out;

  @Test
  void aKillIsLaidToAFaultOnlyIfThatHadHitTheComponentJustThen() throws IOException {
    Story story = new Story(out).fault("pause", "component", 20_000, 30_000, 4, 5, 6, 7);
    long[] killedAt = {-500, 19_000, 24_000, 30_900, 31_100, 24_000};
    for (int i = 0; i < killedAt.length; i++) {
      story.add(new ComponentStarted(at(-2_000), 3 + i, "cache", "h"));
      story.add(new ComponentEnded(at(killedAt[i]), 3 + i, Ending.KILLED_AT_DEADLINE));
    }

    JsonNode summary = story.summary();

    assertThat(summary.get("killed_at_deadline").asInt()).isEqualTo(6);
    assertThat(summary.get("killed").toString())
        .isEqualTo("{\"healthy\":4,\"healthy_in_warm_up\":1,\"hit_by_fault\":2}");
  }

  @Test
  void aReceiptThatNeverCameIsSlowerThanASecond() throws IOException {
    Story story = new Story(out);
    for (int request = 1; request <= 3; request++) {
      story.add(new RevokeSent(at(20_000), request, Scope.GRANT, 10 + request, 4, 1));
      story.add(new RevokeAccepted(at(20_005), request, 1 + request, 1));
    }
    story.add(Story.receipt(1, 20_000, 21_000, 3, 3, Story.NONE));
    story.add(Story.receipt(2, 20_000, 21_001, 3, 3, Story.NONE));

    JsonNode revokes = story.summary().get("revokes");

    assertThat(revokes.get("slower_than_1s").asInt()).isEqualTo(2);
    assertThat(revokes.get("slower_than_1s_share").asDouble()).isEqualTo(0.5);
  }
}
