package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the server said about one run of a statement. A line's first letter is its kind. */
final class Reports {
  /** The SQL state of the notices that carry reports. */
  static final String STATE = "FL100";

  /** Something that the run did or met, by its letter. */
  enum Fact {
    /** It used a protected table though no check had begun, and was stopped. */
    UNCHECKED('U'),
    /** It used one within a definer function whose owner no policy binds, and was stopped. */
    UNBOUND_DEFINER('D'),
    /** It was stopped because the client had said that it could not be permitted. */
    REFUSED('F'),
    /** It was stopped because it met too many rows. */
    LARGE('L'),
    /** A row came before its conditions, which can call a function with it. */
    SCANNED('S'),
    NESTED_READ('N'),
    NESTED_WRITE('n'),
    /** A cached plan may now hold a value from a protected table. */
    MAY_HAVE_CACHED('M'),
    INSERTED('I'),
    /** An updated row kept tickets that the statement had left out. */
    KEPT_TICKETS('K'),
    /** A revoked row held a new row's key, and could not be deleted. */
    KEY_HELD('O'),
    /** An upsert replaced a revoked row in place. */
    REPLACED_HIDDEN('H'),
    /** The transaction has written something. */
    WROTE('X');

    private final char letter;

    Fact(char letter) {
      this.letter = letter;
    }
  }

  /** The tickets of each row that was scanned, joined by commas. */
  private final Set<String> scanned = new HashSet<>();

  /** Of each row that a foreign key led to. */
  private final Set<String> related = new HashSet<>();

  /** Of each row that met the conditions of its scan. */
  final Set<String> read = new LinkedHashSet<>();

  /** Of each row that was updated, or whose key a new row needed. */
  final Set<String> touched = new LinkedHashSet<>();

  /** Of each row that an update would give the work's {@link TicketScope.Addition}. */
  final Set<String> gaining = new LinkedHashSet<>();

  /** Of each row as it was stored. */
  final Set<String> stored = new LinkedHashSet<>();

  /** Of each row that an upsert with RETURNING met, in the statement itself. */
  final Set<String> returned = new LinkedHashSet<>();

  /** The same within a function. */
  final Set<String> returnedNested = new LinkedHashSet<>();

  /** Of each deleted row that a trigger was handed. */
  final Set<String> handedOver = new LinkedHashSet<>();

  /** Of each row that an upsert under other tickets met, and whose old values a trigger reads. */
  final Set<String> overwritten = new LinkedHashSet<>();

  /** Of each row that a trigger stored. */
  final Set<String> storedByTriggers = new LinkedHashSet<>();

  /** A function that the statement was stopped for, since no rollback undoes a call of it. */
  @Nullable String lastingCall;

  /** The number of the last message, or -1 once one has been missed. */
  int seen;

  final Set<String> volatileNames = new HashSet<>();

  /** The session's advisory locks and their counts, as the members of a JSON object. */
  final Set<String> locks = new HashSet<>();

  /** The most uses of protected tables in one statement, apart from those within functions. */
  int uses;

  /** How many pages were begun whose lines are held back until they are full. */
  int batchedPages;

  private final Set<Character> letters = new HashSet<>();

  /** Those of this run and of all before it. */
  private final Set<Character> allLetters;

  Reports(@Nullable Reports lastRun) {
    allLetters = lastRun == null ? new HashSet<>() : lastRun.allLetters;
  }

  static Reports of(List<String> messages) {
    Reports reports = new Reports(null);
    reports.add(messages);
    return reports;
  }

  void add(List<String> messages) {
    messages.stream().flatMap(String::lines).filter(line -> !line.isEmpty()).forEach(this::add);
    allLetters.addAll(letters);
  }

  private void add(String line) {
    String rest = line.substring(1);
    if (line.charAt(0) == '#') {
      int number = Integer.parseInt(rest);
      seen = seen < 0 || number > seen + 1 ? -1 : number;
      return;
    }
    letters.add(line.charAt(0));
    switch (line.charAt(0)) {
      case 'S' -> scanned.add(rest);
      case 'P' -> related.add(rest);
      case 'R' -> read.add(rest);
      case 'C' -> touched.add(rest);
      case 'I', 'W' -> stored.add(rest);
      case 'Q' -> returned.add(rest);
      case 'q' -> returnedNested.add(rest);
      case 'G' -> handedOver.add(rest);
      case 'g' -> gaining.add(rest);
      case 'o' -> overwritten.add(rest);
      case 't' -> storedByTriggers.add(rest);
      case 'E' -> lastingCall = rest;
      case 'V' -> volatileNames.add(rest);
      case 'A' -> locks.add(rest);
      case 'T' -> uses = Math.max(uses, Integer.parseInt(rest));
      case 'B' -> batchedPages++;
      default -> {}
    }
  }

  boolean has(Fact fact) {
    return letters.contains(fact.letter);
  }

  boolean everHad(Fact fact) {
    return allLetters.contains(fact.letter);
  }

  boolean usedProtected() {
    return letters.size() > (has(Fact.WROTE) ? 1 : 0);
  }

  boolean everUsedProtected() {
    return allLetters.size() > (everHad(Fact.WROTE) ? 1 : 0);
  }

  /** Whether its outcome may depend on what a protected table held. */
  boolean sawStoredRows() {
    return uses > 0 || has(Fact.NESTED_READ) || !touched.isEmpty();
  }

  boolean isNested() {
    return has(Fact.NESTED_READ) || has(Fact.NESTED_WRITE);
  }

  /** The lines for the rows that were read and have none of these tickets, up to about 8 MB. */
  List<String> readLines(Predicate<Ticket> isHidden) {
    var live = read.stream().filter(row -> readable(row).stream().noneMatch(isHidden));
    return live.limit(200_000).map(row -> 'R' + row).toList();
  }

  /** The tickets of every row that could have affected the run. */
  List<Ticket> met() {
    return usedAnd(scanned);
  }

  /** The same, without the rows that it only scanned past. */
  List<Ticket> used() {
    return usedAnd(Set.of());
  }

  private List<Ticket> usedAnd(Set<String> others) {
    Set<String> rows = new HashSet<>(others);
    rows.addAll(related);
    rows.addAll(read);
    rows.addAll(touched);
    rows.addAll(handedOver);
    return rows.stream().flatMap(row -> readable(row).stream()).toList();
  }

  /** Damaged tickets fail the statements that use their row, and not each that scans past it. */
  static List<Ticket> readable(String row) {
    try {
      return Tickets.parse(row);
    } catch (IllegalArgumentException damaged) {
      return List.of();
    }
  }

  static Set<Ticket> tickets(Set<String> rows) throws SQLException {
    Set<Ticket> tickets = new LinkedHashSet<>();
    for (String row : rows) {
      tickets.addAll(TicketsColumn.parse(row));
    }
    return tickets;
  }
}
