package io.fenceline.effects;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Serves one file through the FUSE device that is its standard input. Like the client of a network
 * file system, it passes bytes on only when the file is synced or closed. They go to the path that
 * it is given, and the sync fails if that cannot be written.
 */
final class LazyFileServer {
  private static final int GETATTR = 3;
  private static final int OPEN = 14;
  private static final int WRITE = 16;
  private static final int STATFS = 17;
  private static final int RELEASE = 18;
  private static final int FSYNC = 20;
  private static final int FLUSH = 25;
  private static final int INIT = 26;
  private static final int INTERRUPT = 36;
  private static final int EIO = 5;
  private static final int ENOSYS = 38;
  private static final int REQUEST_HEADER = 40;
  private static final int WRITE_HEADER = 40;

  private LazyFileServer() {}

  public static void main(String[] args) throws IOException {
    var in = new FileInputStream(FileDescriptor.in);
    var out = new FileOutputStream(FileDescriptor.in);
    var written = new ByteArrayOutputStream();
    var request = ByteBuffer.allocate(1 << 20).order(ByteOrder.nativeOrder());
    while (in.read(request.array()) > 0) {
      var reply = ByteBuffer.allocate(256).order(ByteOrder.nativeOrder());
      reply.putLong(0).putLong(request.getLong(8));
      switch (request.getInt(4)) {
        case INIT -> reply.putInt(7).putInt(22).put(new byte[16]);
        case GETATTR ->
            reply.put(new byte[104]).putLong(40, written.size()).putInt(92, 0100666).putInt(96, 1);
        case OPEN -> reply.put(new byte[16]);
        case STATFS -> reply.put(new byte[80]);
        case WRITE -> {
          int size = request.getInt(REQUEST_HEADER + 16);
          written.write(request.array(), REQUEST_HEADER + WRITE_HEADER, size);
          reply.putInt(size).putInt(0);
        }
        case RELEASE -> {}
        case FSYNC, FLUSH -> {
          try {
            Files.write(Path.of(args[0]), written.toByteArray());
          } catch (IOException serverFault) {
            reply.putInt(4, -EIO);
          }
        }
        case INTERRUPT -> {
          continue;
        }
        default -> reply.putInt(4, -ENOSYS);
      }
      out.write(reply.putInt(0, reply.position()).array(), 0, reply.position());
    }
  }
}
