package io.fenceline.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One route's connection to the recorder; recorder/dispatcher.py has the dialogue. */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final long REST_MILLIS = 30;

  private final String route;
  private final Socket socket;
  private final BufferedReader replies;

  Dispatcher(InetSocketAddress address, String route) throws IOException {
    this.route = route;
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  void serve(Route way) throws IOException, InterruptedException {
    while (true) {
      Job job = nextJob();
      try {
        way.run(job);
      } catch (Exception failure) {
        report(job, failure);
      }
      Thread.sleep(REST_MILLIS);
    }
  }

  void refused(Refused.Reason reason, Ticket ticket) {
    tell("refused " + route + " " + reason + " " + ticket);
  }

  private void report(Job job, Exception failure) {
    Refused refused = Refused.find(failure);
    String state = failure instanceof SQLException sql ? sql.getSQLState() : "";
    if (refused != null) {
      refused(refused.reason(), job.ticket());
    } else if ("FL001".equals(state)) {
      refused(Refused.Reason.REVOKED, job.ticket());
    } else if ("FL002".equals(state)) {
      refused(Refused.Reason.LEASE_EXPIRED, job.ticket());
    } else {
      LOG.warn("{} failed", route, failure);
      tell("failed " + route + " " + failure.getClass().getSimpleName() + state);
    }
  }

  private Job nextJob() throws IOException {
    tell("job " + route);
    String reply = replies.readLine();
    if (reply == null) {
      throw new IOException("the recorder has gone");
    }
    String[] words = reply.split(" ", -1);
    return new Job(route, words[0], Ticket.parse(words[1]), Ticket.parse(words[2]));
  }

  private void tell(String line) {
    try {
      socket.getOutputStream().write((line + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
