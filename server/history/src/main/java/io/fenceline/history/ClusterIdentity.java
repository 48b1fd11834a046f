package io.fenceline.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.receipt.Leaves;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.LongFunction;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What an era's revokes have in common. A restored cluster is founded again. */
record ClusterIdentity(String cluster, int boundMillis, ByteString secret) {
  static ClusterIdentity of(Founded founded) {
    checkArgument(
        founded.getSecret().size() >= Leaves.SALT_BYTES, "the cluster's secret is too short");
    return new ClusterIdentity(
        HexFormat.of().toHexDigits(founded.getCluster()),
        new LeaseTerms(founded.getLeaseMillis()).boundMillis(),
        founded.getSecret());
  }

  static ClusterIdentity unpack(Unpacker in) {
    return new ClusterIdentity(in.text(), in.integer(), in.bytes());
  }

  void pack(Packer out) {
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
