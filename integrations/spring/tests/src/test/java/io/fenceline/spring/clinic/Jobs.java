package io.fenceline.spring.clinic;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.spring.NoPatientData;
import io.fenceline.spring.Work;
import jakarta.persistence.EntityManager;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.stereotype.Service;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** Listeners that the test starts once their topics are filled, so that it knows each poll. */
@RestController
@ConditionalOnProperty("topic")
class Jobs {
  private final Guard guard;
  private final Charts charts;
  private final Lookups lookups;
  private final EntityManager entities;
  private final TransactionTemplate transactions;
  private final KafkaTemplate<String, String> kafka;
  private final KafkaTemplate<String, String> zstd;
  private final ThreadPoolTaskExecutor worker;
  private final KafkaListenerEndpointRegistry listeners;
  private final Background background;
  private final Set<String> tried = ConcurrentHashMap.newKeySet();
  private final List<Permit> open = new ArrayList<>();
  private final Map<String, SseEmitter> followers = new ConcurrentHashMap<>();

  Jobs(
      Guard guard,
      Charts charts,
      Lookups lookups,
      EntityManager entities,
      TransactionTemplate transactions,
      KafkaTemplate<String, String> kafka,
      @Qualifier("zstd") KafkaTemplate<String, String> zstd,
      @Qualifier("worker") ThreadPoolTaskExecutor worker,
      KafkaListenerEndpointRegistry listeners,
      Background background) {
    this.background = background;
    this.guard = guard;
    this.charts = charts;
    this.lookups = lookups;
    this.entities = entities;
    this.transactions = transactions;
    this.kafka = kafka;
    this.zstd = zstd;
    this.worker = worker;
    this.listeners = listeners;
  }

  @Service
  @ConditionalOnProperty("topic")
  static class Background {
    @Async("worker")
    public void run(Runnable task) {
      task.run();
    }
  }

  @PostMapping("/listen")
  void listen(String to) {
    listeners.getListenerContainer(to).start();
  }

  @PostMapping("/stop")
  void stop(String to) {
    listeners.getListenerContainer(to).stop();
  }

  @PostMapping("/replace")
  void replace(String to, int keys) {
    for (int key = 0; key < keys; key++) {
      var marker = kafka.send(to, "k" + key, null);
      kafka.send(to, "k" + key, "new").join();
      marker.join();
    }
  }

  @PostMapping("/delete")
  @SuppressWarnings("FutureReturnValueIgnored")
  void delete(String to, String key) {
    Clinic.say("deleting " + key);
    kafka.send(to, key, null);
  }

  @PostMapping("/announce")
  void announce(String to, String id) {
    kafka.send(to, id, charts.findById(id).orElseThrow().body).join();
  }

  @GetMapping("/receive")
  String receive(String from) {
    var record = kafka.receive(from, 0, 0, Duration.ofSeconds(30));
    return record == null ? "gone" : record.value();
  }

  @GetMapping("/follow")
  SseEmitter follow(String id) throws IOException {
    SseEmitter events = new SseEmitter(60_000L);
    events.send("hello");
    followers.put(id, events);
    return events;
  }

  /** Takes all of the guard's room, as other work would. */
  @PostMapping("/fill")
  void fill(String ticket) {
    try {
      while (true) {
        open.add(guard.begin(Ticket.parse(ticket), EffectOptions.DEFAULT.withAbort(() -> {})));
      }
    } catch (Refused | IllegalStateException full) {
      Clinic.say("full at " + open.size());
    }
  }

  @PostMapping("/free")
  void free() {
    open.forEach(Permit::close);
    open.clear();
  }

  @KafkaListener(
      id = "${topic}-catches",
      topics = "${topic}-catches",
      autoStartup = "false",
      batch = "true")
  void catchEachFailure(List<ConsumerRecord<String, String>> jobs) {
    for (var job : jobs) {
      try {
        if (job.value().equals("hold")) {
          Clinic.say("holding " + job.key());
          Clinic.until(() -> !guard.findRevoked(ticketsOf(job)).isEmpty());
        }
        Chart chart = new Chart(job.key(), job.value());
        chart.carry(ticketsOf(job));
        charts.save(chart);
      } catch (RuntimeException logged) {
        Clinic.say("logged " + job.key());
      }
    }
  }

  /**
   * A send needs more of the lease than the job does, so one is refused before the job is aborted.
   */
  @KafkaListener(id = "${topic}-sends", topics = "${topic}-sends", autoStartup = "false")
  void catchARefusedSend(ConsumerRecord<String, String> job) {
    try {
      if (tried.add(job.key())) {
        Clinic.say("sending " + job.key());
        while (true) {
          kafka.send(job.topic() + "-out", job.key(), "early").join();
          LockSupport.parkNanos(20_000_000);
        }
      }
      kafka.send(job.topic() + "-out", job.key(), "last").join();
    } catch (RuntimeException logged) {
      Clinic.say("logged " + job.key());
    }
  }

  @KafkaListener(
      id = "${topic}-manual",
      topics = "${topic}-manual",
      autoStartup = "false",
      containerFactory = "manual")
  void leaveToWorker(ConsumerRecord<String, String> job, Acknowledgment done) {
    Clinic.say("took " + job.key());
    worker.execute(() -> {
      Clinic.awaitTest(job.value());
      done.acknowledge();
    });
  }

  @KafkaListener(
      id = "${topic}-tasks",
      topics = "${topic}-tasks",
      autoStartup = "false",
      containerFactory = "manual")
  void leaveToSlowWorker(ConsumerRecord<String, String> job, Acknowledgment done) {
    worker.execute(() -> {
      awaitAbortOnce(job.key());
      charts.save(new Chart(job.key(), job.value()));
      done.acknowledge();
    });
  }

  @KafkaListener(
      id = "${topic}-nacks",
      topics = "${topic}-nacks",
      autoStartup = "false",
      batch = "true",
      containerFactory = "manual")
  void askAgain(List<ConsumerRecord<String, String>> jobs, Acknowledgment done) {
    for (int i = 0; i < jobs.size(); i++) {
      if (jobs.get(i).value().equals("flaky") && tried.add(jobs.get(i).key())) {
        done.nack(i, Duration.ZERO);
        return;
      }
      Clinic.say("ran " + jobs.get(i).key());
    }
    done.acknowledge();
  }

  @KafkaListener(id = "${topic}-moves", topics = "${topic}-moves", autoStartup = "false")
  @KafkaListener(
      id = "${topic}-shaky",
      topics = "${topic}-shaky",
      autoStartup = "false",
      containerFactory = "shaky")
  @KafkaListener(
      id = "${topic}-dropped",
      topics = "${topic}-dropped",
      autoStartup = "false",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION})
  @KafkaListener(
      id = "${topic}-fresh",
      topics = "${topic}-fresh",
      autoStartup = "false",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION})
  @KafkaListener(
      id = "${topic}-rejoins",
      topics = "${topic}-rejoins",
      autoStartup = "false",
      containerFactory = "quickToRejoin",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION})
  void runInOrder(ConsumerRecord<String, String> job) {
    awaitAbortOnce(job.topic());
    Clinic.say("ran " + job.topic() + " " + job.partition() + " " + job.value());
  }

  @KafkaListener(id = "${topic}-full", topics = "${topic}-full", autoStartup = "false")
  @KafkaListener(id = "${topic}-open-dlt", topics = "${topic}-open-dlt", autoStartup = "false")
  void run(ConsumerRecord<String, String> job) {
    Clinic.say("ran " + job.key());
  }

  @KafkaListener(
      id = "${topic}-flaky",
      topics = "${topic}-flaky",
      containerFactory = "recovering",
      autoStartup = "false",
      batch = "true")
  @KafkaListener(
      id = "${topic}-huge",
      topics = "${topic}-huge",
      autoStartup = "false",
      batch = "true",
      properties = "max.partition.fetch.bytes=9000000")
  @KafkaListener(
      id = "${topic}-named",
      topics = "${topic}-named",
      autoStartup = "false",
      batch = "true",
      containerFactory = "lettered")
  @KafkaListener(
      id = "${topic}-quoted",
      topics = "${topic}-quoted",
      autoStartup = "false",
      batch = "true",
      containerFactory = "lettered")
  @KafkaListener(
      id = "${topic}-careless",
      topics = "${topic}-careless",
      autoStartup = "false",
      batch = "true",
      containerFactory = "careless")
  @KafkaListener(
      id = "${topic}-open",
      topics = "${topic}-open",
      autoStartup = "false",
      batch = "true",
      containerFactory = "lettered")
  void runAll(List<ConsumerRecord<String, String>> jobs) {
    for (int i = 0; i < jobs.size(); i++) {
      var job = jobs.get(i);
      if (job.value().equals("flaky") && tried.add(job.key())) {
        throw new IllegalStateException("a deadlock");
      } else if (job.value().equals("bad")) {
        throw new BatchListenerFailedException("it is invalid", i);
      } else if (job.value().startsWith("secret")) {
        throw new NumberFormatException("cannot read " + job.value());
      }
      run(job);
    }
  }

  /** The job has no ticket, and its value is one that its work needs. */
  @KafkaListener(id = "${topic}-triggers", topics = "${topic}-triggers", autoStartup = "false")
  void trigger(ConsumerRecord<String, String> job) throws Refused {
    guard.run(Ticket.parse(job.value()), permit -> Clinic.say("triggered " + job.key()));
  }

  /** The job's value says what to do with the chart that its key names. */
  @KafkaListener(id = "${topic}-edits", topics = "${topic}-edits", autoStartup = "false")
  void edit(ConsumerRecord<String, String> job) {
    String id = job.key();
    switch (job.value()) {
      case "cards" -> {
        long found =
            IntStream.range(0, 30)
                .filter(n -> entities.find(Card.class, id + "-" + n) != null)
                .count();
        Clinic.say("found " + found + " of " + id);
      }
      case "twice" -> {
        Chart chart = load(id);
        for (String text : List.of("begun", "done")) {
          chart.body = text;
          charts.save(chart);
        }
      }
      case "changed", "added" ->
          transactions.executeWithoutResult(status -> {
            Chart input = job.value().equals("added") ? new Chart(id + "-new", "") : load(id);
            input.body = job.value();
            charts.save(input);
            Chart summary = new Chart(id + "-summary", input.body);
            summary.deriveFrom(List.of(load(id), input));
            charts.save(summary);
          });
      case "parallel" -> {
        Thread own = Thread.currentThread();
        var text = new CompletableFuture<String>();
        IntStream.range(0, 2)
            .parallel()
            .forEach(n -> {
              if (Thread.currentThread().equals(own)) {
                Clinic.until(text::isDone);
              } else {
                try {
                  text.complete(load(id).body);
                } finally {
                  text.complete("");
                }
              }
            });
        charts.save(new Chart(id + "-view", text.join()));
      }
      case "code" -> charts.save(new Chart(id + "-view", lookups.code("4548-4")));
      case "cached" -> charts.save(new Chart(id + "-view", lookups.body(id)));
      case "forward" ->
          kafka
              .send(
                  new ProducerRecord<>(
                      job.topic() + "-out", null, id, load(id).body, job.headers()))
              .join();
      case "async" ->
          background.run(() -> {
            awaitAbortOnce(id);
            finish(id);
          });
      case "async-send" ->
          background.run(() -> {
            if (tried.add(id)) {
              Clinic.say("holding " + id);
              Clinic.until(() -> isRefused(job.topic() + "-out"));
            } else {
              finish(id);
            }
          });
      case "submit", "future" -> {
        Runnable task =
            () -> {
              awaitAbortOnce(id);
              finish(id);
            };
        var unused =
            job.value().equals("submit") ? worker.submit(task) : CompletableFuture.runAsync(task);
      }
      case "headers" -> {
        for (String name : List.of("result", "traceparent")) {
          var event = new ProducerRecord<String, String>(job.topic() + "-out", id, null);
          event.headers().add(name, (name.equals("result") ? load(id).body : "00").getBytes(UTF_8));
          kafka.send(event).join();
        }
      }
      case "find-or-create" -> {
        if (lookups.find(id) == null) {
          lookups.create(id, "created");
        }
      }
      case "found" -> charts.save(new Chart(id + "-view", lookups.find(id)));
      case "store-and-send" -> {
        String text = load(id).body;
        charts.save(new Chart(id + "-view", text));
        kafka.send(job.topic() + "-out", id, text).join();
      }
      case "part" -> {
        try (var part = Work.begin(guard)) {
          if (charts.findById(id).isPresent()) {
            awaitRevoke(guard, id);
          }
          charts.save(new Chart(id + "-done", ""));
        } catch (RuntimeException logged) {
          Clinic.say("logged " + id);
        }
      }
      case "render" -> charts.save(new Chart(id + "-view", lookups.render(id, load(id).body)));
      case "rendered" -> {
        String text = lookups.render(id, "");
        Clinic.say("hit " + text);
        charts.save(new Chart(id + "-copy", text));
      }
      case "last-async" -> background.run(() -> Clinic.say("last " + id));
      case "zstd" -> zstd.send(job.topic() + "-out", id, "compressed").join();
      case "push" -> {
        SseEmitter follower = followers.get(id);
        try {
          follower.send("secret");
        } catch (IOException gone) {
          Clinic.say("cannot push " + id);
        }
        follower.complete();
      }
      default -> throw new IllegalArgumentException(job.value());
    }
  }

  @KafkaListener(
      id = "${topic}-admissions",
      topics = "${topic}-admissions",
      autoStartup = "false",
      batch = "true")
  void lookUpEach(List<ConsumerRecord<String, String>> jobs) {
    jobs.forEach(job -> lookups.body(job.key()));
  }

  @KafkaListener(
      id = "${topic}-early",
      topics = "${topic}-early",
      autoStartup = "false",
      containerFactory = "manual")
  void acknowledgeFirst(ConsumerRecord<String, String> job, Acknowledgment done) {
    done.acknowledge();
    awaitAbortOnce(job.key());
  }

  @KafkaListener(
      id = "${topic}-parses",
      topics = "${topic}-parses",
      autoStartup = "false",
      containerFactory = "lettered")
  @KafkaListener(
      id = "${topic}-explains",
      topics = "${topic}-explains",
      autoStartup = "false",
      containerFactory = "explaining")
  @KafkaListener(
      id = "${topic}-deletes",
      topics = "${topic}-deletes",
      autoStartup = "false",
      containerFactory = "lettered")
  @KafkaListener(
      id = "${topic}-hand-made",
      topics = "${topic}-hand-made",
      autoStartup = "false",
      containerFactory = "handMade")
  @KafkaListener(
      id = "${topic}-delegating",
      topics = "${topic}-delegating",
      autoStartup = "false",
      containerFactory = "delegating")
  void parse(ConsumerRecord<String, String> job) {
    Clinic.say("parsed " + Double.parseDouble(load(job.key()).body));
  }

  /** It has no constructor that takes a message, and makes its own from a field. */
  static final class Unreadable extends RuntimeException {
    final String text;
    final boolean isFilled;
    @NoPatientData final boolean isFinal;

    Unreadable(Chart chart) {
      text = chart.body;
      isFilled = !text.isEmpty();
      isFinal = true;
    }

    @Override
    public String getMessage() {
      return "cannot read " + text;
    }
  }

  @KafkaListener(
      id = "${topic}-annotated",
      topics = "${topic}-annotated",
      autoStartup = "false",
      containerFactory = "annotating")
  void reject(ConsumerRecord<String, String> job) {
    throw new Unreadable(load(job.key()));
  }

  /** The job's value is a number, which the container reads before the starter sees the job. */
  @KafkaListener(
      id = "${topic}-parks",
      topics = "${topic}-parks",
      autoStartup = "false",
      containerFactory = "parking",
      properties = {
        "value.deserializer=org.springframework.kafka.support.serializer.ErrorHandlingDeserializer",
        "spring.deserializer.value.delegate.class=org.apache.kafka.common.serialization.IntegerDeserializer"
      })
  @KafkaListener(
      id = "${topic}-bare",
      topics = "${topic}-bare",
      autoStartup = "false",
      containerFactory = "parking")
  void count(ConsumerRecord<String, Object> job) {
    Clinic.say("ran " + job.key());
  }

  @KafkaListener(
      id = "${topic}-explains-batch",
      topics = "${topic}-explains-batch",
      autoStartup = "false",
      batch = "true",
      containerFactory = "explaining")
  void parseAll(List<ConsumerRecord<String, String>> jobs) {
    jobs.forEach(this::parse);
  }

  /** Its first call outlasts its membership of the group. */
  @KafkaListener(
      id = "${topic}-evicted",
      topics = "${topic}-evicted",
      autoStartup = "false",
      batch = "true",
      containerFactory = "manualLettered",
      properties = "max.poll.interval.ms=3000")
  void acknowledgeLate(List<ConsumerRecord<String, String>> jobs, Acknowledgment done) {
    Clinic.awaitTest(jobs.get(0).topic());
    done.acknowledge();
  }

  /** Its task reads the chart that the first job names, if there is one. */
  @KafkaListener(
      id = "${topic}-handed",
      topics = "${topic}-handed",
      autoStartup = "false",
      batch = "true",
      containerFactory = "manual")
  void leaveAllToWorker(List<ConsumerRecord<String, String>> jobs, Acknowledgment done) {
    worker.execute(() -> {
      String first = jobs.get(0).key();
      Clinic.say(first + " is known: " + charts.findById(first).isPresent());
      if (jobs.get(0).value().equals("hold") && tried.add(first)) {
        awaitRevoke(guard, first);
      }
      for (var job : jobs) {
        Chart chart = new Chart(job.key() + "-done", job.value());
        chart.carry(ticketsOf(job));
        charts.save(chart);
      }
      done.acknowledge();
    });
  }

  /** It uses up each value, as a rolled-back save does an entity with a generated id. */
  @KafkaListener(
      id = "${topic}-buffers",
      topics = "${topic}-buffers",
      autoStartup = "false",
      batch = "true",
      properties =
          "value.deserializer=org.apache.kafka.common.serialization.ByteBufferDeserializer")
  void useUp(List<ConsumerRecord<String, ByteBuffer>> jobs) {
    List<String> texts = jobs.stream().map(job -> UTF_8.decode(job.value()).toString()).toList();
    awaitAbortOnce(jobs.get(0).key());
    Clinic.say(jobs.get(0).key() + " ran with " + texts);
  }

  static void awaitRevoke(Guard guard, String name) {
    Clinic.say("at " + name);
    Clinic.until(() -> !guard.findRevoked(Work.current().tickets()).isEmpty());
  }

  private boolean isRefused(String topic) {
    try {
      kafka.send(topic, "probe", "").join();
      return false;
    } catch (RuntimeException logged) {
      return true;
    }
  }

  private void finish(String id) {
    charts.save(new Chart(id, "finished"));
    Clinic.say("finished " + id);
  }

  private void awaitAbortOnce(String name) {
    if (tried.add(name)) {
      Clinic.say("holding " + name);
      Clinic.until(() -> Thread.currentThread().isInterrupted());
      throw new IllegalStateException("interrupted");
    }
  }

  private Chart load(String id) {
    return charts.findById(id).orElseThrow();
  }

  private static List<Ticket> ticketsOf(ConsumerRecord<?, ?> job) {
    return Tickets.parse(job.headers().lastHeader(Tickets.HEADER).value());
  }
}
