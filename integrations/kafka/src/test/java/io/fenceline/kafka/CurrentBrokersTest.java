package io.fenceline.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumResult;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class CurrentBrokersTest {
  private static final Map<String, Object> SETTINGS = Map.of("bootstrap.servers", "127.0.0.1:1");

  /** Kafka 4 has no ZooKeeper, so a stand-in gives the answer that a broker of 3.6 gives. */
  @Test
  void aCensusIsRefusedUnderZooKeeper() throws Exception {
    Admin admin = failingWith(new UnsupportedVersionException("no DESCRIBE_QUORUM"));
    assertThatThrownBy(() -> CurrentBrokers.only(SETTINGS, millis -> admin))
        .hasMessageContaining("KRaft");
  }

  @Test
  void aCensusWaitsForBrokersThatTakeFiveSecondsToAnswerANewClient() throws Exception {
    Admin late = failingWith(new TimeoutException("no answer yet"));
    Admin answering = failingWith(new UnsupportedVersionException("no DESCRIBE_QUORUM"));
    assertThatThrownBy(
            () -> CurrentBrokers.only(SETTINGS, millis -> millis < 5_000 ? late : answering))
        .as("what only an answer can have told it")
        .hasMessageContaining("KRaft");
  }

  private static Admin failingWith(Exception failure) throws ReflectiveOperationException {
    var answer = new KafkaFutureImpl<>();
    answer.completeExceptionally(failure);
    var result = DescribeMetadataQuorumResult.class.getDeclaredConstructor(KafkaFuture.class);
    result.setAccessible(true);
    InvocationHandler broker =
        (proxy, method, arguments) ->
            method.getName().equals("describeMetadataQuorum") ? result.newInstance(answer) : null;
    return (Admin)
        Proxy.newProxyInstance(Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, broker);
  }
}
