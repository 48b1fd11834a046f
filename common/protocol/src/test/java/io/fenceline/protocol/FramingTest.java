package io.fenceline.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.fenceline.base.Addresses;
import io.fenceline.harness.FreePorts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayOutputStream;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored")
class FramingTest {
  private final Authority authority = Authority.create();

  @Test
  void framesSurviveBeingSplitAnywhere() {
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (int i = 0; i < 300; i++) {
      byte[] bytes = new byte[random.nextInt(20_000) >> random.nextInt(15)];
      random.nextBytes(bytes);
      BytesValue message = BytesValue.of(ByteString.copyFrom(bytes));
      sent.add(message.toByteArray());
      stream.writeBytes(Framing.frame(message));
    }
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(20_010));

    for (ByteBuf all = Unpooled.wrappedBuffer(stream.toByteArray()); all.isReadable(); ) {
      int piece = Math.min(all.readableBytes(), 1 + random.nextInt(9));
      channel.writeInbound(all.readRetainedSlice(piece));
    }

    for (byte[] expected : sent) {
      assertThat(ByteBufUtil.getBytes(channel.readInbound())).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"e907", "ffffffff0f", "8080808080"})
  void aLengthOverTheLimitIsRefusedBeforeItsBodyAndEndsTheStream(String hex) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(1_000));

    assertThatThrownBy(
            () -> channel.writeInbound(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex))))
        .isInstanceOf(TooLongFrameException.class);
    assertThat(channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {1, 42}))).isFalse();
  }

  @Test
  void aNodeLearnsWhichHostIsCalling() throws Exception {
    Credential host = authority.issueHost("h1");

    Call call = call(authority.issueNode("n1", List.of()), host);

    assertThat(call.server().heard)
        .containsExactly(new Identity(Credential.Role.HOST, "h1", host.id()));
  }

  @Test
  void aHostCannotServe() throws Exception {
    Call call = call(authority.issueHost("h1"), authority.issueHost("h2"));

    assertThat(call.client().errors)
        .first(THROWABLE)
        .hasCauseInstanceOf(SSLHandshakeException.class)
        .hasStackTraceContaining("only a log node's certificate may serve");
    assertThat(call.server().heard).isEmpty();
  }

  @Test
  void anotherClustersCredentialCannotCall() throws Exception {
    Credential foreign = Authority.create().issueHost("h1");
    Credential trusting =
        new Credential(
            authority.certificate(), List.of(foreign.certificate()), foreign.key(), null);

    Call call = call(authority.issueNode("n1", List.of()), trusting);

    assertThat(call.server().errors)
        .first(THROWABLE)
        .hasMessageContaining("PEER_DID_NOT_RETURN_A_CERTIFICATE");
    assertThat(call.server().heard).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", "host:", ":80", "host:65536", "::1:80", "a b:1", "h:-1"})
  void refusesWhatIsNotAnAddress(String text) {
    assertThatThrownBy(() -> Addresses.parse(text)).hasMessageContaining("is not an address");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-1.example:7400", "127.0.0.1:0", "[::1]:65535"})
  void addressesSurviveParsing(String text) {
    assertThat(Addresses.format(Addresses.parse(text))).isEqualTo(text);
  }

  /** Sends one message, and returns what each end saw by the time that both had closed. */
  private static Call call(Credential server, Credential client) throws Exception {
    Call call = new Call(new End(), new End());
    EventLoopGroup threads = Framing.threads("test", 2);
    try {
      Channel listener =
          Framing.server(threads)
              .childHandler(call.server().behind(Tls.server(server)))
              .bind(Addresses.resolve("127.0.0.1:" + FreePorts.one()))
              .sync()
              .channel();
      Framing.client(threads)
          .handler(call.client().behind(Tls.client(client)))
          .connect(listener.localAddress())
          .sync()
          .channel()
          .writeAndFlush(BytesValue.of(ByteString.copyFromUtf8("hello")));
      CompletableFuture.allOf(call.server().closed, call.client().closed).get(20, SECONDS);
      return call;
    } finally {
      threads.shutdownGracefully(0, 1, SECONDS);
    }
  }

  private record Call(End server, End client) {}

  /** One end of a connection. It hangs up once it has heard a message. */
  private static final class End extends SimpleChannelInboundHandler<BytesValue> {
    final List<Identity> heard = new CopyOnWriteArrayList<>();
    final List<Throwable> errors = new CopyOnWriteArrayList<>();
    final CompletableFuture<Void> closed = new CompletableFuture<>();

    ChannelHandler behind(SslContext tls) {
      return Framing.pipeline(tls, BytesValue.getDefaultInstance(), 100, () -> this);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BytesValue message) {
      heard.add(Tls.peer(context.channel()));
      context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      errors.add(cause);
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      closed.complete(null);
    }
  }

  @Test
  void aLookupThatHangsLeavesItsThreadFreeAndThenEndsTheAttempt() throws Exception {
    CompletableFuture<Void> asked = new CompletableFuture<>();
    CompletableFuture<Void> timedOut = new CompletableFuture<>();
    Lookups hanging =
        new Lookups(name -> {
          asked.complete(null);
          timedOut.join();
          throw new UnknownHostException(name);
        });
    EventLoopGroup thread = Framing.threads("test", 1);
    try {
      assertThat(List.of(Framing.client(thread), AgentLink.client(thread)))
          .allMatch(client -> client.config().resolver() instanceof Lookups);
      Channel channel =
          Framing.client(thread)
              .resolver(hanging)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(Addresses.parse("n1.test:1"))
              .channel();
      asked.get(20, SECONDS);

      thread.submit(() -> {}).get(20, SECONDS);

      timedOut.complete(null);
      channel.closeFuture().get(20, SECONDS);
    } finally {
      timedOut.complete(null);
      thread.shutdownGracefully(0, 1, SECONDS);
    }
  }
}
