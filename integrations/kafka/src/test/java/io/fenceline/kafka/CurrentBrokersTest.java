package io.fenceline.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumResult;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class CurrentBrokersTest {
  /** Kafka 4 has no ZooKeeper, so a stand-in gives the answer that a broker of 3.6 gives. */
  @Test
  void aCensusGoesOnUnderZooKeeper() throws Exception {
    var answer = new KafkaFutureImpl<>();
    answer.completeExceptionally(new UnsupportedVersionException("no DESCRIBE_QUORUM"));
    var result = DescribeMetadataQuorumResult.class.getDeclaredConstructor(KafkaFuture.class);
    result.setAccessible(true);
    InvocationHandler broker =
        (proxy, method, arguments) ->
            method.getName().equals("describeMetadataQuorum") ? result.newInstance(answer) : null;
    var admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, broker);
    Map<String, Object> settings = Map.of("bootstrap.servers", "127.0.0.1:1");
    assertThat(CurrentBrokers.only(settings, () -> admin)).isEqualTo(settings);
  }
}
