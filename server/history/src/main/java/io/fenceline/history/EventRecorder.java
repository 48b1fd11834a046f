package io.fenceline.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Turns events into records and leaves. It performs no input or output, and what it writes depends
 * on the events alone: not on how they were batched, nor on when it was saved and restored.
 */
final class EventRecorder {
  /** Takes the records to store. */
  interface Sink {
    void put(Key key, byte[] value);
  }

  private static final int ZONE_REVOKES = 1_024;

  /** A chunk with apps that is longer than a block of the store has them in another record. */
  private static final int WIDE_BYTES = 16 << 10;

  private static final int FIRST_VERSION_WITH_WIDE = 9;

  /** A chain starts afresh once its steps outweigh a whole link and this much more. */
  private static final int CHAIN_ALLOWANCE = 256;

  private final RecordCache recent = new RecordCache();
  private final long eraLeaves;
  private final RangeSet<Long> open = TreeRangeSet.create();
  private List<Era> eras = List.of();
  private Tree tree = new Tree();
  private long event;
  private long calledThrough;
  private Postings postings = new Postings();
  private PositionSpan zone = PositionSpan.emptyAfter(0);
  private RegistryVersion registry = new RegistryVersion(0, 0, Roster.EMPTY);
  private long registryChainWeight;
  private ExceptionSet exceptions = ExceptionSet.EMPTY;
  private long exceptionsLeaf;
  private long exceptionsChainWeight;
  private KeyRanges lost = KeyRanges.NONE;

  EventRecorder(long eraLeaves) {
    this.eraLeaves = eraLeaves;
  }

  static EventRecorder restore(byte[] saved) {
    Unpacker in = new Unpacker(saved);
    int format = Key.requireFormat(in.number(), "the snapshot");
    EventRecorder r = new EventRecorder(in.number());
    r.open.addAll(in.list(() -> Range.closedOpen(in.number(), in.number())));
    r.eras = in.list(() -> Era.unpack(format == 1 ? 1 : in.integer(), in));
    r.tree = Tree.unpack(in);
    r.postings = Postings.unpack(in);
    r.event = in.number();
    r.zone = PositionSpan.unpack(in);
    r.registry =
        RegistryVersion.of(in.number(), Roster.EMPTY, List.of(RegistryVersion.Link.unpack(in)));
    r.registryChainWeight = in.number();
    r.exceptions = ExceptionSet.unpack(in);
    r.exceptionsLeaf = in.number();
    r.exceptionsChainWeight = in.number();
    r.calledThrough = format == 1 ? 0 : in.number();
    r.lost = format < 4 ? KeyRanges.NONE : KeyRanges.unpack(in);
    r.recent.versions.put(r.registry.version(), r.registry);
    return r;
  }

  /** In the oldest format that can say it, so that a node can go back until a new entry comes. */
  byte[] save() {
    int format = eras.stream().mapToInt(Era::format).reduce(lost.isEmpty() ? 2 : 4, Math::max);
    Packer out = new Packer().number(format).number(eraLeaves);
    out.list(open.asRanges(), r -> out.number(r.lowerEndpoint()).number(r.upperEndpoint()));
    out.list(eras, era -> era.pack(out.number(era.format())));
    tree.pack(out);
    zone.pack(postings.pack(out).number(event));
    registry.whole().pack(out.number(registry.version())).number(registryChainWeight);
    exceptions.pack(out).number(exceptionsLeaf).number(exceptionsChainWeight).number(calledThrough);
    return (format < 4 ? out : lost.pack(out)).finish();
  }

  RecordCache recent() {
    return recent;
  }

  Head head() {
    return new Head(
        event,
        zone.last(),
        calledThrough,
        registry,
        ImmutableRangeSet.copyOf(open),
        zone,
        postings.view(),
        eras,
        tree.view(),
        exceptionsLeaf,
        lost);
  }

  /** Throws on an event that contradicts those before it, and must not be used after that. */
  void record(Event next, Sink sink) {
    if (next.getNumber() <= event) {
      return;
    }
    checkArgument(
        next.getNumber() == event + 1, "event %s came after event %s", next.getNumber(), event);
    checkArgument(next.hasFounded() || !eras.isEmpty(), "the first event must found the cluster");
    if (!next.hasFounded() && tree.size() - era().firstLeaf() >= eraLeaves) {
      startEra(era().founding(), next, sink);
    }
    switch (next.getKindCase()) {
      case FOUNDED -> {
        calledThrough = zone.last();
        startEra(ClusterIdentity.of(next.getFounded()), next, sink);
      }
      case REVOKED -> revoked(next.getRevoked(), next.getEntryVersion(), sink);
      case SEALED -> next.getSealed().getSealsList().forEach(seal -> sealed(seal, next, sink));
      case REGISTRY_CHANGED -> registryChanged(next.getRegistryChanged(), sink);
      case ROLL_CALL -> called(StoredRollCall.of(tree.size(), next.getRollCall()), sink);
      case MANIFEST -> manifested(next, sink);
      case ERASURES -> reported(next, sink);
      case KIND_NOT_SET ->
          throw new IllegalArgumentException(
              "event " + next.getNumber() + " is of an unknown kind");
    }
    if (era().format() < next.getEntryVersion()) {
      replace(era().inFormat(next.getEntryVersion()));
    }
    event++;
  }

  /**
   * Notes where records may be missing. Later events build on the newest link of each chain, so a
   * broken chain gets a whole one there. That counts as lost too, since other nodes' differs.
   */
  void lose(KeyRanges keys, Sink sink) {
    lost = lost.plus(keys.within(head().settled()));
    if (lost.isEmpty()) {
      return;
    }
    BiConsumer<Key, Packer> restart =
        (key, whole) -> {
          if (lost.meets(KeyRanges.run(key.at(0), key.number()))) {
            sink.put(key, whole.finish());
            lost = lost.plus(KeyRanges.of(List.of(KeyRanges.run(key, key.number()))));
          }
        };
    restart.accept(key(Key.Kind.REGISTRY, registry.version()), registry.whole().pack(new Packer()));
    if (exceptionsLeaf >= Math.max(1, era().firstLeaf())) {
      restart.accept(
          key(Key.Kind.EXCEPTIONS, exceptionsLeaf), exceptions.pack(new Packer().flag(true)));
    }
  }

  void regain(KeyRanges keys) {
    lost = lost.minus(keys);
  }

  void archived(int era, ByteString digest) {
    replace(eras.get(era - 1).archivedAs(digest));
  }

  /** No chain reaches back across the start of an era, so each can be read without the others. */
  private void startEra(ClusterIdentity founding, Event first, Sink sink) {
    if (!eras.isEmpty()) {
      closeZone(sink);
      closePostings(sink);
      replace(era().closedAt(tree.root()));
      sink.put(era().headerKey(), era().header());
    }
    Era next =
        new Era(
            eras.size() + 1,
            1,
            founding,
            tree.size(),
            registry.version(),
            zone,
            ByteString.EMPTY,
            ByteString.EMPTY);
    eras = Stream.concat(eras.stream(), Stream.of(next)).toList();
    // A leaf of its own lets the era's receipts be proved without any earlier era.
    if (tree.size() == 0 || first.getEntryVersion() >= 4) {
      registry = new RegistryVersion(registry.version(), tree.size(), registry.roster());
      addRegistryLeaf(sink);
    }
    putRegistry(registry.whole(), sink);
  }

  private void revoked(Revoked request, int entryVersion, Sink sink) {
    List<Revoke> revokes = Events.revokes(request, era().founding());
    checkArgument(request.getFirst() > zone.last(), "position %s is taken", request.getFirst());
    checkArgument(
        request.getRegistryVersion() <= registry.version(),
        "registry version %s is unknown",
        request.getRegistryVersion());
    if (revokes.isEmpty()) {
      return;
    }
    for (EncodedChunk encoded :
        EncodedChunk.chunks(revokes, request.getItemsList(), tree.size(), era().founding())) {
      Chunk chunk = encoded.chunk;
      encoded.leaves.forEach(leaf -> addLeaf(leaf, sink));
      putChunk(encoded, entryVersion, sink);
      for (int term : encoded.terms) {
        postings.add(term, chunk.last());
      }
      if (postings.isFull()) {
        closePostings(sink);
      }
      if (revokes.size() <= RecordCache.ENTRY_REVOKES
          && encoded.packed.length <= RecordCache.CHUNK_BYTES) {
        int weight =
            Math.max(chunk.revokes().size(), encoded.packed.length / RecordCache.REVOKE_BYTES);
        recent.chunks.put(chunk.last(), chunk, weight);
      }
    }
    long last = revokes.getLast().id();
    DecidedTimes.pack(request).ifPresent(record -> sink.put(key(Key.Kind.DECIDED, last), record));
    open.add(Range.closedOpen(request.getFirst(), last + 1));
    replace(era().with(era().revokes().through(last, request.getAccepted().getLatestMicros())));
    zone = zone.through(last, request.getAccepted().getLatestMicros());
    if (zone.size() >= ZONE_REVOKES) {
      closeZone(sink);
    }
  }

  /** Only the stream reads the apps, and a search must not wade through megabytes of them. */
  private void putChunk(EncodedChunk encoded, int entryVersion, Sink sink) {
    Chunk chunk = encoded.chunk;
    boolean wide =
        entryVersion >= FIRST_VERSION_WITH_WIDE
            && encoded.packed.length > WIDE_BYTES
            && !chunk.apps().isEmpty();
    sink.put(key(Key.Kind.REVOKES, chunk.last()), wide ? chunk.packWithoutApps() : encoded.packed);
    if (wide) {
      sink.put(key(Key.Kind.WIDE, chunk.last()), encoded.packed);
    }
  }

  private void closePostings(Sink sink) {
    postings.store(era().number(), sink);
    postings = new Postings();
  }

  private void closeZone(Sink sink) {
    if (zone.size() > 0) {
      sink.put(key(Key.Kind.ZONE, zone.last()), zone.pack(new Packer()).finish());
    }
    zone = PositionSpan.emptyAfter(zone.last());
  }

  private void sealed(io.fenceline.protocol.pb.Seal seal, Event in, Sink sink) {
    Moment at = Events.moment(in.getSealed().getAt());
    Range<Long> range = Range.closedOpen(seal.getFirst(), seal.getLast() + 1);
    checkArgument(
        !range.isEmpty() && open.encloses(range), "a seal covers %s, which is not open", range);
    open.remove(range);
    // What release 0.1.0 sealed must come out the same when its log is replayed.
    boolean restored = in.getEntryVersion() > 1 && isFromBackup(seal.getLast());
    ExceptionSet listed = Events.exceptions(seal);
    useExceptions(restored ? listed.markedRestored() : listed, sink);
    StoredSeal stored =
        new StoredSeal(
            seal.getFirst(),
            seal.getLast(),
            tree.size(),
            at,
            exceptionsLeaf,
            exceptions,
            Events.partialFences(seal),
            seal.getBlockedAtHost(),
            Events.openWork(seal, at, in.getEntryVersion()));
    addLeaf(Leaves.seal(stored.seal()), sink);
    sink.put(key(Key.Kind.SEAL, stored.last()), stored.pack());
    recent.seals.put(stored.last(), stored, 1 + stored.ownBytes() / RecordCache.SEAL_BYTES);
  }

  private void called(StoredRollCall call, Sink sink) {
    calledThrough = call.statement().last();
    addLeaf(Leaves.rollCall(call.statement()), sink);
    sink.put(key(Key.Kind.ROLL_CALL, call.statement().last()), call.pack());
  }

  private void manifested(Event in, Sink sink) {
    Packer record = new Packer().number(tree.size()).bytes(in.getManifest().toByteString());
    addLeaf(Leaves.manifest(Events.manifest(in.getManifest())), sink);
    sink.put(key(Key.Kind.MANIFEST, in.getNumber()), record.finish());
  }

  private void reported(Event in, Sink sink) {
    Packer record = new Packer().number(tree.size()).bytes(in.getErasures().toByteString());
    addLeaf(Leaves.erasures(ErasureReports.of(in.getErasures())), sink);
    sink.put(key(Key.Kind.ERASURES, in.getNumber()), record.finish());
  }

  private void useExceptions(ExceptionSet next, Sink sink) {
    ExceptionSet change = exceptions.difference(next);
    // Leaf 0 is the empty registry's, so it stands for "no set yet".
    boolean noneInEra = exceptionsLeaf < Math.max(1, era().firstLeaf());
    if (change.size() == 0 && !noneInEra) {
      return;
    }
    exceptionsChainWeight += change.size();
    boolean whole =
        noneInEra
            || change.size() >= next.size()
            || exceptionsChainWeight > next.size() + CHAIN_ALLOWANCE;
    exceptionsChainWeight = whole ? 0 : exceptionsChainWeight;
    exceptions = next;
    exceptionsLeaf = tree.size();
    sink.put(
        key(Key.Kind.EXCEPTIONS, exceptionsLeaf),
        (whole ? next : change).pack(new Packer().flag(whole)).finish());
  }

  private void registryChanged(RegistryChanged change, Sink sink) {
    checkArgument(
        change.getVersion() == registry.version() + 1,
        "registry version %s came after %s",
        change.getVersion(),
        registry.version());
    RegistryVersion.Link link =
        new RegistryVersion.Link(
            false,
            tree.size(),
            Events.joined(change),
            change.getLeftList(),
            Events.declared(change),
            change.getDeclared().getCountedOnce());
    registry = RegistryVersion.of(change.getVersion(), registry.roster(), List.of(link));
    addRegistryLeaf(sink);
    registryChainWeight +=
        Math.max(
            1,
            link.joined().size()
                + link.left().size()
                + change.getDeclared().getDeclarationsCount());
    putRegistry(
        registryChainWeight
                > (registry.roster().size() + registry.roster().declared().size()) / 2
                    + CHAIN_ALLOWANCE
            ? registry.whole()
            : link,
        sink);
  }

  private void addRegistryLeaf(Sink sink) {
    addLeaf(Leaves.registry(registry.version(), registry.roster()), sink);
    recent.versions.put(registry.version(), registry);
  }

  private void putRegistry(RegistryVersion.Link link, Sink sink) {
    registryChainWeight = link.whole() ? 0 : registryChainWeight;
    sink.put(key(Key.Kind.REGISTRY, registry.version()), link.pack(new Packer()).finish());
  }

  private void addLeaf(byte[] hash, Sink sink) {
    tree.append(hash, (tile, hashes) -> sink.put(tile.key(era().number()), hashes));
  }

  private Key key(Key.Kind kind, long number) {
    return Key.of(era().number(), kind, number);
  }

  private boolean isFromBackup(long position) {
    for (Era era : eras.reversed()) {
      if (era.revokes().first() <= position) {
        return !era.founding().equals(era().founding());
      }
    }
    return false;
  }

  private Era era() {
    return eras.getLast();
  }

  private void replace(Era era) {
    List<Era> next = new ArrayList<>(eras);
    next.set(era.number() - 1, era);
    eras = next;
  }
}
