package io.fenceline.kafka;

import static io.fenceline.kafka.Refetches.partitionOf;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.kafka.CopyShelf.Kind;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a consumer's jobs wait in their topic, for a hold to be lifted or a refusal to pass, while
 * those of other keys run. Only the consumer's thread uses it.
 *
 * <p>The owner polls, seeks and commits through {@link #consumer}, as if a job that it keeps were
 * finished. The group's offset stays at the first kept job, and a later poll returns it again. It
 * also stays at a record that is {@linkplain #setAside set aside}.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class KeptJobs<K, V> {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());

  /** The {@linkplain #laneOf lane} of jobs that may have any key. */
  public static final long ANY_LANE = QueuedJob.ANY_LANE;

  /** The longest poll while a job is kept. */
  private static final Duration STEP = Duration.ofMillis(100);

  static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final long LOOK_NANOS = Duration.ofSeconds(1).toNanos();

  /** Looking over the lanes takes at most a twentieth of the time. */
  private static final int PAUSE_PER_WORK = 19;

  /** A lane takes about 150 bytes, so those of all consumers fill a seventh of the heap at most. */
  private static final long MAX_LANES = Runtime.getRuntime().maxMemory() / 1_024;

  private static final AtomicLong LANES = new AtomicLong();

  /**
   * Those that a consumer was made with, which open encrypted records.
   *
   * @param <K> the key's type
   * @param <V> the value's type
   */
  public record Deserializers<K, V>(Deserializer<K> keys, Deserializer<V> values) {}

  private final Guard guard;
  private final Surroundings around;
  private final Consumer<K, V> consumer;
  private final Places places;
  private final RemadeTopics remade;
  private final StaleSeeks staleSeeks = new StaleSeeks();
  final Origins origins;
  private final CopyCipher cipher;
  private final Copier copier;
  private final CopyFinder finder;
  private final RemovedJobs<K, V> removed;
  final Takeovers takeovers;

  /** False if the consumer could not run a copy. */
  private final boolean hasCopies;

  /** The partitions in which the group had no offset, until a job is kept there. */
  private final Set<TopicPartition> withoutOffset = new HashSet<>();

  private final AsideMarkers markers =
      new AsideMarkers((partition, offset) -> copy(partition, Kind.ASIDE, offset));

  private final Predicate<ConsumerRecord<?, ?>> needsNoTicket;
  private final Map<TopicPartition, SetAside> asides = new HashMap<>();
  private final Map<TopicPartition, Backlog> backlogs = new HashMap<>();
  private final boolean startsAtEarliest;

  /** Whether the owner decides by itself where a group with no offset starts. */
  private final boolean neverResets;

  /** Whether {@link #places} has a client that only a takeover has needed. */
  private boolean hasTakenOver;

  /** The broker takes a member's late commit even for a partition that it has lost. */
  private final Set<TopicPartition> leftUnfinished = new HashSet<>();

  private long nextPlanNanos;
  private long nextLookNanos;

  /** This consumer's share of {@link #LANES}. */
  private long lanes;

  private boolean isFull;

  /** Those of the last poll that had jobs, or null if the owner needs none. */
  private @Nullable Originals originals;

  /** Those of the poll that is under way, or else of the last that had jobs. */
  private PolledBytes bytes = new PolledBytes();

  /** The cluster of the last job that a leased guard could judge, or 0. */
  private int cluster;

  /**
   * Stands before a consumer that has no partition yet, and commits nothing by itself.
   *
   * @param settings the consumer's
   * @param deserializers null if they are not known, so that no job gets a spare copy
   * @param needsNoTicket whether the owner runs a record even if it has none
   */
  public KeptJobs(
      Guard guard,
      Consumer<K, V> consumer,
      Map<String, Object> settings,
      @Nullable Deserializers<K, V> deserializers,
      Predicate<ConsumerRecord<?, ?>> needsNoTicket) {
    this(guard, consumer, settings, deserializers, needsNoTicket, Surroundings.REAL);
  }

  KeptJobs(
      Guard guard,
      Consumer<K, V> consumer,
      Map<String, Object> settings,
      @Nullable Deserializers<K, V> deserializers,
      Predicate<ConsumerRecord<?, ?>> needsNoTicket,
      Surroundings around) {
    this.around = around;
    nextPlanNanos = around.nanoTime();
    nextLookNanos = nextPlanNanos;
    this.guard = guard;
    this.needsNoTicket = needsNoTicket;
    startsAtEarliest = "earliest".equals(settings.get(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG));
    neverResets = "none".equals(settings.get(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG));
    places = around.places(settings);
    origins = new Origins(places::homeOf);
    remade =
        new RemadeTopics(
            settings,
            deserializers != null && deserializers.values() instanceof Decrypting<?> values
                ? values.metadataVersion::get
                : () -> 0);
    hasCopies = deserializers != null;
    Predicate<String> opensTopic =
        topic ->
            deserializers != null
                && !(deserializers.values() instanceof Decrypting<?> own && !own.opensTopic(topic));
    cipher = new CopyCipher(guard, settings, opensTopic);
    copier = around.copier(guard, settings, cipher);
    finder = new CopyFinder(settings, places, copier, cipher, hasCopies, around);
    removed = new RemovedJobs<>(consumer, settings, deserializers, finder, around);
    this.consumer = ConsumerView.of(removed);
    takeovers = new Takeovers(this.consumer, this::takeOver, around);
  }

  /** How many keys have a kept job, in all consumers of this process. */
  public static long waitingKeys() {
    return LANES.get();
  }

  /** What the owner must use in place of its consumer. */
  public Consumer<K, V> consumer() {
    return ConsumerView.of(new ConsumerView(consumer, this));
  }

  /** Has later polls keep the bytes that {@link #originalOf} needs. */
  public void keepOriginals() {
    originals = new Originals();
  }

  /**
   * A key or value of the last poll as it was deserialized, whatever a job has done to it since.
   */
  public @Nullable Object originalOf(@Nullable Object part) {
    return originals == null ? part : originals.of(part);
  }

  /** Whether a job of the last poll has been kept, or waits behind one that has. */
  public boolean isKept(ConsumerRecord<?, ?> job) {
    Backlog backlog = lanes == 0 ? null : backlogs.get(partitionOf(job));
    return backlog != null && backlog.isKept(job.offset());
  }

  /** Stands for the key of these jobs of the last poll, or for their tickets if they have none. */
  public long laneOf(List<ConsumerRecord<?, ?>> jobs) {
    Backlog backlog = jobs.size() == 1 ? backlogs.get(partitionOf(jobs.get(0))) : null;
    return backlog == null ? QueuedJob.ANY_LANE : backlog.laneAt(jobs.get(0).offset());
  }

  /** Whether the jobs of these two lanes may have to keep their order. */
  public static boolean mayBeOneLane(long first, long second) {
    return first == second || first == QueuedJob.ANY_LANE || second == QueuedJob.ANY_LANE;
  }

  /** Keeps a job of the last poll if one of these tickets is on hold, and says whether it did. */
  public boolean keepIfHeld(ConsumerRecord<?, ?> job, List<Ticket> tickets) {
    int held = guard.findHeld(tickets).nextSetBit(0);
    return held >= 0 && keep(job, tickets.get(held));
  }

  /**
   * Keeps a job, and the later ones of its key.
   *
   * @param hold the ticket whose hold it waits out. With none, it comes back after a second, and
   *     then after longer and longer pauses.
   * @return false if the job is not one of the last poll's, and so has not been kept
   */
  public boolean keep(ConsumerRecord<?, ?> job, @Nullable Ticket hold) {
    Backlog backlog = backlogs.get(partitionOf(job));
    boolean isKept = backlog != null && backlog.keep(job.offset(), hold);
    count();
    return isKept;
  }

  /**
   * Leaves a record that has no usable ticket to its partition's next owner. Its key goes on.
   *
   * @return whether it is the first in its partition, of this owner and those before it
   */
  public boolean setAside(ConsumerRecord<?, ?> record) {
    boolean isFirst = !asides.containsKey(partitionOf(record));
    asides.computeIfAbsent(partitionOf(record), first -> new SetAside()).add(record);
    copy(partitionOf(record), Kind.ASIDE, record.offset());
    markers.setAside(record);
    return isFirst;
  }

  /**
   * Names these new partitions of the consumer's, as each member of its group does and no other.
   * One that the brokers do not name now is left out, and gives no job until they have.
   */
  public Map<TopicPartition, UUID> placesOf(Collection<TopicPartition> partitions) {
    Map<TopicPartition, UUID> named = new HashMap<>();
    try (places) {
      partitions.forEach(each -> named.put(each, places.of(each)));
    } catch (ApiException unanswered) {
      takeovers.postpone(partitions.stream().filter(each -> !named.containsKey(each)).toList());
    }
    return named;
  }

  /** For an owner that wants its jobs from this offset on again, wherever the consumer is now. */
  public void takeBack(TopicPartition partition, long offset) {
    backlogOf(partition).takeBack(offset);
  }

  /** Whether the job at this offset, which was taken back, has been kept or given out since. */
  public boolean hasPassed(TopicPartition partition, long offset) {
    return backlogOf(partition).hasPassed(offset);
  }

  /** As a commit, for an owner that leaves out a commit which is below an earlier one. */
  public void finish(TopicPartition partition, long offset) {
    Backlog backlog = backlogs.get(partition);
    if (backlog != null && backlog.isInUse()) {
      backlog.noteFinished(offset);
    }
  }

  /** Throws an {@link IllegalStateException} if the topic's spare copies would lack their key. */
  void requireRing(String topic) {
    try {
      cipher.requireKeyFor(topic);
    } catch (IllegalStateException noKey) {
      throw new IllegalStateException(
          "retention could remove a held job of %s unless the consumer has a key ring for its spare copy: %s"
              .formatted(topic, noKey.getMessage()),
          noKey);
    }
  }

  boolean areWaiting() {
    return lanes > 0;
  }

  /** Whether an earlier owner has finished with a record that failed the last poll. */
  boolean wasFinished(ConsumerRecord<?, ?> garbled) {
    TopicPartition partition = partitionOf(garbled);
    confirmPlace(partition, garbled.offset());
    SetAside aside = inheritedAside(partition);
    return aside != null
        && backlogOf(partition).wasNotKept(garbled.offset())
        && aside.judge(guard, garbled, false) == SetAside.Verdict.NO;
  }

  /** Goes on behind a record that failed the last poll. An owner's seek could repeat jobs. */
  void stepOver(ConsumerRecord<?, ?> garbled) {
    Backlog backlog = backlogOf(partitionOf(garbled));
    backlog.foundAt(garbled.offset());
    consumer.seek(partitionOf(garbled), garbled.offset() + 1);
    backlog.foundAt(garbled.offset() + 1);
  }

  ConsumerRecords<K, V> poll(Duration timeout) {
    staleSeeks.pollBegins();
    takeovers.beforePoll();
    if (hasTakenOver) {
      hasTakenOver = false;
      places.close();
    }
    remade.find().forEach(this::startAgain);
    finder.fetches();
    if (around.nanoTime() - nextLookNanos >= 0) {
      lookForResets();
    }
    boolean isInUse = backlogs.values().stream().anyMatch(Backlog::isInUse);
    if (isInUse && around.nanoTime() - nextPlanNanos >= 0) {
      plan();
    }
    finder.fetches();
    PolledBytes earlier = bytes;
    bytes = new PolledBytes();
    try {
      Originals noted = originals == null ? null : new Originals();
      ConsumerRecords<K, V> polled =
          new Screening(this::admit, bytes, noted, removed::interceptAgain)
              .poll(consumer, isInUse && timeout.compareTo(STEP) > 0 ? STEP : timeout);
      originals = polled.isEmpty() ? originals : noted;
      bytes = polled.isEmpty() ? earlier : bytes;
      staleSeeks.gave(
          polled.partitions().stream().filter(each -> !polled.records(each).isEmpty()).toList());
      return polled;
    } catch (RecordDeserializationException garbled) {
      if (!remade.find().contains(garbled.topicPartition())
          && !goesBackFrom(garbled.topicPartition(), garbled.offset())) {
        throw garbled;
      }
      return ConsumerRecords.empty();
    } catch (OffsetOutOfRangeException notReset) {
      for (var at : notReset.offsetOutOfRangePartitions().entrySet()) {
        if (!backlogOf(at.getKey()).isInUse()
            || !removed.goesBackInto(at.getKey(), at.getValue(), at.getValue() + 1)) {
          throw notReset;
        }
      }
      return ConsumerRecords.empty();
    } finally {
      count();
    }
  }

  /**
   * Nothing that is known of the earlier topic counts, and nor do the owner's commits from then.
   */
  private void startAgain(TopicPartition partition) {
    if (consumer.assignment().contains(partition)) {
      UUID place = remade.placeOf(partition);
      forgetEarlierTopic(partition);
      remade.follow(partition, place);
      var unused = origins.fetchFrom(partition, place);
      startAtOldest(partition);
    }
  }

  private void forgetEarlierTopic(TopicPartition partition) {
    removed.forget(partition);
    forget(List.of(partition));
    leftUnfinished.add(partition);
    staleSeeks.remade(partition);
  }

  private void startAtOldest(TopicPartition partition) {
    LOG.log(
        Level.WARNING,
        "the topic of " + partition + " was made again, so it is read from its start");
    consumer.seek(partition, 0);
    withoutOffset.add(partition);
    backlogOf(partition).startAt(0);
  }

  /** Kafka resets a position that retention has passed, and no record need follow to show it. */
  private void lookForResets() {
    List<TopicPartition> partitions = new ArrayList<>(running());
    // One that has no leader ends the round, and must not always come first.
    Collections.shuffle(partitions);
    try {
      for (TopicPartition partition : partitions) {
        if (backlogOf(partition).hasPosition()) {
          locate(partition, STEP);
        }
      }
    } catch (ApiException unanswered) {
      LOG.log(Level.DEBUG, "a later poll asks for the positions again", unanswered);
    }
    nextLookNanos = around.nanoTime() + LOOK_NANOS;
  }

  private void locate(TopicPartition partition, Duration patience) {
    long position = consumer.position(partition, patience);
    backlogOf(partition)
        .foundAt(goesBackFrom(partition, position) ? consumer.position(partition) : position);
  }

  /**
   * Every move forwards is shown here before a backlog hears of it. If it may have jumped over kept
   * jobs that the broker has removed, the consumer goes back for their copies.
   */
  private boolean goesBackFrom(TopicPartition partition, long position) {
    return removed.goesBackInto(partition, backlogOf(partition).expectedFor(position), position);
  }

  /** Leaves the records behind a hole that may hide jobs for a later poll. */
  private BitSet admit(
      TopicPartition partition,
      List<? extends ConsumerRecord<?, ?>> records,
      List<QueuedJob> jobs) {
    if (remade.find().contains(partition) || goesBackFrom(partition, jobs.get(0).offset())) {
      return new BitSet();
    }
    int count = 1;
    while (count < jobs.size()
        && !removed.goesBackInto(
            partition, jobs.get(count - 1).offset() + 1, jobs.get(count).offset())) {
      count++;
    }
    return judge(partition, records.subList(0, count), jobs.subList(0, count));
  }

  private BitSet judge(
      TopicPartition partition,
      List<? extends ConsumerRecord<?, ?>> records,
      List<QueuedJob> jobs) {
    boolean hasLease = guard.hasLease();
    int found = 0;
    for (int i = records.size() - 1; hasLease && found == 0 && i >= 0; i--) {
      found = SetAside.clusterOf(guard, records.get(i));
    }
    cluster = found == 0 ? cluster : found;
    confirmPlace(partition, records.get(0).offset());
    SetAside aside = inheritedAside(partition);
    for (int i = 0; aside != null && hasLease && i < jobs.size(); i++) {
      ConsumerRecord<?, ?> record = records.get(i);
      jobs.set(i, jobs.get(i).judged(aside.judge(guard, record, needsNoTicket.test(record))));
    }
    backlogOf(partition).setBlind(aside != null && !hasLease);
    BitSet admitted = backlogOf(partition).admit(jobs, isFull);
    if (backlogOf(partition).isInUse()) {
      admitted.stream().forEach(index -> finder.gaveOut(partition, jobs.get(index).offset()));
    }
    markers.polled(partition, records, found != 0);
    return admitted;
  }

  /** Null once the consumer has read all that an earlier owner may have set aside. */
  private @Nullable SetAside inheritedAside(TopicPartition partition) {
    return backlogOf(partition).isInheriting() ? asides.get(partition) : null;
  }

  /** Call it after the fetch, since the topic may be made again with no new assignment. */
  private void confirmPlace(TopicPartition partition, long fetchedFrom) {
    if (inheritedAside(partition) != null && !places.isUnchanged(partition)) {
      backlogOf(partition).disinheritFrom(fetchedFrom);
    }
  }

  /** A seek that may be to an earlier topic's offset can repeat jobs, but must skip none. */
  boolean maySeek(TopicPartition partition, long offset) {
    return !staleSeeks.sought(partition) || offset <= consumer.position(partition, PATIENCE);
  }

  void ownerSeeks(TopicPartition partition, long offset) {
    Backlog backlog = backlogOf(partition);
    backlog.ownerSeeks(offset);
    finder.seeks(partition);
    if (offset == Backlog.BEGINNING || !backlog.hasGiven()) {
      finder.rewound(partition, offset);
    }
  }

  /** What to commit in place of the owner's offsets. */
  Map<TopicPartition, OffsetAndMetadata> limit(Map<TopicPartition, OffsetAndMetadata> asked) {
    Map<TopicPartition, OffsetAndMetadata> allowed = new HashMap<>();
    asked.forEach((partition, offset) -> {
      if (takeovers.isWaiting(partition)) {
        return;
      }
      Backlog backlog = backlogOf(partition);
      backlog.finish(offset.offset());
      if (!backlog.isInUse()) {
        allowed.put(partition, toCommit(partition, offset));
      } else if (backlog.hasPosition()) {
        allowed.put(partition, commitOf(partition, backlog));
      }
    });
    return allowed;
  }

  private OffsetAndMetadata commitOf(TopicPartition partition, Backlog backlog) {
    return toCommit(partition, backlog.commit(() -> places.orAny(partition)));
  }

  private OffsetAndMetadata toCommit(TopicPartition partition, OffsetAndMetadata offset) {
    SetAside aside = asides.get(partition);
    return origins.tagged(
        partition,
        aside == null ? offset : aside.before(offset, cluster, () -> places.orAny(partition)));
  }

  private void takeOver(TopicPartition partition, @Nullable OffsetAndMetadata stored) {
    hasTakenOver = true;
    if (cipher.isGuarded(partition.topic())) {
      try {
        requireRing(partition.topic());
      } catch (IllegalStateException noKey) {
        throw new Safeguards.Missing(String.valueOf(noKey.getMessage()));
      }
      places.requireRights(partition.topic());
    }
    // A commit must not have to wait for this.
    var unused = places.homeOf(partition);
    UUID place = places.of(partition);
    if (origins.fetchFrom(partition, place)) {
      forgetEarlierTopic(partition);
    }
    remade.follow(partition, place);
    if (hasCopies) {
      copier.takeOver(partition);
    }
    if (stored != null && origins.isOfEarlierTopic(partition, stored, place)) {
      finder.hasNoOffset(partition);
      startAtOldest(partition);
    } else {
      resume(partition, stored == null ? null : Origins.untagged(stored));
    }
  }

  private void resume(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
    if (committed != null) {
      finder.hasOffset(partition, committed.offset());
    }
    if (committed == null) {
      finder.hasNoOffset(partition);
      if (startsAtEarliest) {
        // An owner that has kept every job has committed nothing.
        backlogOf(partition).startAt(0);
      } else if (!neverResets) {
        withoutOffset.add(partition);
        startAtFirstCopy(partition);
      }
    } else if (KeptSummary.isIn(committed) || SetAside.isNotedIn(committed)) {
      inherit(partition, committed);
    } else {
      backlogOf(partition).startAt(committed.offset());
    }
  }

  /** Only an unguarded topic's group starts at the end. It is not new if it has copies. */
  private void startAtFirstCopy(TopicPartition partition) {
    long first = finder.firstCopy(partition);
    if (first != OffsetSet.NONE && !backlogOf(partition).isSought()) {
      consumer.seek(partition, first);
      backlogOf(partition).startAt(first);
    }
  }

  private void inherit(TopicPartition partition, OffsetAndMetadata committed) {
    UUID place = places.of(partition);
    long end = SpareCopies.endOf(consumer, partition);
    KeptSummary summary = KeptSummary.parse(committed, place, end);
    if (SetAside.isNotedIn(committed)) {
      SetAside aside = SetAside.of(committed, place, end);
      asides.put(partition, aside);
      summary = KeptSummary.behind(aside, committed.offset(), place, end);
    }
    Backlog backlog = backlogOf(partition);
    if (!backlog.isSought()) {
      consumer.seek(partition, committed.offset());
    }
    backlog.startAt(committed.offset());
    if (summary != null) {
      backlog.inherit(summary);
      copier.follow(partition);
    }
  }

  void giveUp(Collection<TopicPartition> partitions) {
    forget(partitions);
    partitions.forEach(removed::forget);
    takeovers.giveUp(partitions);
  }

  private void forget(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      Backlog backlog = backlogs.remove(partition);
      bytes.polled(partition, List.of());
      places.forget(partition);
      remade.forget(partition);
      finder.forget(partition);
      withoutOffset.remove(partition);
      markers.forget(partition);
      if (asides.remove(partition) != null || (backlog != null && backlog.isInUse())) {
        leftUnfinished.add(partition);
      }
    }
    count();
  }

  void close() {
    try (finder;
        copier;
        remade;
        places) {
      forget(List.copyOf(backlogs.keySet()));
    }
  }

  /** A paused partition is left alone, since its owner may still hold records of it. */
  private Set<TopicPartition> running() {
    Set<TopicPartition> running = new HashSet<>(consumer.assignment());
    running.removeAll(consumer.paused());
    return running;
  }

  private void plan() {
    Map<TopicPartition, OffsetAndMetadata> news = new HashMap<>();
    nextPlanNanos = around.nanoTime();
    for (TopicPartition partition : running()) {
      Backlog backlog = backlogOf(partition);
      try {
        if (backlog.isInUse()) {
          steer(partition, backlog);
          if (withoutOffset.remove(partition) || backlog.hasNews()) {
            news.put(partition, commitOf(partition, backlog));
          }
        }
      } catch (ApiException unanswered) {
        LOG.log(Level.DEBUG, "a later poll goes back for the jobs of " + partition, unanswered);
      }
    }
    if (!news.isEmpty()) {
      consumer.commitAsync(news, null);
    }
    count();
  }

  private void steer(TopicPartition partition, Backlog backlog) {
    if (backlog.needsPosition()) {
      locate(partition, PATIENCE);
    }
    long position = backlog.followOwner();
    // A guard with no table knows of no hold.
    boolean hasLease = guard.hasLease();
    backlog.setBlind(inheritedAside(partition) != null && !hasLease);
    long startNanos = around.nanoTime();
    long target =
        backlog.plan(
            startNanos, hold -> !hasLease || !guard.findHeld(List.of(hold)).isEmpty(), isFull);
    nextPlanNanos +=
        Math.min(PAUSE_PER_WORK * (around.nanoTime() - startNanos), PATIENCE.toNanos());
    boolean isThere = target == position;
    try {
      if (!isThere) {
        finder.seeks(partition);
        consumer.seek(partition, target);
        backlog.foundAt(target);
        isThere = true;
      }
    } finally {
      if (!isThere) {
        backlog.stayAt(position);
      }
    }
  }

  private void count() {
    long now = 0;
    for (Backlog backlog : backlogs.values()) {
      now += backlog.lanes();
    }
    if (lanes == 0 && now > 0) {
      LOG.log(Level.WARNING, "jobs are kept in their topic, whose retention must outlast them");
    }
    boolean wasFull = isFull;
    isFull = (now == lanes ? LANES.get() : LANES.addAndGet(now - lanes)) >= MAX_LANES;
    lanes = now;
    if (isFull && !wasFull) {
      LOG.log(
          Level.ERROR,
          "the heap has no room for more kept keys, so partitions that have any take no new job");
    }
  }

  private Backlog backlogOf(TopicPartition partition) {
    return backlogs.computeIfAbsent(
        partition,
        first -> {
          var backlog = new Backlog(around.nanoTime(), leftUnfinished.remove(first));
          backlog.whenKept(job -> {
            finder.kept(first, job.offset());
            copy(first, Kind.KEPT, job.offset());
          });
          return backlog;
        });
  }

  private void copy(TopicPartition partition, Kind kind, long offset) {
    if (hasCopies) {
      places
          .known(partition)
          .ifPresent(
              place -> bytes.at(partition, offset).ifPresent(job -> copier.met.add(place, job)));
      copier.add(partition, kind, offset);
    }
  }
}
