package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.Ticket;
import io.fenceline.data.ProxyLimit;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.SocketSink;
import io.fenceline.spring.Principal.Kind;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.coyote.ActionCode;
import org.jspecify.annotations.Nullable;

/**
 * Holds one response to the tickets of the work that writes it.
 *
 * <p>Bytes pass through the application's buffers and Tomcat's, so nobody can tell which came under
 * which ticket, or when they reach the socket. Each ticket therefore covers the socket from before
 * the next write until its work has ended and Tomcat has been flushed.
 */
final class Exchange implements Work.Response {
  static final String ATTRIBUTE = Exchange.class.getName();
  static final String PROXY_BUFFERING = "X-Accel-Buffering";

  /** A quarter of what a guard can have open, so that one response leaves room for others. */
  static final int MAX_TICKETS = 4_096;

  private static final String TOO_MANY =
      "a response may depend on "
          + MAX_TICKETS
          + " tickets at a time; read and write each part of it inside Work.begin(guard), and ask"
          + " for a Slice in place of a Page, whose total depends on every row";

  /** A caller may delete its own copy on these, so they must not stand for "not known". */
  private static final Set<Integer> NOT_THERE = Set.of(Response.SC_NOT_FOUND, Response.SC_GONE);

  private static final int HTTP_MISDIRECTED = 421;

  private static final Log LOG = LogFactory.getLog(Exchange.class);

  private final Guard guard;
  private final Request request;
  private final Response response;
  private final Work work;

  /** Has the tickets of data that outlasted its part. They are the response's alone. */
  private final Work leftOver;

  private final TicketBudget budget;
  private final boolean isDirect;
  private int charged;
  private boolean mayBuffer;
  private boolean lacksReader;
  private final Map<Work, Cover> covers = new HashMap<>();
  private @Nullable ConnectionSink connection;
  private @Nullable Refused refusal;

  /** A refusal for want of a lease, which the application or a library may have caught. */
  private @Nullable Refused unconfirmed;

  /** What has been written since the response first had a ticket. */
  private long guardedBytes;

  private @Nullable ProxyLimit proxyLimit;
  private ProxyLimit.@Nullable Exceeded tooLong;
  private boolean answered;
  private boolean finished;
  private volatile boolean nonBlocking;
  private volatile boolean unflushed;

  /** What is held open for one piece of work. */
  private static final class Cover {
    final List<Permit.Scope> writings = new ArrayList<>();
    int seen;
  }

  interface Flush {
    void run() throws IOException;
  }

  Exchange(Guard guard, TicketBudget budget, boolean isDirect, Request request, Response response) {
    this.isDirect = isDirect;
    this.budget = budget;
    this.guard = guard;
    this.request = request;
    this.response = response;
    work = Work.ofRequest(guard);
    work.answerWith(this);
    leftOver = Work.ofRequest(guard);
    request.setAttribute(ATTRIBUTE, this);
    response.setResponse(new GuardedResponse(response.getResponse(), this));
  }

  /** Replaces a response that has not begun with a problem in the form of RFC 9457. */
  static void answer(HttpServletResponse response, Refused refused) throws IOException {
    boolean revoked = refused.reason() == Refused.Reason.REVOKED;
    response.reset();
    response.setStatus(revoked ? 403 : 503);
    response.setContentType("application/problem+json");
    response.setHeader("Cache-Control", "no-store");
    if (!revoked) {
      response.setIntHeader("Retry-After", 1);
    }
    String problem =
        "{\"type\":\"urn:fenceline:problem:%s\",\"status\":%d}"
            .formatted(
                revoked ? "revoked" : refused.isHeld() ? "held" : "lease-expired",
                response.getStatus());
    response.getOutputStream().write(problem.getBytes(US_ASCII));
  }

  Work work() {
    return work;
  }

  /** Lets nothing more of the application's out. */
  synchronized void refuse(Refused why) {
    refusal = refusal == null ? why : refusal;
  }

  /** What was left out of a body could not be told from a whole one. */
  @Override
  public synchronized void interrupted(Refused why, boolean inPart) {
    unconfirmed = why;
    if (!finished && (inPart || response.isCommitted())) {
      refuse(why);
    }
  }

  @Override
  public synchronized void partEnds(Work part) {
    if (mayBuffer && !covers.containsKey(part)) {
      hold(part.holdings().ticketsFrom(0));
    }
  }

  @Override
  public void hold(List<Ticket> tickets) {
    leftOver.holdings().mayHaveSeen(tickets);
  }

  /** A filter's wrapper may keep what the application writes, and ignore its flushes. */
  synchronized void mayBeBuffered() {
    mayBuffer = true;
  }

  /** Other work, such as a listener's, gives the response data, for which it needs a reader. */
  private void givenBy(Work other) {
    if (!other.served().equals(work)
        && work.principal().kind() == Kind.UNKNOWN_READER
        && !other.holdings().hasNamedReader()) {
      lacksReader = lacksReader || !other.tickets().isEmpty();
    }
  }

  @Override
  public synchronized void resultGivenBy(EarlyResults.Giver giver) {
    lacksReader |=
        !work.hasIdentity(giver.work())
            && work.principal().kind() == Kind.UNKNOWN_READER
            && !giver.hasReader()
            && !giver.tickets().isEmpty();
    work.holdings().mayHaveSeen(giver.tickets());
  }

  void becomeNonBlocking() {
    nonBlocking = true;
  }

  synchronized void beforeWrite(int bytes) throws IOException {
    cover();
    if (connection != null) {
      guardedBytes += bytes;
      requireFitForProxy();
    }
    unflushed = true;
  }

  private void requireFitForProxy() throws IOException {
    long length = Math.max(guardedBytes, response.getCoyoteResponse().getContentLengthLong());
    if (length <= ProxyLimit.MAX_BYTES || request.getMethod().equals("HEAD")) {
      return;
    }
    if (proxyLimit == null) {
      proxyLimit = new ProxyLimit(this::headerAsSent, isDirect, LOG::warn);
    }
    try {
      proxyLimit.require(length);
    } catch (ProxyLimit.Exceeded exceeded) {
      tooLong = exceeded;
      if (!response.isCommitted()) {
        takeOver();
        answer(HTTP_MISDIRECTED, "too-long-for-proxy", String.valueOf(exceeded.getMessage()));
        response.finishResponse();
        answered = true;
      }
      throw exceeded;
    }
  }

  /** Tomcat's RemoteIpValve takes a proxy's header away, and leaves its value as the address. */
  private @Nullable String headerAsSent(String name) {
    return name.equals("x-forwarded-for") && !request.getRemoteAddr().equals(request.getPeerAddr())
        ? request.getRemoteAddr()
        : request.getHeader(name);
  }

  private void answer(int status, String type, String detail) throws IOException {
    response.reset();
    response.setStatus(status);
    response.setContentType("application/problem+json");
    String problem =
        "{\"type\":\"urn:fenceline:problem:%s\",\"status\":%d,\"detail\":\"%s\"}"
            .formatted(type, status, detail);
    response.getOutputStream().write(problem.getBytes(US_ASCII));
  }

  /** Spring answers a getter that throws as its body is written with a bare 500. */
  void beforeError(int status) throws IOException {
    Refused why = work.lastRefusal();
    if (why != null && status == Response.SC_INTERNAL_SERVER_ERROR) {
      refuse(why);
    }
    cover();
  }

  void flush(Flush flush) throws IOException {
    cover();
    if (request.isAsyncStarted() && !response.isCommitted()) {
      // A stream may send its headers before it reads its first row.
      forbidStoring();
    }
    unflushed = false;
    flush.run();
  }

  /**
   * Sends all that Tomcat still holds, and leaves the rest to the sink. It does not wait for it.
   */
  void finish() {
    try {

      if (mayEnd()) {
        if (response.isCommitted() && response.isErrorReportRequired()) {
          throw new IOException("the handler failed after the body had begun");
        }
        response.setSuspended(false);
        response.finishResponse();
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("the response did not end in good order", e);
      cutOff();
    } finally {
      release();
    }
    work.holdings().end();
  }

  /** Holds the socket to all tickets that the response has come to depend on. */
  synchronized void cover() throws IOException {
    if (finished) {
      throw new IOException("the response has ended");
    } else if (tooLong != null) {
      throw new IOException(tooLong.getMessage());
    }
    try {
      if (refusal != null) {
        throw refusal;
      }
      Refused doubt = unconfirmed != null ? unconfirmed : work.anyUnconfirmed();
      if (doubt != null && NOT_THERE.contains(response.getStatus())) {
        throw doubt;
      }
      Work writer = Work.orNull();
      Permit permit = Permit.current();
      if (writer == null && permit != null) {
        work.holdings().mayHaveSeen(permit.tickets());
      }
      if (writer != null) {
        givenBy(writer);
      }
      if (lacksReader) {
        if (request.isAsyncStarted() && work.equals(writer)) {
          // Spring never ends a stream whose early events have failed.
          cutOff();
        }
        throw new IOException(new NoReaderException());
      }
      extend(work);
      extend(leftOver);
      for (; writer != null; writer = writer.outer()) {
        if (!writer.reportsBack() && !writer.equals(work)) {
          extend(writer);
        }
      }
      if (connection != null && !response.isCommitted()) {
        forbidStoring();
      }
    } catch (Refused refused) {
      refuse(refused);
      // At once: after an error page Tomcat sends the status and headers without asking.
      if (!response.isCommitted()) {
        takeOver();
        answer(response, refused);
        if (request.isAsyncStarted()) {
          // The next request on this connection might have to wait for this one's timeout.
          response.setHeader("Connection", "close");
        }
        response.finishResponse();
        answered = true;
      }
      throw new IOException("the response was refused: " + refused.getMessage(), refused);
    }
  }

  private void extend(Work writer) throws Refused, IOException {
    Cover cover = covers.get(writer);
    List<Ticket> more = writer.holdings().ticketsFrom(cover == null ? 0 : cover.seen);
    if (more.isEmpty()) {
      return;
    }
    if (cover == null) {
      cover = new Cover();
      covers.put(writer, cover);
      // If it has ended already, its tickets are held until the response ends.
      writer.atEnd(() -> releaseAfterFlush(writer));
    }
    requireCoverable(cover.seen + more.size());
    charge(more.size());
    cover.writings.add(sink().writing(guard, more));
    cover.seen += more.size();
  }

  /** Takes from the budget what is open and so many more, and gives back what is not needed. */
  private void charge(int more) throws Refused {
    int open = covers.values().stream().mapToInt(cover -> cover.seen).sum() + more;
    int due = Math.max(0, open - TicketBudget.FREE);
    if (due > charged) {
      budget.take(due - charged);
    } else if (due < charged) {
      budget.give(charged - due);
    }
    charged = due;
  }

  private void requireCoverable(int tickets) {
    if (nonBlocking) {
      throw new IllegalStateException(
          "guarded data cannot be written with a WriteListener, as Tomcat keeps such bytes for later;"
              + " use a StreamingResponseBody");
    }
    if (tickets > MAX_TICKETS) {
      throw new IllegalStateException(TOO_MANY);
    }
  }

  private SocketSink sink() throws IOException {
    if (connection == null) {
      connection = ConnectionSink.take(request);
    }
    return connection.sink;
  }

  private void forbidStoring() {
    response.setHeader("Cache-Control", "no-store");
    response.setHeader(PROXY_BUFFERING, "no");
  }

  private void releaseAfterFlush(Work part) {
    synchronized (this) {
      if (finished || refusal != null) {
        return;
      }
    }
    try {
      if (unflushed) {
        flush(response::flushBuffer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    synchronized (this) {
      Cover cover = covers.remove(part);
      if (cover != null) {
        cover.writings.forEach(Permit.Scope::close);
      }
    }
  }

  /** Returns whether anything is covered, and so has to be sent before it is released. */
  private synchronized boolean mayEnd() throws IOException {
    if (finished) {
      return false;
    }
    try {
      // Headers and a status can tell of guarded data too.
      cover();
      return connection != null;
    } catch (IOException | IllegalStateException uncovered) {
      if (answered) {
        return false;
      } else if (response.isCommitted()) {
        throw uncovered;
      }
      LOG.error("cannot guard the response: " + uncovered.getMessage());
      takeOver();
      response.reset();
      response.setStatus(500);
      if (TOO_MANY.equals(uncovered.getMessage())) {
        answer(500, "too-many-tickets", TOO_MANY);
      }
      return true;
    }
  }

  private void takeOver() {
    response.setSuspended(false);
    response.setErrorReported();
  }

  /** Drops what is queued, and lets the reader tell that the body was cut short. */
  private synchronized void cutOff() {
    response.getCoyoteResponse().action(ActionCode.CLOSE_NOW, null);
    try {
      if (connection != null) {
        connection.socket.reset();
      }
    } catch (IOException e) {
      LOG.warn("cannot reset a connection, whose bytes stay covered", e);
    }
  }

  private synchronized void release() {
    if (finished) {
      return;
    }
    finished = true;
    covers.values().forEach(cover -> cover.writings.forEach(Permit.Scope::close));
    if (connection == null) {
      budget.give(charged);
    } else if (charged > 0) {
      budget.giveOnceDrained(connection.sink, charged);
      connection.close();
    } else if (refusal == null && ConnectionSink.staysOpenAfter(response)) {
      connection.keep();
    } else {
      connection.close();
    }
  }
}
