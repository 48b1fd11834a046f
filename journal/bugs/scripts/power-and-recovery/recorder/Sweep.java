import io.fenceline.guard.*; import io.fenceline.base.*; import java.nio.*; import java.nio.channels.*; import java.nio.file.*;
/** Tries every ticket on the board in turn. For each: last effect, first REVOKED, last held, last foreign. */
public class Sweep { static MappedByteBuffer map(Path p) throws Exception { var m = FileChannel.open(p, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE).map(FileChannel.MapMode.READ_WRITE, 0, 16 << 20); m.order(ByteOrder.LITTLE_ENDIAN); return m; }
  public static void main(String[] a) throws Exception { Gate.declare("file:" + Path.of(a[0], "board"), "file:" + Path.of(a[0], a[2] + ".fx")); var b = map(Path.of(a[0], "board")); var m = map(Path.of(a[0], a[2] + ".fx")); Guard g = Guard.open(GuardOptions.of(Path.of(a[1]), a[2], "sweep", "o"));
    while (true) { for (int s = 1; b.get(s * 64) != 0; s++) { byte[] x = new byte[b.get(s * 64)]; b.get(s * 64 + 1, x); int at = s * 32;
      try { g.run(Ticket.parse(x), p -> { m.putLong(at, System.nanoTime()); }); }
      catch (Refused f) { if (f.reason() == Refused.Reason.REVOKED) { if (m.getLong(at + 8) == 0) m.putLong(at + 8, System.nanoTime()); } else if (f.isHeld()) m.putLong(at + 16, System.nanoTime()); }
      catch (IllegalArgumentException e) { m.putLong(at + 24, System.nanoTime()); } }
      Thread.sleep(100); } } }
