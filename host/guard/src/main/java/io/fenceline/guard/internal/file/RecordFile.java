package io.fenceline.guard.internal.file;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.internal.gate.Losses;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.intercept.Layers;
import io.fenceline.guard.internal.intercept.NetworkFiles;
import io.fenceline.guard.spi.Syncs;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gathers what each effect writes to a file, and lands it in one checked write. */
public final class RecordFile extends OutputStream {
  /** An abort cannot cut the one write short, so that must take well under the abort lead. */
  private static final int MAX_PIECE_BYTES = 64 << 20;

  private static final EffectOptions WRITE = EffectOptions.DEFAULT.withAbort(() -> {});
  private static final byte[] EMPTY = {};

  private static volatile boolean anyExists;

  private final WholeWrites file;
  private final Syncs syncs = new Syncs();
  private final Map<Permit, Piece> pieces = new ConcurrentHashMap<>();

  @SuppressWarnings("StaticAssignmentInConstructor")
  public RecordFile(WholeWrites file) {
    this.file = file;
    anyExists = true;
  }

  /** Spares other programs the search for one beneath each stream. */
  public static boolean anyExists() {
    return anyExists;
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    Piece piece = currentPiece();
    if (piece != null) {
      piece.add(bytes, offset, length);
    } else if (WriteGate.isExemptAlone() || isForAll(Permit.current()) || Layers.isHeld(file)) {
      append(bytes, offset, length);
    } else {
      List<Ticket> tickets = WriteGate.ticketsOfSink("a guarded file");
      try {
        land(requireNonNull(Permit.current()).guard(), tickets, bytes, offset, length);
      } catch (IOException failure) {
        throw Losses.recordIfPrinting(failure);
      }
    }
  }

  private static boolean isForAll(@Nullable Permit permit) {
    return permit instanceof OpenEffect && permit.tickets().isEmpty();
  }

  /** Null unless the current permit is that of an effect that this thread is performing. */
  public @Nullable Piece currentPiece() {
    if (!(Permit.current() instanceof OpenEffect effect) || !effect.isInProgressHere()) {
      return null;
    }
    Piece piece = pieces.get(effect);
    if (piece == null) {
      piece = new Piece(effect);
      pieces.put(effect, piece);
      effect.atFinish(piece::finish);
      effect.atEnd(piece::end);
    }
    return piece;
  }

  /**
   * For a write through a buffer, in which the bytes of an enclosing effect, or of one that handed
   * this task on, would have come first.
   */
  public void followEnclosingEffects() throws IOException {
    Piece own = currentPiece();
    if (own != null && !own.throughBuffer) {
      own.throughBuffer = true;
      List<OpenEffect> origins = Origin.entered();
      for (int i = origins.size() - 1; i >= 0; i--) {
        landIfThroughBuffer(origins.get(i));
      }
      landEnclosing(own.effect.enclosing());
    }
  }

  private void landEnclosing(@Nullable NestedPermit permit) throws IOException {
    if (permit != null) {
      landEnclosing(permit.enclosing());
      landIfThroughBuffer(permit);
    }
  }

  private void landIfThroughBuffer(Permit permit) throws IOException {
    Piece piece = pieces.get(permit);
    if (piece != null && piece.throughBuffer) {
      piece.land();
    }
  }

  /**
   * For a call of a stream whose bytes depend on those before. Unless the current effect made that
   * stream, neither it nor the maker gathers its bytes from now on.
   *
   * @param maker null if no effect made the stream
   */
  public void continueStream(@Nullable Piece maker) throws IOException {
    Piece own = currentPiece();
    if (maker != null && maker.equals(own)) {
      return;
    }
    if (maker != null && !maker.tryToStopGathering()) {
      throw Losses.record(
          new IOException(
              "the job that began this stream failed, so its start is not in the file. Open the stream again"));
    }
    if (own != null) {
      own.stopGathering();
    }
  }

  /** The guard's own flush ends no piece, since the effect may have failed, or may yet. */
  @Override
  public void flush() throws IOException {
    Permit permit = Permit.current();
    Piece piece = permit == null ? null : pieces.get(permit);
    if (piece != null && !piece.effect.isFlushing()) {
      piece.land();
    }
  }

  public void force() throws IOException {
    flush();
    try (Permit.Scope open = OpenEffect.uninterrupted()) {
      syncs.run(file::force);
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      flush();
    }
  }

  private void land(Guard guard, List<Ticket> tickets, byte[] bytes, int offset, int length)
      throws IOException {
    try (Permit joined = tickets.isEmpty() ? null : guard.begin(tickets, WRITE)) {
      append(bytes, offset, length);
    } catch (Refused refused) {
      throw new IOException(refused.getMessage(), refused);
    }
  }

  private void append(byte[] bytes, int offset, int length) throws IOException {
    try (Permit.Scope open = OpenEffect.uninterrupted();
        Permit.Scope synced = NetworkFiles.enterSink();
        Permit.Scope covered = Permit.outside()) {
      file.write(bytes, offset, length);
    }
  }

  /** One effect's bytes. After a failure it takes no more, and the effect cannot succeed. */
  public final class Piece {
    private final OpenEffect effect;
    private byte[] gathered = EMPTY;
    private int size;
    private boolean gathers = true;
    private boolean finished;
    private volatile boolean ended;
    private @Nullable IOException failure;
    private volatile boolean throughBuffer;

    private Piece(OpenEffect effect) {
      this.effect = effect;
    }

    public boolean hasEnded() {
      return ended;
    }

    private synchronized void add(byte[] bytes, int offset, int length) throws IOException {
      if (!gathers) {
        passOn(bytes, offset, length);
        return;
      }
      requireSound();
      Refused abort = effect.abortedBy();
      if (abort != null) {
        throw fail(new IOException(abort.getMessage(), abort));
      }
      if (length > MAX_PIECE_BYTES - size) {
        throw fail(
            new IOException(
                "an effect may write 64 MiB to a guarded file in one piece; call flush() between records"));
      }
      if (length > gathered.length - size) {
        gathered =
            Arrays.copyOf(gathered, Math.min(MAX_PIECE_BYTES, Math.max(2 * size, size + length)));
      }
      System.arraycopy(bytes, offset, gathered, size, length);
      size += length;
      if (finished) {
        // A later finisher has written.
        finished = false;
        effect.atFinish(this::finish);
      }
    }

    /**
     * A direct effect's own permit covers it, and the gate's what that has gained. A refusal
     * beneath either would damage the others' stream.
     */
    private void passOn(byte[] bytes, int offset, int length) throws IOException {
      try {
        List<Ticket> gained = Layers.isHeld(file) ? List.of() : effect.gainedTickets();
        List<Ticket> unheld = effect.isDirect() ? gained : effect.tickets();
        RecordFile.this.land(effect.guard(), unheld, bytes, offset, length);
      } catch (IOException e) {
        throw fail(e);
      }
    }

    private synchronized void land() throws IOException {
      requireSound();
      int length = size;
      size = 0;
      try {
        if (length > 0) {
          RecordFile.this.land(effect.guard(), effect.tickets(), gathered, 0, length);
        }
      } catch (IOException e) {
        throw fail(e);
      } catch (RuntimeException e) {
        var unused = fail(new IOException(e));
        throw e;
      }
    }

    private synchronized void stopGathering() throws IOException {
      if (gathers) {
        land();
        gathers = false;
      }
    }

    /** False if some of its bytes will never be in the file. */
    private synchronized boolean tryToStopGathering() {
      if (gathers && ended && !finished) {
        return false;
      }
      try {
        stopGathering();
        return true;
      } catch (IOException recordedOnItsEffect) {
        return false;
      }
    }

    private synchronized void finish() throws IOException {
      land();
      finished = true;
    }

    /** An effect that has closed its own permit has yet to finish, so its bytes stay. */
    private synchronized void end() {
      ended = true;
      pieces.remove(effect);
      if (size == 0) {
        gathered = EMPTY;
      }
    }

    private void requireSound() throws IOException {
      if (failure != null) {
        throw new IOException("an earlier write of this effect failed", failure);
      }
    }

    private IOException fail(IOException why) {
      failure = why;
      size = 0;
      effect.lose(why);
      return why;
    }
  }
}
