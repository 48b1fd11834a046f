package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.spring.Principal.Kind;
import java.util.List;
import java.util.regex.Pattern;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Runs a container's error handler as work under the failed job's tickets. Spring delivers the job
 * again for as long as its recoverer fails, so a dead letter that can never be permitted is sent
 * without its data instead.
 */
final class Recovery implements MethodInterceptor {
  /** The header that says why a dead letter has no key and value. */
  private static final String WITHHELD = "fenceline-withheld";

  /** Spring's headers for where the job is and how often it has run, and ours. */
  private static final Pattern KEPT_HEADERS =
      Pattern.compile("kafka_(dlt-)?original-.*|retry_topic-.*|fenceline-.*");

  private static final ThreadLocal<@Nullable Work> UNDER_WAY = new ThreadLocal<>();

  private final Guard guard;

  Recovery(Guard guard) {
    this.guard = guard;
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments();
    Principal failed =
        switch (call.getMethod().getName()) {
          case "handleOne" -> principalOf(arguments[1]);
          case "handleRemaining" ->
              principalOf(((List<?>) arguments[1]).stream().findFirst().orElse(null));
          case "handleBatch", "handleBatchAndReturnRemaining" -> principalOf(null);
          default -> null;
        };
    if (failed == null) {
      return call.proceed();
    }
    Work work = Work.ofJobs(guard, failed);
    UNDER_WAY.set(work);
    try (Permit.Scope scope = work.enterUntilEnd()) {
      return call.proceed();
    } finally {
      UNDER_WAY.remove();
    }
  }

  /** Nobody knows which job of a batch is being recovered, so it has no tickets to inherit. */
  private Principal principalOf(@Nullable Object failed) {
    if (!(failed instanceof ConsumerRecord<?, ?> record)) {
      return new Principal(Kind.BATCH, List.of(), List.of());
    }
    try {
      return ListenerAdvice.principalOf(guard, record);
    } catch (IllegalArgumentException noTicket) {
      return new Principal(Kind.JOB, List.of(), List.of());
    }
  }

  /** It is false inside a listener that the error handler calls again. */
  static boolean isUnderWay() {
    Work recovery = UNDER_WAY.get();
    Work work = Work.orNull();
    while (work != null && !work.equals(recovery)) {
      work = work.outer();
    }
    return work != null;
  }

  /** What may be sent of a dead letter that may hold revoked data. */
  static <K, V> ProducerRecord<K, V> withoutData(ProducerRecord<K, V> letter, String why) {
    LogFactory.getLog(Recovery.class)
        .warn("a dead letter goes to '%s' without its data: %s".formatted(letter.topic(), why));
    var rest = new ProducerRecord<K, V>(letter.topic(), letter.partition(), null, null);
    for (Header header : letter.headers()) {
      if (KEPT_HEADERS.matcher(header.key()).matches()) {
        rest.headers().add(header);
      }
    }
    if (rest.headers().lastHeader(Tickets.HEADER) == null) {
      // Or it would be a deletion marker.
      rest.headers().add(Tickets.HEADER, null);
    }
    rest.headers().remove(WITHHELD).add(WITHHELD, why.getBytes(UTF_8));
    return rest;
  }
}
