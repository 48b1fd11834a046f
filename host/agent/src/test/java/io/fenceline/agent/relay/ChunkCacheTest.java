package io.fenceline.agent.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FromRelay;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private static final long MILLIS = 1_000_000;
  private static final Chunk CHUNK = new Chunk(ByteString.copyFromUtf8("cells"));
  private static final FromRelay LACKS = FromRelay.newBuilder().setLacks(CHUNK.name()).build();
  private static final FromRelay HERE = FromRelay.newBuilder().setChunk(CHUNK.content()).build();

  private final ChunkCache cache = new ChunkCache();

  @Test
  void oneAgentFetchesForThoseThatWaitAndThoseThatComeLater() {
    List<FromRelay> first = want(0);
    List<FromRelay> second = want(0);
    cache.add(new Chunk(ByteString.copyFromUtf8("other cells")));
    assertThat(second).isEmpty();
    cache.add(CHUNK);
    assertThat(first).containsExactly(LACKS);
    assertThat(second).containsExactly(HERE);
    assertThat(want(0)).containsExactly(HERE);
  }

  @Test
  void anAgentThatBringsNothingIsFollowedByTheNext() {
    want(0);
    List<FromRelay> second = want(0);
    List<FromRelay> third = want(0);
    cache.tend(299 * MILLIS);
    assertThat(second).isEmpty();
    cache.tend(300 * MILLIS);
    cache.tend(350 * MILLIS);
    assertThat(second).containsExactly(LACKS);
    assertThat(third).isEmpty();
    cache.add(CHUNK);
    assertThat(third).containsExactly(HERE);
  }

  @Test
  void aChunkThatNobodyBroughtIsForgotten() {
    want(0);
    cache.tend(300 * MILLIS);
    assertThat(want(301 * MILLIS)).containsExactly(LACKS);
  }

  private List<FromRelay> want(long nowNanos) {
    List<FromRelay> heard = new ArrayList<>();
    cache.want(
        frame -> heard.addAll(Framing.unframe(frame, FromRelay.parser())), CHUNK.name(), nowNanos);
    return heard;
  }
}
