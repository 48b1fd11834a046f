package io.fenceline.spring.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.spring.Markers;
import io.fenceline.spring.Work;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

@RestController
@ConditionalOnProperty("topic")
class Importer {
  private final Guard guard;
  private final Notes notes;
  private final KafkaTemplate<String, String> kafka;

  @Value("${hurry:false}")
  private boolean hurry;

  Importer(Guard guard, Notes notes, KafkaTemplate<String, String> kafka) {
    this.guard = guard;
    this.notes = notes;
    this.kafka = kafka;
  }

  @KafkaListener(topics = "${topic}", groupId = "importer-${topic}")
  @Transactional
  void store(ConsumerRecord<String, String> job) {
    notes.save(new Note(job.key(), job.key(), job.value()));
    kafka.send("changes", job.key(), "stored").join();
  }

  @KafkaListener(topics = "${topic}-batch", groupId = "batch-${topic}", batch = "true")
  @Transactional
  void storeAll(List<ConsumerRecord<String, String>> jobs) {
    for (var job : jobs) {
      Note note = new Note(job.key(), job.key(), job.value());
      note.carry(Tickets.parse(job.headers().lastHeader(Tickets.HEADER).value()));
      notes.save(note);
    }
  }

  /** The first time, it is at work when the lease ends, and hides the failure that follows. */
  @KafkaListener(topics = "${topic}-slow", groupId = "slow-${topic}")
  void swallow(ConsumerRecord<String, String> job) {
    try {
      if (!hurry) {
        hurry = true;
        Markers.print("began " + job.key());
        Thread.sleep(60_000);
      }
      notes.save(new Note(job.key(), job.key(), job.value()));
    } catch (InterruptedException | RuntimeException e) {
      Markers.print("swallowed " + e);
    }
  }

  @KafkaListener(topics = "${topic}-seen", groupId = "seen-${topic}")
  @Transactional
  void markSeen(ConsumerRecord<String, String> job) {
    Work.current().readerAddsNothing();
    notes.findById(job.key()).orElseThrow().body = "seen";
  }

  @PostMapping("/announce")
  void announce(String to, String id) {
    kafka.send(to, id, "").join();
  }

  @PostMapping("/send")
  void send(String to, String id) {
    notes.findById(id);
    kafka.send(to, id, "sent").join();
  }

  @PostMapping("/send-late")
  void sendLate(String id) throws InterruptedException {
    Note note = notes.findById(id).orElseThrow();
    Markers.print("holding " + id);
    while (guard.findRevoked(note.tickets()).isEmpty()) {
      Thread.sleep(5);
    }
    kafka.send("changes", "late", note.body).join();
  }

  /** The request has no ticket, so the gate lets its lines into the log. */
  @PostMapping("/send-stated")
  void sendStated(String ticket) {
    var record = new ProducerRecord<>("changes", "stated-key", "stated-value");
    record.headers().add(Tickets.HEADER, ticket.getBytes(UTF_8));
    kafka.send(record).join();
  }
}
