package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.CharBuffer;

/** Has the exchange cover each write and flush before Tomcat gets it. It buffers nothing. */
final class GuardedResponse extends HttpServletResponseWrapper {
  private final Exchange exchange;

  GuardedResponse(HttpServletResponse response, Exchange exchange) {
    super(response);
    this.exchange = exchange;
    switchOffProxyBuffering();
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    return new Bytes(super.getOutputStream());
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    PrintWriter tomcat = super.getWriter();
    return new PrintWriter(new Text(tomcat)) {
      @Override
      public boolean checkError() {
        return super.checkError() || tomcat.checkError();
      }
    };
  }

  @Override
  public void flushBuffer() throws IOException {
    exchange.flush(super::flushBuffer);
  }

  @Override
  public void sendError(int status) throws IOException {
    exchange.beforeError(status);
    super.sendError(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    exchange.beforeError(status);
    super.sendError(status, message);
  }

  @Override
  public void reset() {
    super.reset();
    switchOffProxyBuffering();
  }

  /** On every response, since a stream may send its headers before it reads its first row. */
  private void switchOffProxyBuffering() {
    setHeader(Exchange.PROXY_BUFFERING, "no");
  }

  private final class Bytes extends ServletOutputStream {
    private final ServletOutputStream tomcat;

    Bytes(ServletOutputStream tomcat) {
      this.tomcat = tomcat;
    }

    @Override
    public void write(int value) throws IOException {
      exchange.beforeWrite(1);
      tomcat.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      exchange.beforeWrite(length);
      tomcat.write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
      exchange.flush(tomcat::flush);
    }

    @Override
    public void close() throws IOException {
      exchange.flush(tomcat::close);
    }

    @Override
    public boolean isReady() {
      return tomcat.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      exchange.becomeNonBlocking();
      tomcat.setWriteListener(listener);
    }
  }

  /** Its failures are unchecked, since a {@link PrintWriter} would swallow an IOException. */
  private final class Text extends Writer {
    private final PrintWriter tomcat;

    Text(PrintWriter tomcat) {
      this.tomcat = tomcat;
    }

    @Override
    public void write(char[] text, int offset, int length) {
      try {
        exchange.beforeWrite(UTF_8.encode(CharBuffer.wrap(text, offset, length)).remaining());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      tomcat.write(text, offset, length);
    }

    @Override
    public void flush() throws IOException {
      exchange.flush(tomcat::flush);
    }

    @Override
    public void close() throws IOException {
      exchange.flush(tomcat::close);
    }
  }
}
