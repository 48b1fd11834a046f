package io.fenceline.raft.storage;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.group.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The term and the vote, as one line of text and a checksum; the library's own file has none. The
 * library calls the setters under its lock.
 */
public final class VoteStore implements RaftMetaStorage {
  private final Path file;
  private final DiskMonitor disk;
  private final RestartMark mark;
  private volatile long term;
  private PeerId votedFor = PeerId.emptyPeer();
  private final Map<PeerId, Long> lastVotes = new ConcurrentHashMap<>();

  VoteStore(Path file, DiskMonitor disk, RestartMark mark) throws IOException {
    this.mark = mark;
    this.file = file;
    this.disk = disk;
    if (!Files.notExists(file)) {
      String line = new String(Checksums.unseal(Files.readAllBytes(file), file), UTF_8);
      int space = line.indexOf(' ');
      if (space < 0) {
        throw new CorruptionException(file + " holds no term and vote");
      }
      term = Long.parseLong(line.substring(0, space));
      votedFor = PeerId.parsePeer(line.substring(space + 1).strip());
    }
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
    long oldTerm = term;
    term = newTerm;
    votedFor = candidate;
    lastVotes.put(candidate, newTerm);
    byte[] line = (newTerm + " " + candidate + "\n").getBytes(UTF_8);
    return disk.sync(() -> {
      verify(newTerm >= oldTerm, "the term never falls");
      DurableFiles.replace(file, Checksums.seal(line));
      mark.synced(newTerm);
    });
  }

  /** The last term, since this node started, in which it voted for that member, or 0. */
  public long lastVoteFor(Member candidate) {
    return lastVotes.getOrDefault(candidate.peerId(), 0L);
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(term, candidate);
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {
    // Every change is already on the disk.
  }
}
