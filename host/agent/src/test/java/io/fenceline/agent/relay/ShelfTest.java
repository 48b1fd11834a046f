package io.fenceline.agent.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Parcel;
import io.fenceline.protocol.pb.FromRelay;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShelfTest {
  private static final long MILLIS = 1_000_000;
  private static final Parcel PARCEL = new Parcel(ByteString.copyFromUtf8("cells"));
  private static final FromRelay LACKS = FromRelay.newBuilder().setLacks(PARCEL.name()).build();
  private static final FromRelay HERE = FromRelay.newBuilder().setParcel(PARCEL.content()).build();

  private final Shelf shelf = new Shelf();

  @Test
  void oneAgentFetchesForThoseThatWaitAndThoseThatComeLater() {
    List<FromRelay> first = want(0);
    List<FromRelay> second = want(0);
    shelf.add(new Parcel(ByteString.copyFromUtf8("other cells")));
    assertThat(second).isEmpty();
    shelf.add(PARCEL);
    assertThat(first).containsExactly(LACKS);
    assertThat(second).containsExactly(HERE);
    assertThat(want(0)).containsExactly(HERE);
  }

  @Test
  void anAgentThatBringsNothingIsFollowedByTheNext() {
    want(0);
    List<FromRelay> second = want(0);
    List<FromRelay> third = want(0);
    shelf.tend(299 * MILLIS);
    assertThat(second).isEmpty();
    shelf.tend(300 * MILLIS);
    shelf.tend(350 * MILLIS);
    assertThat(second).containsExactly(LACKS);
    assertThat(third).isEmpty();
    shelf.add(PARCEL);
    assertThat(third).containsExactly(HERE);
  }

  @Test
  void aParcelThatNobodyBroughtIsForgotten() {
    want(0);
    shelf.tend(300 * MILLIS);
    assertThat(want(301 * MILLIS)).containsExactly(LACKS);
  }

  private List<FromRelay> want(long nowNanos) {
    List<FromRelay> heard = new ArrayList<>();
    shelf.want(
        frame -> heard.addAll(Framing.unframe(frame, FromRelay.parser())), PARCEL.name(), nowNanos);
    return heard;
  }
}
