package io.fenceline.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.Reply;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The token may name ten new apps. */
class NewAppsTest {
  private final Set<String> numbered = new HashSet<>();
  private final NewApps apps =
      new NewApps(numbered::contains, () -> 100, (_, _) -> Optional.empty(), () -> 0);

  @Test
  void anAppCountsOnceHoweverManyOfItsGrantsAreOpen() {
    for (int app = 0; app < 10; app++) {
      List<Consumer<Reply>> open = openGrants("app" + app);
      numbered.add("app" + app);
      open.forEach(each -> each.accept(Reply.getDefaultInstance()));
    }

    assertThat(admit("one too many")).isNull();
  }

  @Test
  void anAppWhoseGrantsAllFailedCountsNotAtAll() {
    openGrants("failed").forEach(each -> each.accept(Reply.getDefaultInstance()));

    for (int app = 0; app < 10; app++) {
      assertThat(admit("app" + app)).isNotNull();
    }
    assertThat(admit("one too many")).isNull();
  }

  private List<Consumer<Reply>> openGrants(String app) {
    List<Consumer<Reply>> open = Stream.generate(() -> admit(app)).limit(500).toList();
    assertThat(open).doesNotContainNull();
    return open;
  }

  private @Nullable Consumer<Reply> admit(String app) {
    GrantRequest.Builder request = GrantRequest.newBuilder();
    request.addItemsBuilder().getTargetBuilder().setApp(app);
    return apps.admit(request.build(), "portal", _ -> {}, 0);
  }
}
