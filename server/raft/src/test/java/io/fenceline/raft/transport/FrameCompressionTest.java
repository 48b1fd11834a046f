package io.fenceline.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class FrameCompressionTest {
  @Test
  void aBatchShrinksAndComesBackWhole() throws IOException {
    Frame batch = append(ByteString.copyFromUtf8("patient, app and scope; ".repeat(10_000)));
    Frame sent = FrameCompression.deflate(batch, false);
    assertThat(sent.getSerializedSize()).isLessThan(batch.getSerializedSize() / 10);
    assertThat(FrameCompression.inflate(sent)).isEqualTo(batch);
  }

  @Test
  void whatWouldGrowIsSentAsItIs() {
    byte[] noise = new byte[100_000];
    new Random(1).nextBytes(noise);
    Frame frame = append(ByteString.copyFrom(noise));
    assertThat(FrameCompression.deflate(frame, false)).isSameAs(frame);
  }

  @Test
  void aBodyCannotInflateWithoutLimit() throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    try (OutputStream out = new DeflaterOutputStream(bytes)) {
      out.write(new byte[2 << 20]);
    }
    Frame frame = append(bytes.toByteString()).toBuilder().setDeflated(true).build();
    assertThatThrownBy(() -> FrameCompression.inflate(frame))
        .hasMessageContaining("inflates to over");
  }

  private static Frame append(ByteString body) {
    return Frame.newBuilder().setKind(Kind.KIND_APPEND).setBody(body).build();
  }
}
