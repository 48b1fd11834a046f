package io.fenceline.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Recovery;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.LongFunction;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** What an era's revokes have in common. A restored cluster is founded again. */
record ClusterIdentity(
    String cluster, int boundMillis, ByteString secret, @Nullable Recovery recovery) {
  static ClusterIdentity of(Founded founded) {
    checkArgument(
        founded.getSecret().size() >= Leaves.SALT_BYTES, "the cluster's secret is too short");
    return new ClusterIdentity(
        HexFormat.of().toHexDigits(founded.getCluster()),
        new LeaseTerms(founded.getLeaseMillis()).boundMillis(),
        founded.getSecret(),
        founded.hasRecovery()
            ? recovery(
                founded.getRecovery().getId(),
                founded.getRecovery().getFromMicros(),
                founded.getRecovery().getUntilMicros())
            : null);
  }

  private static Recovery recovery(long id, long fromMicros, long untilMicros) {
    return new Recovery(id, Moment.instant(fromMicros), Moment.instant(untilMicros));
  }

  static ClusterIdentity unpack(Unpacker in) {
    String first = in.text();
    Recovery recovery = first.isEmpty() ? recovery(in.number(), in.number(), in.number()) : null;
    return new ClusterIdentity(
        recovery == null ? first : in.text(), in.integer(), in.bytes(), recovery);
  }

  /** An empty name, which no cluster has, says that a recovery comes first. */
  void pack(Packer out) {
    if (recovery != null) {
      out.text("").number(recovery.id());
      out.number(Moment.micros(recovery.from())).number(Moment.micros(recovery.until()));
    }
    out.text(cluster).number(boundMillis).bytes(secret);
  }

  /** Gives each position's salt, which is thus never stored. For one thread. */
  LongFunction<byte[]> salts() {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.toByteArray(), mac.getAlgorithm()));
      return position ->
          Arrays.copyOf(
              mac.doFinal(ByteBuffer.allocate(Long.BYTES).putLong(position).array()),
              Leaves.SALT_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }
}
